package dev.leasehold.postgres;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import org.postgresql.Driver;
import org.postgresql.PGConnection;

/**
 * Connects to whichever of a database's hosts is the primary, by asking each server. The driver
 * would go by the greeting, which a pooler repeats from memory long after a promotion.
 */
final class Primary implements Database.Connector {
  private static final String QUESTION =
      Link.forAnyServer(
          "SELECT current_setting('transaction_read_only')::boolean, pg_backend_pid()");

  /** A pooler greets for a server that is gone, and then keeps the question waiting. */
  private static final int ANSWER_MILLIS = 2000;

  private final List<Database.Connector> hosts;
  private final boolean mayPrepareBehindPooler;

  private volatile int lastFound = -1;

  Primary(List<Database.Connector> hosts, boolean mayPrepareBehindPooler) {
    this.hosts = hosts;
    this.mayPrepareBehindPooler = mayPrepareBehindPooler;
  }

  static Primary among(List<String> urls, Properties settings) {
    settings.setProperty("targetServerType", "any");
    return new Primary(
        urls.stream()
            .<Database.Connector>map(url -> () -> new Driver().connect(url, settings))
            .toList(),
        settings.containsKey("prepareThreshold"));
  }

  @Override
  public Connection connect() throws SQLException {
    return forSession().connect();
  }

  @Override
  public Database.Connector forSession() {
    return new Search();
  }

  @Override
  public List<Database.Host> hosts() {
    return IntStream.range(0, hosts.size())
        .mapToObj(host -> new Database.Host(() -> open(host).connection, () -> host == lastFound))
        .toList();
  }

  /**
   * One session's search. After a refusal or silence it goes on from the next host. A deposed
   * primary that still runs can then not keep it from the true one.
   */
  private final class Search implements Database.Connector {
    private int host = -1;
    private boolean wasDropped;

    @Override
    public void dropped() {
      wasDropped = true;
    }

    @Override
    public Connection connect() throws SQLException {
      int first = host < 0 ? Math.max(0, lastFound) : wasDropped ? host : host + 1;
      wasDropped = false;
      SQLException failure = new SQLException("None of the store's hosts is a primary.", "08001");
      for (int i = 0; i < hosts.size(); i++) {
        int next = (first + i) % hosts.size();
        try {
          Opened opened = open(next);
          if (opened.takesWrites) {
            host = next;
            lastFound = next;
            return opened.connection;
          }
          Link.discard(opened.connection);
        } catch (SQLException e) {
          failure = e;
        }
      }
      throw failure;
    }

    @Override
    public int host() {
      return host;
    }
  }

  private record Opened(Connection connection, boolean takesWrites) {}

  private Opened open(int host) throws SQLException {
    Connection connection = hosts.get(host).connect();
    try {
      return new Opened(connection, examine(connection));
    } catch (SQLException | RuntimeException | Error e) {
      Link.discard(connection);
      throw e;
    }
  }

  /** Returns whether the server takes writes, and prepares no statement if a pooler is between. */
  private boolean examine(Connection connection) throws SQLException {
    connection.setAutoCommit(true);
    connection.setNetworkTimeout(Runnable::run, ANSWER_MILLIS);
    try (Statement statement = connection.createStatement()) {
      statement.execute(QUESTION);
      ResultSet answer = Link.firstRows(statement);
      answer.next();
      PGConnection driver = connection.unwrap(PGConnection.class);
      // A pooler makes up the process id in its greeting. Unless it is set to pass named statements
      // on, it mixes up those of its clients, so only the user can ask for them.
      if (answer.getInt(2) != driver.getBackendPID() && !mayPrepareBehindPooler) {
        driver.setPrepareThreshold(0);
      }
      return !answer.getBoolean(1);
    }
  }
}
