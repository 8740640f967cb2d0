package dev.leasehold.postgres;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Creates or migrates the schema from the scripts beside it, and names a row in it. */
final class Schema {
  private static final int FORMAT = 2;
  private static final String INSUFFICIENT_PRIVILEGE = "42501";

  /**
   * Processes that start together take turns; the lock's first number is "leas" in ASCII. A
   * migration only adds, so it waits for no report and disturbs no process of format 1.
   */
  private static final String INSTALL =
      """
      DO $install$
      BEGIN
      COMMIT;
      SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
      PERFORM pg_advisory_xact_lock(1818583411, 1);
      IF NOT %s THEN
      %s
      END IF;
      IF NOT %s AND (SELECT format FROM leasehold.store) <= %d THEN
      %s
      END IF;
      COMMIT;
      END $install$
      """;

  private Schema() {}

  static boolean exists(Session session) throws SQLException {
    return session.query(Boolean.class, "SELECT " + hasTable("store"));
  }

  static void install(Session session) throws SQLException {
    String procedures =
        Stream.of("calls.sql", "batches.sql", "reads.sql", "purge.sql", "view.sql", "migration.sql")
            .map(Schema::script)
            .collect(Collectors.joining("\n"));
    try {
      session.execute(
          INSTALL.formatted(
              hasTable("store"), script("tables.sql"), hasTable("calls"), FORMAT, procedures));
    } catch (SQLException e) {
      if (!INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
        throw e;
      }
      throw new SQLException(
          Session.reason(e)
              + ". The first process of this release creates or migrates the schema leasehold, so"
              + " its user must own that schema and what is in it.",
          e);
    }
    int format = session.query(Integer.class, "SELECT format FROM leasehold.store");
    if (format > FORMAT) {
      throw new SQLException(
          "The data has format "
              + format
              + ", but this build knows only formats up to "
              + FORMAT
              + ".");
    }
  }

  private static String hasTable(String name) {
    return "EXISTS (SELECT FROM pg_tables WHERE schemaname = 'leasehold' AND tablename = '%s')"
        .formatted(name);
  }

  private static String script(String name) {
    try (InputStream in = Objects.requireNonNull(Schema.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Bytes, since text cannot hold NUL. UTF-8 has no byte FF, so that can part the two names. */
  static byte[] keyBytes(Key key) {
    byte[] table = key.table().getBytes(StandardCharsets.UTF_8);
    byte[] name = key.name().getBytes(StandardCharsets.UTF_8);
    byte[] bytes = Arrays.copyOf(table, table.length + 1 + name.length);
    bytes[table.length] = (byte) 0xFF;
    System.arraycopy(name, 0, bytes, table.length + 1, name.length);
    return bytes;
  }

  static byte[] requestBytes(RequestId id) {
    return Wire.toBytes(out -> Encodings.putRequestId(out, id));
  }
}
