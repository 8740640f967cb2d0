package dev.leasehold.internal.api;

import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.callback.CallbackPool;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.value.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One {@code getAll}. It reads in rounds, which share one timeout. That begins anew whenever a
 * round ends with a budget's worth of bytes having come, so that large values have time to travel.
 * Reads that timed out behind those bytes are then made again.
 */
final class BulkGet<V> {
  private final Gate gate;
  private final TableCalls<V> calls;

  /** In the caller's order. */
  private final Map<String, @Nullable V> values = new LinkedHashMap<>();

  private final Queue<String> unread = new ArrayDeque<>();
  private long deadlineNanos;
  private long bytes;
  private @Nullable NotAppliedException missed;

  /** The most that may still come for its reads which have timed out. Later ones queue behind. */
  private long owedBytes;

  private long seenLateBytes;
  private int misses;

  private BulkGet(
      Gate gate,
      TableCalls<V> calls,
      Collection<String> keys,
      Function<String, @Nullable V> local) {
    this.calls = calls;
    for (String key : calls.distinct(keys)) {
      V value = local.apply(key);
      values.put(key, value == Entry.HIDDEN ? null : value);
      if (value == Entry.HIDDEN) {
        unread.add(key);
      }
    }
    deadlineNanos = gate.clock.nanos() + gate.timeoutNanos;
    this.gate = gate.beginBulk();
  }

  static <V> Map<String, V> await(
      Gate gate,
      TableCalls<V> calls,
      Collection<String> keys,
      Function<String, @Nullable V> local) {
    gate.requireMayBlock();
    BulkGet<V> bulk = new BulkGet<>(gate, calls, keys, local);
    try {
      for (List<String> round = bulk.nextRound(); !round.isEmpty(); round = bulk.nextRound()) {
        bulk.read(round);
      }
      return bulk.present();
    } finally {
      bulk.gate.endBulk();
    }
  }

  private void read(List<String> round) {
    Gate timed = gate.until(deadlineNanos);
    Map<String, CallFuture<Value, Value>> reads = new LinkedHashMap<>();
    round.forEach(key -> reads.put(key, timed.begin(calls.get(key))));
    reads.forEach(
        (key, read) -> {
          try {
            took(key, timed.await(read));
          } catch (NotAppliedException e) {
            miss(key, e);
          }
        });
  }

  static <V> CompletableFuture<Map<String, V>> async(
      Gate gate,
      TableCalls<V> calls,
      Collection<String> keys,
      Function<String, @Nullable V> local) {
    BulkGet<V> bulk = new BulkGet<>(gate, calls, keys, local);
    Errands errands = new Errands(CallbackPool.forCall(gate.settings.callbacks()));
    CompletableFuture<Map<String, V>> done = new AnswerFuture<>(errands);
    bulk.advance(CompletableFuture.completedFuture(null), errands, done);
    return done;
  }

  /** Loops while rounds end at once, since each would else deepen the stack. */
  @SuppressWarnings("FutureReturnValueIgnored") // Each round's failure is taken.
  private void advance(
      CompletableFuture<?> ended, Errands errands, CompletableFuture<Map<String, V>> done) {
    try {
      ended.join();
      for (List<String> keys = nextRound(); !keys.isEmpty(); keys = nextRound()) {
        CompletableFuture<?> round = start(keys, errands);
        if (!round.isDone()) {
          round.whenComplete((unused, failure) -> advance(round, errands, done));
          return;
        }
        round.join();
      }
    } catch (RuntimeException | Error e) {
      gate.endBulk();
      Refusals.fail(done, e instanceof CompletionException ? e : new CompletionException(e));
      return;
    }
    gate.endBulk();
    done.complete(present());
  }

  private CompletableFuture<?> start(List<String> round, Errands errands) {
    Gate timed = gate.until(deadlineNanos);
    List<CompletableFuture<?>> reads = new ArrayList<>(round.size());
    for (String key : round) {
      reads.add(
          timed
              .submit(calls.get(key), Function.identity(), errands)
              .future
              .handle(
                  (value, failure) -> {
                    if (failure == null) {
                      took(key, value);
                    } else if (failure instanceof NotAppliedException e) {
                      miss(key, e);
                    } else {
                      throw new CompletionException(failure);
                    }
                    return true;
                  }));
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new));
  }

  private void took(String key, Value value) {
    V decoded = calls.decode(key, value);
    synchronized (this) {
      values.put(key, decoded);
      bytes += value.size();
    }
  }

  private synchronized void miss(String key, NotAppliedException failure) {
    unread.add(key);
    misses++;
    missed = missed == null ? failure : missed;
  }

  /** Returns the keys to read next, which are none at the end. Throws if the call has failed. */
  private synchronized List<String> nextRound() {
    if (unread.isEmpty()) {
      return List.of();
    }
    long nowNanos = gate.clock.nanos();
    countLateBytes();
    if (bytes >= gate.settings.bytesUnderWay()) {
      deadlineNanos = nowNanos + gate.timeoutNanos;
      bytes = 0;
      missed = null;
    } else if (missed != null) {
      throw missed;
    } else if (nowNanos >= deadlineNanos) {
      throw new NotAppliedException("getAll timed out with " + unread.size() + " keys unread");
    }
    List<String> round = new ArrayList<>();
    for (int room = gate.readsAtOnce(calls.table); room > 0 && !unread.isEmpty(); room--) {
      round.add(unread.remove());
    }
    return round;
  }

  /** Only a round that brought values is owed more, so others' late values keep no call going. */
  private void countLateBytes() {
    long lateBytes = gate.calls.lateBytes.get();
    long paidBytes = Math.min(owedBytes, lateBytes - seenLateBytes);
    seenLateBytes = lateBytes;
    owedBytes += (bytes > 0 ? (long) misses * calls.table.likelyBytes() : 0) - paidBytes;
    misses = 0;
    bytes += paidBytes;
  }

  @SuppressWarnings("NullAway") // No null is left.
  private synchronized Map<String, V> present() {
    values.values().removeIf(Objects::isNull);
    return values;
  }
}
