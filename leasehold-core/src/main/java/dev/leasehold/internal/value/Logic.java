package dev.leasehold.internal.value;

import dev.leasehold.Procedure;

/** The user's code for one write, with its argument bound. */
@FunctionalInterface
public interface Logic {
  /** Reads and changes the keys, and returns the encoded result. */
  Value run(ScratchCells cells);

  /** Returns the logic of one call of a procedure. */
  static <A, R> Logic of(Procedure<A, R> procedure, Value argument) {
    return cells -> cells.call(procedure, argument);
  }
}
