package dev.leasehold.lab.peers;

import dev.leasehold.NotAppliedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * A queue of requests in front of a few blocking connections. A free connection takes all that are
 * waiting, so that they share a round trip and a sync.
 */
final class Lanes<Q, A> implements AutoCloseable {
  private static final int MAX_WAITING = 100_000;
  private static final int MAX_BATCH = 256;
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** What one connection does with a batch. */
  interface Lane<Q, A> {
    /** Returns an answer for each request, in order. */
    List<A> run(List<Q> requests) throws Exception;
  }

  private record Waiting<Q, A>(
      Q request, long sinceNanos, boolean mayShed, CompletableFuture<A> answer) {}

  private final BlockingQueue<Waiting<Q, A>> queue = new LinkedBlockingQueue<>();
  private final List<Thread> threads = new ArrayList<>();

  /** Adds a connection, with a thread of its own. */
  void add(Lane<Q, A> lane) {
    Thread thread = new Thread(() -> serve(lane), "peer-lane");
    thread.setDaemon(true);
    threads.add(thread);
    thread.start();
  }

  /** Queues a request, which fails as not applied if it has to wait too long. */
  CompletableFuture<A> submit(Q request) {
    return queue.size() < MAX_WAITING
        ? enqueue(request, true)
        : CompletableFuture.failedFuture(shed());
  }

  /** Queues a request that is never shed. The caller bounds how many of these there are. */
  CompletableFuture<A> insist(Q request) {
    return enqueue(request, false);
  }

  private CompletableFuture<A> enqueue(Q request, boolean mayShed) {
    var answer = new CompletableFuture<A>();
    queue.add(new Waiting<>(request, System.nanoTime(), mayShed, answer));
    return answer;
  }

  private void serve(Lane<Q, A> lane) {
    try {
      while (true) {
        List<Waiting<Q, A>> batch = new ArrayList<>();
        batch.add(queue.take());
        queue.drainTo(batch, MAX_BATCH - 1);
        long nowNanos = System.nanoTime();
        batch.removeIf(
            waiting ->
                waiting.mayShed
                    && nowNanos - waiting.sinceNanos > MAX_WAIT_NANOS
                    && waiting.answer.completeExceptionally(shed()));
        if (!batch.isEmpty()) {
          run(lane, batch);
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private void run(Lane<Q, A> lane, List<Waiting<Q, A>> batch) {
    try {
      List<A> answers = lane.run(batch.stream().map(Waiting::request).toList());
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).answer.complete(answers.get(i));
      }
    } catch (Exception e) {
      batch.forEach(waiting -> waiting.answer.completeExceptionally(e));
    }
  }

  private static NotAppliedException shed() {
    return new NotAppliedException("The peer is overloaded");
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
