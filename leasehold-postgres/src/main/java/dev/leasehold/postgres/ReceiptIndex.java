package dev.leasehold.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index by which an erasure finds a key's receipts. A migration makes it only if they are few.
 * Otherwise one process builds it here, on a connection of its own, while writes go on.
 */
final class ReceiptIndex {
  private static final Logger LOG = LoggerFactory.getLogger(ReceiptIndex.class);
  private static final String STATE =
      """
      SELECT CASE
        WHEN indisvalid THEN 'ready'
        WHEN EXISTS (SELECT FROM pg_locks
                     WHERE relation = 'leasehold.receipts'::regclass AND mode = 'ShareUpdateExclusiveLock'
                       AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
          THEN 'busy'
        WHEN NOT indisvalid THEN 'abandoned'
        ELSE 'missing' END
      FROM (VALUES (1)) one LEFT JOIN pg_index ON indexrelid = to_regclass('leasehold.receipts_key')
      """;

  private final Database database;
  private final Thread builder = new Thread(this::build, "leasehold-postgres-index");
  private volatile boolean ready;

  ReceiptIndex(Database database, Session session) throws SQLException {
    this.database = database;
    ready = session.query(String.class, STATE).equals("ready");
    if (!ready) {
      builder.setDaemon(true);
      builder.start();
    }
  }

  boolean isReady() {
    return ready;
  }

  void close() {
    builder.interrupt();
  }

  private void build() {
    try {
      for (long pauseMillis = 200; !ready; pauseMillis = Math.min(30_000, 2 * pauseMillis)) {
        // Two builds that start at the same moment can deadlock, and one then fails.
        Thread.sleep(ThreadLocalRandom.current().nextLong(pauseMillis));
        try {
          String state = state();
          ready = state.equals("ready");
          if (state.equals("abandoned")) {
            runPatiently("DROP INDEX CONCURRENTLY leasehold.receipts_key");
          } else if (state.equals("missing")) {
            LOG.info("Indexing the receipts by key. Until that is done, erase is refused");
            runPatiently(
                "CREATE INDEX CONCURRENTLY receipts_key ON leasehold.receipts ((key || ''))");
          }
        } catch (SQLException e) {
          LOG.warn(
              "Could not index the receipts by key, and will try again: {}", Session.reason(e));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private String state() throws SQLException {
    try (Session session = new Session(database)) {
      return session.query(String.class, STATE);
    }
  }

  private void runPatiently(String sql) throws SQLException {
    try (Connection connection = database.connector.connect();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(true);
      connection.setNetworkTimeout(Runnable::run, 0);
      statement.execute(sql);
    }
  }
}
