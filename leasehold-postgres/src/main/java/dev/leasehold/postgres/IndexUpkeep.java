package dev.leasehold.postgres;

import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.index.EntryMaker;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.store.Key;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Builds new indexes and deletes the entries of dropped ones, a page in each step. The database
 * keeps the progress, so any process goes on where another has stopped.
 */
final class IndexUpkeep {
  /** A step locks so many rows, for some milliseconds. */
  private static final int PAGE_ROWS = 1000;

  private static final int PAGE_BYTES = 1 << 20;
  private static final byte[] DONE = {(byte) 0xFF};

  private record Made(Key key, long member, long sequence, byte[] entry, long expiresMillis) {}

  /** The definitions by which this process makes the entries of its commits. */
  volatile Indexes known = Indexes.NONE;

  /** The index whose last page this process did, or 0. */
  private volatile long goingOn;

  /** Takes a step, and returns whether there may be another. */
  boolean step(Session session) throws SQLException {
    Buffer in =
        new Buffer(session.call(byte[].class, "next_index_page", goingOn, PAGE_ROWS, PAGE_BYTES));
    if (in.readableBytes() <= 1) {
      return in.isReadable();
    }
    Definition index = Objects.requireNonNull(Definition.named(Columns.getText(in)));
    long id = in.readLong();
    byte[] progress = Columns.getBytes(in);
    byte[] lastKey = Objects.requireNonNullElse(Columns.getSized(in), DONE);
    List<Made> page = entriesOf(index, in);
    boolean filed =
        session.call(
            Boolean.class,
            "file_index_page",
            id,
            progress,
            lastKey,
            Columns.bytes(page, made -> Schema.keyBytes(made.key)),
            Columns.numbers(page, Made::member),
            Columns.numbers(page, Made::sequence),
            Columns.bytes(page, Made::entry),
            Columns.numbers(page, Made::expiresMillis));
    goingOn = filed ? id : 0;
    return true;
  }

  private static List<Made> entriesOf(Definition index, Buffer rows) {
    EntryMaker maker = new EntryMaker(List.of(index));
    List<Made> page = new ArrayList<>();
    while (rows.isReadable()) {
      Key key = Schema.keyOf(Columns.getBytes(rows));
      long member = rows.readLong();
      long sequence = rows.readLong();
      byte[] name = key.name().getBytes(StandardCharsets.UTF_8);
      byte[] entry = maker.read(Columns.getBytes(rows)).entry(0, name);
      if (entry != null) {
        page.add(new Made(key, member, sequence, entry, maker.expiresMillis()));
      }
    }
    page.sort(Comparator.comparing(Made::key));
    return page;
  }
}
