package dev.leasehold.postgres;

import dev.leasehold.store.Store;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/**
 * Keeps a cluster's data in PostgreSQL 15 or later, in the schema {@code leasehold}, which the
 * first member creates. Each member holds two connections, which may lead through PgBouncer.
 */
public final class PostgresStore implements Store.Provider {

  private static final Pattern LOOPBACK = Pattern.compile("(?i)localhost|127(\\.\\d+){3}|\\[::1]");
  private static final String TLS_HINT =
      " Beyond loopback, the URL needs sslrootcert=FILE, or sslmode=disable for plaintext.";

  /**
   * No connection, a cancelled wait for the standby, a restart, a lock, a standby's refusal, no
   * connection to spare, or PgBouncer's one code for all its errors.
   */
  private static final Pattern OUTAGES =
      Pattern.compile("0800[0136]|01...|57...|55P03|25006|53300|08P01");

  private final Session.Connector connector;

  private PostgresStore(Session.Connector connector) {
    this.connector = connector;
  }

  /**
   * Connects to a JDBC URL, such as {@code jdbc:postgresql://db1,db2/game?user=game}. Of several
   * hosts it uses the primary, and follows a promotion. Beyond loopback it needs verified TLS,
   * unless the URL has an {@code sslmode}.
   */
  public static PostgresStore at(String url) {
    String trimmed = url.strip();
    Properties defaults = defaultsFor(trimmed);
    return new PostgresStore(() -> new Driver().connect(trimmed, defaults));
  }

  /** Returns the driver's settings, which the URL's own override. */
  static Properties defaultsFor(String url) {
    Properties defaults = new Properties();
    defaults.setProperty("ApplicationName", "leasehold");
    defaults.setProperty("targetServerType", "primary");
    defaults.setProperty("hostRecheckSeconds", "0");
    // A deposed primary that still runs must not be the only host that is ever tried.
    defaults.setProperty("loadBalanceHosts", "true");
    defaults.setProperty("connectTimeout", "2");
    defaults.setProperty("socketTimeout", Integer.toString(Session.PATIENCE_SECONDS));
    Properties parsed = Driver.parseURL(url, defaults);
    if (parsed == null) {
      // The URL is not shown, since it may hold a password.
      throw new IllegalArgumentException(
          "The store needs a JDBC URL, like jdbc:postgresql://HOST:5432/DATABASE?user=NAME");
    }
    if (!Stream.of(parsed.getProperty("PGHOST").split(",")).allMatch(LOOPBACK.asMatchPredicate())) {
      // The driver's own default accepts any certificate, and falls back to plaintext.
      defaults.setProperty("sslmode", "verify-full");
    }
    return defaults;
  }

  /** Takes two connections from a source, and keeps them until they fail or the member closes. */
  public static PostgresStore from(DataSource source) {
    return new PostgresStore(source::getConnection);
  }

  /**
   * {@inheritDoc}
   *
   * @throws IllegalStateException if the database refuses the user, holds another cluster's data or
   *     a newer format, has a setting that can lose acknowledged writes, or is known to have lost
   *     some
   */
  @Override
  public Store open(String clusterId, Duration retention, Executor engine) {
    try (Session session = new Session(connector, new Progress())) {
      return new OpenStore(connector, Schema.open(session, clusterId), retention, engine);
    } catch (SQLException e) {
      String reason = Session.reason(e);
      String message = "Cannot keep data in PostgreSQL: " + reason;
      if (reason.contains("SSL") && !isBrokenConnection(e)) {
        throw new IllegalStateException(message + TLS_HINT, e);
      }
      throw OUTAGES.matcher(String.valueOf(e.getSQLState())).matches()
          ? new UncheckedIOException(message, new IOException(e))
          : new IllegalStateException(message, e);
    }
  }

  /**
   * The driver reports a server that went away during the handshake as it does a bad certificate.
   */
  private static boolean isBrokenConnection(@Nullable Throwable failure) {
    return failure instanceof EOFException
        || failure instanceof SocketException
        || failure instanceof SocketTimeoutException
        || (failure != null && isBrokenConnection(failure.getCause()));
  }
}
