package dev.leasehold.server.store;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Stretches of the timers' queues in which searches have found nothing. RocksDB keeps a tombstone
 * for each timer that has run until it compacts those files, so without these every search would
 * step over millions. They are this replica's own, and forgetting one costs only time.
 */
final class TimerGaps {
  /** To seek past a gap costs as much as to step over some hundred tombstones. */
  static final long SHORTEST_MILLIS = 64;

  private static final int MOST_GAPS = 256;

  /** The least key of each gap, and the key after its last. */
  private final NavigableMap<byte[], byte[]> gaps = new TreeMap<>(Arrays::compareUnsigned);

  /** The stretches in which timers have been put while any search ran. */
  private final Set<Stretch> filled = new HashSet<>();

  private int searches;

  private record Stretch(boolean failing, long fromMillis) {}

  /** Hears that a record has been put in a queue. */
  void put(byte[] queueKey) {
    if (gaps.isEmpty() && searches == 0) {
      return;
    }
    long dueMillis = TimerLayout.dueMillisOf(queueKey);
    Stretch stretch =
        new Stretch(TimerLayout.isFailing(queueKey), dueMillis - dueMillis % SHORTEST_MILLIS);
    cut(stretch);
    if (searches > 0) {
      filled.add(stretch);
    }
  }

  /** Returns the gaps for a search that sees the records as they are now. */
  NavigableMap<byte[], byte[]> beginSearch() {
    searches++;
    return new TreeMap<>(gaps);
  }

  /** Takes the gaps that a search has found. */
  void endSearch(Map<byte[], byte[]> found) {
    found.forEach(this::add);
    filled.forEach(this::cut);
    if (--searches == 0) {
      filled.clear();
    }
    trim();
  }

  private void add(byte[] from, byte[] to) {
    Map.Entry<byte[], byte[]> before = gaps.floorEntry(from);
    Map.Entry<byte[], byte[]> last = gaps.floorEntry(to);
    byte[] start = before != null && !isBelow(before.getValue(), from) ? before.getKey() : from;
    byte[] end = last != null && isBelow(to, last.getValue()) ? last.getValue() : to;
    gaps.subMap(start, end).clear();
    gaps.put(start, end);
  }

  private void cut(Stretch stretch) {
    byte[] from = TimerLayout.queueFrom(stretch.failing, stretch.fromMillis);
    byte[] to = TimerLayout.queueFrom(stretch.failing, stretch.fromMillis + SHORTEST_MILLIS);
    for (Map.Entry<byte[], byte[]> gap = gaps.lowerEntry(to);
        gap != null && isBelow(from, gap.getValue());
        gap = gaps.lowerEntry(to)) {
      gaps.remove(gap.getKey());
      if (isBelow(gap.getKey(), from)) {
        gaps.put(gap.getKey(), from);
      }
      if (isBelow(to, gap.getValue())) {
        gaps.put(to, gap.getValue());
        trim();
      }
    }
  }

  /**
   * Timers that have run leave their tombstones at the head, so each queue keeps its first gaps.
   */
  private void trim() {
    byte[] border = TimerLayout.queueOf(true);
    for (NavigableMap<byte[], byte[]> queue :
        List.of(gaps.headMap(border, false), gaps.tailMap(border, true))) {
      for (int extra = queue.size() - MOST_GAPS; extra > 0; extra--) {
        queue.pollLastEntry();
      }
    }
  }

  static boolean isBelow(byte[] key, byte[] other) {
    return Arrays.compareUnsigned(key, other) < 0;
  }
}
