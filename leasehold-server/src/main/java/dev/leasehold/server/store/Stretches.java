package dev.leasehold.server.store;

import dev.leasehold.server.store.BackupMessages.Stretch;
import dev.leasehold.server.store.Storage.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Divides the records that backups and moves carry, so that several threads can read them. No
 * stretch and no page ends between a row and its patch.
 */
final class Stretches {
  private static final int MOST = 256;

  private Stretches() {}

  /** Returns all the stretches, given some record keys that are spread through the storage. */
  static List<Stretch> between(List<byte[]> borders) {
    NavigableSet<byte[]> starts = new TreeSet<>(Arrays::compareUnsigned);
    for (int i = 0; i < borders.size(); i += 1 + borders.size() / MOST) {
      byte[] border = borders.get(i);
      starts.add(isRowOrPatch(border) ? Records.firstOf(border) : border);
    }
    List<Stretch> all = new ArrayList<>();
    for (byte[] first : List.of(Records.KEYS, Records.ATTACHED)) {
      byte[] from = first;
      byte[] end = Records.endFrom(first);
      for (byte[] next : starts.subSet(first, false, end, false)) {
        all.add(new Stretch(from, next));
        from = next;
      }
      all.add(new Stretch(from, end));
    }
    return all;
  }

  /** Reads about a megabyte from the start of a stretch. It is empty only if the stretch is. */
  static List<Entry> read(Stretch stretch, Storage.Frozen records) {
    return records.pass(
        stretch.to(),
        cursor -> {
          List<Entry> all = new ArrayList<>();
          long bytes = 0;
          cursor.seek(stretch.from());
          for (byte[] key = cursor.key();
              key != null && (bytes < Storage.PAGE_BYTES || Records.isPatch(key));
              key = cursor.key()) {
            byte[] value = cursor.value();
            all.add(new Entry(key, value));
            bytes += key.length + value.length;
            cursor.next();
          }
          return all;
        });
  }

  /** Returns where the stretch goes on after what has been {@link #read}. */
  static byte[] after(List<Entry> read) {
    Entry last = read.get(read.size() - 1);
    return Records.isRow(last.key())
        ? new Entry(Records.patchKey(last.key()), last.value()).nextKey()
        : last.nextKey();
  }

  private static boolean isRowOrPatch(byte[] recordKey) {
    return recordKey.length > 1 && (Records.isRow(recordKey) || Records.isPatch(recordKey));
  }
}
