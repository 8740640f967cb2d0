package dev.leasehold.postgres;

import dev.leasehold.internal.protocol.AnchorKeeper;
import dev.leasehold.store.ClusterMemory;
import dev.leasehold.store.Store;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a cluster's data in PostgreSQL 15 or later, in the schema {@code leasehold}, which the
 * first member creates. Each member holds up to two connections to the primary and one to each
 * standby, which may lead through PgBouncer.
 */
public final class PostgresStore implements Store.Provider {

  private static final String TLS_HINT =
      " Beyond loopback, the URL needs sslrootcert=FILE, or sslmode=disable for plaintext.";

  /**
   * No connection, a cancelled wait for the standby, a restart, a lock, a standby's refusal, no
   * connection to spare, PgBouncer's one code for all its errors, or a change of server or of
   * coordinator.
   */
  private static final Pattern OUTAGES =
      Pattern.compile("0800[0136]|01...|57...|55P03|25006|53300|08P01|LH002");

  private static final List<String> DECLARABLE =
      List.of("fsync", "full_page_writes", "standby_fsync");

  /** Earlier releases needed these for set-ups that are now safe as they are. */
  private static final List<String> NEEDLESS =
      List.of("every_standby", "standby_names", "minor_release");

  private static final int MOST_CONNECTIONS = 32;

  private final Primary connector;
  private final String durableWithout;
  private final int connections;

  private PostgresStore(Primary connector, String durableWithout, int connections) {
    this.connector = connector;
    this.durableWithout = durableWithout;
    this.connections = connections;
  }

  /**
   * Connects to a JDBC URL, such as {@code jdbc:postgresql://db1,db2/game?user=game}. Of several
   * hosts it uses the primary, and follows a promotion. Beyond loopback it needs verified TLS,
   * unless the URL has an {@code sslmode}.
   */
  public static PostgresStore at(String url) {
    return at(url, null, null);
  }

  /** Connects as {@link #at(String)} does. A user or password that is given overrides the URL's. */
  public static PostgresStore at(String url, @Nullable String user, @Nullable String password) {
    JdbcUrl parsed = new JdbcUrl(url);
    Properties settings = parsed.settings();
    if (user != null) {
      settings.setProperty("user", user);
    }
    if (password != null) {
      settings.setProperty("password", password);
    }
    return new PostgresStore(Primary.among(parsed.hosts, settings), "", 2);
  }

  /**
   * Takes connections from a source, and keeps them until they fail or the member closes. A
   * database with a synchronous standby needs {@link #from(DataSource, DataSource...)}.
   */
  public static PostgresStore from(DataSource source) {
    return from(source, new DataSource[0]);
  }

  /**
   * Takes connections from a source for each server, as {@link #at(String)} does from a URL's
   * hosts. It uses whichever leads to the primary, and follows a promotion. If the primary has a
   * synchronous standby, each answer waits until one of the others says that it has the call.
   *
   * <p>Give the sources no {@code targetServerType}. A member keeps its connections, so size any
   * pool for that.
   */
  public static PostgresStore from(DataSource primary, DataSource... standbys) {
    List<Database.Connector> hosts =
        Stream.concat(Stream.of(primary), Stream.of(standbys))
            .<Database.Connector>map(source -> source::getConnection)
            .toList();
    return new PostgresStore(Primary.ofSources(hosts), "", 2);
  }

  /**
   * Returns a store that accepts a database without these safeguards. Name one only if the service
   * does its job in another way: on ordinary PostgreSQL a crash or a promotion then loses
   * acknowledged writes.
   *
   * @param settings {@code fsync} or {@code full_page_writes}, which may then be off on any server,
   *     or {@code standby_fsync}, so that {@code fsync} may be off on a standby. A synchronous
   *     standby is asked for each call whatever is named here.
   */
  public PostgresStore durableWithout(String... settings) {
    List<String> names =
        Stream.of(settings)
            .map(name -> name.strip().toLowerCase(Locale.ROOT).replace('-', '_'))
            .filter(name -> !NEEDLESS.contains(name))
            .toList();
    if (!DECLARABLE.containsAll(names)) {
      throw new IllegalArgumentException(
          "durable-without can name only " + String.join(", ", DECLARABLE) + ", not " + names);
    }
    return new PostgresStore(connector, String.join(",", names), connections);
  }

  /** Returns a store that holds up to this many connections. The default is 2, and 1 is enough. */
  public PostgresStore connections(int most) {
    if (most < 1 || most > MOST_CONNECTIONS) {
      throw new IllegalArgumentException(
          "connections must be from 1 to " + MOST_CONNECTIONS + ", not " + most);
    }
    return new PostgresStore(connector, durableWithout, most);
  }

  /**
   * Returns a store that prepares statements also if a {@code DataSource} leads to a pooler, which
   * PgBouncer allows by default from 1.24. A URL says that with {@code prepareThreshold} instead.
   * Without a pooler they are always prepared, which halves the bytes of a read.
   */
  public PostgresStore preparingStatements() {
    return new PostgresStore(connector.preparingForSources(), durableWithout, connections);
  }

  Database database() {
    return new Database(connector, durableWithout);
  }

  /** Opens the store outside any cluster, so with no check against what a cluster remembers. */
  @Override
  public Store open(String clusterId, Duration retention, Executor engine) {
    return open(clusterId, retention, engine, ClusterMemory.NONE);
  }

  /**
   * {@inheritDoc}
   *
   * @throws IllegalStateException if the database refuses the user, is not the cluster's own, has a
   *     newer format or a setting that can lose acknowledged writes, or is known to have lost some
   */
  @Override
  public Store open(String clusterId, Duration retention, Executor engine, ClusterMemory memory) {
    Database database = database();
    Admission admission = new Admission(database, memory, keeperOf(memory, retention), clusterId);
    database.guardWith(admission);
    List<Session> sessions =
        Stream.generate(() -> new Session(database)).limit(connections).toList();
    // The store goes on with this connection, which may be the only one that it can have.
    Session first = sessions.get(0);
    try {
      admitToAnyPrimary(admission, first);
      return new OpenStore(database, sessions, admission, engine);
    } catch (RuntimeException e) {
      first.close();
      admission.close();
      throw e;
    } catch (SQLException e) {
      first.discard();
      admission.close();
      throw failure(e);
    }
  }

  @Override
  public int servedGeneration(String clusterId) {
    try (Session session = new Session(database())) {
      if (!Schema.exists(session)
          || session.query(
              Boolean.class, "SELECT to_regproc('leasehold.coordinator_note') IS NULL")) {
        return 0;
      }
      Schema.requireCluster(session, clusterId);
      return session.query(
          Integer.class, "SELECT greatest((leasehold.coordinator_note())[1]::integer, 0)");
    } catch (SQLException e) {
      if (failure(e) instanceof UncheckedIOException outage) {
        throw outage;
      }
      // Opening the store says what is wrong with it.
      return 0;
    }
  }

  private static RuntimeException failure(SQLException e) {
    String reason = Link.reason(e);
    String message = "Cannot keep data in PostgreSQL: " + reason;
    if (reason.contains("SSL") && !isBrokenConnection(e)) {
      return new IllegalStateException(message + TLS_HINT, e);
    }
    return isOutage(e)
        ? new UncheckedIOException(message, new IOException(e))
        : new IllegalStateException(message, e);
  }

  /** Tries each host that calls itself a primary, since a deposed one may still be running. */
  private static void admitToAnyPrimary(Admission admission, Session session) throws SQLException {
    Set<Integer> tried = new HashSet<>();
    SQLException failure = null;
    session.connect();
    do {
      tried.add(session.host());
      try {
        admission.require(session);
        return;
      } catch (SQLException e) {
        failure = failure != null && isOutage(failure) ? failure : e;
      }
    } while (reconnects(session) && !tried.contains(session.host()));
    throw failure;
  }

  private static boolean reconnects(Session session) {
    try {
      session.connectToNextPrimary();
      return true;
    } catch (SQLException noOtherPrimary) {
      return false;
    }
  }

  private static boolean isOutage(SQLException failure) {
    return OUTAGES.matcher(String.valueOf(failure.getSQLState())).matches();
  }

  private static AnchorKeeper keeperOf(ClusterMemory memory, Duration retention) {
    if (memory instanceof AnchorKeeper coordinator) {
      return coordinator;
    } else if (memory.equals(ClusterMemory.NONE)) {
      return new LocalAnchor(retention);
    }
    throw new IllegalArgumentException(
        "PostgresStore needs the ClusterMemory that Leasehold gave to its provider, not a wrapper");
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
