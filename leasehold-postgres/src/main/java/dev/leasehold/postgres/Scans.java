package dev.leasehold.postgres;

import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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
    byte[] lowest = Schema.keyBytes(new Key(scan.table(), scan.prefix()));
    // No name has the byte FF, and the least name after another is that one and a NUL.
    byte[] above = Arrays.copyOf(lowest, lowest.length + 1);
    above[lowest.length] = (byte) 0xFF;
    if (scan.after() != null) {
      byte[] next = Schema.keyBytes(new Key(scan.table(), scan.after() + '\0'));
      lowest = Arrays.compareUnsigned(next, lowest) > 0 ? next : lowest;
    }
    ByteBuf in =
        Unpooled.wrappedBuffer(
            session.call(
                byte[].class, "scan", lowest, above, scan.limit(), Scan.PAGE_BYTES, scan.values()));
    int skipped = Schema.keyBytes(new Key(scan.table(), "")).length;
    byte[] last = Columns.getSized(in);
    List<Scan.Item> items = new ArrayList<>();
    while (in.isReadable()) {
      String name = name(Objects.requireNonNull(Columns.getSized(in)), skipped);
      items.add(new Scan.Item(name, Columns.getRow(in)));
    }
    ask.answer(ask.caller, new Scan.Page(items, last == null ? null : name(last, skipped)));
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
    public String toString() {
      return "to list " + scan.table();
    }
  }
}
