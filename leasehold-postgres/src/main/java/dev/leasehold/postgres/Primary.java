package dev.leasehold.postgres;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Properties;
import org.postgresql.Driver;
import org.postgresql.PGConnection;

/**
 * Connects to whichever of a URL's hosts is the primary, by asking each server. The driver would go
 * by the greeting, which a pooler repeats from memory long after a promotion.
 */
final class Primary implements Database.Connector {
  private static final String QUESTION =
      Link.forAnyServer(
          "SELECT current_setting('transaction_read_only')::boolean, pg_backend_pid()");

  /** A pooler greets for a server that is gone, and then keeps the question waiting. */
  private static final int ANSWER_MILLIS = 2000;

  private final List<String> hosts;
  private final Properties settings;

  private volatile String primaryHost = "";

  Primary(List<String> hosts, Properties settings) {
    this.hosts = hosts;
    this.settings = settings;
    settings.setProperty("targetServerType", "any");
  }

  @Override
  public Connection connect() throws SQLException {
    List<String> order = new ArrayList<>(hosts);
    if (Boolean.parseBoolean(settings.getProperty("loadBalanceHosts"))) {
      Collections.shuffle(order);
    }
    SQLException failure = new SQLException("None of the URL's hosts is a primary.", "08001");
    for (String host : order) {
      try {
        Opened opened = open(host);
        if (opened.takesWrites) {
          primaryHost = host;
          return opened.connection;
        }
        opened.connection.close();
      } catch (SQLException e) {
        failure = e;
      }
    }
    throw failure;
  }

  @Override
  public List<Database.Host> hosts() {
    return hosts.stream()
        .map(host -> new Database.Host(() -> open(host).connection, () -> host.equals(primaryHost)))
        .toList();
  }

  private record Opened(Connection connection, boolean takesWrites) {}

  private Opened open(String host) throws SQLException {
    Connection connection = new Driver().connect(host, settings);
    try {
      return new Opened(connection, examine(connection));
    } catch (SQLException | RuntimeException | Error e) {
      Link.discard(connection);
      throw e;
    }
  }

  /** Returns whether the server takes writes, and prepares no statement if a pooler is between. */
  private boolean examine(Connection connection) throws SQLException {
    connection.setNetworkTimeout(Runnable::run, ANSWER_MILLIS);
    try (Statement statement = connection.createStatement()) {
      statement.execute(QUESTION);
      ResultSet answer = Link.firstRows(statement);
      answer.next();
      PGConnection driver = connection.unwrap(PGConnection.class);
      // A pooler makes up the process id in its greeting. Unless it is set to pass named statements
      // on, it mixes up those of its clients, so only the URL can ask for them.
      if (answer.getInt(2) != driver.getBackendPID() && !settings.containsKey("prepareThreshold")) {
        driver.setPrepareThreshold(0);
      }
      return !answer.getBoolean(1);
    }
  }
}
