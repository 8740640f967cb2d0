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
  private static final int FORMAT = 4;

  /**
   * Counts changes to the procedures that processes of the same format need not know of. They are
   * replaced by the first process with a higher revision, and earlier ones then call the new ones.
   */
  private static final int REVISION = 17;

  private static final String INSUFFICIENT_PRIVILEGE = "42501";

  /**
   * Processes that start together take turns; the lock's first number is "leas" in ASCII. This
   * takes no lock that a call, a report or a vacuum would wait for; see {@link Alterations}.
   * Numbers go in as strings, since a locale may have digits of its own.
   */
  private static final String INSTALL =
      """
      DO $install$
      DECLARE
        is_new boolean;
        revision integer := 0;
      BEGIN
      COMMIT;
      SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
      -- Its holder may be waiting for the standby, and a wait here would outlive the caller's patience.
      SET LOCAL lock_timeout = '4s';
      PERFORM pg_advisory_xact_lock(1818583411, 1);
      is_new := NOT %1$s;
      IF is_new THEN
      %2$s
      ELSIF (SELECT format FROM leasehold.store) > %3$s THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = concat('The data has format ',
          (SELECT format FROM leasehold.store), ', but this build knows only formats up to %3$s.');
      ELSIF EXISTS (SELECT FROM pg_proc
                    WHERE pronamespace = 'leasehold'::regnamespace AND proname = 'revision') THEN
        revision := leasehold.revision();
      END IF;
      IF NOT is_new THEN
      %8$s
      END IF;
      IF revision < %4$s THEN
      %5$s
        CREATE OR REPLACE FUNCTION leasehold.revision() RETURNS integer LANGUAGE sql AS 'SELECT %4$s';
        PERFORM leasehold.adopt_routines();
      END IF;
      IF NOT %6$s THEN
      %7$s
      END IF;
      IF NOT %9$s THEN
      %10$s
      END IF;
      %11$s
      IF is_new THEN
        PERFORM leasehold.alter_rows() FROM unnest(leasehold.unaltered_tables());
      END IF;
      COMMIT;
      END $install$
      """;

  private Schema() {}

  static boolean exists(Session session) throws SQLException {
    return session.query(Boolean.class, "SELECT " + hasTable("store"));
  }

  /** Comes before {@link #install}, which would shut out another cluster's older processes. */
  static void requireCluster(Session session, String clusterId) throws SQLException {
    String owner =
        session.query(
            String.class, "SELECT coalesce(max(cluster_id), ?) FROM leasehold.store", clusterId);
    if (!owner.equals(clusterId)) {
      throw new SQLException(
          "This database holds the data of cluster %s, but this process belongs to cluster %s."
              .formatted(owner, clusterId));
    }
  }

  static void install(Session session) throws SQLException {
    if (session.query(String.class, "SHOW standard_conforming_strings").equals("off")) {
      throw new SQLException(
          "With standard_conforming_strings = off, PostgreSQL misreads the bytes in the store's"
              + " procedures. Set it to on, at least for this user.");
    }
    try {
      session.execute(
          INSTALL.formatted(
              hasTable("store"),
              script("tables.sql"),
              FORMAT,
              REVISION,
              scripts(
                  "retired.sql",
                  "coordinator.sql",
                  "calls.sql",
                  "restore.sql",
                  "expiry.sql",
                  "view.sql",
                  "admission.sql",
                  "batches.sql",
                  "reads.sql",
                  "json.sql",
                  "purge.sql",
                  "format-4.sql",
                  "ageing.sql",
                  "history.sql",
                  "feeds.sql",
                  "timers.sql",
                  "indexes.sql",
                  "rights.sql",
                  "history-removal.sql",
                  "alterations.sql"),
              hasTable("calls"),
              script("migration.sql"),
              script("fitness.sql"),
              hasTable("records"),
              scripts(
                  "history-tables.sql",
                  "feed-tables.sql",
                  "timer-tables.sql",
                  "format-4-rights.sql"),
              script("index-tables.sql")));
    } catch (SQLException e) {
      if (!INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
        throw e;
      }
      throw new SQLException(
          Link.reason(e)
              + ". The first process of this release creates or migrates the schema leasehold, so"
              + " its user must own that schema and what is in it.",
          e);
    }
  }

  private static String scripts(String... names) {
    return Stream.of(names).map(Schema::script).collect(Collectors.joining("\n"));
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

  static Key keyOf(byte[] bytes) {
    int length = 0;
    while (bytes[length] != (byte) 0xFF) {
      length++;
    }
    return new Key(
        new String(bytes, 0, length, StandardCharsets.UTF_8),
        new String(bytes, length + 1, bytes.length - length - 1, StandardCharsets.UTF_8));
  }

  static byte[] requestBytes(RequestId id) {
    return Wire.toBytes(out -> Encodings.putRequestId(out, id));
  }
}
