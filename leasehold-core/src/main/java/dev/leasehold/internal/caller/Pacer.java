package dev.leasehold.internal.caller;

import dev.leasehold.internal.protocol.Timing;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many of a process's calls are under way while they stand in a queue, wherever that
 * queue is. A call that has started costs pings, probes and resends for as long as it is late, so
 * without a limit an overloaded cluster spends its time on calls that then time out.
 *
 * <p>The other calls wait in a line, where they cost nothing. They are refused at once only when
 * the line is full, since a caller that retries would use up the CPU that its refusal was to free.
 */
final class Pacer<T> {
  static final int LONGEST_LINE = 2048;

  private static final long INTERVAL_NANOS = 500 * Timing.MILLISECOND_NANOS;
  private static final long QUICK_NANOS = 100 * Timing.MILLISECOND_NANOS;
  private static final long SLOW_NANOS = 250 * Timing.MILLISECOND_NANOS;

  /** A pause makes calls slow too, but they then all end together. */
  private static final long STANDING_NANOS = 300 * Timing.MILLISECOND_NANOS;

  /** A new JVM is short of CPU for a second or two, and catches up sooner if it is left alone. */
  private static final long STARVED_NANOS = 3 * Timing.SECOND_NANOS;

  /** Late answers may all be a dead shard's, so they always leave room for the others' calls. */
  private static final int LEAST_WINDOW = 1024;

  private static final int LEAST_STARVED_WINDOW = 8;
  private static final int NO_WINDOW = 1 << 20;
  private static final long NEVER = Long.MAX_VALUE;

  private final Queue<T> line = new ArrayDeque<>();
  private volatile boolean full;
  private int window = NO_WINDOW;

  /** The calls under way that began in this interval, and in the last. Older ones take no room. */
  private int young;

  private int old;
  private long intervalNanos;
  private long lastIntervalNanos;

  private int arrivals;
  private long lagNanos;
  private long laggingSinceNanos = NEVER;

  /** The calls that have ended since the last one that was not slow, and when the first did. */
  private int slowEnds;

  private long slowSinceNanos;

  /**
   * Whether a new call should be refused before it costs the engine anything. Any thread may ask.
   */
  boolean isFull() {
    return full;
  }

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
    full = line.size() >= LONGEST_LINE;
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
    full = line.size() >= LONGEST_LINE;
  }

  int held() {
    return line.size();
  }

  void started() {
    young++;
  }

  /** Ends a call whose time says nothing: an owner's refusal is quick however long its queue is. */
  void makeRoom(long startedNanos) {
    if (startedNanos >= intervalNanos) {
      young--;
    } else if (startedNanos >= lastIntervalNanos) {
      old--;
    }
  }

  void ended(long startedNanos, long nowNanos) {
    makeRoom(startedNanos);
    long tookNanos = nowNanos - startedNanos;
    if (tookNanos > SLOW_NANOS) {
      endedSlowly(nowNanos);
      return;
    }
    slowEnds = 0;
    if (tookNanos < QUICK_NANOS && window < NO_WINDOW) {
      window++;
    }
  }

  /** A dead owner or shard slows only some calls. A queue that stands slows them all. */
  private void endedSlowly(long nowNanos) {
    if (slowEnds++ == 0) {
      slowSinceNanos = nowNanos;
    } else if (nowNanos - slowSinceNanos >= STANDING_NANOS) {
      // As many as end in the time of a quick call, at the present pace.
      long fitting = slowEnds * QUICK_NANOS / (nowNanos - slowSinceNanos);
      window = (int) Math.min(window, Math.max(LEAST_WINDOW, fitting));
      slowEnds = 0;
    }
  }

  /** Ends the interval, if it is over. Calls that reach the engine late show a lack of CPU. */
  void tick(long nowNanos) {
    if (nowNanos - intervalNanos < INTERVAL_NANOS) {
      return;
    }
    if (lagNanos <= arrivals * QUICK_NANOS) {
      laggingSinceNanos = NEVER;
      window = Math.max(window, Math.min(LEAST_WINDOW, window + 1 + window / 4));
    } else if (window < LEAST_WINDOW || nowNanos - laggingSinceNanos >= STARVED_NANOS) {
      window = Math.max(LEAST_STARVED_WINDOW, Math.min(window, young + old) / 2);
    } else {
      laggingSinceNanos = Math.min(laggingSinceNanos, nowNanos);
    }
    old = young;
    young = 0;
    lastIntervalNanos = intervalNanos;
    intervalNanos = nowNanos;
    arrivals = 0;
    lagNanos = 0;
  }
}
