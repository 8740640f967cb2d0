package dev.leasehold.internal.value;

import dev.leasehold.Procedure;
import java.util.List;

/** The user's code for one write, with its argument bound. */
@FunctionalInterface
public interface Logic {
  /** Reads and changes the keys, and returns the encoded result. */
  Value run(ScratchCells cells);

  /** Names the code, which many writes may share. */
  default String function() {
    return getClass().getName();
  }

  /** Logic that calls a function of the user's. */
  record Named(String function, Logic logic) implements Logic {
    @Override
    public Value run(ScratchCells cells) {
      return logic.run(cells);
    }
  }

  /** Returns the logic of one call of a procedure. */
  static <A, R> Logic of(Procedure<A, R> procedure, Value argument) {
    return new Named(procedure.name(), cells -> cells.call(procedure, argument));
  }

  /** Returns this logic with a time to live for each key, unless the list is empty. */
  default Logic living(List<Long> livesMillis) {
    return livesMillis.isEmpty()
        ? this
        : new Named(
            function(),
            cells -> {
              cells.allowExpiry(livesMillis);
              return run(cells);
            });
  }
}
