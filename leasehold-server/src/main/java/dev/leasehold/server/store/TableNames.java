package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Scan;
import java.util.ArrayList;
import java.util.List;

/** Reads a page of {@link Scan#TABLES}, with one seek for each table. */
final class TableNames {
  private TableNames() {}

  static Scan.Page page(Scan scan, RowCursor cursor) {
    List<Scan.Item> items = new ArrayList<>();
    String name = scan.after();
    for (int seen = 0; seen < scan.limit(); seen++) {
      cursor.seek(name == null ? Records.KEYS : past(name));
      byte[] key = cursor.key();
      if (key == null) {
        return new Scan.Page(items, null);
      }
      name = Records.keyOf(key).table();
      items.addAll(scan.tableNamed(name));
    }
    return new Scan.Page(items, name);
  }

  /** A table's name is followed by a key's length, whose second byte is never FF. */
  private static byte[] past(String table) {
    return Wire.toBytes(
        out -> {
          Wire.putString(out.writeBytes(Records.KEYS), table);
          out.writeByte(0xFF).writeByte(0xFF);
        });
  }
}
