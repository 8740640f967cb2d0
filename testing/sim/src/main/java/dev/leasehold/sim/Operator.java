package dev.leasehold.sim;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.server.reshape.PlanMessages.Progress;
import dev.leasehold.server.reshape.PlanMessages.Reshape;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Node;
import dev.leasehold.sim.world.World;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Changes the cluster's shape as the commands do: it asks the coordinator, and watches. */
final class Operator {
  private static final long POLL_NANOS = 100 * World.MILLISECOND;
  private static final int MOST_GROUPS = 4;

  private final Cluster cluster;
  private final World world;
  private final Node node;
  private final ReplicaGroup leases;
  private int changing;
  private int knownShards;
  private boolean stopped;

  Operator(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world;
    this.knownShards = cluster.mix.shards();
    this.node =
        new Node(
            world, cluster.network, new Machine(world, "operator", 1), new Address("operator", 0));
    Rpc rpc = Rpc.following(node, cluster.servers.layout.coordinators());
    this.leases = rpc.group(GroupId.LEASES, cluster.servers.layout.coordinators());
    node.start(rpc);
  }

  /** Makes one random change after another, and now and then one on top of another. */
  void keepChanging() {
    if (stopped) {
      return;
    }
    if (changing == 0 && world.chance(0.4)) {
      setPartitions(world.random().nextInt(1, MOST_GROUPS + 1));
    } else if (changing == 0 || world.chance(0.05)) {
      List<Integer> shards = List.copyOf(cluster.servers.shardGroups.keySet());
      if (shards.size() == 1 || (shards.size() < MOST_GROUPS && world.chance(0.5))) {
        addShards(world.random().nextInt(1, 3));
      } else {
        removeShards(List.of(world.pick(shards)));
      }
    }
    world.after(world.between(10 * World.MILLISECOND, World.SECOND), this::keepChanging);
  }

  void stop() {
    stopped = true;
  }

  boolean idle() {
    return changing == 0;
  }

  /**
   * Follows the present coordinator's plan to its end. One on other folders may have answered
   * meanwhile, and shown a change as forgotten that went on once the true folders were back.
   */
  void followUnconfirmedAdditions() {
    if (knownShards < cluster.servers.listedShards.size()) {
      change(Tier.SHARDS, new TreeMap<>());
    }
  }

  /** Returns the cluster file's shards, without those whose addition was refused. */
  List<List<Address>> acceptedShards() {
    return cluster.servers.listedShards.subList(0, knownShards);
  }

  void addShards(int count) {
    SortedMap<Integer, List<Address>> changes = new TreeMap<>();
    for (int i = 0; i < count; i++) {
      int shard = cluster.servers.addShard();
      changes.put(shard, cluster.servers.listedShards.get(shard));
    }
    change(Tier.SHARDS, changes);
  }

  void removeShards(List<Integer> shards) {
    SortedMap<Integer, List<Address>> changes = new TreeMap<>();
    shards.forEach(shard -> changes.put(shard, List.of()));
    change(Tier.SHARDS, changes);
  }

  void setPartitions(int count) {
    changing++;
    node.execute(
        () ->
            leases.call(
                new Reshape(Tier.PARTITIONS, new TreeMap<>()),
                reply -> {
                  changing--;
                  change(
                      Tier.PARTITIONS,
                      ((Progress) reply)
                          .plan()
                          .changesFor(count, cluster.servers.layout::listedPartition));
                }));
  }

  void change(Tier tier, SortedMap<Integer, List<Address>> changes) {
    world.trace(() -> "RESHAPE " + tier + " " + changes);
    changing++;
    ask(tier, changes);
  }

  private void ask(Tier tier, SortedMap<Integer, List<Address>> changes) {
    node.execute(
        () -> leases.call(new Reshape(tier, changes), reply -> heard(tier, (Progress) reply)));
  }

  private void heard(Tier tier, Progress progress) {
    RangeMap map = progress.plan().map();
    if (tier == Tier.SHARDS) {
      knownShards = Math.max(knownShards, map.groups().size());
      List.copyOf(cluster.servers.shardGroups.keySet()).stream()
          .filter(map::removed)
          .forEach(cluster.servers::stopShard);
    }
    if (progress.plan().isDone() || !progress.problem().isEmpty()) {
      world.trace(() -> "RESHAPED " + tier + " to " + map + " " + progress.problem());
      cluster.count(progress.problem().isEmpty() ? "changes of shape" : "changes refused", 1);
      changing--;
    } else {
      world.after(POLL_NANOS, () -> ask(tier, new TreeMap<>()));
    }
  }
}
