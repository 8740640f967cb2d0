package dev.leasehold.sim.recovery;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** What members have been told of each key, against which every later answer is checked. */
final class Tally {
  final List<Key> keys = new ArrayList<>();

  private final World world;
  private final RangeMap shards;

  /** The highest count that has been acknowledged or shown. */
  private final Map<Key, Long> floors = new HashMap<>();

  private final Map<Key, Set<Long>> acknowledged = new HashMap<>();

  private final Map<Key, Long> highestVersions = new HashMap<>();

  /** The same, as they were at the last trust-disk. */
  private final Map<Key, Long> spentVersions = new HashMap<>();

  /** Picks two keys of each shard. */
  Tally(World world, RangeMap shards) {
    this.world = world;
    this.shards = shards;
    for (int shard : shards.owners()) {
      IntStream.iterate(0, i -> i + 1)
          .mapToObj(i -> new Key("t", "k" + i))
          .filter(key -> shards.groupOf(key) == shard)
          .limit(2)
          .forEach(keys::add);
    }
  }

  long floorOf(Key key) {
    return floors.getOrDefault(key, 0L);
  }

  /** Checks a count that a call has found, given the key's floor when that call began. */
  void shown(Key key, long count, long floor, String where) {
    world.require(
        count >= floor,
        "P1, P2",
        () -> "%s has %d writes in %s, after %d was answered".formatted(key, count, where, floor));
    floors.merge(key, count, Math::max);
  }

  void acknowledged(Key key, long count, long version) {
    world.require(
        acknowledged.computeIfAbsent(key, unused -> new HashSet<>()).add(count),
        "P1",
        () -> "two writes to " + key + " were acknowledged as number " + count);
    long spent = spentVersions.getOrDefault(key, 0L);
    world.require(
        version > spent, "P12", () -> "%s got version %d after %d".formatted(key, version, spent));
    floors.merge(key, count, Math::max);
    highestVersions.merge(key, version, Math::max);
  }

  /** Requires every later write to get a higher version than its key has had. */
  void spendVersions() {
    spentVersions.putAll(highestVersions);
  }

  /** A shard and the coordinator are lost together, so only a clock could order its versions. */
  void forgetVersions(int shard) {
    highestVersions.keySet().removeIf(key -> shards.groupOf(key) == shard);
    spentVersions.keySet().removeIf(key -> shards.groupOf(key) == shard);
  }

  /** An operator has accepted that a shard may lack any of its writes. */
  void giveUp(int shard) {
    floors.keySet().removeIf(key -> shards.groupOf(key) == shard);
    acknowledged.keySet().removeIf(key -> shards.groupOf(key) == shard);
  }

  BooleanSupplier everyKeyIsWrittenAgain() {
    Map<Key, Long> before = new HashMap<>(floors);
    return () -> keys.stream().allMatch(key -> floorOf(key) > before.getOrDefault(key, 0L) + 1);
  }
}
