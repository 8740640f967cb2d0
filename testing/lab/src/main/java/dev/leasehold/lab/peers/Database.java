package dev.leasehold.lab.peers;

import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** One process's connections to PostgreSQL, each with a lane and one prepared statement. */
final class Database implements AutoCloseable {
  /** Runs a batch of requests through a statement, and answers each in order. */
  interface Query<Q, A> {
    List<A> run(PreparedStatement statement, List<Q> requests) throws SQLException;
  }

  private final String url;
  private final List<Connection> connections = new ArrayList<>();
  private final List<Lanes<?, ?>> opened = new ArrayList<>();

  Database(String url) {
    this.url = url;
  }

  /** Opens connections that take turns at one queue. Each batch is a transaction. */
  <Q, A> Lanes<Q, A> lanes(int count, String sql, Query<Q, A> query) throws IOException {
    var lanes = new Lanes<Q, A>();
    opened.add(lanes);
    try {
      for (int i = 0; i < count; i++) {
        Connection connection = DriverManager.getConnection(url);
        connections.add(connection);
        PreparedStatement statement = connection.prepareStatement(sql);
        lanes.add(requests -> query.run(statement, requests));
      }
    } catch (SQLException e) {
      throw new IOException("Cannot connect to PostgreSQL: " + e.getMessage(), e);
    }
    return lanes;
  }

  @Override
  public void close() {
    opened.forEach(Lanes::close);
    try {
      for (Connection connection : connections) {
        connection.close();
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }
}
