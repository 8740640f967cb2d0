package dev.leasehold.internal.key;

import dev.leasehold.internal.member.Tuning;

/** A key's present or latest reservation for a caller's lambdas. Safety does not rest on it. */
public final class Reservation {
  /** A lapse doubles the length, so about one turn in 200 lapses however uneven the trips are. */
  private static final int RESULTS_TO_SHRINK = 256;

  /** When it began, and when the present member's turn in it did. */
  long sinceNanos;

  /** How long all of the key's reservations have lasted. */
  long heldNanos;

  private long turnSinceNanos;

  /** Whose turn it is, and the call with which that member asked for it. */
  private long member;

  private long request;
  private long lengthNanos = Tuning.SHORTEST_RESERVATION_NANOS;
  private long resultDueNanos;
  private long extendedUntilNanos;

  /** The callers that have been given the newest state, and have not sent a result. */
  private int awaited;

  void begin(long caller, long call, long nowNanos, long dueNanos) {
    sinceNanos = nowNanos;
    beginTurn(caller, call, nowNanos, dueNanos);
  }

  /** Waits for the results of the member that has asked with this call from now on. */
  public void beginTurn(long caller, long call, long nowNanos, long dueNanos) {
    member = caller;
    request = call;
    awaited++;
    turnSinceNanos = nowNanos;
    extendedUntilNanos = nowNanos;
    resultDueNanos = Math.max(resultDueNanos, dueNanos);
  }

  public long member() {
    return member;
  }

  public long request() {
    return request;
  }

  /** Returns how long other writers wait for the caller. */
  public long lengthNanos() {
    return lengthNanos;
  }

  public long untilNanos() {
    return Math.max(turnSinceNanos + lengthNanos, extendedUntilNanos);
  }

  /** Hears that the caller's lambda is still running. A reservation that has lapsed stays so. */
  public void extend(long nowNanos) {
    extendedUntilNanos = nowNanos + Tuning.LONGEST_RESERVATION_NANOS;
  }

  /**
   * Returns until when a lambda's result on the newest state may still come, or 0. The key is not
   * idle before that, since an eviction would void the result, and might do so on every try.
   */
  public long resultDueNanos() {
    return resultDueNanos;
  }

  /** Hears of a result on the newest state. A retry writes nothing, and must free the key too. */
  public void resultOnNewestState() {
    if (--awaited <= 0) {
      stopAwaiting();
    }
  }

  public void stopAwaiting() {
    awaited = 0;
    resultDueNanos = 0;
  }

  /** Learns from a lambda's result. Reservations that all lapse make every caller try again. */
  public void resultCame(boolean inTime) {
    lengthNanos =
        inTime
            ? Math.max(
                Tuning.SHORTEST_RESERVATION_NANOS, lengthNanos - lengthNanos / RESULTS_TO_SHRINK)
            : Math.min(Tuning.LONGEST_RESERVATION_NANOS, 2 * lengthNanos);
  }
}
