package dev.leasehold.lab.history;

import dev.leasehold.lab.history.Row.Outcome;

/** One recorded read, or one attempt at a write. */
record Call(Tape tape, int row) {
  Outcome outcome() {
    return Row.outcome(tape.get(row, 0));
  }

  boolean isRead() {
    return outcome() == Outcome.READ || outcome() == Outcome.FINAL_READ;
  }

  boolean isAnswered() {
    return outcome() != Outcome.UNKNOWN && outcome() != Outcome.NOT_APPLIED;
  }

  int key() {
    return Row.key(tape.get(row, 0));
  }

  int toKey() {
    return isRead() ? Recorder.NO_KEY : (int) tape.get(row, Row.TO_KEY);
  }

  boolean isTransfer() {
    return toKey() != Recorder.NO_KEY;
  }

  long operation() {
    return tape.get(row, Row.OPERATION);
  }

  long amount() {
    return tape.get(row, Row.AMOUNT);
  }

  /** What the write adds to the balance of one of its keys. */
  long change(int key) {
    return isTransfer() && key == key() ? -amount() : amount();
  }

  /** What the answer says of one of the call's keys. */
  State state(int key) {
    return Row.state(tape, row, key == key() ? Row.STATE : Row.TO_STATE);
  }
}
