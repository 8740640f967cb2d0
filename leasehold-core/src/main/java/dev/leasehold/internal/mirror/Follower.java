package dev.leasehold.internal.mirror;

import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.mirror.StoreCalls.Answer;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Scan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * The thread of one mirror. It takes a place in the table's changes, then reads all rows, and then
 * the changes from that place. A key's last change is thus never older than its row was.
 */
public final class Follower {
  private static final Logger LOG = Logs.of(Follower.class);

  /** From the start of one reading of the changes to the next. Each asks for 16 pages. */
  private static final long POLL_NANOS = 30 * Timing.MILLISECOND_NANOS;

  /** Those who wait to catch up share a reading, which begins at most this often. */
  private static final long HURRIED_POLL_NANOS = 5 * Timing.MILLISECOND_NANOS;

  private static final long FIRST_PAUSE_NANOS = 100 * Timing.MILLISECOND_NANOS;
  private static final long LONGEST_PAUSE_NANOS = 10 * Timing.SECOND_NANOS;

  private interface Step {
    void run() throws Exception;
  }

  private final String table;
  private final StoreCalls store;
  private final Clock clock;
  private final Sink sink;
  private final Thread thread;
  private final Queue<CompletableFuture<Void>> waiting = new ConcurrentLinkedQueue<>();
  private volatile boolean isClosed;
  private volatile boolean isReady;

  /** When the last reading began that came to the end. */
  private volatile long freshNanos;

  public Follower(String table, StoreCalls store, Clock clock, Sink sink) {
    this.table = table;
    this.store = store;
    this.clock = clock;
    this.sink = sink;
    freshNanos = clock.nanos();
    thread = new Thread(this::run, "leasehold-mirror-" + table);
    thread.setDaemon(true);
  }

  public void start() {
    thread.start();
  }

  public boolean isReady() {
    return isReady;
  }

  public boolean isOpen() {
    return !isClosed && store.isOpen();
  }

  public Duration lag() {
    return Duration.ofNanos(clock.nanos() - freshNanos);
  }

  /** Returns a future that its own thread completes, unless that has taken too long. */
  public CompletableFuture<Void> catchUp(long timeoutNanos) {
    CompletableFuture<Void> done =
        new CompletableFuture<Void>().orTimeout(timeoutNanos, TimeUnit.NANOSECONDS);
    // Those that have timed out must not pile up while the thread is held up.
    for (var oldest = waiting.iterator(); oldest.hasNext() && oldest.next().isDone(); ) {
      oldest.remove();
    }
    waiting.add(done);
    LockSupport.unpark(thread);
    if (!isOpen()) {
      done.cancel(false);
    }
    return done;
  }

  /** Stops it, and waits so long for a sink that is running. */
  public void close(long timeoutNanos) {
    isClosed = true;
    if (!Thread.currentThread().equals(thread)) {
      thread.interrupt();
      try {
        TimeUnit.NANOSECONDS.timedJoin(thread, timeoutNanos);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Nothing but closing ends it. The heap may be full, so a failure is logged after the pause. */
  private void run() {
    Throwable failure = null;
    for (long pauseNanos = 0; isOpen(); pauseNanos = longer(pauseNanos)) {
      long beforeNanos = freshNanos;
      try {
        pause(pauseNanos);
        if (failure instanceof Changes.Gap) {
          LOG.warn(
              "The mirror of '{}' has missed changes, and reads the table again. If this repeats, keep the changes for longer",
              table);
        } else if (failure != null) {
          LOG.error("The mirror of '{}' could not follow it, and starts again", table, failure);
        }
        follow();
      } catch (Throwable thrown) {
        failure = thrown;
      }
      pauseNanos = freshNanos == beforeNanos ? pauseNanos : 0;
    }
    isClosed = true;
    waiting.forEach(each -> each.cancel(false));
  }

  private void follow() throws Changes.Gap, InterruptedException {
    Changes changes = new Changes(store, clock, table);
    insist(changes::settle);
    HistorySetting unconfirmed = changes.unconfirmed();
    if (unconfirmed != null) {
      var unused = await(store.confirm(unconfirmed));
    }
    give(sink::loading);
    readRows();
    // The rows may have shown commits that were still being finished.
    catchUp(changes, true);
    while (true) {
      pause(freshNanos + HURRIED_POLL_NANOS - clock.nanos());
      if (waiting.isEmpty()) {
        store.park(freshNanos + POLL_NANOS - clock.nanos());
      }
      catchUp(changes, false);
    }
  }

  private void catchUp(Changes changes, boolean endsLoad) throws Changes.Gap, InterruptedException {
    long startNanos = clock.nanos();
    List<CompletableFuture<Void>> served = new ArrayList<>(waiting);
    Changes.Taker taker = states -> give(() -> sink.take(states));
    boolean[] hasSettled = {!endsLoad && served.isEmpty()};
    insist(
        () -> {
          // While one shard is down, the others' changes still come.
          try {
            if (!hasSettled[0]) {
              changes.settle();
              hasSettled[0] = true;
            }
          } finally {
            changes.read(taker);
          }
        });
    if (endsLoad) {
      give(sink::loaded);
      isReady = true;
    }
    freshNanos = startNanos;
    served.forEach(each -> each.complete(null));
    waiting.removeIf(CompletableFuture::isDone);
  }

  /** Each page is fetched while the sink has the one before. */
  private void readRows() throws InterruptedException {
    Answer<Scan.Page> coming = scanAfter(null);
    while (true) {
      Scan.Page page = await(coming);
      String after = page.next();
      coming = after == null ? coming : scanAfter(after);
      List<Sink.State> states =
          page.items().stream()
              .map(item -> new Sink.State(item.name(), item.row().version(), item.row().value()))
              .toList();
      if (!states.isEmpty()) {
        give(() -> sink.take(states));
      }
      if (after == null) {
        return;
      }
    }
  }

  private Answer<Scan.Page> scanAfter(@Nullable String after) {
    return store.scan(new Scan(table, "", after, Scan.MOST_KEYS, true));
  }

  private <T> T await(Answer<T> answer) throws InterruptedException {
    for (pause(0); ; pause(0)) {
      try {
        return answer.await(clock.nanos() + Timing.SECOND_NANOS);
      } catch (NotAppliedException e) {
        LOG.debug("The mirror of '{}' waits for the store", table, e);
      }
    }
  }

  private interface Reading {
    void run() throws Changes.Gap, InterruptedException;
  }

  /** Repeats a reading until the store has answered all of it. */
  private void insist(Reading reading) throws Changes.Gap, InterruptedException {
    for (pause(0); ; pause(FIRST_PAUSE_NANOS)) {
      try {
        reading.run();
        return;
      } catch (NotAppliedException e) {
        LOG.debug("The mirror of '{}' waits for the store", table, e);
      }
    }
  }

  /** Repeats a call of the sink until it returns. */
  private void give(Step call) throws InterruptedException {
    Throwable failure = null;
    for (long pauseNanos = 0; ; pauseNanos = longer(pauseNanos)) {
      pause(pauseNanos);
      try {
        if (failure != null) {
          LOG.warn("The handler of the mirror of '{}' threw, and is called again", table, failure);
        }
        call.run();
        return;
      } catch (Throwable thrown) {
        if (!sink.isIntact()) {
          throw new IllegalStateException("Its copy is lost", thrown);
        }
        failure = thrown;
      }
    }
  }

  private static long longer(long pauseNanos) {
    return Math.min(LONGEST_PAUSE_NANOS, Math.max(FIRST_PAUSE_NANOS, 2 * pauseNanos));
  }

  /**
   * Sleeps, and throws once it has been closed. An interrupt that a sink has left means nothing.
   */
  private void pause(long nanos) throws InterruptedException {
    long endNanos = clock.nanos() + nanos;
    do {
      var unused = Thread.interrupted();
      if (!isOpen()) {
        throw new InterruptedException();
      }
      store.park(endNanos - clock.nanos());
    } while (clock.nanos() < endNanos);
  }
}
