package dev.leasehold.postgres;

import dev.leasehold.store.Store;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.Executor;
import javax.sql.DataSource;
import org.postgresql.Driver;

/**
 * Keeps a cluster's data in PostgreSQL 15 or later, in the schema {@code leasehold}, which the
 * first member creates. Each member holds two connections, which may lead through PgBouncer.
 */
public final class PostgresStore implements Store.Provider {

  private final Session.Connector connector;

  private PostgresStore(Session.Connector connector) {
    this.connector = connector;
  }

  /**
   * Connects to a JDBC URL, such as {@code jdbc:postgresql://db1,db2/game?user=game}. Of several
   * hosts it uses the primary, and follows a promotion.
   */
  public static PostgresStore at(String url) {
    Properties defaults = new Properties();
    defaults.setProperty("ApplicationName", "leasehold");
    defaults.setProperty("targetServerType", "primary");
    defaults.setProperty("hostRecheckSeconds", "0");
    // A deposed primary that still runs must not be the only host that is ever tried.
    defaults.setProperty("loadBalanceHosts", "true");
    defaults.setProperty("connectTimeout", "2");
    defaults.setProperty("socketTimeout", Integer.toString(Session.PATIENCE_SECONDS));
    String trimmed = url.strip();
    if (Driver.parseURL(trimmed, defaults) == null) {
      // The URL is not shown, since it may hold a password.
      throw new IllegalArgumentException(
          "The store needs a JDBC URL, like jdbc:postgresql://HOST:5432/DATABASE?user=NAME");
    }
    return new PostgresStore(() -> new Driver().connect(trimmed, defaults));
  }

  /** Takes two connections from a source, and keeps them until they fail or the member closes. */
  public static PostgresStore from(DataSource source) {
    return new PostgresStore(source::getConnection);
  }

  /**
   * {@inheritDoc}
   *
   * @throws IllegalStateException if the database cannot be reached, holds another cluster's data
   *     or a newer format, has a setting that can lose acknowledged writes, or is known to have
   *     lost some
   */
  @Override
  public Store open(String clusterId, Duration retention, Executor engine) {
    try (Session session = new Session(connector, new Progress())) {
      return new OpenStore(connector, Schema.open(session, clusterId), retention, engine);
    } catch (SQLException e) {
      throw new IllegalStateException("Cannot keep data in PostgreSQL: " + Session.reason(e), e);
    }
  }
}
