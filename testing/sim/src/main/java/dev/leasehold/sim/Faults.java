package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.internal.protocol.Until;
import dev.leasehold.sim.log.Group;
import dev.leasehold.sim.log.Replica;
import dev.leasehold.sim.world.Cores;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Network;
import dev.leasehold.sim.world.World;
import java.util.List;

/** Does one of the things that can go wrong, and later undoes it. */
final class Faults {
  /** No fault lasts longer. */
  private static final long LONGEST_NANOS = 8 * SECOND;

  private final World world;
  private final Cluster cluster;
  private final Network network;
  private final Players players;
  private final BackupTaker backups;
  private long overNanos;

  enum Kind {
    CRASH_MEMBER,
    CLOSE_MEMBER,
    PAUSE_MEMBER,
    SUSPEND_MEMBER,
    HANG_ENGINE,
    HANG_FUNCTION,
    STALL_THREAD,
    /** Members and servers share one slow core. */
    STARVE,
    THROW,
    CUT_MEMBER,
    DELAY_MEMBER,
    SLOW_STORE,
    SPLIT,
    ELECT,
    CRASH_SERVER,
    CRASH_GROUP,
    PAUSE_SERVER,
    ISOLATE_SERVER,
    SNAPSHOT,
    NUDGE_WALL_CLOCK,
    BREAK_WALL_CLOCK,
    /** It counts as a fault because it holds commits back. */
    BACKUP
  }

  Faults(Cluster cluster, Players players, BackupTaker backups) {
    this.players = players;
    this.backups = backups;
    this.world = cluster.world;
    this.cluster = cluster;
    this.network = cluster.network;
  }

  /** Strikes, mostly where {@code key} is served, and returns how long the fault will last. */
  long strike(Kind kind, int key) {
    cluster.count("faults", 1);
    long nanos =
        world.chance(0.4)
            ? world.between(3 * SECOND, LONGEST_NANOS)
            : world.between(10 * MILLISECOND, 3 * SECOND);
    overNanos = Math.max(overNanos, world.now() + nanos);
    if (!cluster.servers.gateways.isEmpty() && world.chance(0.5) && strikeGateway(kind, nanos)) {
      cluster.count("faults of gateways", 1);
      return nanos;
    }
    Service owner = cluster.ownerOf(key);
    Service member = owner != null && world.chance(0.7) ? owner : world.pick(cluster.services);
    List<Machine> victim = List.of(member.machine());
    Group<?> group = world.pick(cluster.servers.groups);
    Replica<?> leader = group.leader();
    Replica<?> server = leader != null && world.chance(0.7) ? leader : world.pick(group.replicas());
    switch (kind) {
      case CRASH_MEMBER -> {
        member.crash();
        world.after(nanos, () -> cluster.replace(member, world.chance(cluster.mix.oldBuilds())));
      }
      case CLOSE_MEMBER ->
          member.close(
              () ->
                  world.after(
                      nanos, () -> cluster.replace(member, world.chance(cluster.mix.oldBuilds()))));
      case PAUSE_MEMBER -> member.machine().pause(nanos);
      case SUSPEND_MEMBER -> suspend(member.machine(), nanos);
      case HANG_ENGINE -> member.hangEngine(nanos);
      case HANG_FUNCTION -> member.hangFunction(world.random().nextInt(3), nanos);
      case STALL_THREAD -> member.machine().stallInClock(world.random().nextInt(8), nanos);
      case STARVE -> {
        long turnNanos = world.between(MILLISECOND / 5, 50 * MILLISECOND);
        Cores core = new Cores(world, 1, turnNanos, turnNanos / 20);
        someMachines().forEach(machine -> machine.runOn(core, nanos));
      }
      case THROW -> member.throwSoon();
      case CUT_MEMBER -> sides().forEach(others -> cutSomehow(victim, others, nanos));
      case DELAY_MEMBER -> {
        List<Machine> others = world.pick(sides());
        boolean outward = world.chance(0.5);
        network.delay(
            p ->
                victim.contains(outward ? p.from() : p.to())
                    && others.contains(outward ? p.to() : p.from()),
            nanos / 2,
            world.between(MILLISECOND, nanos / 2));
      }
      case SLOW_STORE ->
          cluster.slowStore(
              world.between(100 * MILLISECOND, cluster.mix.timeoutNanos() * 9 / 10), nanos);
      case SPLIT -> cutSomehow(someMachines(), someMachines(), nanos);
      case ELECT -> group.elect();
      case CRASH_SERVER -> restart(server, nanos);
      case CRASH_GROUP ->
          group.replicas().forEach(each -> restart(each, world.between(MILLISECOND, nanos)));
      case PAUSE_SERVER -> {
        if (world.chance(0.5)) {
          suspend(server.machine(), nanos);
        } else {
          server.machine().pause(nanos);
        }
      }
      case ISOLATE_SERVER ->
          network.separate(
              List.of(server.machine()),
              group.replicas().stream().map(Replica::machine).toList(),
              nanos);
      case SNAPSHOT -> {
        server.snapshot();
        Replica<?> next = world.pick(group.replicas());
        world.after(nanos / 2, () -> restart(next, nanos / 4));
      }
      case NUDGE_WALL_CLOCK ->
          jump(world.pick(cluster.machines()), world.between(MILLISECOND, 10 * SECOND), nanos);
      case BREAK_WALL_CLOCK ->
          jump(world.pick(cluster.machines()), world.between(10 * SECOND, 200_000 * SECOND), nanos);
      case BACKUP -> backUp(key);
    }
    return nanos;
  }

  /** Stops all members, then all servers, and starts them all again in any order. */
  void stopAll() {
    cluster.count("stops", 1);
    long nanos = world.between(SECOND, LONGEST_NANOS);
    overNanos = Math.max(overNanos, world.now() + 2 * nanos);
    for (Service member : List.copyOf(cluster.services)) {
      Runnable start =
          () ->
              world.after(
                  world.between(MILLISECOND, nanos),
                  () -> cluster.replace(member, world.chance(cluster.mix.oldBuilds())));
      if (world.chance(0.5)) {
        member.close(start);
      } else {
        member.crash();
        start.run();
      }
    }
    world.runFor(world.between(MILLISECOND, SECOND));
    for (Group<?> group : cluster.servers.groups) {
      group.replicas().forEach(each -> restart(each, world.between(MILLISECOND, nanos)));
    }
  }

  /** Returns when the last fault so far ends. */
  long overNanos() {
    return overNanos;
  }

  /** Takes a few backups. Calls, elections and other faults come between their steps. */
  private void backUp(int key) {
    List<Kind> others = cluster.mix.faults().stream().filter(kind -> kind != Kind.BACKUP).toList();
    long roundNanos = cluster.mix.roundNanos();
    Runnable disturb =
        () -> {
          if (world.chance(0.5)) {
            players.crowd(key);
            world.runFor(world.between(roundNanos / 10, 5 * roundNanos));
          }
          if (world.chance(0.2)) {
            Group<?> shard = world.pick(List.copyOf(cluster.servers.shardGroups.values()));
            world.after(world.between(roundNanos / 100, roundNanos), shard::elect);
          } else if (!others.isEmpty() && world.chance(0.03)) {
            strike(world.pick(others), key);
          }
        };
    for (int left = world.random().nextInt(1, 4); left > 0; left--) {
      backups.take(cluster.servers.listedShards, disturb);
    }
  }

  /** Returns false if that is no fault of a server. */
  private boolean strikeGateway(Kind kind, long nanos) {
    Gateway gateway = world.pick(cluster.servers.gateways);
    switch (kind) {
      case CRASH_SERVER -> {
        gateway.crash();
        // With little room it hands requests back.
        long maxBytes = world.chance(0.3) ? 3000 : Gateway.AMPLE_BYTES;
        world.after(nanos, () -> gateway.start(maxBytes));
      }
      case PAUSE_SERVER -> gateway.machine.pause(nanos);
      case ISOLATE_SERVER ->
          sides().forEach(others -> cutSomehow(List.of(gateway.machine), others, nanos));
      default -> {
        return false;
      }
    }
    return true;
  }

  private List<List<Machine>> sides() {
    return List.of(
        cluster.servers.coordinatorMachines,
        cluster.servers.storeMachines,
        cluster.memberMachines());
  }

  private void cutSomehow(List<Machine> side, List<Machine> otherSide, long nanos) {
    if (world.chance(0.5)) {
      network.cut(side, otherSide, nanos);
    }
    if (world.chance(0.5)) {
      network.cut(otherSide, side, nanos);
    }
  }

  private List<Machine> someMachines() {
    return cluster.machines().stream().filter(machine -> world.chance(0.4)).toList();
  }

  private void restart(Replica<?> server, long afterNanos) {

    server.crash();
    world.after(afterNanos, server::start);
  }

  /** Half of the time the wall clock is set back too, and so hides nearly all of it, or more. */
  private void suspend(Machine machine, long nanos) {
    machine.suspend(nanos);
    if (world.chance(0.5)) {
      long missNanos = world.between(Until.DISAGREEMENT_MILLIS * MILLISECOND, 3 * SECOND);
      long millis = (nanos + (world.chance(0.5) ? missNanos : -missNanos)) / MILLISECOND;
      world.after(nanos / 2, () -> machine.jumpWallClock(-millis));
      world.after(nanos + SECOND, () -> machine.jumpWallClock(millis));
    }
  }

  private void jump(Machine machine, long byNanos, long forNanos) {
    long millis = (world.chance(0.5) ? 1 : -1) * byNanos / MILLISECOND;
    machine.jumpWallClock(millis);
    world.after(forNanos, () -> machine.jumpWallClock(-millis));
  }
}
