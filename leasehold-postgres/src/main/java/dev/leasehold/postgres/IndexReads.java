package dev.leasehold.postgres;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.IndexQuery;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads pages of indexes through the procedure {@code read_indexes}. */
final class IndexReads {
  /** What an entry counts for in a batch, which so reads at most about 8,000. */
  private static final int ENTRY_BYTES = 256;

  private IndexReads() {}

  static void send(Session session, List<Ask> batch) throws SQLException {
    List<IndexQuery> queries = batch.stream().map(ask -> ask.query).toList();
    Buffer in =
        new Buffer(
            session.call(
                byte[].class,
                "read_indexes",
                Lane.BATCH_BYTES,
                Columns.texts(queries, IndexQuery::index),
                Columns.bytes(queries, IndexQuery::from),
                Columns.bytes(queries, IndexQuery::to),
                Columns.flags(queries, IndexQuery::backwards),
                Columns.numbers(queries, IndexQuery::limit)));
    for (int i = 0; in.isReadable(); i++) {
      Ask ask = batch.get(i);
      ask.answer(ask.caller, getPage(in, ask.query.limit()));
    }
  }

  private static IndexQuery.Page getPage(Buffer in, int limit) {
    IndexQuery.State state = Wire.getEnum(in, List.of(IndexQuery.State.values()));
    List<IndexQuery.Entry> entries = new ArrayList<>();
    for (int count = in.readInt(); entries.size() < count; ) {
      entries.add(new IndexQuery.Entry(Columns.getBytes(in), in.readLong()));
    }
    return entries.size() > limit
        ? new IndexQuery.Page(state, entries.subList(0, limit), entries.get(limit - 1).bytes())
        : new IndexQuery.Page(state, entries, null);
  }

  /** A page that is wanted. */
  static final class Ask extends Request {
    private final IndexQuery query;
    private final Consumer<IndexQuery.Page> caller;

    Ask(IndexQuery query, Consumer<IndexQuery.Page> caller) {
      this.query = query;
      this.caller = caller;
    }

    @Override
    long bytes() {
      return Lane.ROW_BYTES + (long) ENTRY_BYTES * query.limit();
    }

    @Override
    String group() {
      return query.index();
    }

    @Override
    public String toString() {
      return "to read " + query.index();
    }
  }
}
