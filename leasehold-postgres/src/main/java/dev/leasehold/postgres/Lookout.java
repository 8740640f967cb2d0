package dev.leasehold.postgres;

import dev.leasehold.internal.log.Logs;
import java.sql.SQLException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Ends a call that has extra time, once the process has been admitted to another server. Its own
 * connection cannot tell a server that is working from one that has vanished.
 *
 * <p>Any other call would find the successor, but all connections may be taken. So when none has
 * had an answer for the usual patience, one more is opened for a single call.
 */
final class Lookout {
  private static final Logger LOG = Logs.of(Lookout.class);
  private static final long LOOK_MILLIS = 250;
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(Link.PATIENCE_SECONDS);

  private final Database database;
  private final AtomicBoolean isAsking = new AtomicBoolean();

  /** It is kept, so that its search goes on from the next host. Only who is asking uses it. */
  private @Nullable Session spare;

  private volatile long heardNanos = System.nanoTime();

  Lookout(Database database) {
    this.database = database;
  }

  /** Hears that a call has been answered. */
  void heard(long nowNanos) {
    heardNanos = nowNanos;
  }

  /** Returns what the caller must cancel when its call to that server ends. */
  Future<?> watch(Link link, Server server, Admission admission) {
    return Link.TIMER.scheduleWithFixedDelay(
        () -> {
          if (admission.hasLeft(server)) {
            link.abort();
          } else if (System.nanoTime() - heardNanos > SILENCE_NANOS) {
            Link.HELPERS.execute(this::ask);
          }
        },
        LOOK_MILLIS,
        LOOK_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  private void ask() {
    if (!isAsking.compareAndSet(false, true)) {
      return;
    }
    try {
      spare = spare == null ? new Session(database) : spare;
      callOnce(spare);
    } finally {
      isAsking.set(false);
    }
  }

  private static void callOnce(Session session) {
    try {
      session.heartbeat();
      session.close();
    } catch (SQLException | RuntimeException e) {
      LOG.debug("No server answers beside a slow call", e);
    } finally {
      session.discard();
    }
  }
}
