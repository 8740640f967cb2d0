package dev.leasehold.internal.call;

import dev.leasehold.store.Key;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * How many of this process's writes are in flight on each key. Any thread may use it.
 *
 * <p>It keeps no keys. Each key counts in two slots, which it may share with others, and goes by
 * the lower. So a count can be too high, but a quiet key hardly ever passes for a busy one.
 */
final class KeyCounts {
  private static final int SLOT_BITS = 14;
  private static final int SLOTS_IN_A_LINE = 16;

  private final AtomicIntegerArray slots = new AtomicIntegerArray(1 << SLOT_BITS);

  int of(Key key) {
    long mixed = mix(key);
    return Math.min(slots.get(first(mixed)), slots.get(second(mixed)));
  }

  /** Counts a write, or with -1 its end. */
  void add(List<Key> keys, int change) {
    for (int i = 0; i < keys.size(); i++) {
      long mixed = mix(keys.get(i));
      slots.addAndGet(first(mixed), change);
      slots.addAndGet(second(mixed), change);
    }
  }

  private static long mix(Key key) {
    return key.hashCode() * 0x9E3779B97F4A7C15L;
  }

  private static int first(long mixed) {
    return (int) (mixed >>> (Long.SIZE - SLOT_BITS));
  }

  /**
   * It is never the first, but near it. Callers and the engine both write the slots, so each line
   * of the cache that they touch has to come from another core.
   */
  private static int second(long mixed) {
    return first(mixed) ^ Math.max(1, first(mixed << SLOT_BITS) & (SLOTS_IN_A_LINE - 1));
  }
}
