package dev.leasehold.server.inspect;

import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.ListedServers;
import dev.leasehold.server.replication.ReplicaStatus;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Finds groups that have a leader and still cannot serve. */
final class ShardChecks {
  private ShardChecks() {}

  static List<String> problems(Inquiry inquiry, Map<Address, ReplicaStatus> statuses)
      throws IOException {
    List<String> problems = new ArrayList<>();
    for (Group group : inquiry.cluster.groups()) {
      for (Address replica : group.replicas()) {
        ReplicaStatus status = statuses.get(replica);
        if (status != null) {
          ListedServers.mismatch(group, status).ifPresent(problems::add);
        }
      }
    }
    if (!problems.isEmpty()) {
      return problems;
    }
    List<Group> partitions = inquiry.liveGroups().of(Group.Kind.DIRECTORY);
    List<Group> shards = inquiry.liveGroups().of(Group.Kind.SHARD);
    MapCheck shardMaps = MapCheck.of(inquiry, Tier.SHARDS, shards);
    problems.addAll(shardMaps.problems(shards));
    problems.addAll(MapCheck.of(inquiry, Tier.PARTITIONS, partitions).problems(partitions));
    for (int shard : problems.isEmpty() ? shardMaps.map.owners() : List.<Integer>of()) {
      Instant now = Instant.now();
      long horizonMillis;
      try {
        horizonMillis =
            inquiry
                .findReceipt(keyOf(shard, shardMaps.map), RequestId.of("status", now))
                .horizonMillis();
      } catch (IOException silence) {
        problems.add(
            shards.stream()
                .filter(group -> group.index() == shard)
                .findAny()
                .flatMap(group -> LostData.awaitedFacts(inquiry.calls, inquiry.cluster, group))
                .orElseThrow(() -> silence));
        continue;
      }
      if (horizonMillis >= now.toEpochMilli()) {
        problems.add(
            "By this machine's clock, shard-%d refuses new requests until %s: its servers' clocks are, or have long been, ahead."
                .formatted(shard, Instant.ofEpochMilli(horizonMillis)));
      }
    }
    return problems;
  }

  private static Key keyOf(int shard, RangeMap map) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> new Key("leasehold status", Integer.toString(i)))
        .filter(key -> map.groupOf(key) == shard)
        .findFirst()
        .orElseThrow();
  }
}
