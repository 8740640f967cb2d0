package dev.leasehold.postgres;

import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.protocol.RetentionClock;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * A thread that purges, and that reads the anchor and makes a call each second. That call shows the
 * server to be in use, and takes the place of the anchor's oldest calls, so the anchor stays small.
 */
final class Upkeep {
  static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Logger LOG = Logs.of(Upkeep.class);
  private static final long LONGEST_PURGE_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** What arrives behind the horizon, or was locked, is found only by a purge from the start. */
  private static final long FULL_PURGE_GAP_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final int PURGE_ROWS = 2000;

  /** How many of the anchor's calls are looked for each second. Each costs a look-up. */
  private static final int CALLS_TAKEN_OVER = 32;

  final RetentionClock clock = new RetentionClock(System.currentTimeMillis(), System.nanoTime());

  private final Database database;
  private final Connections connections;
  private final Admission admission;
  private final Lane<Chore<?>> chores;
  private final HistoryPurge history = new HistoryPurge();
  private final IndexUpkeep indexes;
  private final Thread thread = new Thread(this::run, "leasehold-postgres-upkeep");

  private volatile boolean closed;
  private volatile boolean indexesAreDue;

  /** The retention comes with the anchor. A process that is cut off may have missed a raise. */
  private boolean knowsRetention;

  private @Nullable Throwable failure;
  private long heartbeatAtNanos = System.nanoTime();
  private long purgedMillis = Long.MIN_VALUE;
  private long purgeAtNanos = System.nanoTime();
  private long fullPurgeAtNanos = purgeAtNanos;
  private long historyAtNanos = purgeAtNanos + PERIOD_NANOS;
  private boolean historyFromStart;

  Upkeep(Database database, Connections connections, Admission admission, IndexUpkeep indexes) {
    this.indexes = indexes;
    this.database = database;
    this.connections = connections;
    this.admission = admission;
    chores =
        connections.lane(
            (session, batch) -> batch.get(0).run(session), Runnable::run, Lane.Kind.CHORES);
    thread.setDaemon(true);
  }

  void start() {
    thread.start();
  }

  void close() {
    closed = true;
    thread.interrupt();
  }

  /** Hears, on any thread, that an index may need building or deleting. */
  void tendIndexes() {
    indexesAreDue = true;
    LockSupport.unpark(thread);
  }

  private void run() {
    try {
      while (!closed) {
        try {
          step();
        } catch (RuntimeException | Error e) {
          // It is logged with the next step, since the heap may be full now.
          failure = e;
          LockSupport.parkNanos(PERIOD_NANOS);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void step() throws InterruptedException {
    if (failure != null) {
      LOG.warn("The upkeep of PostgreSQL failed, and goes on", failure);
      failure = null;
    }
    long now = System.nanoTime();
    if (now - heartbeatAtNanos >= 0) {
      heartbeatAtNanos = now + PERIOD_NANOS;
      heartbeat();
    } else if (now - purgeAtNanos >= 0) {
      purge(now);
    } else if (!history.isInPass() && now - historyAtNanos >= 0) {
      history.beginPass(historyFromStart);
      historyFromStart = false;
      if (indexes.known.stamp() > 0) {
        tendIndexes();
      }
    } else if (history.next() != null) {
      purgeHistory(Objects.requireNonNull(history.next()));
    } else if (indexesAreDue) {
      indexesAreDue = false;
      if (Boolean.TRUE.equals(await(indexes::step))) {
        indexesAreDue = true;
      }
    } else {
      LockSupport.parkNanos(
          Math.min(heartbeatAtNanos - now, Math.min(purgeAtNanos - now, historyAtNanos - now)));
    }
  }

  private void heartbeat() throws InterruptedException {
    try {
      admission.refresh().stream()
          .limit(CALLS_TAKEN_OVER)
          .forEach(call -> database.progress.advance(List.of(), call));
      knowsRetention = true;
    } catch (UncheckedIOException e) {
      LOG.debug("Could not read the cluster's anchor", e);
      knowsRetention = false;
      return;
    }
    Long databaseMillis = await(Session::heartbeat);
    if (databaseMillis != null) {
      admission.sawTime(databaseMillis);
    }
  }

  private void purge(long now) throws InterruptedException {
    if (now - fullPurgeAtNanos >= 0) {
      fullPurgeAtNanos = now + FULL_PURGE_GAP_NANOS;
      purgedMillis = Long.MIN_VALUE;
      historyFromStart = true;
    }
    long fromMillis = purgedMillis;
    Duration kept = admission.retention();
    long wallMillis = System.currentTimeMillis();
    long vouchedMillis = clock.millis(wallMillis, System.nanoTime(), kept.toMillis());
    Duration longer = kept.plusMillis(wallMillis - vouchedMillis);
    Long done =
        knowsRetention && vouchedMillis > 0
            ? await(session -> purge(session, longer, fromMillis))
            : null;
    if (done == null || done != -1) {
      purgedMillis = done == null ? fromMillis : done;
      purgeAtNanos =
          now + Math.min(LONGEST_PURGE_GAP_NANOS, TimeUnit.NANOSECONDS.convert(kept) / 4);
    }
  }

  private void purgeHistory(HistoryPurge.Step step) throws InterruptedException {
    if (history.isInPass()) {
      historyAtNanos = System.nanoTime() + LONGEST_PURGE_GAP_NANOS;
    }
    history.ended(step, await(step::run));
  }

  /** Returns the time up to which all is purged, or -1 if there is more to do. */
  static long purge(Session session, Duration retention, long fromMillis) throws SQLException {
    return session.call(
        Long.class,
        "purge_3",
        System.currentTimeMillis(),
        retention.toMillis(),
        fromMillis,
        PURGE_ROWS);
  }

  /** Tries a chore once, on the next free connection. Returns null if that gave no answer. */
  private <T> @Nullable T await(Session.Work<T> work) throws InterruptedException {
    Chore<T> chore = new Chore<>(work);
    chores.add(chore);
    connections.flush(chores);
    try {
      return chore.result.get(Link.PATIENCE_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      return null;
    } finally {
      chore.cancel();
    }
  }

  private static final class Chore<T> extends Request {
    private final Session.Work<T> work;
    private final CompletableFuture<T> result = new CompletableFuture<>();

    Chore(Session.Work<T> work) {
      this.work = work;
    }

    void run(Session session) throws SQLException {
      cancel();
      try {
        result.complete(work.run(session));
      } finally {
        result.completeExceptionally(new SQLException("no answer"));
      }
    }

    @Override
    long bytes() {
      return Lane.BATCH_BYTES;
    }

    @Override
    public String toString() {
      return "its upkeep";
    }
  }
}
