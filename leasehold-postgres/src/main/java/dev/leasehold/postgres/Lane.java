package dev.leasehold.postgres;

import dev.leasehold.store.Call;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread and a connection that send one batch at a time. What arrives meanwhile makes the next
 * batch, so batches grow with the load and nothing waits for a timer. The queue holds no more than
 * the member has in flight.
 */
final class Lane<R extends Request> {
  /** A batch ends once it holds this much, and so does an answer. */
  static final long BATCH_BYTES = 2 << 20;

  /** What a row counts for beyond its content, which keeps a batch to about 2,000 rows. */
  static final int ROW_BYTES = 1024;

  private static final Logger LOG = LoggerFactory.getLogger(Lane.class);
  private static final long FIRST_PAUSE_MILLIS = 5;
  private static final long LONGEST_PAUSE_MILLIS = 200;

  /** Classes of error that one request's content can cause: data, constraint, limit, trigger. */
  private static final Set<String> CONTENT_ERRORS = Set.of("22", "23", "54", "P0", "XX");

  private final Session session;
  private final Work<R> work;
  private final Executor engine;
  private final Thread thread;
  private final List<R> unflushed = new ArrayList<>();
  private final ArrayDeque<R> queue = new ArrayDeque<>();

  /** Requests that the server refused and that have no answer for that. They are retried later. */
  private final Set<R> setAside = new LinkedHashSet<>();

  private volatile boolean closed;
  private long retryAtNanos;
  private long pauseMillis = FIRST_PAUSE_MILLIS;
  private @Nullable String trouble;

  Lane(String name, Session session, Work<R> work, Executor engine) {
    this.session = session;
    this.work = work;
    this.engine = engine;
    thread = new Thread(this::run, "leasehold-postgres-" + name);
    thread.setDaemon(true);
    thread.start();
  }

  Call add(R request) {
    unflushed.add(request);
    return request;
  }

  void flush() {
    if (!unflushed.isEmpty()) {
      synchronized (queue) {
        queue.addAll(unflushed);
      }
      unflushed.clear();
      LockSupport.unpark(thread);
    }
  }

  void close() {
    closed = true;
    LockSupport.unpark(thread);
    session.abort();
  }

  private void run() {
    long tidyAtNanos = System.nanoTime();
    try (session) {
      while (!closed) {
        try {
          if (System.nanoTime() - tidyAtNanos >= 0) {
            // Set first, so that a purge that keeps failing leaves room for the batches.
            tidyAtNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Session.PATIENCE_SECONDS);
            tidyAtNanos = work.tidy(session) + System.nanoTime();
          }
          List<R> batch = take();
          if (batch.isEmpty()) {
            LockSupport.parkNanos(
                (setAside.isEmpty() ? tidyAtNanos : retryAtNanos) - System.nanoTime());
          } else {
            send(batch);
          }
        } catch (SQLException e) {
          recover(e);
        } catch (RuntimeException e) {
          recover(new SQLException(e));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private List<R> take() {
    List<R> batch = new ArrayList<>();
    long bytes = 0;
    synchronized (queue) {
      if (!setAside.isEmpty() && System.nanoTime() - retryAtNanos >= 0) {
        queue.addAll(setAside);
        setAside.clear();
      }
      while (bytes < BATCH_BYTES && !queue.isEmpty()) {
        R next = queue.remove();
        if (!next.isCancelled()) {
          batch.add(next);
          bytes += next.bytes();
        }
      }
    }
    return batch;
  }

  /** Sends a batch, gives out its answers, and puts back whatever has none. */
  private void send(List<R> batch) throws SQLException {
    try {
      sendOrSplit(batch);
    } finally {
      synchronized (queue) {
        for (int i = batch.size() - 1; i >= 0; i--) {
          if (!batch.get(i).isAnswered() && !setAside.contains(batch.get(i))) {
            queue.addFirst(batch.get(i));
          }
        }
      }
      List<R> answered = batch.stream().filter(Request::isAnswered).toList();
      if (!answered.isEmpty()) {
        engine.execute(() -> deliver(answered));
      }
    }
    pauseMillis = FIRST_PAUSE_MILLIS;
    if (trouble != null) {
      trouble = null;
      LOG.info("PostgreSQL answers again");
    }
  }

  private void deliver(List<R> answered) {
    for (int i = 0; i < answered.size() && !closed; i++) {
      answered.get(i).deliver();
    }
  }

  /** Halves a batch that was refused for its content, until the request at fault is alone. */
  private void sendOrSplit(List<R> batch) throws SQLException {
    try {
      work.send(session, batch);
    } catch (SQLException e) {
      if (!CONTENT_ERRORS.contains(String.valueOf(e.getSQLState()).substring(0, 2))) {
        throw e;
      }
      if (batch.size() > 1) {
        sendOrSplit(batch.subList(0, batch.size() / 2));
        sendOrSplit(batch.subList(batch.size() / 2, batch.size()));
        return;
      }
      R request = batch.get(0);
      LOG.warn("PostgreSQL refused {}: {}", request, Session.reason(e));
      request.refused();
      if (!request.isAnswered()) {
        if (setAside.isEmpty()) {
          retryAtNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
        }
        setAside.add(request);
      }
    }
  }

  private void recover(SQLException failure) throws InterruptedException {
    // A new connection finds the new primary, if there is one.
    session.close();
    String reason = Session.reason(failure);
    if (!closed && !reason.equals(trouble)) {
      LOG.warn("PostgreSQL gave no durable answer, and will be asked again: {}", reason);
    }
    trouble = reason;
    synchronized (queue) {
      queue.removeIf(Request::isCancelled);
    }
    Thread.sleep(pauseMillis);
    pauseMillis = Math.min(LONGEST_PAUSE_MILLIS, pauseMillis * 2);
  }

  /** What a lane sends. */
  interface Work<R> {
    /** Answers at least one of the requests. */
    void send(Session session, List<R> batch) throws SQLException;

    /** Does the upkeep that is due, and returns the nanoseconds until more is. */
    default long tidy(Session session) throws SQLException {
      return TimeUnit.DAYS.toNanos(1);
    }
  }
}
