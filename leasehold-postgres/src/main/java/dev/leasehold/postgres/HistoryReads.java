package dev.leasehold.postgres;

import dev.leasehold.History;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Store;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads pages of keys' records through the procedure {@code read_history}. */
final class HistoryReads implements Lane.Work<HistoryReads.Ask> {
  private static final History.Id END = new History.Id(Long.MAX_VALUE, Integer.MAX_VALUE);

  /** Each record may need a read from the disk, and a call must end within a few seconds. */
  private static final int MOST_RECORDS = 500;

  private final RowAges ages;
  private final Supplier<Duration> retention;

  HistoryReads(RowAges ages, Supplier<Duration> retention) {
    this.ages = ages;
    this.retention = retention;
  }

  @Override
  public void send(Session session, List<Ask> batch) throws SQLException {
    RowAges.Old old = ages.old();
    Buffer in =
        new Buffer(
            session.call(
                byte[].class,
                "read_history",
                Lane.BATCH_BYTES,
                HistoryQuery.PAGE_BYTES,
                System.currentTimeMillis(),
                retention.get().toMillis(),
                old.snapshot(),
                Columns.bytes(batch, ask -> Schema.keyBytes(ask.query.key())),
                Columns.numbers(batch, ask -> ask.before().version()),
                Columns.numbers(batch, ask -> ask.before().index()),
                Columns.numbers(batch, Ask::limit),
                Columns.flags(batch, ask -> ask.query.wantsRow())));
    for (int i = 0; in.isReadable(); i++) {
      Ask ask = batch.get(i);
      ask.answer(ask.caller, getPage(in, ask.query, old.nanos()));
    }
  }

  private static HistoryQuery.Page getPage(Buffer in, HistoryQuery query, long oldNanos) {
    HistorySetting setting = HistorySettings.get(in, query.key().table());
    long horizonMillis = in.readLong();
    Store.Reading reading =
        query.wantsRow() ? Columns.getReading(in, in.readLong(), oldNanos) : null;
    boolean more = in.readBoolean();
    List<HistoryRecord> records = new ArrayList<>();
    for (int count = in.readInt(); records.size() < count; ) {
      records.add(RecordColumns.get(in));
    }
    return new HistoryQuery.Page(setting, horizonMillis, reading, records, more);
  }

  /** A page that is wanted. */
  static final class Ask extends Request {
    private final HistoryQuery query;
    private final Consumer<HistoryQuery.Page> caller;

    Ask(HistoryQuery query, Consumer<HistoryQuery.Page> caller) {
      this.query = query;
      this.caller = caller;
    }

    private History.Id before() {
      return Objects.requireNonNullElse(query.before(), END);
    }

    private int limit() {
      return Math.min(query.limit(), MOST_RECORDS);
    }

    @Override
    long bytes() {
      return Lane.ROW_BYTES * (1L + limit());
    }

    @Override
    public String toString() {
      return "to read the history of " + query.key();
    }
  }
}
