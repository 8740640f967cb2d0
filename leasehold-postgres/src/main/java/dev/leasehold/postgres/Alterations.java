package dev.leasehold.postgres;

import dev.leasehold.internal.log.Logs;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;

/**
 * The part of a migration that may have to wait for a report or a vacuum: the function {@code
 * alter_rows}, and the indexes that find receipts by key and by name, and rows by name. What cannot
 * be done at the start is tried again on a connection of its own, while writes go on.
 */
final class Alterations {
  private static final Logger LOG = Logs.of(Alterations.class);
  private static final String ALTER_ROWS = "SELECT leasehold.alter_rows()";
  private static final String INDEX_STATE =
      """
      SELECT CASE
        WHEN indisvalid THEN 'ready'
        WHEN EXISTS (SELECT FROM pg_locks
                     WHERE relation = to_regclass(?) AND mode = 'ShareUpdateExclusiveLock'
                       AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
          THEN 'busy'
        WHEN NOT indisvalid THEN 'abandoned'
        ELSE 'missing' END
      FROM (VALUES (1)) one LEFT JOIN pg_index ON indexrelid = to_regclass('leasehold.' || ?)
      """;

  private static final Index BY_KEY =
      new Index(
          "leasehold.receipts",
          "receipts_key",
          "(key || '')",
          "key. Until that is done, erase is refused");
  private static final Index BY_NAME =
      new Index(
          "leasehold.receipts",
          "receipts_name",
          "(substring(request FROM position('\\x00'::bytea IN request)) || key), (issued_millis + 0)",
          "name. Until that is done, a write under a new id of its caller's may have to wait");
  private static final Index ROWS_BY_NAME =
      new Index(
          "leasehold.rows",
          "rows_by_name",
          "leasehold.as_text(substring(key FROM position('\\xff'::bytea IN key) + 1)) text_pattern_ops",
          "name. Until that is done, a look-up in leasehold.entries reads them all");

  private final Database database;
  private final Thread thread = new Thread(this::run, "leasehold-postgres-migration");
  private boolean rowsAreAltered;
  private boolean hasNameIndex;
  private boolean hasRowIndex;
  private volatile boolean hasIndex;

  Alterations(Database database, Session session) throws SQLException {
    this.database = database;
    rowsAreAltered = session.query(Boolean.class, ALTER_ROWS);
    hasIndex = BY_KEY.isReady(session);
    hasNameIndex = BY_NAME.isReady(session);
    hasRowIndex = ROWS_BY_NAME.isReady(session);
    if (!rowsAreAltered) {
      LOG.info("The tables of the schema leasehold will be altered, each once it is free");
    }
    if (!isDone()) {
      thread.setDaemon(true);
      thread.start();
    }
  }

  boolean hasIndex() {
    return hasIndex;
  }

  void close() {
    thread.interrupt();
  }

  private boolean isDone() {
    return rowsAreAltered && hasIndex && hasNameIndex && hasRowIndex;
  }

  private void run() {
    Throwable failure = null;
    try {
      for (long pauseMillis = 200; !isDone(); pauseMillis = Math.min(30_000, 2 * pauseMillis)) {
        // Two builds of the index that start at the same moment can deadlock, and one then fails.
        Thread.sleep(ThreadLocalRandom.current().nextLong(pauseMillis));
        try {
          if (failure != null) {
            LOG.warn("The migration failed, and goes on", failure);
            failure = null;
          }
          rowsAreAltered = rowsAreAltered || ask(Boolean.class, ALTER_ROWS);
          hasNameIndex = hasNameIndex || build(BY_NAME);
          hasIndex = hasIndex || build(BY_KEY);
          // This one may take long, and erasures are refused until the last has been seen ready.
          hasRowIndex = hasRowIndex || (hasIndex && build(ROWS_BY_NAME));
        } catch (SQLException e) {
          LOG.warn("Could not finish the migration, and will try again: {}", Link.reason(e));
        } catch (RuntimeException | Error e) {
          // The heap may be full, so it is logged only after the pause.
          failure = e;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Takes the next step toward an index, and returns whether it was ready. */
  private boolean build(Index index) throws SQLException {
    String state = ask(String.class, INDEX_STATE, index.table, index.name);
    if (state.equals("abandoned")) {
      new IndexStatement(database, index.table, "DROP INDEX CONCURRENTLY leasehold." + index.name)
          .run();
    } else if (state.equals("missing")) {
      LOG.info("Indexing {} by {}", index.table, index.note);
      String create = "CREATE INDEX CONCURRENTLY %s ON %s (%s)";
      new IndexStatement(
              database, index.table, create.formatted(index.name, index.table, index.columns))
          .run();
    }
    return state.equals("ready");
  }

  private <T> T ask(Class<T> answer, String sql, Object... arguments) throws SQLException {
    try (Session session = new Session(database)) {
      return session.query(answer, sql, arguments);
    }
  }

  private record Index(String table, String name, String columns, String note) {
    boolean isReady(Session session) throws SQLException {
      return session.query(String.class, INDEX_STATE, table, name).equals("ready");
    }
  }
}
