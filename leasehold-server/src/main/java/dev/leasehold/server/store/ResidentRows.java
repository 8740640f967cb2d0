package dev.leasehold.server.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The row and patch records that a storage keeps in memory, where a read takes a tenth of the time
 * that the database does. The rows that get read are those of keys that nobody has used lately, so
 * it keeps all that fit, and not the recent ones.
 *
 * <p>The records are spread over parts. A part that is full starts again, and then fills with the
 * records that are read and written. Each has a lock, since the storage's worker adds what has been
 * written while the role's thread reads.
 */
final class ResidentRows {
  /** A part is this small so that its index grows without a long pause. */
  private static final long PART_BYTES = 64 << 20;

  private static final byte[] NOT_KEPT = {};

  private final long seed;
  private final long partBytes;
  private final Part[] parts;

  ResidentRows(long seed, long bytes) {
    this.seed = seed;
    parts = new Part[(int) (bytes / PART_BYTES) + 1];
    partBytes = bytes / parts.length;
    clear();
  }

  /** Returns a record, or null if it is not kept. */
  byte @Nullable [] get(byte[] key) {
    byte[] value = isKept(key) ? partOf(key).get(key) : null;
    return value == null || value.length == 0 ? null : value;
  }

  /** Hears a record's value, which is empty if it has been deleted. */
  void put(byte[] key, byte[] value) {
    if (isKept(key)) {
      // A large value costs as much to copy as to read, and would push out thousands of others.
      partOf(key).put(key, value.length > partBytes / 1024 ? NOT_KEPT : value);
    }
  }

  /** No other thread may be using it. */
  void clear() {
    Arrays.setAll(parts, unused -> new Part());
  }

  private static boolean isKept(byte[] key) {
    return Records.isRow(key) || Records.isPatch(key);
  }

  private Part partOf(byte[] key) {
    // A table uses the other half of the hash.
    long half = RecordTable.hash(seed, key) >>> Integer.SIZE;
    return parts[(int) ((half * parts.length) >>> Integer.SIZE)];
  }

  private final class Part {
    private RecordTable table = new RecordTable(seed, 0);

    synchronized byte @Nullable [] get(byte[] key) {
      return table.get(key);
    }

    synchronized void put(byte[] key, byte[] value) {
      if (table.bytes() > partBytes) {
        table = table.successor();
      }
      table.put(key, value);
    }
  }
}
