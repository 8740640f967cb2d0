package dev.leasehold.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Timer;
import dev.leasehold.store.TimerQuery;
import dev.leasehold.store.TimerQuery.Due;
import dev.leasehold.store.TimerQuery.OfKey;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads pages of timers through the procedure {@code read_timers}. */
final class TimerReads {
  /** The database looks at this many timers even if far fewer fill the page. */
  private static final int MOST_TIMERS = 2000;

  private TimerReads() {}

  static void send(Session session, List<Ask> batch) throws SQLException {
    List<TimerQuery> queries = batch.stream().map(ask -> ask.query).toList();
    List<Cursor> cursors = batch.stream().map(ask -> ask.after).toList();
    Buffer in =
        new Buffer(
            session.call(
                byte[].class,
                "read_timers",
                Lane.BATCH_BYTES,
                TimerQuery.PAGE_BYTES,
                Columns.numbers(queries, q -> Math.min(q.limit(), MOST_TIMERS)),
                Columns.bytes(
                    queries, q -> q instanceof OfKey of ? Schema.keyBytes(of.key()) : null),
                Columns.flags(queries, q -> q instanceof Due due && due.failing()),
                Columns.numbers(queries, q -> q instanceof Due due ? due.fromPosition() : 0),
                Columns.numbers(queries, q -> q instanceof Due due ? due.toPosition() : 0),
                Columns.numbers(queries, q -> q instanceof Due due ? due.untilMillis() : 0),
                Columns.numbers(cursors, Cursor::dueMillis),
                Columns.numbers(cursors, Cursor::position),
                Columns.bytes(cursors, Cursor::key),
                Columns.bytes(cursors, Cursor::name)));
    for (int i = 0; in.isReadable(); i++) {
      Ask ask = batch.get(i);
      ask.answer(ask.caller, getPage(in));
    }
  }

  private static TimerQuery.Page getPage(Buffer in) {
    boolean more = in.readBoolean();
    List<Timer> timers = new ArrayList<>();
    for (int count = in.readInt(); timers.size() < count; ) {
      timers.add(
          new Timer(
              Schema.keyOf(Columns.getBytes(in)),
              Columns.getText(in),
              in.readLong(),
              in.readLong(),
              in.readInt(),
              Columns.getText(in),
              Columns.getBytes(in)));
    }
    return new TimerQuery.Page(timers, more ? Cursor.after(timers.get(timers.size() - 1)) : null);
  }

  /** A timer's place in the order of the indexes. */
  private record Cursor(long dueMillis, long position, byte[] key, byte @Nullable [] name) {
    private static final Cursor START = new Cursor(-1, 0, new byte[0], null);

    static byte[] after(Timer last) {
      return Wire.toBytes(
          out -> {
            out.writeLong(last.dueMillis()).writeLong(last.key().position());
            Wire.putBytes(out, Schema.keyBytes(last.key()));
            Wire.putBytes(out, last.name().getBytes(UTF_8));
          });
    }

    static Cursor of(byte @Nullable [] bytes) {
      if (bytes == null) {
        return START;
      }
      Buffer in = new Buffer(bytes);
      return new Cursor(in.readLong(), in.readLong(), Wire.getBytes(in), Wire.getBytes(in));
    }
  }

  /** A page that is wanted. */
  static final class Ask extends Request {
    private final TimerQuery query;
    private final Cursor after;
    private final Consumer<TimerQuery.Page> caller;

    Ask(TimerQuery query, Consumer<TimerQuery.Page> caller) {
      this.query = query;
      this.caller = caller;
      after = Cursor.of(query.after());
    }

    @Override
    long bytes() {
      return Lane.ROW_BYTES;
    }

    @Override
    public String toString() {
      return "to read timers";
    }
  }
}
