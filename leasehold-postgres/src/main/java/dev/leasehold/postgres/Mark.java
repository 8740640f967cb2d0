package dev.leasehold.postgres;

import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator remembers of the cluster's database: one recent call that it answered.
 *
 * @param lineage changes when an operator accepts a restore
 * @param server differs between copies of the data, and after a restart or a promotion
 * @param wallMillis the database's time at that call
 */
record Mark(UUID lineage, String server, long wallMillis, Progress.Answered call) {
  private static final String VERSION = "postgres-1";

  /** A new mark, with what the call that made it found. */
  record Fresh(Mark mark, long horizonMillis, boolean hasRemembered) {}

  /** Makes a call, which also looks for that of the mark which the cluster remembers. */
  static Fresh make(Session session, RowAges ages, @Nullable Mark remembered) throws SQLException {
    long[] wanted =
        remembered == null
            ? new long[0]
            : new long[] {remembered.call.lane(), remembered.call.call()};
    RowAges.Moment sent = ages.now();
    String[] words = session.call(String.class, "describe", (Object) wanted).split(" ", -1);
    ages.saw(words[4] + " " + words[5], sent);
    return new Fresh(
        new Mark(
            UUID.fromString(words[0]), words[4], Long.parseLong(words[1]), session.lastAnswered()),
        Long.parseLong(words[2]),
        Boolean.parseBoolean(words[3]));
  }

  /** Returns null if the cluster remembers nothing. */
  static @Nullable Mark parse(byte[] bytes) throws SQLException {
    if (bytes.length == 0) {
      return null;
    }
    String[] words = new String(bytes, StandardCharsets.US_ASCII).split(" ", -1);
    if (!words[0].equals(VERSION)) {
      throw new SQLException("This cluster's data is in another kind of store, or a newer one.");
    }
    return new Mark(
        UUID.fromString(words[1]),
        words[2],
        Long.parseLong(words[3]),
        new Progress.Answered(Long.parseLong(words[4]), Long.parseLong(words[5])));
  }

  byte[] toBytes() {
    return (VERSION
            + " "
            + lineage
            + " "
            + server
            + " "
            + wallMillis
            + " "
            + call.lane()
            + " "
            + call.call())
        .getBytes(StandardCharsets.US_ASCII);
  }
}
