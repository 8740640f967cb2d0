package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.ListedServers;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.reshape.Move;
import dev.leasehold.server.reshape.Plan;
import dev.leasehold.server.reshape.PlanMessages.Progress;
import dev.leasehold.server.reshape.PlanMessages.Reshape;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A command's side of a change of shape. The coordinator makes the change, so the command only asks
 * for it and watches, and may be stopped and run again at any time.
 */
final class ShapeChange implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration CHECK_PATIENCE = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration LINE_GAP = Duration.ofSeconds(2);

  private final ClusterFile cluster;
  private final Tier tier;
  private final PrintWriter out;
  private final LeaseGroupCalls leases;

  ShapeChange(ClusterFile cluster, Tier tier, PrintWriter out) {
    this.cluster = cluster;
    this.tier = tier;
    this.out = out;
    this.leases = new LeaseGroupCalls(cluster);
  }

  /** Returns the coordinator's plan, once it has a leader. */
  Plan check() throws IOException {
    try (ReplicaClient client = cluster.client()) {
      client.awaitLeader(cluster.coordinators(), CHECK_PATIENCE);
    }
    return plan();
  }

  /** Returns the coordinator's plan, from a leader that the cluster file need not list. */
  Plan plan() throws IOException {
    return accepted(ask(new TreeMap<>())).plan();
  }

  /**
   * Refuses a file that lacks one of the live shards, or that gives a shard another's servers. The
   * command would change the wrong shard, and have that file given to every server.
   */
  void requireCurrent(ClusterFile file, RangeMap live) throws IOException {
    RangeMap listed = file.layout().shardMap();
    for (int shard = 0; shard < live.groups().size(); shard++) {
      if (!live.replicas(shard).isEmpty() && listed.replicas(shard).isEmpty()) {
        throw outOfDate(shard, live);
      }
    }
    try (ReplicaClient client = file.client()) {
      for (Group group : file.groups()) {
        if (group.kind() != Group.Kind.SHARD) {
          continue;
        }
        // The coordinator may not have heard of a replacement, so the servers' own word counts.
        boolean confirmed = !ListedServers.require(client, group).isEmpty();
        List<Address> known = live.replicas(group.index());
        if (!confirmed && !known.isEmpty() && Collections.disjoint(known, group.replicas())) {
          throw outOfDate(group.index(), live);
        }
      }
    }
  }

  private IOException outOfDate(int shard, RangeMap live) {
    return refusal(
        "shard %d is at %s, so this cluster file is out of date"
            .formatted(shard, live.replicas(shard)));
  }

  /**
   * Asks for the changes, and shows their progress. It returns only once the coordinator's map
   * shows them all, and is one that the command {@code wanted}.
   */
  void make(SortedMap<Integer, List<Address>> changes, Predicate<RangeMap> wanted)
      throws IOException {
    Progress progress = accepted(ask(changes));
    long total = Math.max(1, progress.plan().positionsLeft());
    long nextLineNanos = 0;
    long version = -1;
    String lastLine = "";
    for (; !progress.plan().isDone(); progress = ask(new TreeMap<>())) {
      Plan plan = progress.plan();
      if (Clock.SYSTEM.nanos() >= nextLineNanos
          || (plan.move() != null && plan.map().version() != version)) {
        nextLineNanos = Clock.SYSTEM.nanos() + LINE_GAP.toNanos();
        version = plan.move() == null ? version : plan.map().version();
        String line =
            "%3d%% %s"
                .formatted(
                    Math.max(0, 100 - 100 * plan.positionsLeft() / total), describe(progress));
        if (!line.equals(lastLine)) {
          out.println(line);
          out.flush();
        }
        lastLine = line;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
    RangeMap map = progress.plan().map();
    if (!progress.plan().hasMade(changes) || !wanted.test(map)) {
      throw new IOException(
          "The change was not finished: another command called it off, or the coordinator was rebuilt. The keys are on the %ss %s. Keep every server, and run this command again if you still want the change"
              .formatted(noun(), map.owners()));
    }
    out.printf("Done. The keys are spread over the %ss %s.%n", noun(), map.owners());
    out.flush();
  }

  /** The same, whatever else has changed. */
  void make(SortedMap<Integer, List<Address>> changes) throws IOException {
    make(changes, map -> true);
  }

  private String describe(Progress progress) {
    Move move = progress.plan().move();
    return move == null
        ? "Waiting for every " + noun() + " to be ready. If this lasts, see status"
        : "Moving keys from %s %d to %d: %,d records copied"
            .formatted(noun(), move.from(), move.to(), progress.copied());
  }

  private String noun() {
    return tier == Tier.SHARDS ? "shard" : "partition";
  }

  private Progress accepted(Progress progress) throws IOException {
    if (!progress.problem().isEmpty()) {
      throw refusal(progress.problem());
    }
    return progress;
  }

  private IOException refusal(String reason) {
    return new IOException("The " + noun() + "s cannot be changed: " + reason);
  }

  private Progress ask(SortedMap<Integer, List<Address>> changes) throws IOException {
    String otherwise =
        "The coordinator did not answer within %d s. It needs a majority. A change that it has begun goes on; run this command again to follow it"
            .formatted(PATIENCE.toSeconds());
    return (Progress) leases.call(new Reshape(tier, changes), PATIENCE, otherwise);
  }

  @Override
  public void close() {
    leases.close();
  }

  /**
   * Returns the partitions that share a group's servers. Only the lease group's leader is sure to
   * know of those that were added.
   */
  static List<Group> partitionsBeside(Group group, ClusterFile cluster) throws IOException {
    if (group.kind() != Group.Kind.LEASES) {
      return List.of();
    }
    try (ShapeChange shape =
        new ShapeChange(cluster, Tier.PARTITIONS, new PrintWriter(Writer.nullWriter()))) {
      RangeMap map = shape.plan().map();
      return IntStream.range(0, map.groups().size())
          .filter(i -> !map.removed(i))
          .mapToObj(i -> new Group(Group.Kind.DIRECTORY, i, cluster.layout().listedPartition(i)))
          .toList();
    }
  }
}
