package dev.leasehold.internal.rpc;

import dev.leasehold.internal.protocol.Timing;

/**
 * How many calls a leader is asked to work on at once. The rest wait at the caller, where they cost
 * nothing. A thousand members that each repeat thousands of refused calls would leave the leader no
 * time for anything but refusing them.
 *
 * <p>It narrows when the leader refuses a request, or says that one has queued for a second or
 * more. Such answers often come after their callers have left, so nothing above this hears them. A
 * cut for a queue ends with the first answer that met none, so a pause costs one round trip.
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

  private static final long LONG_QUEUE_NANOS = Timing.SECOND_NANOS;
  private static final long NO_QUEUE_NANOS = 20 * Timing.MILLISECOND_NANOS;
  private static final long REMEMBERED_NANOS = 30 * Timing.SECOND_NANOS;

  /** A member that has had nothing in a queue for so long no longer counts on its being there. */
  private static final long LONGEST_DRAIN_NANOS = 5 * Timing.SECOND_NANOS;

  private static final int LEAST_BEHIND_A_QUEUE = 2;

  private final int least;
  private double size = MOST;
  private long cutNanos = Long.MIN_VALUE;
  private boolean wasCutForQueue;

  /** The long queue that the last answer reported, when it has passed, and until when it counts. */
  private long queueNanos;

  private long drainedNanos;
  private long queueUntilNanos = Long.MIN_VALUE;

  /** The requests that nobody waits for any more, and when the newest of them was sent. */
  private int abandoned;

  private long abandonedSentNanos = Long.MIN_VALUE;

  Window(int least) {
    this.least = least;
  }

  int size() {
    return (int) size;
  }

  boolean hasRoom(int callsOut) {
    return callsOut + abandoned < size();
  }

  /** Returns the queue that the last answer reported if that was long, and otherwise 0. */
  long overrunNanos(long nowNanos) {
    return nowNanos < queueUntilNanos ? queueNanos : 0;
  }

  void abandoned(long sentNanos) {
    if (yields()) {
      abandoned++;
      abandonedSentNanos = Math.max(abandonedSentNanos, sentNanos);
    }
  }

  /**
   * Hears that no call waits for the leader. A queue that has had time to pass then explains no
   * later silence, which may be that of a leader that has failed.
   */
  void idle(long nowNanos) {
    if (abandoned == 0 && nowNanos > drainedNanos) {
      queueUntilNanos = Long.MIN_VALUE;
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
    answeredWithin(nowNanos - sentNanos);
  }

  private void answeredWithin(long nanos) {
    if (nanos < NO_QUEUE_NANOS && wasCutForQueue) {
      forgetQueue();
    }
  }

  private void forgetQueue() {
    size = wasCutForQueue ? MOST : size;
    wasCutForQueue = false;
    queueUntilNanos = Long.MIN_VALUE;
  }

  /**
   * Hears how long a request has queued. Once in a round, the window is cut to fit a long queue.
   */
  void queued(long queuedNanos, int callsOut, long nowNanos) {
    if (!yields()) {
      return;
    } else if (queuedNanos < LONG_QUEUE_NANOS) {
      queueUntilNanos = Long.MIN_VALUE;
      widen(wasCutForQueue ? 1 - (double) queuedNanos / LONG_QUEUE_NANOS : 0);
      answeredWithin(queuedNanos);
      return;
    }
    queueNanos = queuedNanos;
    drainedNanos = nowNanos + Math.min(queuedNanos, LONGEST_DRAIN_NANOS);
    queueUntilNanos = nowNanos + REMEMBERED_NANOS + 2 * queuedNanos;
    if (!wasCutForQueue || nowNanos - queuedNanos > cutNanos) {
      wasCutForQueue = true;
      cutNanos = nowNanos;
      double from = Math.min(size, Math.max(LEAST, callsOut + abandoned));
      size = Math.max(LEAST_BEHIND_A_QUEUE, from * LONG_QUEUE_NANOS / (2 * queuedNanos));
    }
  }

  private boolean yields() {
    return least < MOST;
  }

  void answered() {
    widen(wasCutForQueue ? 0 : 1.0 / REPLIES_PER_STEP);
  }

  private void widen(double step) {
    size = Math.min(MOST, size + step);
  }

  /**
   * Hears the answer to a probe while calls are held back, and none of those that are out ends. If
   * the leader has time and refuses nothing, those wait for something else, such as a lock, and no
   * answer will come to widen the window.
   */
  void stalled(long probedNanos, long nowNanos) {
    if (nowNanos - probedNanos < PROMPT_NANOS && cutNanos < nowNanos - UNREFUSED_NANOS) {
      widen(size);
    }
  }

  /** Halves the window, unless the refused call was sent before it was last halved. */
  void refused(int callsOut, long sentNanos, long nowNanos) {
    if (sentNanos > cutNanos) {
      cutNanos = nowNanos;
      size = Math.min(size, Math.max(least, Math.min(size(), callsOut) / 2));
    }
  }

  /** Starts small, since every member brings its backlog to a new leader at the same moment. */
  void restart() {
    abandoned = 0;
    forgetQueue();
    size = Math.max(least, Math.min(size, AT_A_NEW_LEADER));
  }
}
