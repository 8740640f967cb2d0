package dev.leasehold.internal.value;

import dev.leasehold.Procedure;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.codec.OutdatedTypes.Excuse;
import dev.leasehold.internal.codec.Source;
import java.util.List;
import java.util.function.Consumer;

/** The user's code for one write, with its argument bound. */
@FunctionalInterface
public interface Logic {
  /** The {@link #function} of a {@code put}, which is the library's own. */
  String PUT = "=put";

  /** Reads and changes the keys, and returns the encoded result. */
  Value run(ScratchCells cells);

  /** Names the code, which many writes may share. */
  default String function() {
    return getClass().getName();
  }

  /** Logic under its function's name. */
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

  /**
   * The same for one that this process has registered. Any member may run that, so it depends only
   * on its keys and its argument, and on nothing that this process has read in part.
   */
  static <A, R> Logic ofRegistered(Procedure<A, R> procedure, Value argument) {
    return new Registered(procedure, argument);
  }

  /** See {@link #ofRegistered}. It is one object, since an owner makes one for every call. */
  record Registered(Procedure<?, ?> procedure, Value argument) implements Logic {
    @Override
    public String function() {
      return procedure.name();
    }

    @Override
    public Value run(ScratchCells cells) {
      return OutdatedTypes.excusing(
          Excuse.READS,
          () -> {
            Value result = cells.call(procedure, argument);
            cells.encodeAll();
            return result;
          });
    }
  }

  /** Returns this logic with a last step, which throws if the write must not be applied. */
  default Logic checkedBy(Consumer<ScratchCells> check) {
    return new Named(
        function(),
        cells -> {
          Value result = run(cells);
          check.accept(cells);
          return result;
        });
  }

  /** Returns this logic as the command of a timer that was set for that time. */
  default Logic asTimer(long setForMillis) {
    return asTimer(setForMillis, Source.ONLY_COPY);
  }

  /** The same, with what judges the fields of its argument that this build does not know. */
  default Logic asTimer(long setForMillis, Source ofArgument) {
    return new Named(
        function(),
        cells -> {
          cells.runAsTimer(setForMillis, ofArgument);
          return run(cells);
        });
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
