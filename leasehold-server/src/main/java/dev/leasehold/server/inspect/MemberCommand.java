package dev.leasehold.server.inspect;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.LeaseholdException;
import dev.leasehold.Limits;
import dev.leasehold.NotAppliedException;
import dev.leasehold.Page;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.runtime.Hooks;
import dev.leasehold.server.DatabaseOptions;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Protection;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * A command that joins the cluster for as long as it runs, so that its writes go through the owners
 * and are fenced like any other. It sees values as bytes.
 */
abstract class MemberCommand extends InspectCommand {
  /** Outlasts a dead owner's lease. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /**
   * The keys that a command takes are of no use to it afterwards, and are better given up early.
   */
  private static final long MOST_MEMORY_BYTES = 64 << 20;

  private static final int MOST_MEMBERS = 3;

  private static final int PAGE_TRIES = 3;

  /** A page may count keys that have no value. */
  private static final int KEYS_TO_LOOK_AT = 1000;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "Where members reach this command. Default: a free port of the address that reaches the coordinator.")
  @Nullable String listen;

  @Mixin DatabaseOptions database = new DatabaseOptions();

  /** What a command does once its arguments are known to be good. */
  interface Work<T> {
    Report run(T subject) throws IOException, InterruptedException;
  }

  final Report withTable(Inquiry inquiry, String table, Work<Table<byte[]>> work)
      throws IOException, InterruptedException {
    return withMember(
        inquiry,
        member -> {
          check(member, table);
          return work.run(member.table(table, Codecs.raw()));
        });
  }

  final Report withMember(Inquiry inquiry, Work<Leasehold> work)
      throws IOException, InterruptedException {
    try (Leasehold member = join(inquiry.cluster, 1)) {
      return work.run(member);
    } catch (LeaseholdException | UnsupportedOperationException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** One member's engine is one thread, which would set the pace of bulk work. */
  final Report withMembers(Inquiry inquiry, Work<List<Leasehold>> work)
      throws IOException, InterruptedException {
    // A given port has room for one.
    int count =
        listen != null && !listen.strip().endsWith(":0")
            ? 1
            : Math.max(1, Math.min(MOST_MEMBERS, Runtime.getRuntime().availableProcessors() / 3));
    List<Leasehold> members = new ArrayList<>();
    try {
      while (members.size() < count) {
        members.add(join(inquiry.cluster, count));
      }
      return work.run(members);
    } catch (LeaseholdException | UnsupportedOperationException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      members.parallelStream().forEach(Leasehold::close);
    }
  }

  /** Throws if what the cluster knows of the table rules the command out. */
  void check(Leasehold member, String table) {}

  /** Starts one of so many members in this process. */
  final Leasehold join(ClusterFile cluster, int members) throws IOException {
    LeaseholdBuilder builder =
        Leasehold.builder()
            .coordinators(
                cluster.coordinators().stream()
                    .map(Address::toString)
                    .collect(Collectors.joining(",")))
            .security(cluster.protection().load())
            .maxMemoryBytes(
                Math.min(MOST_MEMORY_BYTES, Runtime.getRuntime().maxMemory() / 3 / members))
            .hooks(new OnlyCluster(cluster.clusterId()))
            .startTimeout(TIMEOUT)
            .timeout(TIMEOUT);
    if (listen != null || cluster.protection().mode() != Protection.Mode.LOOPBACK) {
      builder.listen(listen != null ? listen : OwnAddress.in(cluster).toString());
    }
    if (cluster.shards().isEmpty() && cluster.gateways().isEmpty() && database.hasUrl()) {
      builder.store(database.commandStore());
    }
    try {
      return builder.start();
    } catch (IllegalStateException e) {
      boolean noStore = cluster.shards().isEmpty() && !database.hasUrl();
      throw new IOException(
          e.getMessage()
              + (noStore ? ". Without a gateway, this command needs --postgres URL" : ""),
          e);
    }
  }

  /** A member joins whichever cluster answers at its coordinators' addresses. */
  private record OnlyCluster(String wanted) implements Hooks {
    @Override
    public void admitted(String clusterId) {
      if (!clusterId.equals(wanted)) {
        throw new IllegalArgumentException(
            "The cluster file is of cluster %s, but cluster %s answers at its coordinators' addresses"
                .formatted(wanted, clusterId));
      }
    }
  }

  static String tableName(String typed) {
    return Names.text("The table's name", typed, Limits.MAX_NAME_BYTES);
  }

  /** Reads a page, through a shard's election if need be. */
  static <T> T patiently(Supplier<T> read) {
    for (int tries = 1; ; tries++) {
      try {
        return read.get();
      } catch (NotAppliedException e) {
        if (tries == PAGE_TRIES) {
          throw e;
        }
      }
    }
  }

  /** Whether any key of a table has a value. */
  static boolean hasKeys(Table<?> table) {
    for (String after = null; ; ) {
      String at = after;
      Page<String> page = patiently(() -> table.keys("", at, KEYS_TO_LOOK_AT));
      after = page.next();
      if (after == null || !page.items().isEmpty()) {
        return !page.items().isEmpty();
      }
    }
  }

  /** Tables need no creating, so nothing else tells the operator of a mistyped name. */
  final void warnIfNew(Table<?> table) {
    try {
      if (!hasKeys(table.withTimeout(Calls.PATIENCE))) {
        say(
            "warning: the table '%s' has no keys yet. If the name is mistyped, `leasehold tables` lists those that have."
                .formatted(table.name()));
      }
    } catch (NotAppliedException e) {
      say(
          "warning: cannot tell whether the table '%s' has keys: %s"
              .formatted(table.name(), e.getMessage()));
    }
  }

  /** Tells the operator something while the command runs. */
  final void say(String text) {
    PrintWriter err = spec.commandLine().getErr();
    err.println(Terminal.safe(text));
    err.flush();
  }
}
