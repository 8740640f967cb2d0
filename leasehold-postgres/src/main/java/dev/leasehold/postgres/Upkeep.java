package dev.leasehold.postgres;

import dev.leasehold.internal.log.Logs;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * A thread that keeps the cluster's {@link Mark} fresh, looks at the standbys, and purges. Every
 * process checks the mark each second. It renews the mark only if no other has since its last
 * check, so one does at a time, or if members have brought it {@link Witnesses}.
 */
final class Upkeep {
  static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Logger LOG = Logs.of(Upkeep.class);
  private static final long LONGEST_PURGE_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** What arrives behind the horizon, or was locked, is found only by a purge from the start. */
  private static final long FULL_PURGE_GAP_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final long STANDBY_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long LAST_MARK_MILLIS = 1000;
  private static final int PURGE_ROWS = 2000;

  private final Database database;
  private final Connections connections;
  private final Admission admission;
  private final Witnesses witnesses;
  private final Supplier<Duration> retention;
  private final Lane<Chore<?>> chores;
  private final Thread thread = new Thread(this::run, "leasehold-postgres-upkeep");

  private volatile boolean hasNoted;
  private volatile boolean closed;

  /** The retention comes with the mark. A process that is cut off may have missed a raise. */
  private boolean knowsRetention;

  private @Nullable Mark lastSeen;
  private Future<?> standbyCheck = CompletableFuture.completedFuture(null);
  private @Nullable Throwable failure;
  private long markAtNanos = System.nanoTime();
  private long standbysAtNanos = markAtNanos + STANDBY_GAP_NANOS;
  private long purgedMillis = Long.MIN_VALUE;
  private long purgeAtNanos = System.nanoTime();
  private long fullPurgeAtNanos = purgeAtNanos;

  Upkeep(
      Database database,
      Connections connections,
      Admission admission,
      Witnesses witnesses,
      Supplier<Duration> retention) {
    this.database = database;
    this.connections = connections;
    this.admission = admission;
    this.witnesses = witnesses;
    this.retention = retention;
    chores =
        connections.lane(
            (session, batch) -> batch.get(0).run(session), Runnable::run, Lane.Kind.CHORES);
    thread.setDaemon(true);
  }

  void start() {
    thread.start();
  }

  /**
   * Leaves a last mark if it can do so soon, so that no later process accepts less than this saw.
   */
  void close() {
    closed = true;
    LockSupport.unpark(thread);
    try {
      if (hasNoted) {
        await(session -> noteUnmarkedUse(session, false), LAST_MARK_MILLIS);
      }
      thread.join(LAST_MARK_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    thread.interrupt();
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
      while (!mark(true)) {
        LOG.debug("Another process replaced the mark first");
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
    if (now - markAtNanos >= 0) {
      markAtNanos = now + PERIOD_NANOS;
      mark(false);
    } else if (now - standbysAtNanos >= 0) {
      standbysAtNanos = now + STANDBY_GAP_NANOS;
      checkStandbys();
    } else if (now - purgeAtNanos >= 0) {
      purge(now);
    } else {
      LockSupport.parkNanos(Math.min(markAtNanos - now, purgeAtNanos - now));
    }
  }

  /** Returns false if it lost a race to replace the mark. */
  private boolean mark(boolean isLast) throws InterruptedException {
    Permit.Look look = null;
    try {
      look = admission.permit.look();
    } catch (UncheckedIOException | SQLException e) {
      LOG.debug("Could not read the cluster's mark", e);
    }
    knowsRetention = look != null;
    if (look == null && !closed) {
      hasNoted = true;
      await(session -> noteUnmarkedUse(session, !closed));
    } else if (hasNoted && !closed) {
      hasNoted = await(session -> noteUnmarkedUse(session, false)) == null;
    }
    Mark last = look == null ? null : look.mark();
    if (last != null) {
      // Every call now looks for that one, and halts a database that lacks it.
      database.progress.advance(List.of(), last.call());
    }
    Map<Long, Long> unmarked = witnesses.unmarked();
    Mark here = await(session -> Mark.make(session, database.ages));
    if (look == null || here == null) {
      return true;
    }
    if (last != null && !last.hasPlaceOf(here)) {
      // Only an admission moves the mark to another server, and that call has just passed one.
      return false;
    }
    if (!isLast && unmarked.isEmpty() && last != null && !last.equals(lastSeen)) {
      lastSeen = last;
      return true;
    }
    lastSeen = here;
    try {
      boolean replaced = admission.permit.replace(look, here);
      if (replaced) {
        witnesses.marked(unmarked);
      }
      return replaced;
    } catch (UncheckedIOException e) {
      LOG.debug("Could not renew the cluster's mark", e);
      return true;
    }
  }

  /** Unless the mark is much newer than the note, a copy that has it is refused. */
  private boolean noteUnmarkedUse(Session session, boolean goesOn) throws SQLException {
    return session.call(Boolean.class, "note_unmarked_use", admission.process, goesOn);
  }

  /** A standby can change its settings with no sign in the primary's calls. */
  private void checkStandbys() throws InterruptedException {
    Survey survey = standbyCheck.isDone() ? await(Survey::of) : null;
    if (survey != null) {
      // A host that is gone must not hold up the mark.
      standbyCheck =
          Session.HELPERS.submit(
              () -> {
                try {
                  database.standbys.check(survey, false);
                } catch (SQLException unsafe) {
                  admission.revoke();
                }
              });
    }
  }

  private void purge(long now) throws InterruptedException {
    if (now - fullPurgeAtNanos >= 0) {
      fullPurgeAtNanos = now + FULL_PURGE_GAP_NANOS;
      purgedMillis = Long.MIN_VALUE;
    }
    long fromMillis = purgedMillis;
    Duration kept = retention.get();
    Long done = knowsRetention ? await(session -> purge(session, kept, fromMillis)) : null;
    if (done == null || done != -1) {
      purgedMillis = done == null ? fromMillis : done;
      purgeAtNanos =
          now + Math.min(LONGEST_PURGE_GAP_NANOS, TimeUnit.NANOSECONDS.convert(kept) / 4);
    }
  }

  /** Returns the time up to which all is purged, or -1 if there is more to do. */
  static long purge(Session session, Duration retention, long fromMillis) throws SQLException {
    return session.call(
        Long.class,
        "purge_2",
        System.currentTimeMillis(),
        retention.toMillis(),
        fromMillis,
        PURGE_ROWS);
  }

  /** Tries a chore once, on the next free connection. Returns null if that gave no answer. */
  private <T> @Nullable T await(Work<T> work) throws InterruptedException {
    return await(work, TimeUnit.SECONDS.toMillis(Session.PATIENCE_SECONDS));
  }

  private <T> @Nullable T await(Work<T> work, long millis) throws InterruptedException {
    Chore<T> chore = new Chore<>(work);
    synchronized (this) {
      chores.add(chore);
      connections.flush(chores);
    }
    try {
      return chore.result.get(millis, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      return null;
    } finally {
      chore.cancel();
    }
  }

  @FunctionalInterface
  private interface Work<T> {
    T run(Session session) throws SQLException;
  }

  private static final class Chore<T> extends Request {
    private final Work<T> work;
    private final CompletableFuture<T> result = new CompletableFuture<>();

    Chore(Work<T> work) {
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
