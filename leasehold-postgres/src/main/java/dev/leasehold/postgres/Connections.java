package dev.leasehold.postgres;

import dev.leasehold.internal.log.Logs;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * A few connections, each with a thread, that send the lanes' batches. Any connection serves any
 * lane, and one that cannot be made takes no work. So a single one is enough for everything.
 */
final class Connections {
  private static final Logger LOG = Logs.of(Connections.class);
  private static final long FIRST_PAUSE_MILLIS = 5;
  private static final long LONGEST_PAUSE_MILLIS = 200;

  /** While others work, a missing connection is not worth filling the server's log for. */
  private static final long LONGEST_SPARE_PAUSE_MILLIS = 3000;

  /** A batch that has been out for this long holds up its lane no longer. */
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int OVERLAPPING_BATCHES = 6;

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final List<Turn> turns = new ArrayList<>();
  private final List<Session> sessions = new ArrayList<>();

  private int connected;
  private @Nullable String trouble;
  private volatile boolean closed;
  private volatile long answeredNanos = System.nanoTime();

  /** A lane, and how many of its batches are out. */
  private static final class Turn {
    final Lane<?> lane;
    int out;
    long startedNanos;

    Turn(Lane<?> lane) {
      this.lane = lane;
    }
  }

  /** A connection, and what it is counted for. Whatever ends its work, that can be taken back. */
  private static final class Worker {
    final Session session;
    boolean isConnected;
    @Nullable Turn turn;

    Worker(Session session) {
      this.session = session;
    }
  }

  private record Start(Turn turn, Lane.Room room) {}

  /** Adds a lane, before the start. */
  <R extends Request> Lane<R> lane(Lane.Work<R> work, Executor replies, Lane.Kind kind) {
    Lane<R> lane = new Lane<>(work, replies, kind);
    turns.add(new Turn(lane));
    return lane;
  }

  void start(List<Session> all) {
    sessions.addAll(all);
    for (Session session : all) {
      Thread thread = new Thread(() -> run(new Worker(session)), "leasehold-postgres");
      thread.setDaemon(true);
      thread.start();
    }
  }

  /** Sends what has been added to a lane, as soon as a connection is free for it. */
  void flush(Lane<?> lane) {
    if (lane.flush()) {
      locked(this::wakeIfWanted);
    }
  }

  /** Returns how long ago the database last gave a durable answer. */
  long silentNanos() {
    return System.nanoTime() - answeredNanos;
  }

  int connected() {
    lock.lock();
    try {
      return connected;
    } finally {
      lock.unlock();
    }
  }

  /** Returns how many connections have a batch, or have been set aside for one. */
  int busy() {
    lock.lock();
    try {
      return out(kind -> true);
    } finally {
      lock.unlock();
    }
  }

  void close() {
    closed = true;
    locked(
        () -> {
          turns.forEach(turn -> turn.lane.close());
          changed.signalAll();
        });
    sessions.forEach(Session::abort);
  }

  /** Outlives an error, such as a heap that the game has filled for a moment. */
  private void run(Worker worker) {
    Error error = null;
    try (Session session = worker.session) {
      while (!closed) {
        try {
          if (error != null) {
            disconnected(worker);
            session.discard();
            LOG.warn("A connection to PostgreSQL met an error, and is made anew", error);
          }
          work(worker);
        } catch (Error e) {
          error = e;
          Thread.sleep(LONGEST_PAUSE_MILLIS);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void work(Worker worker) throws InterruptedException {
    Session session = worker.session;
    long pauseMillis = FIRST_PAUSE_MILLIS;
    while (!closed) {
      long startedNanos = System.nanoTime();
      try {
        session.connect();
        serve(worker);
      } catch (SQLException | RuntimeException e) {
        // A new connection finds the new primary, if there is one.
        session.discard();
        long longest = failed(e) ? LONGEST_PAUSE_MILLIS : LONGEST_SPARE_PAUSE_MILLIS;
        pauseMillis =
            session.answeredSince(startedNanos)
                ? FIRST_PAUSE_MILLIS
                : Math.min(longest, pauseMillis * 2);
        Thread.sleep(pauseMillis);
      }
    }
  }

  private void serve(Worker worker) throws SQLException {
    locked(
        () -> {
          worker.isConnected = true;
          connected++;
        });
    try {
      for (Start start = take(worker); start != null; start = take(worker)) {
        long startedNanos = System.nanoTime();
        try {
          start.turn.lane.send(worker.session, start.room);
        } finally {
          finished(worker, worker.session.answeredSince(startedNanos));
        }
      }
    } finally {
      disconnected(worker);
    }
  }

  private void disconnected(Worker worker) {
    finished(worker, false);
    locked(
        () -> {
          connected -= worker.isConnected ? 1 : 0;
          worker.isConnected = false;
          wakeIfWanted();
        });
  }

  private @Nullable Start take(Worker worker) {
    lock.lock();
    try {
      while (!closed) {
        Turn turn = next();
        if (turn != null) {
          Lane.Room room = new Lane.Room(free(turn), limit(turn.lane.kind, connected));
          // It goes to the back, so that lanes which share a connection take turns.
          turns.remove(turn);
          turns.add(turn);
          turn.out++;
          worker.turn = turn;
          turn.lane.reserve();
          turn.startedNanos = System.nanoTime();
          wakeIfWanted();
          return new Start(turn, room);
        }
        changed.awaitUninterruptibly();
      }
      return null;
    } finally {
      lock.unlock();
    }
  }

  private @Nullable Turn next() {
    for (Turn turn : turns) {
      int waiting = turn.lane.waiting();
      if (waiting > 0
          && free(turn) > 0
          && (turn.out == 0
              || waiting >= Lane.WORTH_A_CALL
              || mayOverlap(turn)
              || System.nanoTime() - turn.startedNanos > SLOW_NANOS)) {
        return turn;
      }
    }
    return null;
  }

  /**
   * Returns how many more connections a lane can have now. An eighth stay free for quick reads,
   * which go on while the disk or the standby stalls.
   */
  private int free(Turn turn) {
    Lane.Kind kind = turn.lane.kind;
    int own = limit(kind, connected) - (kind.isUrgent ? turn.out : out(each -> !each.isUrgent));
    int idle = connected - out(each -> true);
    int forDisk = connected - connected / 8 - out(Lane.Kind::waitsForDisk);
    return Math.min(own, kind.waitsForDisk() ? Math.min(idle, forDisk) : idle);
  }

  private int out(Predicate<Lane.Kind> kinds) {
    int out = 0;
    for (Turn turn : turns) {
      out += kinds.test(turn.lane.kind) ? turn.out : 0;
    }
    return out;
  }

  /** Returns how many connections an urgent lane may use, or all the others together. */
  static int limit(Lane.Kind kind, int connected) {
    if (kind == Lane.Kind.ERASURES) {
      return Math.max(1, connected / 4);
    }
    return Math.max(1, kind.isUrgent ? connected - 1 : connected / 2);
  }

  /** A request then waits for the gap, and not for the answer to the batch before. */
  private static boolean mayOverlap(Turn turn) {
    return turn.lane.kind != Lane.Kind.CHORES
        && turn.out < OVERLAPPING_BATCHES
        && turn.lane.isDue()
        && System.nanoTime() - turn.startedNanos > turn.lane.kind.gapNanos;
  }

  private void wakeIfWanted() {
    if (next() != null) {
      changed.signal();
    }
  }

  private void finished(Worker worker, boolean answered) {
    locked(
        () -> {
          if (worker.turn != null) {
            worker.turn.out--;
            worker.turn = null;
          }
          if (answered) {
            answeredNanos = System.nanoTime();
            if (trouble != null && connected == sessions.size()) {
              trouble = null;
              LOG.info("PostgreSQL answers again");
            }
          }
        });
  }

  /**
   * Logs a failure unless it is the same as the last, and returns whether no connection is left.
   */
  private boolean failed(Exception failure) {
    String reason = failure instanceof SQLException e ? Link.reason(e) : failure.toString();
    lock.lock();
    try {
      if (!closed && !reason.equals(trouble)) {
        LOG.warn("PostgreSQL gave no durable answer, and will be asked again: {}", reason);
      }
      trouble = reason;
      turns.forEach(turn -> turn.lane.dropCancelled());
      return connected == 0 || silentNanos() > 2 * Upkeep.PERIOD_NANOS;
    } finally {
      lock.unlock();
    }
  }

  private void locked(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }
}
