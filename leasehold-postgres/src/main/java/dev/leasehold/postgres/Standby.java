package dev.leasehold.postgres;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a standby among a URL's hosts says of itself.
 *
 * @param server its start time, by which it is known under any address
 * @param receiver its process that takes the log, or 0. Each connection has a new one.
 * @param slot its replication slot, or else empty
 * @param name the name under which it connects, if the user may see that
 */
record Standby(String server, int receiver, String slot, @Nullable String name, boolean syncs) {
  private static final String QUESTION =
      """
      SELECT pg_is_in_recovery(), extract(epoch FROM pg_postmaster_start_time())::text, pid,
        current_setting('primary_slot_name'), conninfo, current_setting('fsync')::boolean
      FROM (VALUES (1)) one LEFT JOIN pg_stat_wal_receiver ON true
      """;

  /** PostgreSQL lists the name before its fallback, and quotes neither. */
  private static final Pattern NAME = Pattern.compile("application_name=(.*?)(?: [a-z_]+=|$)");

  /** Returns null if that server is no standby. */
  static @Nullable Standby at(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      // A standby answers no query at the level serializable, which may be the user's default.
      statement.execute("BEGIN ISOLATION LEVEL READ COMMITTED");
      ResultSet row = statement.executeQuery(QUESTION);
      row.next();
      Matcher name = NAME.matcher(String.valueOf(row.getString(5)));
      boolean isStandby = row.getBoolean(1);
      Standby standby =
          new Standby(
              row.getString(2),
              row.getInt(3),
              row.getString(4),
              name.find() ? name.group(1) : null,
              row.getBoolean(6));
      statement.execute("COMMIT");
      return isStandby ? standby : null;
    }
  }

  /** Whether that connection to the primary can be this standby's. */
  boolean mayBe(Survey.Follower follower) {
    return receiver != 0
        && !follower.isNoStandby()
        && slot.equals(follower.slot())
        && (name == null || name.equals(follower.name()));
  }

  /** Whether it has since given up the connection that it had then. */
  boolean hasReconnectedSince(Standby then) {
    return server.equals(then.server) && receiver != then.receiver;
  }
}
