package dev.leasehold.lab.member;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Calls each of some keys until it answers, and gives up when none has for a long time. */
final class Visitor {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A smaller window means a large fleet, whose members' naps would take all of the cores. */
  private static final int QUICK_WINDOW = 512;

  private static final long NAP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** One try at a key. Its future tells whether the key answered. */
  interface Call {
    CompletableFuture<Boolean> make(int key, boolean firstTry);
  }

  private record Retry(int key, long atNanos) {}

  private final Call call;
  private final Queue<Retry> retries = new ConcurrentLinkedQueue<>();
  private final AtomicInteger served = new AtomicInteger();
  private final AtomicLong lastServedNanos = new AtomicLong(Long.MIN_VALUE);

  private Visitor(Call call) {
    this.call = call;
  }

  /**
   * Visits the keys in order.
   *
   * @param window the most keys that may be waiting for an answer
   * @param spreadNanos the time over which the first tries are spread; 0 for as fast as it can
   */
  static Visit visit(int[] keys, int window, long spreadNanos, Call call) {
    return new Visitor(call).run(keys, window, spreadNanos);
  }

  private Visit run(int[] keys, int window, long spreadNanos) {
    long start = System.nanoTime();
    int next = 0;
    for (long now = start;
        served.get() < keys.length && now - Math.max(start, lastServedNanos.get()) < PATIENCE_NANOS;
        now = System.nanoTime()) {
      while (!retries.isEmpty() && retries.element().atNanos <= now) {
        attempt(retries.remove().key, false);
      }
      // Refilling only a half-empty window makes calls go in batches.
      boolean refill = spreadNanos > 0 || next - served.get() <= window / 2;
      while (refill
          && next < keys.length
          && next - served.get() < window
          && spreadNanos * next / keys.length <= now - start) {
        attempt(keys[next++], true);
      }
      LockSupport.parkNanos(
          keys.length > window && window >= QUICK_WINDOW ? NAP_NANOS : RETRY_NANOS);
    }
    return new Visit(keys.length, keys.length - served.get(), lastServedNanos.get());
  }

  private void attempt(int key, boolean firstTry) {
    var unused =
        call.make(key, firstTry)
            .thenAccept(
                answered -> {
                  if (answered) {
                    lastServedNanos.accumulateAndGet(System.nanoTime(), Math::max);
                    served.incrementAndGet();
                  } else {
                    retries.add(new Retry(key, System.nanoTime() + RETRY_NANOS));
                  }
                });
  }
}
