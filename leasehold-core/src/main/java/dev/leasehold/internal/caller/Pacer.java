package dev.leasehold.internal.caller;

import dev.leasehold.internal.protocol.Timing;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Holds a process's calls back while it is short of CPU. A call that has started costs pings,
 * probes and resends for as long as it is late; one that is held costs nothing. It is held and not
 * refused, since a caller that retries at once would use up the CPU that the refusal was to free.
 *
 * <p>Late answers alone hold nothing back: they may all be a dead shard's, and the line is shared.
 */
final class Pacer<T> {
  private static final long INTERVAL_NANOS = 500 * Timing.MILLISECOND_NANOS;
  private static final long QUICK_NANOS = 100 * Timing.MILLISECOND_NANOS;
  private static final int LEAST_WINDOW = 8;
  private static final int NO_WINDOW = 1 << 20;

  private final Queue<T> line = new ArrayDeque<>();
  private int window = NO_WINDOW;

  /** The calls under way that began in this interval, and in the last. Older ones take no room. */
  private int young;

  private int old;
  private long intervalNanos;
  private long lastIntervalNanos;
  private long lagNanos;
  private int arrivals;

  private boolean troubled;

  /**
   * Returns whether a call may start now. If not, it is held.
   *
   * @param waitedNanos how long the call waited for the engine's thread
   */
  boolean admit(T call, long waitedNanos, long nowNanos) {
    tick(nowNanos);
    lagNanos += waitedNanos;
    arrivals++;
    if (line.isEmpty() && hasRoom()) {
      return true;
    }
    line.add(call);
    return false;
  }

  boolean hasRoom() {
    return young + old < window;
  }

  /** Returns the call that has been held longest. */
  @Nullable T first() {
    return line.peek();
  }

  void removeFirst() {
    line.remove();
  }

  int held() {
    return line.size();
  }

  void started() {
    young++;
  }

  void ended(long startedNanos, long nowNanos) {
    if (startedNanos >= intervalNanos) {
      young--;
    } else if (startedNanos >= lastIntervalNanos) {
      old--;
    }
    if (nowNanos - startedNanos < QUICK_NANOS && window < NO_WINDOW) {
      window++;
    }
  }

  /** Judges the interval, if it is over. One bad interval may be a pause, and changes nothing. */
  void tick(long nowNanos) {
    if (nowNanos - intervalNanos < INTERVAL_NANOS) {
      return;
    }
    boolean bad = lagNanos > arrivals * QUICK_NANOS;
    if (bad && (troubled || !line.isEmpty())) {
      window = Math.max(LEAST_WINDOW, Math.min(window, young + old) / 2);
    } else if (!bad) {
      window = Math.min(NO_WINDOW, window + window / 4);
    }
    troubled = bad;
    old = young;
    young = 0;
    lastIntervalNanos = intervalNanos;
    intervalNanos = nowNanos;
    lagNanos = 0;
    arrivals = 0;
  }
}
