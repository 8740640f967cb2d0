package dev.leasehold.internal.migrate;

import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.internal.actor.Clock;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps as many writes under way as the cluster answers quickly. A slow one has queued somewhere,
 * and the game's calls queue behind it. It repeats a write that a fault has held up, so each must
 * be safe to repeat. Several threads may add writes.
 */
final class PacedWrites {
  private static final int FEWEST = 32;
  private static final int MOST = 4096;
  private static final long MOST_BYTES = 16 << 20;
  private static final long QUICK_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** Where even the quickest write takes long, as from afar, this many times that is quick. */
  private static final int QUICK_FACTOR = 3;

  /**
   * One write.
   *
   * @param start gives whether it has changed anything
   * @param failed hears of a failure that no repeat would mend
   */
  record Write(int bytes, Supplier<CompletableFuture<Boolean>> start, Consumer<Throwable> failed) {}

  private final Queue<Write> again = new ArrayDeque<>();
  private double window = FEWEST;
  private int out;
  private long bytesOut;
  private long changed;
  private boolean anyUnknown;
  private long bestNanos = Long.MAX_VALUE / QUICK_FACTOR;
  private long failingSinceNanos;
  private @Nullable Throwable lastFailure;

  /** Starts a write once there is room for it. */
  void add(Write write) {
    repeatFailed();
    start(write);
  }

  /** Returns once every write has ended. */
  void finish() {
    do {
      repeatFailed();
    } while (!awaitAll());
  }

  /** Returns how many writes have changed something. */
  synchronized long changed() {
    return changed;
  }

  /** Whether any write that has ended has changed something, or may have. */
  synchronized boolean mayHaveChanged() {
    return changed > 0 || anyUnknown;
  }

  /**
   * Repeats nothing more, and waits for the writes that are under way. Each ends by its deadline,
   * so an interrupt is only passed on.
   */
  synchronized void abandon() {
    boolean interrupted = false;
    while (out > 0) {
      try {
        wait();
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    again.clear();
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized boolean awaitAll() {
    while (out > 0) {
      await();
    }
    return again.isEmpty();
  }

  private void repeatFailed() {
    Write[] failed;
    synchronized (this) {
      if (again.isEmpty()) {
        return;
      } else if (lastFailure != null && Clock.SYSTEM.nanos() - failingSinceNanos > Patience.NANOS) {
        throw new NotAppliedException(
            "Writes have failed for a minute. The last said: " + lastFailure.getMessage());
      }
      failed = again.toArray(Write[]::new);
      again.clear();
    }
    Patience.pause(Patience.PAUSE_MILLIS);
    for (Write write : failed) {
      start(write);
    }
  }

  private void start(Write write) {
    synchronized (this) {
      while (out >= window || bytesOut > MOST_BYTES) {
        await();
      }
      out++;
      bytesOut += write.bytes;
    }
    long startNanos = Clock.SYSTEM.nanos();
    try {
      var unused =
          write.start.get().whenComplete((did, failure) -> ended(write, startNanos, did, failure));
    } catch (RuntimeException e) {
      ended(write, startNanos, null, e);
    }
  }

  private synchronized void ended(
      Write write, long startNanos, @Nullable Boolean did, @Nullable Throwable thrown) {
    long tookNanos = Clock.SYSTEM.nanos() - startNanos;
    Throwable failure = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    boolean isPassing = Patience.isPassing(failure);
    anyUnknown |= failure instanceof OutcomeUnknownException;
    if (isPassing) {
      failingSinceNanos = lastFailure == null ? startNanos : failingSinceNanos;
      lastFailure = failure;
      again.add(write);
    } else if (failure != null) {
      write.failed.accept(failure);
    } else {
      lastFailure = null;
      bestNanos = Math.min(bestNanos, tookNanos);
      changed += did != null && did ? 1 : 0;
    }
    boolean isQuick = !isPassing && tookNanos < Math.max(QUICK_NANOS, QUICK_FACTOR * bestNanos);
    window = Math.max(FEWEST, Math.min(MOST, window + (isQuick ? 1 : -1) / 8.0));
    out--;
    bytesOut -= write.bytes;
    // Waking the adders for each write would cost more than the write.
    if (out < window * 7 / 8) {
      notifyAll();
    }
  }

  @SuppressWarnings("WaitNotInLoop") // Each caller has the loop.
  private void await() {
    try {
      wait();
    } catch (InterruptedException e) {
      throw Patience.interrupted();
    }
  }
}
