package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import dev.leasehold.store.Scan;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Reads one page of a table from the records, off the role's thread. A table is one range, sorted
 * by the names' lengths first. So a prefix is one range for each length, and the rest is skipped.
 */
final class TableScan {
  /** Bounds the time that a batch of pages takes where most keys have no value. */
  private static final int MOST_STEPS = 30_000;

  /** A page may pass over so many keys, however many the others of its batch have. */
  private static final int LEAST_IDLE_STEPS = 1000;

  private static final long MOST_BYTES_READ = 8L * Scan.PAGE_BYTES;
  private static final byte[] NOTHING = {};

  /** Sorts after every byte of UTF-8. */
  private static final byte LAST = (byte) 0xFF;

  private final Scan scan;

  /** Leaves out the records that a move has brought early or left behind. */
  private final Predicate<Key> own;

  private final RangeFloors leastVersions;
  private final RowCursor cursor;
  private final byte[] table;
  private final byte[] prefix;
  private final List<Scan.Item> items = new ArrayList<>();
  private long bytesRead;
  private long bytesKept;

  TableScan(Scan scan, Predicate<Key> own, RangeFloors leastVersions, RowCursor cursor) {
    this.leastVersions = leastVersions;
    this.own = own;
    this.scan = scan;
    this.cursor = cursor;
    this.table = Wire.toBytes(out -> Wire.putString(out.writeBytes(Records.KEYS), scan.table()));
    this.prefix = scan.prefix().getBytes(StandardCharsets.UTF_8);
  }

  Scan.Page page() {
    String after = scan.after();
    cursor.seek(
        after == null ? table : Records.past(Records.claimKey(new Key(scan.table(), after))));
    for (int steps = 0; ; steps++) {
      byte[] key = cursor.key();
      if (key == null || !startsWith(key, 0, table)) {
        return new Scan.Page(items, null);
      }
      Buffer in = new Buffer(key).skipBytes(table.length);
      int length = Wire.getCount(in);
      int start = in.readerIndex();
      if (length < prefix.length || !startsWith(key, start, prefix)) {
        skip(key, start, length);
        continue;
      }
      String name = new String(key, start, length, StandardCharsets.UTF_8);
      take(name, key);
      if (items.size() >= scan.limit()
          || bytesKept >= Scan.PAGE_BYTES
          || bytesRead >= MOST_BYTES_READ
          || (steps - items.size() >= LEAST_IDLE_STEPS && cursor.taken() >= MOST_STEPS)) {
        return new Scan.Page(items, name);
      }
    }
  }

  /**
   * Goes to the prefix among the names of this length or, if that is behind, to the next length.
   */
  private void skip(byte[] key, int start, int length) {
    boolean ahead =
        length >= prefix.length
            && Arrays.compareUnsigned(key, start, start + length, prefix, 0, prefix.length) < 0;
    byte[] rest = ahead ? prefix : new byte[] {LAST};
    byte[] target = Arrays.copyOf(key, start + rest.length);
    System.arraycopy(rest, 0, target, start, rest.length);
    cursor.seek(target);
  }

  /** Passes one key, and keeps its row if it has a value. */
  private void take(String name, byte[] recordKey) {
    RowCursor.Stored stored = cursor.take();
    if (stored == null) {
      return;
    }
    bytesRead += stored.whole().length;
    Key found = new Key(scan.table(), name);
    if (own.test(found)) {
      Row row = Rows.atLeast(leastVersions.at(found), stored.row());
      byte[] sent = scan.values() ? Objects.requireNonNull(row.value()) : NOTHING;
      items.add(
          new Scan.Item(
              name, new Row(row.version(), row.newestRequestMillis(), row.ledger(), sent)));
      bytesKept += recordKey.length + row.ledger().length + sent.length;
    }
  }

  static boolean startsWith(byte[] key, int at, byte[] part) {
    return key.length >= at + part.length
        && Arrays.equals(key, at, at + part.length, part, 0, part.length);
  }
}
