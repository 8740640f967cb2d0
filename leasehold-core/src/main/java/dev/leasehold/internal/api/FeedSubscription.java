package dev.leasehold.internal.api;

import dev.leasehold.Feed;
import dev.leasehold.internal.feed.FeedCalls;
import dev.leasehold.internal.feed.Worker;
import dev.leasehold.internal.log.Logs;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Shows a {@link Worker} to the threads of its user. */
final class FeedSubscription implements Feed.Subscription {
  private final Gate gate;
  private final Worker worker;
  private final HandlerThread<?> handler;
  private final Executor workerThread;
  private final long timeoutNanos;
  private final CompletableFuture<Long> closingSinceNanos = new CompletableFuture<>();
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private volatile long lagMillis;
  private volatile boolean off;
  private volatile boolean failing;
  private volatile boolean hangs;
  private int races;

  /** How long into the close the worker last had to begin its save anew. */
  private volatile long racedAfterNanos;

  FeedSubscription(
      Gate gate,
      Worker worker,
      HandlerThread<?> handler,
      Executor workerThread,
      long timeoutNanos) {
    this.gate = gate;
    this.worker = worker;
    this.handler = handler;
    this.workerThread = workerThread;
    this.timeoutNanos = timeoutNanos;
  }

  /** Runs on the worker's thread. */
  void tick() {
    handler.tick();
    worker.tick();
    if (worker.isOff() && !off) {
      Logs.of(Feed.class).error("{} waits, since they have been turned off", handler);
    }
    off = worker.isOff();
    failing = worker.isFailing();
    if (worker.hangs() && !hangs) {
      Logs.of(Feed.class)
          .warn(
              "{} seems to hang. Other subscriptions may repeat its items and go on, so what it still does may follow newer items of their keys",
              handler);
    }
    hangs = worker.hangs();
    lagMillis = worker.lagMillis();
    if (worker.racesAtLeaving() != races) {
      races = worker.racesAtLeaving();
      racedAfterNanos = gate.clock.nanos() - closingSinceNanos.join();
    }
    if (worker.hasLeft()) {
      end();
    }
  }

  @Override
  public Duration lag() {
    return Duration.ofMillis(lagMillis);
  }

  @Nullable String problem() {
    if (off) {
      return handler + " waits, since they have been turned off.";
    } else if (hangs) {
      return handler + " is held up by a handler that does not return.";
    }
    return failing ? handler + " is held up by a handler that throws. Its log says why." : null;
  }

  void beginToClose() {
    if (closingSinceNanos.complete(gate.clock.nanos())) {
      workerThread.execute(() -> worker.leave(false));
    }
  }

  /** If the cursors cannot be saved in time, the worker goes on trying while its member lives. */
  @Override
  public void close() {
    gate.requireMayBlock();
    beginToClose();
    awaitHandler();
    awaitSave();
  }

  /** Gives the handler the timeout, from the beginning of the close, and then interrupts it. */
  void awaitHandler() {
    if (!handler.isCurrentThread() && !endsWithin(leftOf(timeoutNanos))) {
      handler.stop();
      workerThread.execute(() -> worker.leave(true));
    }
  }

  /** Workers save one after another, so the wait begins anew whenever another came first. */
  void awaitSave() {
    if (handler.isCurrentThread()) {
      return;
    }
    // What the worker does shows here only at its next tick.
    long slackNanos = 2 * Worker.TICK_NANOS;
    long saveNanos = Math.max(timeoutNanos, FeedCalls.PATIENCE_NANOS);
    long leftNanos;
    do {
      leftNanos = leftOf(Math.max(timeoutNanos, racedAfterNanos) + saveNanos + slackNanos);
    } while (leftNanos > 0 && !endsWithin(leftNanos));
  }

  private long leftOf(long nanos) {
    return closingSinceNanos.join() + nanos - gate.clock.nanos();
  }

  private boolean endsWithin(long nanos) {
    return ended.copy().completeOnTimeout(false, nanos, TimeUnit.NANOSECONDS).join();
  }

  void end() {
    handler.stop();
    ended.complete(true);
  }

  boolean hasEnded() {
    return ended.isDone();
  }
}
