package dev.leasehold.internal.receipt;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Key;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The keys whose commit may lately have been rejected for a used name. Writes to them look their
 * names up first for a while. So that request gets its answer, and a caller that keeps reusing
 * names cannot keep a key from committing.
 */
public final class DoubtedKeys {
  private static final long DOUBT_NANOS = 10 * Timing.SECOND_NANOS;

  /** When each doubt ends, the earliest first. */
  private final Map<Key, Long> untilNanos = new LinkedHashMap<>();

  public void add(Key key, long nowNanos) {
    untilNanos.remove(key);
    untilNanos.put(key, nowNanos + DOUBT_NANOS);
  }

  public boolean contains(Key key, long nowNanos) {
    if (untilNanos.isEmpty()) {
      return false;
    }
    for (Iterator<Long> ends = untilNanos.values().iterator();
        ends.hasNext() && ends.next() <= nowNanos; ) {
      ends.remove();
    }
    return untilNanos.containsKey(key);
  }
}
