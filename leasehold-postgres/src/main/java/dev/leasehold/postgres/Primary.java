package dev.leasehold.postgres;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;

/**
 * Connects to whichever of a database's hosts is the primary, by asking each server. The driver
 * would go by the greeting, which a pooler repeats from memory long after a promotion.
 */
final class Primary implements Database.Connector {
  /**
   * It also has the server drop this connection a minute after its host has vanished. By default
   * that takes over two hours, in which a lost zone's connections keep their replacements out. An
   * operator's own settings stand, and a pooler's connections are left to it.
   */
  private static final String QUESTION =
      Link.forAnyServer(
          """
          SELECT current_setting('transaction_read_only')::boolean, pg_backend_pid(),
            (SELECT count(set_config(name, wanted, false))
             FROM (VALUES ('tcp_keepalives_idle', '30'), ('tcp_keepalives_interval', '10'),
                 ('tcp_keepalives_count', '3'), ('tcp_user_timeout', '60000')) AS own (name, wanted)
               JOIN pg_settings USING (name)
             WHERE source = 'default' AND pg_backend_pid() = %s)\
          """);

  /** A pooler greets for a server that is gone, and then keeps the question waiting. */
  private static final int ANSWER_MILLIS = 2000;

  /** How long a search waits for one host before it asks the next one too. */
  private static final int HEAD_START_MILLIS = 250;

  private final List<Database.Connector> hosts;
  private final boolean mayPrepareBehindPooler;
  private final boolean isOfSources;

  private volatile int lastFound = -1;

  Primary(List<Database.Connector> hosts, boolean mayPrepareBehindPooler) {
    this(hosts, mayPrepareBehindPooler, false);
  }

  private Primary(
      List<Database.Connector> hosts, boolean mayPrepareBehindPooler, boolean isOfSources) {
    this.isOfSources = isOfSources;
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

  static Primary ofSources(List<Database.Connector> hosts) {
    return new Primary(hosts, false, true);
  }

  /** Returns one that prepares statements behind a pooler too, unless a URL decides that. */
  Primary preparingForSources() {
    return isOfSources ? new Primary(hosts, true, true) : this;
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
   * primary that still runs can then not keep it from the true one. Each host has a head start on
   * the next, and the first primary to answer is taken.
   */
  private final class Search implements Database.Connector {
    /** Dials that earlier searches did not wait for. A host is not dialled again beside one. */
    private final List<Dial> abandoned = new ArrayList<>();

    /** Primaries that have lost a race, and have not had their turn since. */
    private final Set<Integer> outrun = new HashSet<>();

    private int host = -1;
    private boolean wasDropped;
    private boolean waitsForEachHost;

    @Override
    public void dropped() {
      wasDropped = true;
    }

    @Override
    public void passOverNoHost() {
      waitsForEachHost = true;
    }

    @Override
    public Connection connect() throws SQLException {
      int first = host < 0 ? Math.max(0, lastFound) : wasDropped ? host : host + 1;
      List<Dial> late = abandoned.stream().filter(Dial::hasEnded).toList();
      abandoned.removeAll(late);
      // The true primary may be slower than a deposed one, and must not lose to it every time.
      late.stream().filter(Dial::foundPrimary).forEach(dial -> outrun.add(dial.host));
      boolean inTurn = waitsForEachHost || !outrun.isEmpty();
      wasDropped = false;
      waitsForEachHost = false;
      List<Integer> order =
          IntStream.range(first, first + hosts.size())
              .mapToObj(each -> each % hosts.size())
              .filter(each -> inTurn || abandoned.stream().noneMatch(dial -> dial.host == each))
              .toList();
      List<Dial> pending = new ArrayList<>(hosts.size());
      try {
        return firstPrimary(order, inTurn ? Long.MAX_VALUE : HEAD_START_MILLIS, pending);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new SQLException("The search for the primary was interrupted.", "08001", e);
      } finally {
        pending.forEach(Dial::abandon);
        abandoned.addAll(pending);
      }
    }

    /** Fails once each host has said no. While one is silent, the others are asked again. */
    private Connection firstPrimary(List<Integer> order, long headStartMillis, List<Dial> pending)
        throws SQLException, InterruptedException {
      BlockingQueue<Dial> ended = new ArrayBlockingQueue<>(hosts.size());
      Executor dialler = hosts.size() == 1 ? Runnable::run : Link.HELPERS;
      SQLException failure = new SQLException("None of the store's hosts is a primary.", "08001");
      Queue<Integer> due = new ArrayDeque<>(order);
      List<Integer> declined = new ArrayList<>();
      Set<Integer> unheard = new HashSet<>(order);
      while (!unheard.isEmpty()) {
        if (!due.isEmpty()) {
          Dial next = new Dial(due.remove(), Primary.this::openIfPrimary, ended);
          outrun.remove(next.host);
          dialler.execute(next);
          pending.add(next);
        }
        Dial dial = ended.poll(headStartMillis, TimeUnit.MILLISECONDS);
        if (dial == null) {
          due.addAll(declined);
          declined.clear();
          continue;
        }
        pending.remove(dial);
        unheard.remove(dial.host);
        declined.add(dial.host);
        try {
          Connection connection = dial.result();
          if (connection != null) {
            host = dial.host;
            lastFound = dial.host;
            return connection;
          }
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

  private @Nullable Connection openIfPrimary(int host) throws SQLException {
    Opened opened = open(host);
    if (opened.takesWrites) {
      return opened.connection;
    }
    Link.discard(opened.connection);
    return null;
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
      PGConnection driver = connection.unwrap(PGConnection.class);
      statement.execute(QUESTION.formatted(driver.getBackendPID()));
      ResultSet answer = Link.firstRows(statement);
      answer.next();
      // A pooler makes up the process id in its greeting. Unless it is set to pass named statements
      // on, it mixes up those of its clients, so only the user can ask for them.
      if (answer.getInt(2) != driver.getBackendPID() && !mayPrepareBehindPooler) {
        driver.setPrepareThreshold(0);
      }
      return !answer.getBoolean(1);
    }
  }
}
