package dev.leasehold.postgres;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.IndexQuery;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads pages of indexes through the procedure {@code read_indexes}. */
final class IndexReads {
  /** What an entry counts for in a batch, which so reads at most about 8,000. */
  private static final int ENTRY_BYTES = 256;

  private IndexReads() {}

  static void send(Session session, List<Ask> batch) throws SQLException {
    // Most players ask for the same few pages, and each may take long beside a report.
    Map<List<Object>, List<Ask>> byQuery = new LinkedHashMap<>();
    batch.forEach(ask -> byQuery.computeIfAbsent(ask.wish(), unused -> new ArrayList<>()).add(ask));
    List<List<Ask>> groups = List.copyOf(byQuery.values());
    List<IndexQuery> queries = groups.stream().map(alike -> alike.get(0).query).toList();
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
      IndexQuery.Page page = getPage(in, queries.get(i).limit());
      groups.get(i).forEach(ask -> ask.answer(ask.caller, page));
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

    /** Is equal for queries that have the same answer. */
    private List<Object> wish() {
      return List.of(
          query.index(),
          ByteBuffer.wrap(query.from()),
          ByteBuffer.wrap(query.to()),
          query.backwards(),
          query.limit());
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
