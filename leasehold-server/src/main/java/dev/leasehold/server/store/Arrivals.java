package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * The serials at which ever newer members first filed an entry of each range of keys. A shard loses
 * writes only while all members are stopped, and members' ids rise. So if a member that is newer
 * than a cursor has filed before that cursor, the range has gone back, and this says to where,
 * whatever the clocks did.
 *
 * <p>A range may also know its beginning, below which it has never had an entry. A shard with no
 * feed has no reason to raise its serials, so its cursors lie before all that others have dropped.
 *
 * <p>Serials of two shards cannot be compared, so a range that moves keeps its own arrivals.
 */
final class Arrivals {
  private static final int MOST_KEPT_OF_RANGE = 1024;

  /** Stands in a member's place. No cursor is older, so releases before 0.11.0 pass over it. */
  private static final long BEGINNING = 0;

  /** By each range's first position, and then by member. A range lasts up to the next. */
  private final NavigableMap<Long, NavigableMap<Long, Long>> ranges = new TreeMap<>();

  Arrivals() {
    ranges.put(0L, new TreeMap<>());
  }

  void filed(long position, long member, long serial) {
    NavigableMap<Long, Long> firstSerials = at(position);
    if (member > newestIn(firstSerials)) {
      firstSerials.put(member, serial);
      if (firstSerials.size() > MOST_KEPT_OF_RANGE) {
        firstSerials.remove(firstSerials.higherKey(BEGINNING));
      }
    }
  }

  boolean hasNoneAt(long position) {
    return newestIn(at(position)) == BEGINNING;
  }

  /** Notes that no range has had an entry below this serial. */
  void beginAt(long serial) {
    ranges.values().forEach(firstSerials -> firstSerials.put(BEGINNING, serial));
  }

  /** Returns a serial below which no key at these positions has had an entry. */
  long beginningOf(long from, long to) {
    long first = Long.MAX_VALUE;
    for (long position = from; position < to; position = endAt(position)) {
      first = Math.min(first, at(position).getOrDefault(BEGINNING, 0L));
    }
    return first;
  }

  /** Returns only the beginnings of all shards. Unlike members' ids, they hold in a new cluster. */
  static Arrivals beginnings(RangeMap map, IntFunction<Arrivals> ofShard) {
    Arrivals all = new Arrivals();
    for (long position = 0; position < RangeMap.SPACE; ) {
      Arrivals holder = ofShard.apply(map.groupAt(position));
      NavigableMap<Long, Long> beginning = holder.at(position).headMap(BEGINNING, true);
      if (!beginning.equals(all.at(position))) {
        all.ranges.put(position, new TreeMap<>(beginning));
      }
      position = Math.min(holder.endAt(position), map.endAt(position));
    }
    return all;
  }

  private NavigableMap<Long, Long> at(long position) {
    return ranges.floorEntry(position).getValue();
  }

  private long endAt(long position) {
    return Objects.requireNonNullElse(ranges.higherKey(position), RangeMap.SPACE);
  }

  private static long newestIn(NavigableMap<Long, Long> firstSerials) {
    return firstSerials.isEmpty() ? 0 : firstSerials.lastKey();
  }

  /** Returns 0 if none has filed anything. */
  long newestMember() {
    long newest = 0;
    for (NavigableMap<Long, Long> firstSerials : ranges.values()) {
      newest = Math.max(newest, newestIn(firstSerials));
    }
    return newest;
  }

  /**
   * Returns the first serial of any newer member than this one, in the ranges that have these
   * positions, or the highest number.
   */
  long firstSerialAfter(long member, long from, long to) {
    long first = Long.MAX_VALUE;
    for (long position = from; position < to; position = endAt(position)) {
      var next = at(position).higherEntry(member);
      if (next != null) {
        first = Math.min(first, next.getValue());
      }
    }
    return first;
  }

  /** Whether the ranges that have these positions still know the first member that filed. */
  boolean areAllKept(long from, long to) {
    return ranges.subMap(ranges.floorKey(from), to).values().stream()
        .allMatch(firstSerials -> firstSerials.size() < MOST_KEPT_OF_RANGE);
  }

  /** Returns a shard's arrivals after a move: its own, and the source's for the keys that came. */
  Arrivals adopting(Arrivals source, int shard, RangeMap before, RangeMap after) {
    Arrivals joined = new Arrivals();
    NavigableMap<Long, Long> last = null;
    for (long position = 0; position < RangeMap.SPACE; ) {
      Arrivals holder = before.groupAt(position) == shard ? this : source;
      if (after.groupAt(position) == shard && !holder.at(position).equals(last)) {
        long start = last == null ? 0 : position;
        last = new TreeMap<>(holder.at(position));
        joined.ranges.put(start, last);
      }
      position =
          Math.min(holder.endAt(position), Math.min(before.endAt(position), after.endAt(position)));
    }
    return joined;
  }

  boolean isEmpty() {
    return !isSplit() && at(0).isEmpty();
  }

  boolean isSplit() {
    return ranges.size() > 1;
  }

  static void put(Buffer out, Arrivals arrivals) {
    putRange(out, arrivals.at(0));
    if (arrivals.isSplit()) {
      Wire.putList(
          out,
          arrivals.ranges.tailMap(0L, false).entrySet(),
          (to, range) -> putRange(to.writeLong(range.getKey()), range.getValue()));
    }
  }

  private static void putRange(Buffer out, NavigableMap<Long, Long> firstSerials) {
    Wire.putList(
        out,
        firstSerials.entrySet(),
        (to, first) -> to.writeLong(first.getKey()).writeLong(first.getValue()));
  }

  static Arrivals get(Buffer in, boolean isSplit) {
    Arrivals arrivals = new Arrivals();
    arrivals.ranges.put(0L, getRange(in));
    for (int left = isSplit ? Wire.getCount(in) : 0; left > 0; left--) {
      arrivals.ranges.put(in.readLong(), getRange(in));
    }
    return arrivals;
  }

  private static NavigableMap<Long, Long> getRange(Buffer in) {
    NavigableMap<Long, Long> firstSerials = new TreeMap<>();
    for (int left = Wire.getCount(in); left > 0; left--) {
      firstSerials.put(in.readLong(), in.readLong());
    }
    return firstSerials;
  }
}
