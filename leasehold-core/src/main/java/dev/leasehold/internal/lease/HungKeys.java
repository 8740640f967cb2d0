package dev.leasehold.internal.lease;

import dev.leasehold.store.Key;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The keys on which a function has lately hung a member's engine. That member tells the
 * coordinators, and they tell the fleet, which runs all code on these keys on its side threads.
 *
 * <p>One thread adds keys, and any may ask.
 */
public final class HungKeys {
  /** All of them go with each renewal. */
  private static final int MOST_KEYS = 16;

  private static final long KEPT_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** Until when each is kept, the soonest first. It is replaced, and never changed. */
  private volatile Map<Key, Long> untilNanos = Map.of();

  public void add(Key key, long nowNanos) {
    Map<Key, Long> next = new LinkedHashMap<>(untilNanos);
    next.remove(key);
    if (next.size() == MOST_KEYS) {
      next.remove(next.keySet().iterator().next());
    }
    next.put(key, nowNanos + KEPT_NANOS);
    untilNanos = next;
  }

  public boolean isEmpty() {
    return untilNanos.isEmpty();
  }

  public boolean contains(Key key, long nowNanos) {
    return nowNanos < untilNanos.getOrDefault(key, Long.MIN_VALUE);
  }

  public List<Key> all(long nowNanos) {
    return untilNanos.keySet().stream().filter(key -> contains(key, nowNanos)).toList();
  }
}
