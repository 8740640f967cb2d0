package dev.leasehold.internal.api;

import dev.leasehold.Feed;
import dev.leasehold.Limits;
import dev.leasehold.internal.actor.Daemons;
import dev.leasehold.internal.feed.FeedCalls;
import dev.leasehold.internal.feed.Recipient;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.Counters.Counter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Runs one subscription's handler, on a thread that it may block for as long as it likes. */
final class HandlerThread<T> implements Recipient {
  private static final Logger LOG = Logs.of(Feed.class);
  private static final int MOST_ITEMS = 500;

  private final StoredFeed<T> feed;
  private final String consumer;
  private final Feed.Handler<T> handler;
  private final Counters counters;
  private final Executor workerThread;
  private final @Nullable ClassLoader loader = Thread.currentThread().getContextClassLoader();
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          this::newThread,
          new ThreadPoolExecutor.DiscardPolicy());
  private volatile @Nullable Thread thread;

  /** The batch whose end the worker has yet to hear. Only the worker's thread uses this. */
  private @Nullable Calls present;

  HandlerThread(
      StoredFeed<T> feed,
      String consumer,
      Feed.Handler<T> handler,
      Counters counters,
      Executor workerThread) {
    this.feed = feed;
    this.consumer = consumer;
    this.handler = handler;
    this.counters = counters;
    this.workerThread = workerThread;
  }

  private Thread newThread(Runnable task) {
    Thread made = Daemons.of("leasehold-consumer-" + consumer, task);
    made.setContextClassLoader(loader);
    thread = made;
    return made;
  }

  boolean isCurrentThread() {
    return Thread.currentThread().equals(thread);
  }

  /** Interrupts the handler, and never calls it again. */
  void stop() {
    executor.shutdownNow();
  }

  @Override
  public void interrupt() {
    LOG.warn("{} is interrupted, since others have its items, and further parts wait", this);
    Objects.requireNonNull(thread).interrupt();
  }

  @Override
  public void take(OptionalLong missedSinceMillis, List<Portion> batch, Progress progress) {
    Calls calls = new Calls(progress);
    Runnable report = () -> report(calls);
    // A thread that cannot be started then fails the batch before it is queued.
    executor.prestartCoreThread();
    executor.execute(
        () -> {
          Ending ending = Ending.FAILED;
          try {
            ending = handle(missedSinceMillis, batch, calls);
          } finally {
            calls.ending = ending;
          }
          workerThread.execute(report);
        });
    present = calls;
    counters.add(Counter.FEED_GAPS, missedSinceMillis.isPresent() ? 1 : 0);
  }

  /** On the worker's thread, makes up for a thread or a report that a full heap has cost. */
  void tick() {
    if (present != null) {
      executor.prestartCoreThread();
      report(present);
    }
  }

  private void report(Calls calls) {
    Ending ending = calls.ending;
    if (ending != null && calls.equals(present)) {
      present = null;
      counters.add(Counter.FEED_FAILED, ending == Ending.FAILED ? 1 : 0);
      calls.progress.ended(ending);
    }
  }

  private Ending handle(OptionalLong missedSinceMillis, List<Portion> batch, Calls calls) {
    try {
      if (missedSinceMillis.isPresent()) {
        Instant since = Instant.ofEpochMilli(missedSinceMillis.getAsLong());
        LOG.error("{} may have missed some from {} on, which are no longer kept", this, since);
        handler.missed(since);
        calls.askToGoOn();
      }
      batch.forEach(calls::read);
      calls.call();
      return Ending.HANDLED;
    } catch (Stop e) {
      return Ending.STOPPED;
    } catch (Throwable e) {
      if (!executor.isShutdown()) {
        Throwable cause =
            e instanceof CompletionException && e.getCause() != null ? e.getCause() : e;
        LOG.warn("{} has failed, and will get the same ones again", this, cause);
      }
      return Ending.FAILED;
    }
  }

  /** Leaves an entry that is being read. */
  private static final class Stop extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Bounds each call of the handler, since one entry can hold thousands of large values. */
  private final class Calls {
    private final Progress progress;
    private volatile @Nullable Ending ending;
    private List<T> items = new ArrayList<>();
    private long bytes;
    private int entriesRead;

    /** Counts those of the entry that is being read. */
    private int itemsRead;

    Calls(Progress progress) {
      this.progress = progress;
    }

    void read(Portion portion) {
      feed.items.read(
          portion.entry(),
          (item, itemBytes) -> {
            if (itemsRead >= portion.finished()) {
              add(item, itemBytes);
            }
            itemsRead++;
          });
      entriesRead++;
      itemsRead = 0;
    }

    private void add(T item, int itemBytes) {
      if (items.size() == MOST_ITEMS || bytes >= Limits.MAX_VALUE_BYTES) {
        call();
        askToGoOn();
      }
      items.add(item);
      bytes += itemBytes;
    }

    /**
     * Follows each call that is not the last, since the parts may have gone to others meanwhile.
     */
    void askToGoOn() {
      if (!mayGoOn(entriesRead, itemsRead)) {
        throw new Stop();
      }
    }

    private boolean mayGoOn(int entries, int itemsOfNext) {
      CompletableFuture<Boolean> answer =
          CompletableFuture.supplyAsync(
              () -> equals(present) && progress.reached(entries, itemsOfNext), workerThread);
      try {
        return !executor.isShutdown() && answer.get(FeedCalls.PATIENCE_NANOS, TimeUnit.NANOSECONDS);
      } catch (InterruptedException | TimeoutException e) {
        return false;
      } catch (ExecutionException e) {
        throw new CompletionException(e.getCause());
      }
    }

    void call() {
      int count = items.size();
      if (count == 0) {
        return;
      } else if (executor.isShutdown()) {
        throw new Stop();
      }
      try {
        handler.handle(items);
      } catch (Exception e) {
        throw new CompletionException(e);
      }
      workerThread.execute(() -> counters.add(Counter.FEED_HANDLED, count));
      items = new ArrayList<>();
      bytes = 0;
    }
  }

  @Override
  public String toString() {
    return "The consumer '" + consumer + "' of " + feed;
  }
}
