package dev.leasehold.postgres;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Lists a table's keys in the order of their bytes, one page a call. */
final class Scans implements Lane.Work<Scans.Ask> {
  @Override
  public void send(Session session, List<Ask> batch) throws SQLException {
    Ask ask = batch.get(0);
    Scan scan = ask.scan;
    if (scan.table().equals(Scan.TABLES)) {
      ask.answer(ask.caller, nextTable(session, scan));
      return;
    }
    byte[] lowest = Schema.keyBytes(new Key(scan.table(), scan.prefix()));
    // No name has the byte FF, and the least name after another is that one and a NUL.
    byte[] above = above(lowest);
    if (scan.after() != null) {
      byte[] next = Schema.keyBytes(new Key(scan.table(), scan.after() + '\0'));
      lowest = Arrays.compareUnsigned(next, lowest) > 0 ? next : lowest;
    }
    Buffer in =
        new Buffer(
            session.call(
                byte[].class,
                "scan_3",
                lowest,
                above,
                scan.limit(),
                Scan.PAGE_BYTES,
                scan.values()));
    int skipped = Schema.keyBytes(new Key(scan.table(), "")).length;
    byte[] last = Columns.getSized(in);
    List<Scan.Item> items = new ArrayList<>();
    while (in.isReadable()) {
      String name = name(Objects.requireNonNull(Columns.getSized(in)), skipped);
      items.add(new Scan.Item(name, Columns.getRow(in)));
    }
    ask.answer(ask.caller, new Scan.Page(items, last == null ? null : name(last, skipped)));
  }

  /** Finds the next table by its first row. A full page starts with the key of its last. */
  private static Scan.Page nextTable(Session session, Scan scan) throws SQLException {
    // A row's key is its table's name, the byte FF and its own name, neither of which has that
    // byte.
    String after = scan.after();
    byte[] lowest = after == null ? new byte[0] : above(Schema.keyBytes(new Key(after, "")));
    byte[] answer =
        session.call(byte[].class, "scan_3", lowest, above(new byte[0]), 1, Scan.PAGE_BYTES, false);
    byte[] key = Columns.getSized(new Buffer(answer));
    if (key == null) {
      return new Scan.Page(List.of(), null);
    }
    String table = Schema.keyOf(key).table();
    return new Scan.Page(scan.tableNamed(table), table);
  }

  /** Returns a bound above every key that continues these bytes with a name. */
  private static byte[] above(byte[] start) {
    byte[] above = Arrays.copyOf(start, start.length + 1);
    above[start.length] = (byte) 0xFF;
    return above;
  }

  private static String name(byte[] key, int skipped) {
    return new String(key, skipped, key.length - skipped, StandardCharsets.UTF_8);
  }

  /** A page that is wanted. It fills a batch. */
  static final class Ask extends Request {
    private final Scan scan;
    private final Consumer<Scan.Page> caller;

    Ask(Scan scan, Consumer<Scan.Page> caller) {
      this.scan = scan;
      this.caller = caller;
    }

    @Override
    long bytes() {
      return Lane.BATCH_BYTES;
    }

    @Override
    String group() {
      return scan.table();
    }

    @Override
    public String toString() {
      return "to list " + scan.table();
    }
  }
}
