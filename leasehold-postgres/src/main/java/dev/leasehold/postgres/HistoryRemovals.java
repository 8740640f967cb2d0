package dev.leasehold.postgres;

import dev.leasehold.store.Key;
import java.sql.SQLException;
import java.util.List;

/** Removes erased keys' arguments, in steps that each end soon. */
final class HistoryRemovals {
  static final int STEP_RECORDS = 5000;
  static final long STEP_BYTES = 32 << 20;

  private HistoryRemovals() {}

  /** Takes one step. The lane sends the erasures again that this leaves unanswered. */
  static void eraseArguments(Session session, List<Erasure> batch) throws SQLException {
    int finished =
        session.call(
            Integer.class,
            "erase_arguments",
            STEP_RECORDS,
            STEP_BYTES,
            Columns.bytes(batch, erasure -> Schema.keyBytes(erasure.key)),
            Columns.numbers(batch, erasure -> erasure.upToLife));
    batch.subList(0, finished).forEach(erasure -> erasure.answer(Runnable::run, erasure.caller));
  }

  /** A key whose transactions' arguments are to go. */
  static final class Erasure extends Request {
    private final Key key;
    private final long upToLife;
    private final Runnable caller;

    Erasure(Key key, long upToLife, Runnable caller) {
      this.key = key;
      this.upToLife = upToLife;
      this.caller = caller;
    }

    @Override
    long bytes() {
      return Lane.ROW_BYTES;
    }

    @Override
    public String toString() {
      return "to erase the arguments of " + key;
    }
  }
}
