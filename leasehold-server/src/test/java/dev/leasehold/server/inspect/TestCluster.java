package dev.leasehold.server.inspect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.Main;
import dev.leasehold.server.TestPorts;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.process.Server;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** Real servers in this process, with members, and the command line pointed at them. */
public final class TestCluster implements AutoCloseable {
  public final ClusterFile file;
  public final Map<Address, Server> servers = new LinkedHashMap<>();
  private final Path folder;
  private final List<Leasehold> members = new ArrayList<>();

  record Outcome(int status, String out, String err) {}

  /** Starts one coordinator and one shard of this many replicas, and waits for them. */
  public TestCluster(Path folder, int shardReplicas, Protection protection) throws IOException {
    this(folder, shardReplicas, file -> file.withProtection(protection));
  }

  TestCluster(Path folder, int shardReplicas, UnaryOperator<ClusterFile> settings)
      throws IOException {
    this.folder = folder;
    file =
        settings.apply(
            ClusterFile.create(TestPorts.servers(1), 2, List.of(TestPorts.servers(shardReplicas))));
    file.write(folder.resolve("cluster.properties"));
    for (Address address : file.servers()) {
      servers.put(address, Server.start(file, address, folder.resolve("data-" + address.port())));
    }
    until(() -> run("status").status == 0);
  }

  public Leasehold member(UnaryOperator<LeaseholdBuilder> settings) {
    Leasehold member =
        settings
            .apply(
                Leasehold.builder()
                    .coordinators(file.coordinators().get(0).toString())
                    .security(file.protection().load())
                    .timeout(Duration.ofSeconds(30)))
            .start();
    members.add(member);
    return member;
  }

  Outcome run(String command, String... arguments) {
    List<String> words = new ArrayList<>(List.of(command.split(" ")));
    words.addAll(List.of("--config", folder.resolve("cluster.properties").toString()));
    words.addAll(List.of(arguments));
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int status =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(words.toArray(String[]::new));
    return new Outcome(status, out.toString(), err.toString());
  }

  JsonNode json(String command, String... arguments) {
    List<String> words = new ArrayList<>(List.of("--json"));
    words.addAll(List.of(arguments));
    Outcome outcome = run(command, words.toArray(String[]::new));
    if (outcome.out.isEmpty()) {
      throw new AssertionError(outcome.err);
    }
    try {
      return new ObjectMapper().readTree(outcome.out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits for a condition. The test's timeout ends the wait. */
  public static void until(BooleanSupplier condition) {
    try {
      while (!condition.getAsBoolean()) {
        Thread.sleep(20);
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  void closeMembers() {
    members.forEach(Leasehold::close);
    members.clear();
  }

  @Override
  public void close() {
    closeMembers();
    servers.values().forEach(Server::abort);
  }
}
