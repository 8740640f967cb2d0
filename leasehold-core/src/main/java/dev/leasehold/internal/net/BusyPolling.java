package dev.leasehold.internal.net;

import dev.leasehold.internal.protocol.Timing;

/**
 * Decides when a member keeps looking at its sockets between two turns, and does not sleep. A
 * thread that is woken may be queued behind another for milliseconds, and a forwarded read wakes
 * three. See journal/speed/read-tail.md.
 *
 * <p>Only a node that already works half of the time does so, which bounds the cost at half a core.
 * Its turns must also be many. Few long ones may mean that it is short of CPU, or runs slow code.
 */
final class BusyPolling {
  static final long LONGEST_NANOS = Timing.MILLISECOND_NANOS;

  /** With fewer, the process could not spare the time, and a limit on its CPU might pause it. */
  static final int LEAST_PROCESSORS = 4;

  private static final long WINDOW_NANOS = 50 * Timing.MILLISECOND_NANOS;
  private static final long LONGEST_MEAN_TURN_NANOS = 500_000;

  private final boolean mayPoll;
  private long windowNanos;
  private long waitedNanos;
  private long turns;
  private boolean busy;

  BusyPolling(int processors) {
    mayPoll = processors >= LEAST_PROCESSORS;
  }

  /** Counts the wait before a turn, whether it was spent asleep or polling. */
  void waited(long fromNanos, long toNanos) {
    waitedNanos += toNanos - fromNanos;
    turns++;
    long spanNanos = toNanos - windowNanos;
    if (spanNanos >= WINDOW_NANOS) {
      busy = 2 * waitedNanos <= spanNanos && turns * LONGEST_MEAN_TURN_NANOS >= spanNanos;
      windowNanos = toNanos;
      waitedNanos = 0;
      turns = 0;
    }
  }

  /** Returns how long to poll before the next sleep. */
  long nanos() {
    return busy && mayPoll ? LONGEST_NANOS : 0;
  }
}
