package dev.leasehold.internal.rpc;

import dev.leasehold.internal.protocol.Timing;

/**
 * How many calls a leader is asked to work on at once. The rest wait at the caller, where they cost
 * nothing. A thousand members that each repeat thousands of refused calls would leave the leader no
 * time for anything but refusing them.
 *
 * <p>A request keeps its place after its caller has given up, since the leader still has to work
 * through it. Otherwise a leader whose answers come too late would be sent more for each of them.
 */
final class Window {
  static final int MOST = 4096;
  static final int LEAST = 16;

  private static final int AT_A_NEW_LEADER = 64;
  private static final int REPLIES_PER_STEP = 4;
  private static final long PROMPT_NANOS = 50 * Timing.MILLISECOND_NANOS;

  /** A refused call is sent again well within this. */
  private static final long UNREFUSED_NANOS = Timing.SECOND_NANOS;

  private final int least;
  private final Overrun overrun = new Overrun();
  private int size = MOST;
  private int replies;
  private long cutNanos = Long.MIN_VALUE;

  /** The requests that nobody waits for any more, and when the newest of them was sent. */
  private int abandoned;

  private long abandonedSentNanos = Long.MIN_VALUE;

  Window(int least) {
    this.least = least;
  }

  int size() {
    return size;
  }

  boolean hasRoom(int callsOut) {
    return callsOut + abandoned < Math.min(size, overrun.limit());
  }

  /** See {@link Overrun#queueNanos}. */
  long overrunNanos(long nowNanos) {
    return overrun.queueNanos(nowNanos);
  }

  void abandoned(long sentNanos) {
    if (yields()) {
      abandoned++;
      abandonedSentNanos = Math.max(abandonedSentNanos, sentNanos);
    }
  }

  /** Hears that no call waits for the leader. */
  void idle(long nowNanos) {
    if (abandoned == 0) {
      overrun.idle(nowNanos);
    }
  }

  void answeredLate() {
    abandoned = Math.max(0, abandoned - 1);
  }

  /** Hears an answer to a call or a probe. Requests that were sent before it are in no queue. */
  void reached(long sentNanos, long nowNanos) {
    if (sentNanos > abandonedSentNanos) {
      abandoned = 0;
    }
    overrun.answeredWithin(nowNanos - sentNanos);
  }

  /** Hears how long a request has queued at the leader. */
  void queued(long queuedNanos, int callsOut, long nowNanos) {
    if (yields()) {
      overrun.reported(queuedNanos, callsOut + abandoned, nowNanos);
    }
  }

  private boolean yields() {
    return least < MOST;
  }

  void answered() {
    if (size < MOST && ++replies % REPLIES_PER_STEP == 0) {
      size++;
    }
  }

  /**
   * Hears the answer to a probe while calls are held back, and none of those that are out ends. If
   * the leader has time and refuses nothing, those wait for something else, such as a lock, and no
   * answer will come to widen the window.
   */
  void stalled(long probedNanos, long nowNanos) {
    if (nowNanos - probedNanos < PROMPT_NANOS && cutNanos < nowNanos - UNREFUSED_NANOS) {
      size = Math.min(MOST, 2 * size);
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
    abandoned = 0;
    overrun.end();
    size = Math.max(least, Math.min(size, AT_A_NEW_LEADER));
  }
}
