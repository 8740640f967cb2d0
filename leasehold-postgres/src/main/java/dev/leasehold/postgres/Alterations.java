package dev.leasehold.postgres;

import dev.leasehold.internal.log.Logs;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;

/**
 * The part of a migration that may have to wait for a report or a vacuum: the function {@code
 * alter_rows}, and the indexes that a database lacks. What cannot be done at the start is tried
 * again on a connection of its own, while writes go on.
 */
final class Alterations {
  private static final Logger LOG = Logs.of(Alterations.class);
  private static final String ALTER_ROWS = "CALL leasehold.alter_next(NULL)";
  private static final String TABLES_DUE = "SELECT cardinality(leasehold.unaltered_tables())";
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
          "((key || ''))",
          "key. Until that is done, erase is refused");
  private static final Index BY_NAME =
      new Index(
          "leasehold.receipts",
          "receipts_name",
          "((substring(request FROM position('\\x00'::bytea IN request)) || key), (issued_millis + 0))",
          "name. Until that is done, a write under a new id of its caller's may have to wait");

  /**
   * These only save time. All but the first two are made with their tables, but a restore may lack
   * them.
   */
  private static final List<Index> FOR_SPEED =
      List.of(
          new Index(
              "leasehold.rows",
              "rows_by_name",
              "(leasehold.as_text(substring(key FROM position('\\xff'::bytea IN key) + 1)) text_pattern_ops)",
              "name. Until that is done, a look-up in leasehold.entries reads them all"),
          new Index(
              "leasehold.rows",
              "rows_with_values",
              "((key || '')) WHERE empty_since_millis IS NULL",
              "the keys that have values. Until that is done, a scan steps over deleted keys"),
          new Index(
              "leasehold.timer_queue",
              "timer_queue_due",
              "((failures > 0), due_millis, key_position, (key || ''), (name || ''))",
              "time"),
          new Index("leasehold.timer_queue", "timer_queue_writer", "(writer)", "transaction"),
          new Index("leasehold.feed_entries", "feed_entries_key", "(key)", "key"),
          new Index(
              "leasehold.records", "records_filed", "((table_id + 0), era, filed_millis)", "age"),
          new Index(
              "leasehold.records",
              "records_partners",
              "USING gin (partners) WITH (fastupdate = off) WHERE argument IS NOT NULL AND partners IS NOT NULL",
              "partner"),
          new Index(
              "leasehold.records",
              "records_by_name",
              "(leasehold.as_text(decode(substr(key, 3), 'hex')) COLLATE \"C\") WHERE ascii(key) = 92",
              "name"));

  private final Database database;
  private final Thread thread = new Thread(this::run, "leasehold-postgres-migration");
  private final Deque<Index> missing = new ArrayDeque<>();
  private boolean rowsAreAltered;
  private boolean hasNameIndex;
  private volatile boolean hasIndex;

  Alterations(Database database, Session session) throws SQLException {
    this.database = database;
    rowsAreAltered = session.query(Boolean.class, ALTER_ROWS);
    hasIndex = BY_KEY.isReady(session);
    hasNameIndex = BY_NAME.isReady(session);
    for (Index index : FOR_SPEED) {
      if (!index.isReady(session)) {
        missing.add(index);
      }
    }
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
    return rowsAreAltered && hasIndex && hasNameIndex && missing.isEmpty();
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
          rowsAreAltered = rowsAreAltered || alterFreeTables();
          hasNameIndex = hasNameIndex || build(BY_NAME);
          hasIndex = hasIndex || build(BY_KEY);
          // These may take long, and erasures are refused until the last has been seen ready.
          while (hasIndex && !missing.isEmpty() && build(missing.getFirst())) {
            missing.removeFirst();
          }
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

  /** Goes on until a table is in use, and returns whether all are done. */
  private boolean alterFreeTables() throws SQLException {
    try (Session session = new Session(database)) {
      int due;
      do {
        due = session.query(Integer.class, TABLES_DUE);
        if (session.query(Boolean.class, ALTER_ROWS)) {
          return true;
        }
      } while (session.query(Integer.class, TABLES_DUE) < due);
      return false;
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
      String create = "CREATE INDEX CONCURRENTLY %s ON %s %s";
      new IndexStatement(
              database, index.table, create.formatted(index.name, index.table, index.definition))
          .run();
    }
    return state.equals("ready");
  }

  private <T> T ask(Class<T> answer, String sql, Object... arguments) throws SQLException {
    try (Session session = new Session(database)) {
      return session.query(answer, sql, arguments);
    }
  }

  private record Index(String table, String name, String definition, String note) {
    boolean isReady(Session session) throws SQLException {
      return session.query(String.class, INDEX_STATE, table, name).equals("ready");
    }
  }
}
