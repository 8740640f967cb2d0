package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.server.fence.FenceMessages.Fence;
import dev.leasehold.server.fence.Generation;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * Rebuilds the coordinator while members run, and makes the mistakes that go with that: an old
 * cluster file, no wait for the old leases, and a start on the folders from before.
 */
final class Rebuilds {
  private final Cluster cluster;
  private final World world;
  private final Players players;
  private final List<Coordinator> retired = new ArrayList<>();
  private int listedGeneration = Generation.FIRST;

  Rebuilds(Cluster cluster, Players players) {
    this.cluster = cluster;
    this.world = cluster.world;
    this.players = players;
  }

  /** Rebuilds once or twice amid calls on a key, whose owner may hear nothing of it. */
  void rebuild(int key) {
    long nanos = world.between(2 * SECOND, 8 * SECOND);
    Service owner = cluster.ownerOf(key);
    if (owner != null && world.chance(0.7)) {
      cluster.network.separate(List.of(owner.machine()), coordinators(), nanos);
    }
    if (world.chance(0.2)) {
      holdBackFence(nanos);
    }
    beginAgain();
    if (world.chance(0.3)) {
      play(key, world.between(10 * MILLISECOND, SECOND));
      beginAgain();
    }
    play(key, nanos);
    if (world.chance(0.6)) {
      mountOldFolders(key);
    }
  }

  /** One shard answers all else, and is fenced late, perhaps after the old leases have ended. */
  private void holdBackFence(long nanos) {
    String shard = "s" + world.random().nextInt(cluster.mix.shards()) + ".";
    world.trace(() -> "FAULT fences reach " + shard + " late");
    cluster.network.delay(
        packet -> packet.body() instanceof Fence && packet.to().name().startsWith(shard),
        nanos,
        nanos);
  }

  boolean hasRebuilt() {
    return !retired.isEmpty();
  }

  /** A rebuild that was overtaken by one of the abandoned ones asks for another. */
  void rebuildIfSuperseded() {
    if (cluster.servers.coordinator.isSuperseded()) {
      beginAgain();
    }
  }

  private void beginAgain() {
    cluster.count("rebuilds", 1);
    listedGeneration = 1 + (world.chance(0.5) ? listedGeneration : Generation.FIRST);
    retired.add(cluster.servers.coordinator);
    cluster.servers.rebuildCoordinator(listedGeneration);
  }

  private void mountOldFolders(int key) {
    cluster.count("starts on retired folders", 1);
    long nanos = world.between(500 * MILLISECOND, 3 * SECOND);
    if (world.chance(0.5)) {
      cluster.network.separate(coordinators(), cluster.servers.storeMachines, nanos);
    }
    Coordinator present = cluster.servers.coordinator;
    cluster.servers.switchCoordinator(world.pick(retired));
    play(key, nanos);
    cluster.servers.switchCoordinator(present);
  }

  private List<Machine> coordinators() {
    return cluster.servers.coordinatorMachines;
  }

  private void play(int key, long nanos) {
    for (int third = 0; third < 3; third++) {
      players.crowd(key);
      world.runFor(nanos / 3);
    }
  }
}
