package dev.leasehold.internal.api;

import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.PartlyAppliedException;
import dev.leasehold.RequestId;
import dev.leasehold.Retry;
import dev.leasehold.internal.callback.CallbackPool;
import dev.leasehold.internal.protocol.CarriedCalls;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One {@code putAll}. It keeps a few rounds of puts under way, whose size grows while they are
 * quick and shrinks when they are slow, and repeats a put that overload or a fault has cost its
 * answer.
 */
final class BulkPut {
  private static final int ROUNDS_AT_ONCE = 4;
  private static final int FIRST_ROUND_KEYS = 16;
  private static final int MOST_ROUND_KEYS = 1024;
  private static final int MOST_ROUND_BYTES = 1 << 20;

  /** A slower round has queued somewhere, and the game's calls queue behind it. */
  private static final long QUICK_NANOS = 100 * Timing.MILLISECOND_NANOS;

  private static final long PAUSE_MILLIS = 20;

  /** For how many of the member's timeouts one put is repeated. */
  private static final int PATIENCE = 5;

  private final Gate view;
  private final Gate gate;
  private final TableCalls<?> calls;
  private final Executor executor;
  private final int keys;
  private final Queue<Put> fresh = new ArrayDeque<>();
  private final Queue<Put> again = new ArrayDeque<>();
  private final Map<String, RuntimeException> failures = new LinkedHashMap<>();
  private final CompletableFuture<Void> done;
  private final AtomicBoolean over = new AtomicBoolean();
  private int roundKeys = FIRST_ROUND_KEYS;
  private int rounds;
  private volatile @Nullable String stopped;

  private static final class Put {
    final String key;
    Supplier<Value> value;
    long firstNanos;

    /** The id of an attempt whose outcome is unknown. */
    @Nullable RequestId id;

    @Nullable RuntimeException failure;

    Put(String key, Supplier<Value> value) {
      this.key = key;
      this.value = value;
    }

    Put under(RequestId given) {
      Put copy = new Put(key, value);
      copy.id = given;
      return copy;
    }
  }

  /**
   * What a {@code putAll} has to do, from its start or after it has given up.
   *
   * @param puts those of a retry all have ids, so that the same one may be made twice
   * @param failed the keys that no retry would write
   */
  private record Work(
      Gate gate,
      TableCalls<?> calls,
      int keys,
      List<Put> puts,
      Map<String, RuntimeException> failed)
      implements Retry {
    static <V> Work of(Gate gate, TableCalls<V> calls, Map<String, ? extends V> values) {
      List<Put> puts = new ArrayList<>(values.size());
      values.forEach(
          (key, value) -> {
            Objects.requireNonNull(value, () -> "The value of '" + key + "' is null");
            puts.add(new Put(calls.key(key).name(), () -> calls.encode(calls.codec, value)));
          });
      return new Work(gate, calls, puts.size(), puts, Map.of());
    }

    @Override
    public @Nullable Object run() {
      await(this);
      return null;
    }

    @Override
    public CompletableFuture<Void> runAsync() {
      BulkPut bulk = new BulkPut(this, CallbackPool.forCall(gate.settings.callbacks()));
      bulk.begin(() -> bulk.fresh.removeIf(put -> !bulk.encodeNow(put)));
      return NoWaitFuture.guard(bulk.done);
    }
  }

  private BulkPut(Work work, Executor callbacks) {
    view = work.gate;
    calls = work.calls;
    keys = work.keys;
    Errands errands = new Errands(callbacks);
    executor = errands;
    done = new AnswerFuture<>(errands);
    work.puts.forEach(put -> fresh.add(put.id == null ? put : put.under(put.id)));
    failures.putAll(work.failed);
    gate = view.beginBulk();
  }

  /**
   * Runs it on the callbacks' threads. All values are encoded first, since the caller may change
   * them once this has returned.
   */
  static <V> CompletableFuture<Void> async(
      Gate gate, TableCalls<V> calls, Map<String, ? extends V> values) {
    return Work.of(gate, calls, values).runAsync();
  }

  private void begin(Runnable preparation) {
    try {
      preparation.run();
      advance(List.of(), 0);
    } catch (RuntimeException | Error e) {
      stopped = e.toString();
      end(e);
      throw e;
    }
  }

  private void end(@Nullable Throwable failure) {
    if (!over.getAndSet(true)) {
      gate.endBulk();
      var unused = failure == null ? done.complete(null) : done.completeExceptionally(failure);
    }
  }

  private boolean encodeNow(Put put) {
    try {
      Value encoded = put.value.get();
      put.value = () -> encoded;
      return true;
    } catch (RuntimeException e) {
      failures.put(put.key, e);
      return false;
    }
  }

  /**
   * Runs it on the calling thread, and encodes each value in its round, to spare memory. An
   * interrupt ends it once the puts under way have ended.
   */
  static <V> void await(Gate gate, TableCalls<V> calls, Map<String, ? extends V> values) {
    await(Work.of(gate, calls, values));
  }

  private static void await(Work work) {
    work.gate.requireMayBlock();
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    BulkPut bulk = new BulkPut(work, tasks::add);
    boolean interrupted = false;
    bulk.begin(() -> {});
    while (!bulk.done.isDone()) {
      try {
        tasks.take().run();
      } catch (InterruptedException e) {
        interrupted = true;
        bulk.stopped = "The calling thread was interrupted";
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
    try {
      bulk.done.join();
    } catch (CompletionException e) {
      throw (RuntimeException) Objects.requireNonNull(e.getCause());
    }
  }

  /** Takes in a round that has ended, if there is one, and starts as many as there is room for. */
  private void advance(List<Put> ended, long tookNanos) {
    int starts;
    synchronized (this) {
      if (!ended.isEmpty()) {
        rounds--;
        takeIn(ended, tookNanos);
      }
      starts = ROUNDS_AT_ONCE - rounds;
    }
    for (int i = 0; i < starts; i++) {
      start(nextRound());
    }
    RuntimeException failure;
    synchronized (this) {
      if (rounds > 0 || (stopped == null && !(fresh.isEmpty() && again.isEmpty()))) {
        return;
      }
      failure = failure();
    }
    end(failure);
  }

  private void takeIn(List<Put> ended, long tookNanos) {
    long nowNanos = gate.clock.nanos();
    boolean quick = tookNanos < QUICK_NANOS;
    for (Put put : ended) {
      if (isPassing(put.failure)) {
        quick = false;
        again.add(put);
        if (nowNanos - put.firstNanos > PATIENCE * gate.timeoutNanos || !gate.isOpen()) {
          stopped = "It was not tried, since the put of '" + put.key + "' kept failing";
        }
      } else if (put.failure != null) {
        failures.put(put.key, put.failure);
      }
    }
    int most = Math.min(MOST_ROUND_KEYS, gate.mostInFlight() / (2 * ROUNDS_AT_ONCE));
    roundKeys =
        quick ? roundKeys + roundKeys / 8 + 1 : Math.max(FIRST_ROUND_KEYS, roundKeys * 7 / 8);
    roundKeys = Math.max(1, Math.min(most, roundKeys));
  }

  private static boolean isPassing(@Nullable RuntimeException failure) {
    return failure instanceof NotAppliedException || failure instanceof OutcomeUnknownException;
  }

  private synchronized List<Put> nextRound() {
    List<Put> round = new ArrayList<>();
    while (stopped == null
        && rounds < ROUNDS_AT_ONCE
        && round.size() < roundKeys
        && !(fresh.isEmpty() && again.isEmpty())) {
      round.add(again.isEmpty() ? fresh.remove() : again.remove());
    }
    rounds += round.isEmpty() ? 0 : 1;
    return round;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Each put's failure is taken.
  private void start(List<Put> round) {
    if (round.isEmpty()) {
      return;
    }
    long startNanos = gate.clock.nanos();
    AtomicInteger unanswered = new AtomicInteger(1);
    int started = 0;
    for (long bytes = 0; started < round.size() && bytes < MOST_ROUND_BYTES; started++) {
      Put put = round.get(started);
      put.firstNanos = put.failure == null ? startNanos : put.firstNanos;
      try {
        PreparedCall<Value, Void> call = calls.set(calls.key(put.key), put.value.get(), put.id);
        RequestId tried = Objects.requireNonNull(call.stamp()).id();
        bytes += call.bytes();
        unanswered.incrementAndGet();
        gate.start(call)
            .future
            .whenComplete(
                (result, failure) -> {
                  put.failure = (RuntimeException) failure;
                  put.id = failure instanceof OutcomeUnknownException ? tried : put.id;
                  answered(unanswered, round, startNanos);
                });
      } catch (RuntimeException e) {
        put.failure = e;
      }
    }
    List<Put> noRoom = round.subList(started, round.size());
    synchronized (this) {
      again.addAll(noRoom);
      roundKeys = noRoom.isEmpty() ? roundKeys : started;
    }
    noRoom.clear();
    answered(unanswered, round, startNanos);
  }

  private void answered(AtomicInteger unanswered, List<Put> round, long startNanos) {
    if (unanswered.decrementAndGet() > 0) {
      return;
    }
    long tookNanos = gate.clock.nanos() - startNanos;
    Runnable next = () -> run(() -> advance(round, tookNanos));
    // A full process refuses at once. An executor that runs tasks in place would recurse.
    boolean pause = tookNanos < QUICK_NANOS && round.stream().allMatch(put -> put.failure != null);
    if (pause) {
      // Not through the common pool, whose threads may all be waiting for this.
      CompletableFuture.delayedExecutor(PAUSE_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(next);
    } else {
      next.run();
    }
  }

  private void run(Runnable step) {
    Runnable guarded =
        () -> {
          try {
            step.run();
          } catch (RuntimeException | Error e) {
            stopped = e.toString();
            end(
                new IllegalStateException(
                    "putAll has broken off, with any number of its keys written", e));
          }
        };
    executor.execute(guarded);
  }

  private @Nullable RuntimeException failure() {
    if (failures.isEmpty() && again.isEmpty() && fresh.isEmpty()) {
      return null;
    }
    NotAppliedException untried = new NotAppliedException(String.valueOf(stopped));
    Work rest = new Work(view, calls, keys, new ArrayList<>(), new LinkedHashMap<>(failures));
    for (Queue<Put> left : List.of(again, fresh)) {
      for (Put put : left) {
        rest.puts.add(put.under(put.id != null ? put.id : newId()));
        failures.put(put.key, put.failure != null ? put.failure : untried(put, untried));
      }
      left.clear();
    }
    return new PartlyAppliedException(keys, failures, rest);
  }

  private RequestId newId() {
    return gate.stamp(null, "=set", List.of(), calls.codec).id();
  }

  /** A put that has an id may have been written by an earlier run. */
  private RuntimeException untried(Put put, NotAppliedException reason) {
    RequestId id = put.id;
    return id == null
        ? reason
        : new OutcomeUnknownException(String.valueOf(reason.getMessage()), id)
            .retriedBy(new OnePut(view, calls, put));
  }

  private record OnePut(Gate gate, TableCalls<?> calls, Put put)
      implements Retry, CarriedCalls.Source {
    private PreparedCall<Value, Void> call() {
      return calls.set(calls.key(put.key), put.value.get(), put.id);
    }

    @Override
    public boolean owesDigests() {
      return gate.entrance.keys().clusterLevel.has(Level.V0_13);
    }

    @Override
    public RequestId idWithDigests() {
      return ((CarriedCalls.Source) call().pending()).idWithDigests();
    }

    @Override
    public Void run() {
      return gate.await(call());
    }

    @Override
    public CompletableFuture<Void> runAsync() {
      return gate.async(call());
    }
  }
}
