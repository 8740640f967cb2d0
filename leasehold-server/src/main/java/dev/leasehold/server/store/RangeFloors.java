package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.reshape.Holdings;
import dev.leasehold.store.Key;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A number for each range of keys, which never falls. It is 0 until it is raised. What holds for
 * one shard's keys must not come to hold for another's when they move there.
 */
final class RangeFloors {
  static final RangeFloors NONE = new RangeFloors(new TreeMap<>());

  /** By each range's first position. A range lasts up to the next. */
  private final NavigableMap<Long, Long> floors;

  private RangeFloors(NavigableMap<Long, Long> floors) {
    this.floors = floors;
  }

  /** Returns a floor for the keys that a shard has now. */
  static RangeFloors of(Holdings holdings, long floor) {
    NavigableMap<Long, Long> floors = new TreeMap<>();
    for (RangeMap.Range range : holdings.map().ranges()) {
      floors.put(range.start(), range.group() == holdings.group() ? floor : 0);
    }
    return NONE.with(new RangeFloors(floors));
  }

  boolean isEmpty() {
    return floors.isEmpty();
  }

  long at(Key key) {
    return floors.isEmpty() ? 0 : at(key.position());
  }

  private long at(long position) {
    Map.Entry<Long, Long> range = floors.floorEntry(position);
    return range == null ? 0 : range.getValue();
  }

  long highest() {
    return floors.values().stream().reduce(0L, Math::max);
  }

  /** Returns the higher of the two for each key. */
  RangeFloors with(RangeFloors other) {
    Set<Long> starts = new TreeSet<>(floors.keySet());
    starts.addAll(other.floors.keySet());
    NavigableMap<Long, Long> both = new TreeMap<>();
    long last = 0;
    for (long start : starts) {
      long floor = Math.max(at(start), other.at(start));
      if (floor != last) {
        both.put(start, floor);
        last = floor;
      }
    }
    return new RangeFloors(both);
  }

  static void put(Buffer out, RangeFloors written) {
    Wire.putList(
        out,
        written.floors.entrySet(),
        (to, range) -> to.writeLong(range.getKey()).writeLong(range.getValue()));
  }

  static RangeFloors get(Buffer in) {
    NavigableMap<Long, Long> floors = new TreeMap<>();
    for (int left = Wire.getCount(in); left > 0; left--) {
      floors.put(in.readLong(), in.readLong());
    }
    return new RangeFloors(floors);
  }
}
