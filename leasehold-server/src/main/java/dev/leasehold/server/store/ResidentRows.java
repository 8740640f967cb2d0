package dev.leasehold.server.store;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The row and patch records that a storage keeps in memory, where a read takes a tenth of the time
 * that the database does. The rows that get read are those of keys that nobody has used lately, so
 * it keeps all that fit, and not the recent ones.
 *
 * <p>The records are spread over parts. When the memory is full, the largest part starts again, and
 * then fills with the records that are read and written. If each part had a limit of its own, all
 * would reach it in the same moment, and every read would then go to the database. Each has a lock,
 * since the storage's worker adds what has been written while the role's thread reads.
 */
final class ResidentRows {
  /** The usual part is this small so that its index grows without a long pause. */
  private static final long PART_BYTES = 32 << 20;

  /** While the parts take their first turns at starting again, the last grows 2.7 times. */
  private static final int MOST_SHARES = 3;

  private static final long MOST_VALUE_BYTES = 64 << 10;
  private static final byte[] NOT_KEPT = {};

  private final long seed;
  private final long mostBytes;
  private final long partBytes;
  private final Part[] parts;
  private final AtomicLong usedBytes = new AtomicLong();

  ResidentRows(long seed, long bytes) {
    this(seed, bytes, (int) (bytes / PART_BYTES) + 1);
  }

  ResidentRows(long seed, long bytes, int partCount) {
    this.seed = seed;
    mostBytes = bytes;
    parts = new Part[partCount];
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
      if (usedBytes.get() > mostBytes) {
        makeRoom();
      }
      // A large value costs as much to copy as to read, and would push out thousands of others.
      boolean isLarge = value.length > Math.min(MOST_VALUE_BYTES, mostBytes / 1024);
      partOf(key).put(key, isLarge ? NOT_KEPT : value);
    }
  }

  private synchronized void makeRoom() {
    if (usedBytes.get() > mostBytes) {
      Collections.max(Arrays.asList(parts), Comparator.comparingLong(Part::bytes)).startAgain();
    }
  }

  long bytes() {
    return Arrays.stream(parts).mapToLong(Part::bytes).sum();
  }

  /** No other thread may be using it. */
  void clear() {
    Arrays.setAll(parts, unused -> new Part());
    usedBytes.set(bytes());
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
      if (table.bytes() > MOST_SHARES * partBytes) {
        startAgain();
      }
      long before = table.bytes();
      table.put(key, value);
      if (table.bytes() != before) {
        usedBytes.addAndGet(table.bytes() - before);
      }
    }

    synchronized long bytes() {
      return table.bytes();
    }

    synchronized void startAgain() {
      long before = table.bytes();
      table = table.successor();
      usedBytes.addAndGet(table.bytes() - before);
    }
  }
}
