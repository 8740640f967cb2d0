package dev.leasehold.postgres;

import dev.leasehold.internal.log.Logs;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.postgresql.PGConnection;
import org.slf4j.Logger;

/**
 * One concurrent build or drop of an index. It has no time limit, but gives way to whoever asks for
 * its table.
 *
 * <p>Such a statement holds a lock on the table while it waits for older transactions. An
 * operator's {@code ALTER TABLE} or {@code ANALYZE} that waits for the lock is one of those, and
 * after a second PostgreSQL may end that deadlock by failing the operator's statement.
 */
final class IndexStatement {
  private static final Logger LOG = Logs.of(IndexStatement.class);
  private static final long WATCH_GAP_MILLIS = 100;

  /** A pooler makes up its process id, and would pass the settings on to its other clients. */
  private static final String NO_TIMEOUTS =
      """
      SELECT set_config(name, '0', false) FROM pg_settings
      WHERE name IN ('statement_timeout', 'lock_timeout', 'transaction_timeout')
        AND pg_backend_pid() = %s
      """;

  private static final String IS_WANTED =
      """
      SELECT EXISTS (SELECT FROM pg_locks
                     WHERE locktype = 'relation' AND relation = to_regclass(?) AND NOT granted
                       AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
      """;

  private final Database database;
  private final String table;
  private final String sql;
  private volatile boolean hasEnded;
  private volatile boolean gaveWay;

  IndexStatement(Database database, String table, String sql) {
    this.table = table;
    this.database = database;
    this.sql = sql;
  }

  /** The connection is not used again, since it keeps its settings. */
  void run() throws SQLException {
    Connection connection = database.connector.connect();
    try (Statement statement = connection.createStatement()) {
      connection.setAutoCommit(true);
      PGConnection driver = connection.unwrap(PGConnection.class);
      statement.execute(NO_TIMEOUTS.formatted(driver.getBackendPID()));
      connection.setNetworkTimeout(Runnable::run, 0);
      Link.HELPERS.execute(() -> watch(driver));
      statement.execute(sql);
    } catch (SQLException e) {
      throw new SQLException(
          gaveWay
              ? "Another session wants " + table + ", so this gave way: " + sql
              : Link.reason(e) + ". If a timeout keeps ending it, run it with none: " + sql,
          e);
    } finally {
      hasEnded = true;
      Link.discard(connection);
    }
  }

  /** It takes a connection of its own, since those for calls queue behind the operator. */
  private void watch(PGConnection working) {
    try (Session session = new Session(database)) {
      for (Thread.sleep(WATCH_GAP_MILLIS); !hasEnded; Thread.sleep(WATCH_GAP_MILLIS)) {
        try {
          if (session.query(Boolean.class, IS_WANTED, table) && !hasEnded) {
            gaveWay = true;
            working.cancelQuery();
          }
        } catch (SQLException e) {
          LOG.debug("Could not see whether anyone waits for {}", table, e);
          session.discard();
          Thread.sleep(5 * WATCH_GAP_MILLIS);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
