package dev.leasehold.lab.micro;

import dev.leasehold.lab.measure.Latencies;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Makes asynchronous calls from some threads, and times each from when it was due. */
final class Pace {
  /** A rate at which calls are made as fast as they end. */
  static final int FLAT_OUT = 0;

  private static final int MOST_OUT_PER_THREAD = 1500;

  /** One thread's next call. */
  interface Calls {
    CompletableFuture<?> make(int thread, long number, SplittableRandom random);
  }

  private Pace() {}

  /** Makes calls at a rate a second, until the time is up or each thread has made so many. */
  static CompletableFuture<Latencies> run(
      int threads, int rate, double seconds, long most, Calls calls) {
    List<CompletableFuture<Latencies>> each =
        IntStream.range(0, threads)
            .mapToObj(
                thread ->
                    CompletableFuture.supplyAsync(
                        () -> runOne(thread, (double) rate / threads, seconds, most, calls),
                        task -> new Thread(task, "pace").start()))
            .toList();
    return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            done -> {
              Latencies all = new Latencies();
              each.forEach(one -> all.add(one.join()));
              return all;
            });
  }

  private static Latencies runOne(int thread, double rate, double seconds, long most, Calls calls) {
    Latencies times = new Latencies();
    Semaphore room = new Semaphore(MOST_OUT_PER_THREAD);
    SplittableRandom random = new SplittableRandom();
    long startNanos = System.nanoTime();
    for (long made = 0; made < most && System.nanoTime() - startNanos < seconds * 1e9; made++) {
      room.acquireUninterruptibly();
      long dueNanos =
          rate == FLAT_OUT ? System.nanoTime() : startNanos + (long) (made * 1e9 / rate);
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      var unused =
          calls
              .make(thread, made, random)
              .whenComplete(
                  (result, failure) -> {
                    synchronized (times) {
                      times.record(System.nanoTime() - dueNanos, failure == null);
                    }
                    room.release();
                  });
    }
    room.acquireUninterruptibly(MOST_OUT_PER_THREAD);
    return times;
  }
}
