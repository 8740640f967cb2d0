package dev.leasehold.postgres;

import dev.leasehold.internal.protocol.Anchor;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Hears from a standby itself that it has a call on its disk. The primary's word is not enough: it
 * takes an acknowledgement from whatever bears the standby's name, and at times waits for none.
 *
 * <p>Each of the database's hosts has a thread and a connection, so one that hangs holds up no
 * other. One query asks about all the calls that wait.
 */
final class StandbyCheck implements AutoCloseable {
  private static final String HOW_TO_REACH =
      " List the synchronous standby in the URL, as in jdbc:postgresql://db1,db2/game, or give"
          + " PostgresStore.from a DataSource for it too. No declaration takes its place.";
  private static final String QUESTION = Link.forAnyServer("SELECT leasehold.standby_has(?, ?)");
  private static final String FSYNC_IS_OFF = "LH003";

  /** Replay is usually a few microseconds behind, but a report can hold it up for long. */
  private static final long FIRST_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  private static final long LONGEST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long PAUSE_AFTER_FAILURE_MILLIS = 200;

  private final String durableWithout;
  private final List<Asker> askers = new ArrayList<>();
  private final Map<Anchor.Call, CountDownLatch> waiting = new ConcurrentHashMap<>();
  private volatile boolean closed;

  StandbyCheck(Database database) {
    durableWithout = database.durableWithout;
    List<Database.Host> hosts = database.connector.hosts();
    if (hosts.size() > 1) {
      hosts.forEach(host -> askers.add(new Asker(host)));
    }
    askers.forEach(asker -> asker.thread.start());
  }

  /**
   * Throws if the server is meant to have a standby, and nothing would prove that it has a call.
   */
  void requireProof(Link primary) throws SQLException {
    String names = primary.query(String.class, "SHOW synchronous_standby_names");
    if (!names.isEmpty() && askers.isEmpty()) {
      throw new SQLException(
          "synchronous_standby_names is set, so each answer needs the standby's own word."
              + HOW_TO_REACH);
    }
  }

  /** Returns once a standby has the call, if its server is meant to have one. */
  void await(Server server, Anchor.Call call) throws SQLException {
    if (!server.hasStandby()) {
      return;
    }
    CountDownLatch found = new CountDownLatch(1);
    waiting.put(call, found);
    try {
      for (Asker asker : askers) {
        asker.wake();
      }
      if (!found.await(Link.PATIENCE_SECONDS, TimeUnit.SECONDS)) {
        SQLException failure = noWord();
        // A name or a pool may by now lead to another standby than the one that is connected.
        askers.forEach(asker -> asker.link.abort());
        throw failure;
      }
    } catch (InterruptedException e) {
      throw Admission.stopping(e);
    } finally {
      waiting.remove(call);
    }
  }

  private SQLException noWord() {
    StringBuilder message =
        new StringBuilder("No standby in the URL has said that it has the last call.");
    for (Asker asker : askers) {
      if (asker.failure instanceof SQLException e) {
        if (FSYNC_IS_OFF.equals(e.getSQLState())) {
          return e;
        }
        message.append(" (").append(Link.reason(e)).append(')');
      }
    }
    return new SQLException(message + HOW_TO_REACH, Session.MAY_PASS);
  }

  @Override
  public void close() {
    closed = true;
    for (Asker asker : askers) {
      asker.thread.interrupt();
      asker.link.abort();
    }
  }

  /** Asks one host, unless that is the primary. */
  private final class Asker {
    private final Database.Host host;
    private final Link link;
    private final Thread thread = new Thread(this::run, "leasehold-postgres-standby");
    private volatile @Nullable Throwable failure;
    private long pauseNanos = FIRST_PAUSE_NANOS;

    Asker(Database.Host host) {
      this.host = host;
      link = new Link(host.connector());
      thread.setDaemon(true);
    }

    /** A standby that has been promoted is woken once more, to give its connection back. */
    void wake() {
      if (link.isConnected() || !host.isPrimary().getAsBoolean()) {
        LockSupport.unpark(thread);
      }
    }

    private void run() {
      try (link) {
        while (!closed) {
          try {
            step();
          } catch (SQLException | RuntimeException | Error e) {
            // The heap may be full, so nothing is done about it until after the pause.
            failure = e;
            Thread.sleep(PAUSE_AFTER_FAILURE_MILLIS);
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    private void step() throws SQLException {
      boolean isPrimary = host.isPrimary().getAsBoolean();
      if (failure != null || isPrimary) {
        link.discard();
      }
      List<Anchor.Call> calls = isPrimary ? List.of() : List.copyOf(waiting.keySet());
      if (calls.isEmpty()) {
        pauseNanos = FIRST_PAUSE_NANOS;
        LockSupport.park();
      } else if (ask(calls)) {
        pauseNanos = FIRST_PAUSE_NANOS;
      } else {
        LockSupport.parkNanos(pauseNanos);
        pauseNanos = Math.min(LONGEST_PAUSE_NANOS, 2 * pauseNanos);
      }
    }

    /** Returns whether the host has any of the calls. */
    private boolean ask(List<Anchor.Call> calls) throws SQLException {
      String has = link.query(String.class, QUESTION, Columns.pairs(calls), durableWithout);
      failure = null;
      for (int i = 0; i < calls.size(); i++) {
        CountDownLatch found = has.charAt(i) == '1' ? waiting.remove(calls.get(i)) : null;
        if (found != null) {
          found.countDown();
        }
      }
      return has.contains("1");
    }
  }
}
