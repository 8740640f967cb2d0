package dev.leasehold.lab.cluster;

import dev.leasehold.Feed;
import dev.leasehold.Leasehold;
import dev.leasehold.internal.actor.Daemons;
import dev.leasehold.internal.runtime.Hooks;
import dev.leasehold.internal.runtime.MemberProcess;
import dev.leasehold.lab.history.KeptWrite;
import dev.leasehold.lab.load.Value;
import dev.leasehold.lab.load.Values;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Two members in the lab's own process, which share one consumer of the table's changes. */
public final class ConsumedChanges implements AutoCloseable {
  private static final int WORKERS = 2;
  private static final Duration KILL_GAP = Duration.ofSeconds(17);
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(100);

  private final Access access;
  private final Values values;
  private final Deque<Worker> workers = new ConcurrentLinkedDeque<>();
  private final Map<Integer, List<KeptWrite>> handled = new ConcurrentHashMap<>();
  private final Histogram delayMillis = new ConcurrentHistogram(2);
  private final LongAdder repeats = new LongAdder();
  private final CompletableFuture<Boolean> calm = new CompletableFuture<>();
  private final CompletableFuture<?> killing;

  /** Turns the table's changes on. If {@code faulty}, the workers are killed in turn. */
  public ConsumedChanges(Access access, Values values, boolean faulty) {
    this.access = access;
    this.values = values;
    while (workers.size() < WORKERS) {
      Worker worker = new Worker();
      worker.changes.keepFor(Duration.ofDays(1));
      worker.consume();
    }
    killing =
        faulty
            ? CompletableFuture.runAsync(
                this::killNowAndThen, task -> Daemons.of("lab-consumer-killer", task).start())
            : calm;
  }

  private void killNowAndThen() {
    while (!calm.copy().completeOnTimeout(false, KILL_GAP.toSeconds(), TimeUnit.SECONDS).join()) {
      workers.remove().kill();
      new Worker().consume();
    }
  }

  /** Only an exact repeat is dropped, so a change that is early or altered fails the check. */
  private void add(Feed.Change<Value> change) {
    KeptWrite write =
        KeptHistory.told(
            change.before().orElseThrow(), change.after(), KeptWrite.UNTOLD, change.partners());
    List<KeptWrite> writes =
        handled.computeIfAbsent(Integer.valueOf(change.key()), key -> new ArrayList<>());
    int place = (int) write.before().writes();
    synchronized (writes) {
      if (place >= 0 && place < writes.size() && writes.get(place).equals(write)) {
        repeats.increment();
        return;
      }
      writes.add(write);
    }
    delayMillis.recordValue(Math.max(0, Duration.between(change.time(), Instant.now()).toMillis()));
  }

  /** Waits until the consumer has had all that the feed holds, and says how it went. */
  public String finish() {
    calm.complete(true);
    killing.join();
    LongAdder all = new LongAdder();
    workers.element().changes.forEach(change -> all.increment());
    Instant deadline = Instant.now().plus(PATIENCE);
    while (delayMillis.getTotalCount() < all.sum() && Instant.now().isBefore(deadline)) {
      LockSupport.parkNanos(POLL.toNanos());
    }
    return "%,d of %,d changes came, and %,d again; ms after their writes: median %d, p99 %d, most %d"
        .formatted(
            delayMillis.getTotalCount(),
            all.sum(),
            repeats.sum(),
            delayMillis.getValueAtPercentile(50),
            delayMillis.getValueAtPercentile(99),
            delayMillis.getMaxValue());
  }

  /** Returns a key's writes, in the order in which they first came. */
  public List<KeptWrite> of(int key) {
    List<KeptWrite> writes = handled.getOrDefault(key, new ArrayList<>());
    synchronized (writes) {
      return List.copyOf(writes);
    }
  }

  @Override
  public void close() {
    calm.complete(true);
    workers.forEach(Worker::kill);
  }

  private final class Worker implements Hooks {
    private final Feed<Feed.Change<Value>> changes;
    private @Nullable MemberProcess process;

    Worker() {
      Leasehold member =
          LeaseholdConnector.builder(access)
              .timeout(Duration.ofSeconds(30))
              .startTimeout(PATIENCE)
              .hooks(this)
              .start();
      changes = member.table(LeaseholdBackend.TABLE, values.codec()).changes();
    }

    @Override
    public void started(MemberProcess started) {
      process = started;
    }

    void consume() {
      changes.consume("lab", batch -> batch.forEach(ConsumedChanges.this::add));
      workers.add(this);
    }

    void kill() {
      Objects.requireNonNull(process).abort();
    }
  }
}
