package dev.leasehold.internal.rpc;

/**
 * How many calls a leader is asked to work on at once. The rest wait at the caller, where they cost
 * nothing. A thousand members that each repeat thousands of refused calls would leave the leader no
 * time for anything but refusing them.
 */
final class Window {
  static final int MOST = 4096;
  static final int LEAST = 16;

  private static final int AT_A_NEW_LEADER = 64;
  private static final int REPLIES_PER_STEP = 4;

  private final int least;
  private int size = MOST;
  private int replies;
  private long cutNanos = Long.MIN_VALUE;

  Window(int least) {
    this.least = least;
  }

  int size() {
    return size;
  }

  void answered() {
    if (size < MOST && ++replies % REPLIES_PER_STEP == 0) {
      size++;
    }
  }

  /** Halves the window, unless the refused call was sent before it was last halved. */
  void refused(int callsOut, long sentNanos, long nowNanos) {
    if (sentNanos > cutNanos) {
      cutNanos = nowNanos;
      size = Math.max(least, Math.min(size, callsOut) / 2);
    }
  }

  /** Starts small, since every member brings its backlog to a new leader at the same moment. */
  void restart() {
    size = Math.max(least, Math.min(size, AT_A_NEW_LEADER));
  }
}
