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
  private static final int LONGEST_LINE = 2048;
  private static final long INTERVAL_NANOS = 500 * Timing.MILLISECOND_NANOS;
  private static final long QUICK_NANOS = 100 * Timing.MILLISECOND_NANOS;
  private static final long SLOW_NANOS = 250 * Timing.MILLISECOND_NANOS;

  /** A pause makes calls slow too, but they then all end together. */
  private static final long STANDING_NANOS = 300 * Timing.MILLISECOND_NANOS;

  /** A new JVM is short of CPU for a second or two, and catches up sooner if it is left alone. */
  private static final long STARVED_NANOS = 3 * Timing.SECOND_NANOS;

  /** Late answers may all be a dead shard's, so alone they leave room for the others' calls. */
  private static final int LEAST_WINDOW = 1024;

  private static final int LEAST_STARVED_WINDOW = 4;
  private static final int NO_WINDOW = 1 << 20;

  private final Queue<T> line = new ArrayDeque<>();
  private volatile boolean full;
  private int window = NO_WINDOW;

  /** The calls under way that began in this interval, and in the last. Older ones take no room. */
  private int young;

  private int old;
  private long intervalNanos;
  private long lastIntervalNanos;

  // What has happened in this interval.
  private int arrivals;
  private long lagNanos;
  private int ends;
  private int failures;

  /** Whether most calls failed in the last interval in which any ended. */
  private boolean failing;

  /** For how long calls have lately reached the engine late. */
  private long laggedNanos;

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

  /** Whether the process has been short of CPU, and has not yet got over it. */
  boolean isStarved() {
    return window < LEAST_WINDOW;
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

  /** Hears that the call which is about to end got no answer. */
  void failed() {
    failures++;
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
    ends++;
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

  /** Ends the interval, if it is over. */
  void tick(long nowNanos) {
    long elapsedNanos = nowNanos - intervalNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    if (isStarved()) {
      adjust();
    } else {
      watchLag(elapsedNanos);
    }
    old = young;
    young = 0;
    lastIntervalNanos = intervalNanos;
    intervalNanos = nowNanos;
    arrivals = 0;
    lagNanos = 0;
    ends = 0;
    failures = 0;
  }

  /** Calls that reach the engine late show a lack of CPU. One long pause counts for little. */
  private void watchLag(long elapsedNanos) {
    if (isLagging()) {
      laggedNanos =
          Math.min(STARVED_NANOS, laggedNanos + Math.min(elapsedNanos, 2 * INTERVAL_NANOS));
      if (laggedNanos == STARVED_NANOS) {
        halve();
      }
    } else if (arrivals > 0) {
      laggedNanos = Math.max(0, laggedNanos - elapsedNanos / 4);
    }
  }

  /**
   * Lag is not the only guide now: an engine that holds most calls back has little, even while the
   * servers beside it are starved and no call gets through.
   */
  private void adjust() {
    if (ends > 0) {
      failing = failures * 2 > ends;
    }
    if (isLagging() || failing) {
      halve();
    } else {
      window += 1 + window / 4;
    }
  }

  private boolean isLagging() {
    return lagNanos > arrivals * QUICK_NANOS;
  }

  private void halve() {
    window =
        Math.max(LEAST_STARVED_WINDOW, Math.min(Math.min(window, LEAST_WINDOW), young + old) / 2);
  }
}
