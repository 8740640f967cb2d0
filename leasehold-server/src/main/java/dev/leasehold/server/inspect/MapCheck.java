package dev.leasehold.server.inspect;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.LiveGroups;
import dev.leasehold.server.replication.ServerFacts;
import dev.leasehold.server.replication.ServerFacts.AskFacts;
import dev.leasehold.server.reshape.PlanMessages;
import dev.leasehold.server.reshape.PlanMessages.Survey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Finds out whether the cluster file, the coordinator and the groups agree on where keys are. */
public final class MapCheck {
  /** During a move they differ for some milliseconds. */
  private static final long PATIENCE_NANOS = 2 * Timing.SECOND_NANOS;

  private static final long POLL_NANOS = 100 * Timing.MILLISECOND_NANOS;

  private final Inquiry inquiry;
  private final Tier tier;

  /** The newest map that was found. */
  final RangeMap map;

  private MapCheck(Inquiry inquiry, Tier tier, RangeMap map) {
    this.inquiry = inquiry;
    this.tier = tier;
    this.map = map;
  }

  /** Asks the coordinators, and the servers of these groups, for the newest map. */
  static MapCheck of(Inquiry inquiry, Tier tier, List<Group> groups) throws IOException {
    RangeMap newest = coordinatorsMap(inquiry.cluster, tier);
    for (Group group : tier == Tier.SHARDS ? groups : List.<Group>of()) {
      Message answer = inquiry.calls.leader(group, new AskFacts()).await(Message.class);
      RangeMap known = ServerFacts.in(answer).orElseThrow().shardMap();
      newest = known != null && known.version() > newest.version() ? known : newest;
    }
    return new MapCheck(inquiry, tier, newest);
  }

  /** Whether a shard that has a leader has missed a move of its keys. */
  public static boolean isOutdated(ClusterFile cluster, Group shard) throws IOException {
    try (Calls calls = new Calls(cluster)) {
      return of(new Inquiry(cluster, calls), Tier.SHARDS, List.of(shard)).isOutdated(shard);
    }
  }

  private static RangeMap coordinatorsMap(ClusterFile cluster, Tier tier) {
    return LiveGroups.map(cluster, tier).orElse(cluster.layout().map(tier));
  }

  /** Returns a sentence for each disagreement. */
  List<String> problems(List<Group> groups) throws IOException {
    List<String> problems = new ArrayList<>();
    if (map.version() == 0) {
      return problems;
    }
    for (int owner : tier == Tier.SHARDS ? map.owners() : List.<Integer>of()) {
      List<Address> listed = inquiry.cluster.layout().shardMap().replicas(owner);
      if (listed.isEmpty()) {
        problems.add(
            "The cluster file lacks shard-%d at %s, which was not checked. Use a current file."
                .formatted(owner, map.replicas(owner)));
      }
    }
    if (lasts(() -> coordinatorsMap(inquiry.cluster, tier).version() < map.version())) {
      problems.add("The coordinator's map is older than the shards'. It should catch up soon.");
    }
    for (Group group : groups) {
      if (isOutdated(group)) {
        problems.add(
            "%s has lost the record of a move, so its map differs from the cluster's. Start its servers on the right folders, or run %s."
                .formatted(
                    group.name(), tier == Tier.SHARDS ? "trust-disk" : "rebuild-coordinator"));
      }
    }
    return problems;
  }

  private boolean isOutdated(Group group) throws IOException {
    Survey survey = new Survey(group.index(), map, null);
    return map.version() > 0
        && lasts(
            () ->
                inquiry.calls.leader(group, survey).await(PlanMessages.Report.class).map().version()
                    < map.version());
  }

  private interface Question {
    boolean ask() throws IOException;
  }

  private static boolean lasts(Question isBehind) throws IOException {
    long endNanos = Clock.SYSTEM.nanos() + PATIENCE_NANOS;
    while (isBehind.ask()) {
      if (Clock.SYSTEM.nanos() >= endNanos) {
        return true;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    return false;
  }
}
