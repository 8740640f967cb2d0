package dev.leasehold.server.store;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.ColumnFamilyHandle;

/**
 * A period that has a column family of its own.
 *
 * @param name the period in hexadecimal, a dash, and a number that no earlier family of it had
 */
record Family(String name, Database.Range range, ColumnFamilyHandle handle) {
  static String newName(byte[] period) {
    return "%s-%x"
        .formatted(HexFormat.of().formatHex(period), ThreadLocalRandom.current().nextLong());
  }

  static byte[] periodIn(String name) {
    return HexFormat.of().parseHex(name, 0, name.indexOf('-'));
  }

  static Family of(String name, ColumnFamilyHandle handle) {
    return new Family(name, Database.Range.startingWith(periodIn(name)), handle);
  }

  /** Whether the other is a later period of the same records. A period ends with its number. */
  boolean isFollowedBy(Family other) {
    byte[] own = range.from();
    byte[] its = other.range.from();
    return own.length == its.length && Arrays.mismatch(own, its) >= own.length - Long.BYTES;
  }
}
