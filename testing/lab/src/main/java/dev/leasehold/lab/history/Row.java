package dev.leasehold.lab.history;

/** The layout of a recorded call. A read's row ends after its one state. */
final class Row {
  /** What became of a call. The mark holds it, counted from 1, below the key. */
  enum Outcome {
    READ,
    FINAL_READ,
    UNKNOWN,
    APPLIED,
    REFUSED,
    NOT_APPLIED
  }

  static final String READS = ".reads";
  static final String WRITES = ".writes";

  static final int START = 1;
  static final int END = 2;
  static final int STATE = 3;
  static final int READ_COLUMNS = 6;
  static final int OPERATION = 6;
  static final int AMOUNT = 7;
  static final int TO_KEY = 8;
  static final int TO_STATE = 9;
  static final int WRITE_COLUMNS = 12;

  private static final Outcome[] OUTCOMES = Outcome.values();

  private Row() {}

  static long mark(int key, Outcome outcome) {
    return (long) key << 8 | (outcome.ordinal() + 1);
  }

  static int key(long mark) {
    return (int) (mark >> 8);
  }

  static Outcome outcome(long mark) {
    return OUTCOMES[(int) (mark & 0xFF) - 1];
  }

  static void putState(Tape tape, int row, int column, State state) {
    tape.set(row, column, state.balance());
    tape.set(row, column + 1, state.writes());
    tape.set(row, column + 2, state.digest());
  }

  static State state(Tape tape, int row, int column) {
    return new State(tape.get(row, column), tape.get(row, column + 1), tape.get(row, column + 2));
  }
}
