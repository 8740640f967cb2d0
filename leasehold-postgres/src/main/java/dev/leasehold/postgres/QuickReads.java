package dev.leasehold.postgres;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads old rows through the function {@code read_old_5}, which waits for no disk, standby or
 * coordinator. A read that it cannot answer is passed on, to be answered by a call that does wait.
 */
final class QuickReads implements Lane.Work<QuickReads.Read> {
  private static final int MAX_ROW_BYTES = 8 << 10;

  private final AnswerSize answerSize = new AnswerSize();
  private final Database database;
  private final Supplier<Duration> retention;
  private final BiFunction<Key, Consumer<Store.Reading>, Call> slowly;

  /** {@code slowly} is called where replies are, on the engine's thread. */
  QuickReads(
      Database database,
      Supplier<Duration> retention,
      BiFunction<Key, Consumer<Store.Reading>, Call> slowly) {
    this.database = database;
    this.retention = retention;
    this.slowly = slowly;
  }

  @Override
  public void send(Session session, List<Read> offered) throws SQLException {
    List<Read> batch = offered.subList(0, answerSize.fitting(offered.size()));
    RowAges.Old old = database.ages.old();
    Buffer in = new Buffer(0);
    if (database.ages.isStillAnchored(old)) {
      long sentNanos = System.nanoTime();
      byte[] answer =
          session.query(
              byte[].class,
              "SELECT leasehold.read_old_5(?, ?, ?, ?, ?, ?)",
              database.lineage(),
              System.currentTimeMillis(),
              retention.get().toMillis(),
              old.snapshot(),
              MAX_ROW_BYTES,
              Columns.bytes(batch, read -> Schema.keyBytes(read.key)));
      answerSize.answered(batch.size(), answer.length, System.nanoTime() - sentNanos);
      in = database.ages.isStillAnchored(old) ? new Buffer(answer) : in;
    }
    long horizonMillis = in.isReadable() ? in.readLong() : 0;
    for (Read read : batch) {
      if (in.isReadable() && in.readBoolean()) {
        long waitNanos = Math.max(0, TimeUnit.MILLISECONDS.toNanos(in.readInt()) - old.nanos());
        read.answer(
            read.caller,
            Columns.withOwner(new Store.Reading(Columns.getRow(in), waitNanos, horizonMillis), in));
      } else {
        read.answer(passed -> passed.successor = slowly.apply(passed.key, passed.caller), read);
      }
    }
  }

  /** A read, and who waits for it. */
  static final class Read extends Request {
    private final Key key;
    private final Consumer<Store.Reading> caller;
    private @Nullable Call successor;

    Read(Key key, Consumer<Store.Reading> caller) {
      this.key = key;
      this.caller = caller;
    }

    @Override
    public void cancel() {
      super.cancel();
      if (successor != null) {
        successor.cancel();
      }
    }

    @Override
    long bytes() {
      return MAX_ROW_BYTES;
    }

    @Override
    public String toString() {
      return "to read " + key;
    }
  }
}
