package dev.leasehold.internal.api;

import dev.leasehold.Codecs;
import dev.leasehold.Feed;
import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.actor.Daemons;
import dev.leasehold.internal.feed.ConsumerState;
import dev.leasehold.internal.feed.FeedCalls;
import dev.leasehold.internal.feed.Worker;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.Counters.Counter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;

/**
 * A member's subscriptions, and the one thread of their workers, which the first of them starts.
 */
public final class Subscriptions {
  private static final Logger LOG = Logs.of(Feed.class);

  private final Gate gate;
  private final OwnedKeys owned;
  private final Counters counters;
  private final Client.Lifecycle lifecycle;
  private final List<FeedSubscription> open = new CopyOnWriteArrayList<>();
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(
          1, task -> Daemons.of("leasehold-feed", task), new ThreadPoolExecutor.DiscardPolicy());
  private long opened;
  private boolean closed;

  public Subscriptions(Gate gate, OwnedKeys owned, Counters counters, Client.Lifecycle lifecycle) {
    this.gate = gate.withTimeout(Duration.ofNanos(FeedCalls.PATIENCE_NANOS));
    this.owned = owned;
    this.counters = counters;
    this.lifecycle = lifecycle;
  }

  TableCalls<byte[]> consumers() {
    return new TableCalls<>(
        gate, owned.open(ConsumerState.TABLE, Codecs.bytes()), Codecs.bytes(), 0);
  }

  /** Returns the calls for workers that run on a thread. */
  public FeedCalls callsOn(Executor workers) {
    return new MemberFeedCalls(gate, consumers(), lifecycle, workers);
  }

  synchronized <T> Feed.Subscription open(
      StoredFeed<T> feed, String consumer, Feed.Handler<T> handler, long timeoutNanos) {
    if (closed) {
      throw new NotAppliedException("This member is closed");
    }
    if (opened++ == 0) {
      Runnable tick = this::tick;
      var unused =
          thread.scheduleWithFixedDelay(
              () -> run(tick), Worker.TICK_NANOS, Worker.TICK_NANOS, TimeUnit.NANOSECONDS);
    }
    HandlerThread<T> recipient =
        new HandlerThread<>(feed, consumer, handler, counters, this::execute);
    Worker worker =
        new Worker(
            feed.name, consumer, opened, callsOn(this::execute), recipient, new SplittableRandom());
    FeedSubscription subscription =
        new FeedSubscription(gate, worker, recipient, this::execute, timeoutNanos);
    open.add(subscription);
    execute(subscription::tick);
    return subscription;
  }

  private void execute(Runnable step) {
    thread.execute(() -> run(step));
  }

  /** A worker begins again whatever gets no answer, so it outlives a step that throws. */
  private static void run(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error e) {
      try {
        LOG.error("A step of a feed's consumer has failed, and will be tried again", e);
      } catch (OutOfMemoryError full) {
        // A periodic task that throws never runs again.
      }
    }
  }

  /** Replaces the workers' thread, if it has died at a time when no other could be started. */
  public void mendThread() {
    if (!open.isEmpty()) {
      thread.prestartCoreThread();
    }
  }

  private void tick() {
    long lagMillis = 0;
    for (FeedSubscription subscription : open) {
      run(subscription::tick);
      lagMillis = Math.max(lagMillis, subscription.lag().toMillis());
    }
    open.removeIf(FeedSubscription::hasEnded);
    counters.set(Counter.FEED_LAG_MILLIS, lagMillis);
  }

  /** Returns a sentence for each subscription that is held up. Any thread may ask. */
  public List<String> problems() {
    return open.stream().map(FeedSubscription::problem).filter(Objects::nonNull).toList();
  }

  /** Closes all subscriptions, while the member still takes the calls that this needs. */
  public void close() {
    List<FeedSubscription> closing = shut();
    closing.forEach(FeedSubscription::beginToClose);
    closing.forEach(FeedSubscription::awaitHandler);
    closing.forEach(FeedSubscription::awaitSave);
    abort();
  }

  /** Ends all subscriptions at once, as a crash would. */
  public void abort() {
    shut().forEach(FeedSubscription::end);
    thread.shutdownNow();
  }

  private synchronized List<FeedSubscription> shut() {
    closed = true;
    return List.copyOf(open);
  }
}
