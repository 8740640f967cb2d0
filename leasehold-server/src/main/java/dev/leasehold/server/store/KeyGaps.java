package dev.leasehold.server.store;

import dev.leasehold.server.store.Records.RowRecord;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Stretches of the keys in which no key has a value. A deleted key keeps its records for the
 * receipts' retention, and RocksDB keeps their tombstones after that, so without these every scan
 * would step over all of them. A scan finds a gap once. From then on a write of a value splits it,
 * and that key's deletion joins the parts again.
 *
 * <p>They are this replica's own, and forgetting one costs only time. Only the thread that changes
 * the stored records uses them, so they are always true of what a scan on that thread sees.
 */
final class KeyGaps {
  private static final long MOST_BYTES = 16 << 20;

  /** What a gap takes on the heap, besides the bytes of its ends. */
  private static final int GAP_BYTES = 112;

  /** By the least record key of each. No two touch. */
  private final NavigableMap<byte[], Gap> gaps = new TreeMap<>(Arrays::compareUnsigned);

  private long bytes;

  /**
   * A stretch, which excludes {@code to}.
   *
   * @param worth about how many keys a scan would have to step over without it
   */
  private record Gap(byte[] from, byte[] to, long worth) {
    long bytes() {
      return (long) GAP_BYTES + from.length + to.length;
    }
  }

  /** Returns the end of the gap in which a record key lies, or null if it lies in none. */
  byte @Nullable [] endOf(byte[] key) {
    Gap gap = reaching(key);
    return gap == null || !isBelow(key, gap.to) ? null : gap.to;
  }

  /** Returns the gap that holds this key or ends at it. */
  private @Nullable Gap reaching(byte[] key) {
    Map.Entry<byte[], Gap> before = gaps.floorEntry(key);
    return before == null || isBelow(before.getValue().to, key) ? null : before.getValue();
  }

  /** Notes a stretch, and joins it with those that it touches. */
  void add(byte[] from, byte[] to, long worth) {
    Gap first = reaching(from);
    Gap last = reaching(to);
    byte[] start = first == null ? from : first.from;
    byte[] end = last == null ? to : last.to;
    Map<byte[], Gap> joined = gaps.subMap(start, true, end, true);
    long sum = worth;
    for (Gap gap : joined.values()) {
      sum += gap.worth;
      bytes -= gap.bytes();
    }
    joined.clear();
    put(new Gap(start, end, sum));
    trim();
  }

  /** Hears a record's value, which is empty if it has been deleted. */
  void wrote(byte[] key, byte[] value) {
    // A patch changes neither whether its key has a value, nor so any gap.
    if (gaps.isEmpty() || !Records.isRow(key)) {
      return;
    }
    byte[] first = Records.firstOf(key);
    byte[] past = Records.past(key);
    Map.Entry<byte[], Gap> nearest = gaps.floorEntry(past);
    if (nearest == null || isBelow(nearest.getValue().to, first)) {
      return;
    }
    Gap gap = nearest.getValue();
    boolean inside = isBelow(gap.from, key) && isBelow(key, gap.to);
    boolean hasValue = value.length > 0 && RowRecord.hasValue(value);
    if (inside && hasValue) {
      gaps.remove(gap.from);
      bytes -= gap.bytes();
      put(new Gap(gap.from, first, gap.worth / 2));
      put(new Gap(past, gap.to, gap.worth - gap.worth / 2));
      trim();
    } else if (!inside && !hasValue) {
      add(first, past, 1);
    }
  }

  private void put(Gap gap) {
    if (isBelow(gap.from, gap.to)) {
      gaps.put(gap.from, gap);
      bytes += gap.bytes();
    }
  }

  /** Drops the half that saves least, such as what is left of a gap that a load has filled. */
  private void trim() {
    if (bytes > MOST_BYTES) {
      long[] worths = gaps.values().stream().mapToLong(Gap::worth).sorted().toArray();
      gaps.values().removeIf(gap -> gap.worth <= worths[worths.length / 2]);
      bytes = gaps.values().stream().mapToLong(Gap::bytes).sum();
    }
  }

  void clear() {
    gaps.clear();
    bytes = 0;
  }

  static boolean isBelow(byte[] key, byte[] other) {
    return Arrays.compareUnsigned(key, other) < 0;
  }
}
