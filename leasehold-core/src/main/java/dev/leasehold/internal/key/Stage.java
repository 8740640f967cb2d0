package dev.leasehold.internal.key;

import dev.leasehold.SlowCall.Phase;

/**
 * What a {@link Job} waits for. It is in one stage at a time, and {@link Job#enter} checks each
 * step.
 *
 * <pre>
 * ACTIVE → any wait → RESUMED → ACTIVE      a job whose turn comes in a line goes straight to ACTIVE
 * ACTIVE → COMMITTING → ENDED               a job can be TURNED_AWAY in any stage before its answer
 * </pre>
 */
public enum Stage {
  /** The engine is working on it. No job stays so from one turn to the next. */
  ACTIVE,
  /** It is a large transaction, in line for room for its keys. */
  AWAITS_ROOM,
  /** It is in a key's queue, which may wait for a grant, a claim, a hold or a budget. */
  QUEUED,
  /** Its call is still one of the {@link Followers}. It exists so that another job can name it. */
  FOLLOWS,
  /** A write that its caller's thread made before it has yet to run, or to land. */
  AWAITS_EARLIER,
  /** It has asked for loans that a lender either gives or refuses at once. */
  TRIES_LOANS,
  /** It has asked for one loan, and waits until the lender can give it. */
  AWAITS_LOAN,
  /** The store is looking for its receipt. */
  AWAITS_RECEIPT,
  /**
   * The same, for a lambda's result that keeps its place in the queue so that no write passes it.
   */
  QUEUED_FOR_RECEIPT,
  /**
   * It is a request for a reservation or a lambda's result, and waits in its key's {@link Relay}.
   */
  AWAITS_RELAY,
  /** Its code must not run in the present turn, which a caller's thread has taken. */
  AWAITS_ENGINE,
  /** Its code is on the side thread, or in line for it. */
  COMPUTING,
  /** A batch that it may not join has yet to be sent. */
  AWAITS_BATCH,
  /** It is a timer's run, and a shard that it sends to has yet to show that it is up. */
  AWAITS_RECEIVERS,
  /** Its wait is over, and it is looked at again in this turn. */
  RESUMED,
  /** It has run and only waits for its commit, so it can no longer expire. */
  COMMITTING,
  /** Its caller has been told a durable outcome, as for all the writes before it. */
  ENDED,
  /** It has been answered, but no write may count on following it. */
  TURNED_AWAY;

  /** Whether a job in this stage has neither run nor been answered. */
  boolean isBeforeRun() {
    return compareTo(COMMITTING) < 0;
  }

  boolean isAnswered() {
    return compareTo(COMMITTING) > 0;
  }

  /** Returns what a slow call calls it. A wait in a queue is renamed once its cause is known. */
  Phase phase() {
    return switch (this) {
      case ACTIVE, RESUMED, QUEUED, AWAITS_ENGINE, ENDED, TURNED_AWAY -> Phase.OWNER_BUSY;
      case FOLLOWS, AWAITS_EARLIER -> Phase.EARLIER_WRITE;
      case TRIES_LOANS, AWAITS_LOAN -> Phase.LOAN;
      case AWAITS_RECEIPT, QUEUED_FOR_RECEIPT -> Phase.RECEIPT;
      case COMPUTING -> Phase.FUNCTION;
      case AWAITS_RELAY -> Phase.OTHER_FUNCTION;
      case AWAITS_ROOM, AWAITS_BATCH, COMMITTING -> Phase.EARLIER_COMMIT;
      case AWAITS_RECEIVERS -> Phase.STORE;
    };
  }

  boolean mayFollow(Stage last) {
    return switch (this) {
      case ACTIVE ->
          last == FOLLOWS
              || last == RESUMED
              || last == QUEUED
              || last == AWAITS_ROOM
              || last == AWAITS_RELAY;
      case QUEUED -> last == ACTIVE || last == QUEUED_FOR_RECEIPT;
      case QUEUED_FOR_RECEIPT -> last == AWAITS_RECEIPT;
      case FOLLOWS,
          AWAITS_ROOM,
          AWAITS_EARLIER,
          TRIES_LOANS,
          AWAITS_LOAN,
          AWAITS_RECEIPT,
          AWAITS_RELAY,
          AWAITS_ENGINE,
          COMPUTING,
          AWAITS_BATCH,
          AWAITS_RECEIVERS,
          COMMITTING ->
          last == ACTIVE;
      case RESUMED -> last != RESUMED && last.isBeforeRun();
      case ENDED -> last == ACTIVE || last == COMMITTING;
      case TURNED_AWAY -> !last.isAnswered();
    };
  }
}
