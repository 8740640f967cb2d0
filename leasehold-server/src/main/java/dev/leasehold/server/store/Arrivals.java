package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The serials at which ever newer members first filed an entry here. A shard loses writes only
 * while all members are stopped, and members' ids rise. So if a member that is newer than a cursor
 * has filed before that cursor, the shard has gone back, and this says to where, whatever the
 * clocks did.
 */
final class Arrivals {
  private static final int MOST_KEPT = 1024;

  private final NavigableMap<Long, Long> firstSerials = new TreeMap<>();
  private long newestMember;

  void filed(long member, long serial) {
    if (member > newestMember) {
      newestMember = member;
      firstSerials.put(member, serial);
      if (firstSerials.size() > MOST_KEPT) {
        firstSerials.pollFirstEntry();
      }
    }
  }

  /** Returns 0 if none has filed anything. */
  long newestMember() {
    return newestMember;
  }

  /** Returns the first serial of any member that is newer than this one, or the highest number. */
  long firstSerialAfter(long member) {
    Map.Entry<Long, Long> next = firstSerials.higherEntry(member);
    return next == null ? Long.MAX_VALUE : next.getValue();
  }

  static void put(Buffer out, Arrivals arrivals) {
    Wire.putList(
        out,
        arrivals.firstSerials.entrySet(),
        (to, first) -> to.writeLong(first.getKey()).writeLong(first.getValue()));
  }

  static Arrivals get(Buffer in) {
    Arrivals arrivals = new Arrivals();
    for (int left = Wire.getCount(in); left > 0; left--) {
      arrivals.filed(in.readLong(), in.readLong());
    }
    return arrivals;
  }
}
