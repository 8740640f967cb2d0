package dev.leasehold.sim.check;

import dev.leasehold.server.fence.Generation;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * No two coordinators serve under one generation, and once one has admitted a member, the store
 * takes nothing new from the members of any before it.
 */
public final class Fences {
  private final World world;
  private final Map<Integer, Object> coordinators = new HashMap<>();

  /** The generation that served when each commit was first sent. It may be prepared by the next. */
  private final Map<List<Long>, Integer> servingAtSend = new HashMap<>();

  /** The highest generation that each shard has said that it serves. */
  private final Map<Integer, Integer> confirmed = new HashMap<>();

  private int serving;

  public Fences(World world) {
    this.world = world;
  }

  public void admitted(Object coordinator, long member) {
    int generation = Generation.ofMember(member);
    serving = Math.max(serving, generation);
    world.require(
        coordinators.computeIfAbsent(generation, unused -> coordinator).equals(coordinator),
        "fence",
        () -> "two coordinators have served as generation " + generation);
  }

  public boolean bars(long epoch) {
    return Generation.ofEpoch(epoch) < serving;
  }

  public void claimed(Key key, long epoch) {
    require(key, epoch, serving);
  }

  public void confirmed(int shard, int generation) {
    confirmed.merge(shard, generation, Math::max);
  }

  /** A shard that holds keys must have been fenced before a rebuilt coordinator admits anyone. */
  public void requireFenced(int shard) {
    world.require(
        serving <= Math.max(Generation.FIRST, confirmed.getOrDefault(shard, 0)),
        "fence",
        () -> "generation " + serving + " serves, and has not fenced shard " + shard);
  }

  public void sent(Commit commit) {
    servingAtSend.putIfAbsent(idOf(commit), serving);
  }

  public void landed(Commit part) {
    int generation = servingAtSend.getOrDefault(idOf(part), 0);
    part.writes().forEach(write -> require(write.key(), write.epoch(), generation));
  }

  private static List<Long> idOf(Commit commit) {
    return List.of(commit.member(), commit.sequence());
  }

  private void require(Key key, long epoch, int generation) {
    world.require(
        Generation.ofEpoch(epoch) >= generation,
        "fence",
        () -> key + " was used at epoch " + epoch + " under generation " + generation);
  }
}
