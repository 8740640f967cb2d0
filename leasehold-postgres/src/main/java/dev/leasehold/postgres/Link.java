package dev.leasehold.postgres;

import dev.leasehold.internal.log.Logs;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLWarning;
import org.postgresql.util.ServerErrorMessage;
import org.slf4j.Logger;

/**
 * One connection, made when it is needed and used by one thread. Apart from what {@link Primary}
 * allows, it leaves no state in the server between statements, as a pooler in transaction mode
 * requires.
 */
class Link implements AutoCloseable {
  /** How long the server may be silent before it counts as gone. */
  static final int PATIENCE_SECONDS = 5;

  /** A statement up to this size fits a socket's empty buffer, so sending it cannot block. */
  private static final long SMALL_BYTES = 32 << 10;

  private static final long SLOWEST_BYTES_PER_SECOND = 2 << 20;

  /** What a batch's small columns take for each element of a column of bytes, at most. */
  private static final int ELEMENT_BYTES = 48;

  /** Runs what may block for as long as the system keeps a dead connection. */
  static final ExecutorService HELPERS = Executors.newCachedThreadPool(Link::helperThread);

  /** Runs what never blocks. */
  static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, Link::helperThread);

  static {
    TIMER.setRemoveOnCancelPolicy(true);
    TIMER.setKeepAliveTime(PATIENCE_SECONDS, TimeUnit.SECONDS);
    TIMER.allowCoreThreadTimeOut(true);
  }

  /** A firewall may drop an idle connection without a word, so such a one is tried before use. */
  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long WARNING_GAP_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int PROBE_MILLIS = 500;

  /** The socket was closed, an operator ended the server's process, or another one crashed. */
  private static final Set<String> DROPPED = Set.of("08006", "57P01", "57P02");

  private static final Logger LOG = Logs.of(Link.class);

  private final Database.Connector connector;

  private volatile @Nullable Connection connection;
  private volatile @Nullable Future<?> largeStatement;
  private int patienceSeconds = PATIENCE_SECONDS;
  private boolean waitedLonger;
  private long usedNanos;
  private long quietUntilNanos = System.nanoTime();

  Link(Database.Connector connector) {
    this.connector = connector;
  }

  static Thread helperThread(Runnable task) {
    Thread thread = new Thread(task, "leasehold-postgres-helper");
    thread.setDaemon(true);
    return thread;
  }

  <T> T query(Class<T> answer, String sql, @Nullable Object... arguments) throws SQLException {
    Connection open = connection();
    long bytes = bytes(arguments);
    if (bytes <= SMALL_BYTES) {
      return answer.cast(run(open, sql, arguments));
    }
    // The driver's timeout covers only reading. A write to a server that has vanished would block
    // until the system gives up, which takes a quarter of an hour.
    Future<Object> result = HELPERS.submit(() -> run(open, sql, arguments));
    largeStatement = result;
    try {
      long seconds = PATIENCE_SECONDS + patienceSeconds + bytes / SLOWEST_BYTES_PER_SECOND;
      return answer.cast(result.get(seconds, TimeUnit.SECONDS));
    } catch (ExecutionException e) {
      throw e.getCause() instanceof SQLException cause ? cause : new SQLException(e.getCause());
    } catch (TimeoutException | CancellationException | InterruptedException e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      connection = null;
      HELPERS.execute(() -> discard(open));
      throw new SQLException("The server did not take a batch in time.", e);
    } finally {
      largeStatement = null;
    }
  }

  private static long bytes(@Nullable Object[] arguments) {
    long bytes = 0;
    for (Object argument : arguments) {
      if (argument instanceof byte[][] column) {
        for (byte[] element : column) {
          bytes += ELEMENT_BYTES + (element == null ? 0 : element.length);
        }
      }
    }
    return bytes;
  }

  private Object run(Connection open, String sql, @Nullable Object[] arguments)
      throws SQLException {
    Future<?> cancellation = limitTime(open);
    try (PreparedStatement statement = open.prepareStatement(sql)) {
      for (int i = 0; i < arguments.length; i++) {
        statement.setObject(i + 1, arguments[i]);
      }
      statement.execute();
      try (ResultSet result = firstRows(statement)) {
        checkWarnings(statement.getWarnings());
        result.next();
        return result.getObject(1);
      }
    } catch (SQLException e) {
      noteIfDropped(e);
      throw e;
    } finally {
      cancellation.cancel(false);
    }
  }

  /** Sets how long the server may work on each of the next statements. */
  void allow(int seconds) {
    patienceSeconds = seconds;
  }

  private Future<?> limitTime(Connection open) throws SQLException {
    if (waitedLonger || patienceSeconds != PATIENCE_SECONDS) {
      waitAtMost(open, patienceSeconds * 1000);
      waitedLonger = patienceSeconds != PATIENCE_SECONDS;
    }
    return Cancellation.schedule(open, patienceSeconds);
  }

  /**
   * Lets a query run on a standby too, which runs none if transactions are serializable by default.
   */
  static String forAnyServer(String query) {
    return "BEGIN ISOLATION LEVEL READ COMMITTED; " + query + "; COMMIT";
  }

  static ResultSet firstRows(Statement executed) throws SQLException {
    while (executed.getUpdateCount() != -1) {
      executed.getMoreResults();
    }
    return executed.getResultSet();
  }

  void execute(String sql) throws SQLException {
    Connection open = connection();
    Future<?> cancellation = limitTime(open);
    try (Statement statement = open.createStatement()) {
      statement.execute(sql);
      checkWarnings(statement.getWarnings());
    } catch (SQLException e) {
      noteIfDropped(e);
      throw e;
    } finally {
      cancellation.cancel(false);
    }
  }

  /**
   * A commit whose wait for the standby was cancelled reports success, with a warning. Its text is
   * translated and its code is the general one, so it is known by the server's source file. That
   * warning makes the outcome unknown, as does one that names no file. Any other is only logged.
   */
  private void checkWarnings(@Nullable SQLWarning first) throws SQLException {
    for (SQLWarning warning = first; warning != null; warning = warning.getNextWarning()) {
      if (String.valueOf(warning.getSQLState()).startsWith("01")) {
        ServerErrorMessage said =
            warning instanceof PSQLWarning w ? w.getServerErrorMessage() : null;
        String file = said == null ? null : said.getFile();
        if (file == null || file.endsWith("syncrep.c")) {
          throw new SQLException(
              "The synchronous standby has not acknowledged the last call ("
                  + warning.getMessage()
                  + ").",
              warning.getSQLState(),
              warning);
        }
        if (System.nanoTime() - quietUntilNanos >= 0) {
          quietUntilNanos = System.nanoTime() + WARNING_GAP_NANOS;
          LOG.warn("PostgreSQL warns: {}", warning.getMessage());
        }
      }
    }
  }

  boolean isConnected() {
    return connection != null;
  }

  /** Returns which of the database's hosts it connected to last. */
  int host() {
    return connector.host();
  }

  /** Connects, unless it is connected. */
  void connect() throws SQLException {
    if (connection == null) {
      connection();
    }
  }

  /** Drops the connection, and connects to the next host that calls itself a primary. */
  void connectToNextPrimary() throws SQLException {
    discard();
    connector.passOverNoHost();
    connect();
  }

  private Connection connection() throws SQLException {
    Connection open = connection;
    if (open != null && System.nanoTime() - usedNanos > IDLE_NANOS && !answers(open)) {
      discard();
      open = null;
    }
    if (open == null) {
      open = connector.connect();
      connection = open;
      open.setAutoCommit(true);
      waitAtMost(open, PATIENCE_SECONDS * 1000);
    }
    usedNanos = System.nanoTime();
    return open;
  }

  private void noteIfDropped(SQLException failure) {
    if (DROPPED.contains(String.valueOf(failure.getSQLState()))
        && !(failure.getCause() instanceof SocketTimeoutException)) {
      connector.dropped();
    }
  }

  private boolean answers(Connection open) {
    try {
      waitAtMost(open, PROBE_MILLIS);
      try (Statement empty = open.createStatement()) {
        empty.execute("");
      }
      waitAtMost(open, PATIENCE_SECONDS * 1000);
      return true;
    } catch (SQLException e) {
      LOG.debug("An idle connection is broken", e);
      noteIfDropped(e);
      return false;
    }
  }

  private static void waitAtMost(Connection open, int millis) throws SQLException {
    open.setNetworkTimeout(Runnable::run, millis);
  }

  /** Returns the server's own sentence, without the place in a procedure that it came from. */
  static String reason(SQLException failure) {
    ServerErrorMessage said = failure instanceof PSQLException e ? e.getServerErrorMessage() : null;
    return String.valueOf(said != null ? said.getMessage() : failure.getMessage());
  }

  /** From another thread: ends the statement that is waiting, if there is one. */
  void abort() {
    Connection open = connection;
    if (open != null) {
      HELPERS.execute(() -> abort(open));
    }
    Future<?> large = largeStatement;
    if (large != null) {
      large.cancel(false);
    }
  }

  /** With TLS, this waits for a write that is blocked. */
  private static void abort(Connection open) {
    try {
      open.abort(Runnable::run);
    } catch (SQLException e) {
      LOG.debug("Could not abort a connection", e);
    }
  }

  /** A pool counts a connection as taken until it is closed, even if it has been aborted. */
  static void discard(Connection open) {
    abort(open);
    close(open);
  }

  /** Drops a connection that has failed, so that no pool hands it out again. */
  void discard() {
    Connection open = connection;
    connection = null;
    if (open != null) {
      discard(open);
    }
  }

  /** Drops the connection. The next statement makes a new one. */
  @Override
  public void close() {
    Connection open = connection;
    connection = null;
    if (open != null) {
      close(open);
    }
  }

  private static void close(Connection open) {
    try {
      open.close();
    } catch (SQLException e) {
      LOG.debug("Could not close a connection", e);
    }
  }
}
