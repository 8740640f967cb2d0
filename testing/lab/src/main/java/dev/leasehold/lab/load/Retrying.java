package dev.leasehold.lab.load;

import dev.leasehold.NotAppliedException;
import dev.leasehold.RequestId;
import dev.leasehold.lab.history.State;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Callers that never back off: a call that surely had no effect is made again at once, until its
 * deadline. One thread makes all of a member's retries, as fast as it can.
 */
public final class Retrying implements Backend {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Backend backend;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(task -> new Thread(task, "retries"));
  private final LongAdder retries = new LongAdder();

  public Retrying(Backend backend) {
    this.backend = backend;
  }

  private <T extends @Nullable Object> CompletableFuture<T> insist(
      Supplier<CompletableFuture<T>> call) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    attempt(call, answer, System.nanoTime());
    return answer;
  }

  private <T extends @Nullable Object> void attempt(
      Supplier<CompletableFuture<T>> call, CompletableFuture<T> answer, long startNanos) {
    var unused =
        call.get()
            .whenComplete(
                (result, failure) -> {
                  if (failure == null) {
                    answer.complete(result);
                  } else if ((failure instanceof NotAppliedException
                          || failure.getCause() instanceof NotAppliedException)
                      && System.nanoTime() - startNanos < PATIENCE_NANOS) {
                    retries.increment();
                    thread.execute(() -> attempt(call, answer, startNanos));
                  } else {
                    answer.completeExceptionally(failure);
                  }
                });
  }

  @Override
  public CompletableFuture<Void> load(int key, Value value) {
    return backend.load(key, value);
  }

  @Override
  public CompletableFuture<@Nullable Value> read(int key) {
    return this.<@Nullable Value>insist(() -> backend.read(key));
  }

  @Override
  public CompletableFuture<State> command(int key, Change change, @Nullable RequestId id) {
    return insist(() -> backend.command(key, change, id));
  }

  @Override
  public CompletableFuture<State> lambda(int key, Change change, @Nullable RequestId id) {
    return insist(() -> backend.lambda(key, change, id));
  }

  @Override
  public CompletableFuture<Moved> transfer(
      int from, int to, Change change, @Nullable RequestId id) {
    return insist(() -> backend.transfer(from, to, change, id));
  }

  @Override
  public Map<String, Long> counters() {
    Map<String, Long> counters = new HashMap<>(backend.counters());
    counters.put("retries", retries.sum());
    return counters;
  }

  @Override
  public void close() {
    backend.close();
    thread.shutdownNow();
  }
}
