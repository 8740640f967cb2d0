package dev.leasehold.lab.member;

import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.lab.history.Recorder;
import dev.leasehold.lab.history.State;
import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.Change;
import dev.leasehold.lab.load.Moved;
import dev.leasehold.lab.load.Value;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.load.Write;
import dev.leasehold.lab.measure.Meter;
import dev.leasehold.lab.measure.Owners;
import dev.leasehold.lab.measure.Series;
import dev.leasehold.lab.measure.Span;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a member's calls, records each for the checker, and times those that were due. */
final class Caller {
  /** The due time of a call that is checked but not timed. */
  static final long UNTIMED = Long.MIN_VALUE;

  private static final Logger LOG = LoggerFactory.getLogger(Caller.class);
  private static final CompletableFuture<Boolean> SERVED = CompletableFuture.completedFuture(true);
  private static final int MAX_REPEATS = 256;
  private static final int REPEATS_OF_ANSWERED_WRITES = 16;
  private static final int MAX_LOGGED_FAILURES = 20;
  private static final int WRITE_NUMBER_BITS = 36;

  private final World world;
  private final Backend backend;
  private final Recorder recorder;
  private final Meter meter;
  private final Owners owners;

  private final AtomicLong writeIds;
  private final AtomicInteger inFlight = new AtomicInteger();
  private final AtomicInteger failures = new AtomicInteger();
  private final BlockingQueue<Repeat> repeats = new ArrayBlockingQueue<>(MAX_REPEATS);
  private final LongAdder catalogueReads = new LongAdder();
  private final LongAdder catalogueReadsAtOnce = new LongAdder();
  private volatile long originNanos;
  private volatile boolean timing;

  Caller(
      World world,
      Backend backend,
      Recorder recorder,
      Meter meter,
      Owners owners,
      int processNumber) {

    this.world = world;
    this.backend = backend;
    this.recorder = recorder;
    this.meter = meter;
    this.owners = owners;
    writeIds = new AtomicLong((long) processNumber << WRITE_NUMBER_BITS);
  }

  /** Sets when the traffic began, and whether this member's players are here to wait for it. */
  void time(long originNanos, boolean timing) {
    this.originNanos = originNanos;
    this.timing = timing;
  }

  int inFlight() {
    return inFlight.get();
  }

  Map<String, Long> counters() {
    return Map.of(
        Span.CATALOGUE_READS,
        catalogueReads.sum(),
        Span.CATALOGUE_READS_AT_ONCE,
        catalogueReadsAtOnce.sum());
  }

  /** Notes a use of a key, and returns whether nobody has used it before. */
  private boolean isFirst(int key) {
    return key >= world.keys() || owners.firstUse(key);
  }

  /** Reads a key. The future tells whether an answer came, and never fails. */
  CompletableFuture<Boolean> read(int key, long dueNanos) {
    boolean first = isFirst(key);
    long start = System.nanoTime();
    CompletableFuture<@Nullable Value> answer = backend.read(key);
    boolean atOnce = answer.isDone() && !answer.isCompletedExceptionally();
    if (world.inCatalogue(key)) {
      catalogueReads.increment();
      catalogueReadsAtOnce.add(atOnce ? 1 : 0);
    }
    if (atOnce) {
      readEnded(key, first, dueNanos, start, answer.join(), null);
      return SERVED;
    }
    inFlight.incrementAndGet();
    return answer.handle(
        (value, failure) -> {
          readEnded(key, first, dueNanos, start, value, failure);
          inFlight.decrementAndGet();
          return failure == null;
        });
  }

  private void readEnded(
      int key,
      boolean first,
      long dueNanos,
      long start,
      @Nullable Value value,
      @Nullable Throwable failure) {
    long end = System.nanoTime();
    if (failure != null) {
      log(failure);
    } else if (key < world.keys()) {
      recorder.read(key, start, end, stateOf(value));
    } else if (value != null) {
      // A key that nobody wrote has no history. The checker rejects this state for any key.
      LOG.error("The key {} was never written, yet holds {}", key, value.state());
      recorder.read(World.HOTTEST_KEY, start, end, State.ABSENT);
    }
    time(false, first, key, Recorder.NO_KEY, dueNanos, end, failure == null);
  }

  /** Reads and writes an orphaned key, as its player does on reconnecting, and times both. */
  CompletableFuture<Boolean> reconnect(int key) {
    long start = System.nanoTime();
    var unused = timed(Series.RECONNECT_READ, start, read(key, UNTIMED));
    return timed(Series.RECONNECT_WRITE, start, write(Write.touch(key), false, UNTIMED));
  }

  private CompletableFuture<Boolean> timed(
      Series series, long start, CompletableFuture<Boolean> call) {
    return call.thenApply(
        answered -> {
          meter.record(series, start - originNanos, System.nanoTime() - start, answered);
          return answered;
        });
  }

  /** Reads what the store holds for a key after the run. */
  CompletableFuture<Boolean> readBack(int key) {
    long start = System.nanoTime();
    return backend
        .read(key)
        .thenAccept(value -> recorder.finalRead(key, start, System.nanoTime(), stateOf(value)))
        .handle(this::succeeded);
  }

  CompletableFuture<Boolean> load(int key, Value value) {
    return backend.load(key, value).handle(this::succeeded);
  }

  private boolean succeeded(@Nullable Object unused, @Nullable Throwable failure) {
    if (failure != null) {
      log(failure);
    }
    return failure == null;
  }

  private static State stateOf(@Nullable Value value) {
    return value == null ? State.ABSENT : value.state();
  }

  /** Makes a write. The future tells whether it was applied or refused, and never fails. */
  CompletableFuture<Boolean> write(Write write, boolean withRequestId, long dueNanos) {
    long id = writeIds.incrementAndGet();
    RequestId requestId =
        withRequestId && backend.keepsReceipts()
            ? RequestId.of(orderName(id), Instant.now())
            : null;
    if (requestId != null && repeats.size() < REPEATS_OF_ANSWERED_WRITES) {
      repeats.offer(new Repeat(write, id, requestId.toString()));
    }
    return send(write, id, requestId, dueNanos);
  }

  /** Returns a name as long and as scattered as a shop's, which differs for every write. */
  private static String orderName(long id) {
    return "order-" + new UUID(State.tag(id), State.tag(~id));
  }

  CompletableFuture<Boolean> repeat(Repeat repeat) {
    return send(repeat.write(), repeat.id(), RequestId.parse(repeat.requestId()), UNTIMED);
  }

  /** Returns the writes whose outcome is unknown, and a few others, since the last call. */
  List<Repeat> takeRepeats() {
    List<Repeat> taken = new ArrayList<>();
    repeats.drainTo(taken);
    return taken;
  }

  private CompletableFuture<Boolean> send(
      Write write, long id, @Nullable RequestId requestId, long dueNanos) {
    boolean first = isFirst(write.key());
    int attempt =
        recorder.invoke(id, write.key(), write.toKey(), write.amount(), System.nanoTime());
    Change change = new Change(id, write.amount());
    inFlight.incrementAndGet();
    CompletableFuture<?> answer =
        switch (write.kind()) {
          case COMMAND -> backend.command(write.key(), change, requestId);
          case LAMBDA -> backend.lambda(write.key(), change, requestId);
          case TRANSFER -> backend.transfer(write.key(), write.toKey(), change, requestId);
        };
    return answer.handle(
        (result, failure) -> {
          long end = System.nanoTime();
          Object outcome = failure == null ? result : cause(failure);
          boolean answered = recordOutcome(attempt, end, outcome);
          if (outcome instanceof OutcomeUnknownException unknown && dueNanos != UNTIMED) {
            repeats.offer(new Repeat(write, id, unknown.requestId().toString()));
          }
          time(true, first, write.key(), write.toKey(), dueNanos, end, answered);
          inFlight.decrementAndGet();
          return answered;
        });
  }

  private boolean recordOutcome(int attempt, long end, Object outcome) {
    if (outcome instanceof State state) {
      recorder.applied(attempt, end, state, null);
    } else if (outcome instanceof Moved moved) {
      recorder.applied(attempt, end, moved.from(), moved.to());
    } else if (outcome instanceof RefusedException refused) {
      recorder.refused(attempt, end, State.parse(String.valueOf(refused.getMessage())));
    } else {
      if (outcome instanceof NotAppliedException) {
        recorder.notApplied(attempt);
      }
      log((Throwable) outcome);
      return false;
    }
    return true;
  }

  /** Counts an operation that was never sent, because the member was too far behind. */
  void shed(boolean write, int key, long dueNanos) {
    time(write, false, key, Recorder.NO_KEY, dueNanos, System.nanoTime(), false);
  }

  private void time(
      boolean write, boolean first, int key, int toKey, long dueNanos, long end, boolean answered) {
    if (dueNanos != UNTIMED && timing) {
      boolean affected =
          key < world.keys()
              && (owners.orphaned(key) || (toKey != Recorder.NO_KEY && owners.orphaned(toKey)));
      Series series = world.isQuiet(key) ? Series.quiet(write) : Series.of(write, affected, first);
      meter.record(series, dueNanos - originNanos, end - dueNanos, answered);
    }
  }

  private static Throwable cause(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  /** Logs the first failures, and then ever fewer. */
  private void log(Throwable failure) {
    int count = failures.incrementAndGet();
    if (count <= MAX_LOGGED_FAILURES || Integer.bitCount(count) == 1) {
      LOG.warn("Failure {}", count, cause(failure));
    }
  }
}
