package dev.leasehold.internal.callback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.protocol.Timing;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CallbackPoolTest {
  private static final Executor ENGINE =
      CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, Runnable::run);

  private final CallbackPool pool = new CallbackPool();
  private final AtomicInteger waiting = new AtomicInteger();
  private final AtomicInteger mostWaiting = new AtomicInteger();

  /** Stands for an asynchronous call with a callback. */
  private CompletableFuture<Void> call(Runnable callback) {
    Executor completer = CallbackPool.forCall(pool);
    return CompletableFuture.runAsync(
        callback, task -> ENGINE.execute(() -> completer.execute(task)));
  }

  private void await(CompletableFuture<Void> future) {
    mostWaiting.accumulateAndGet(waiting.incrementAndGet(), Math::max);
    future.join();
    waiting.decrementAndGet();
  }

  private void flood(Runnable callback) {
    Stream.generate(() -> call(callback)).limit(2000).toList().forEach(CompletableFuture::join);
  }

  @Test
  void callbacksThatMakeBlockingCallsShareABoundedNumberOfThreads() {
    flood(() -> await(CompletableFuture.runAsync(() -> {}, ENGINE)));
    assertThat(mostWaiting.get()).isBetween(3, CallbackPool.MOST_THREADS);
  }

  @Test
  void callbacksThatWaitForTheirOwnFuturesDoNotDeadlock() {
    flood(() -> await(call(() -> await(call(() -> {})))));
    assertThat(mostWaiting.get()).isBetween(3, 2 * CallbackPool.MOST_THREADS);
  }

  @Test
  void callbacksThatAllWaitForCompletionsQueuedBehindThemAreRelieved() throws InterruptedException {
    CompletableFuture<Void> last = new CompletableFuture<>();
    CompletableFuture<?>[] waits =
        Stream.generate(() -> CompletableFuture.runAsync(last::join, pool))
            .limit(300)
            .toArray(CompletableFuture[]::new);
    pool.execute(() -> last.complete(null));
    for (long nanos = 0; !last.isDone(); nanos += 2) {
      pool.relieveIfStuck(nanos, 1);
      Thread.sleep(10);
    }
    assertThat(CompletableFuture.allOf(waits)).succeedsWithin(1, TimeUnit.MINUTES);
  }

  @Test
  void moreWaitingCallbacksThanThereCanBeThreadsAreRelieved() throws InterruptedException {
    List<CompletableFuture<Void>> awaited =
        Stream.generate(CompletableFuture<Void>::new).limit(3000).toList();
    CompletableFuture<Void> all =
        CompletableFuture.allOf(
            awaited.stream()
                .map(each -> CompletableFuture.runAsync(each::join, pool))
                .toArray(CompletableFuture[]::new));
    awaited.forEach(each -> pool.execute(() -> each.complete(null)));
    for (long nanos = 0; !all.isDone(); nanos += Timing.SECOND_NANOS) {
      pool.relieveIfStuck(nanos, Long.MAX_VALUE);
      Thread.sleep(10);
    }
    assertThat(all).isCompleted();
  }

  /** Each link asks for the next, and then waits. */
  private void chain(int links, CompletableFuture<Void> release, CountDownLatch ended) {
    if (links > 0) {
      var unused =
          call(
              () -> {
                chain(links - 1, release, ended);
                await(release);
                ended.countDown();
              });
    }
  }

  @Test
  void aChainOfCallbacksThatWaitSharesABoundedNumberOfThreads() throws InterruptedException {
    CompletableFuture<Void> release = new CompletableFuture<>();
    CountDownLatch ended = new CountDownLatch(600);
    chain(600, release, ended);
    for (int before = -1; waiting.get() > before; Thread.sleep(500)) {
      before = waiting.get();
    }
    int atOnce = mostWaiting.get();
    release.complete(null);
    ended.await();

    assertThat(atOnce).isLessThanOrEqualTo(CallbackPool.MOST_THREADS + CallbackPool.MOST_HELPERS);
  }

  @Test
  void theWorkersGetANewPoolBeforeItsCountOfThreadsCanWrap() {
    CallbackPool brief = new CallbackPool(1);
    ForkJoinPool first = CompletableFuture.supplyAsync(ForkJoinTask::getPool, brief).join();
    brief.relieveIfStuck(0, Long.MAX_VALUE);

    assertThat(CompletableFuture.supplyAsync(ForkJoinTask::getPool, brief).join())
        .isNotNull()
        .isNotSameAs(first);
  }

  @Test
  void callbacksHaveTheClassLoaderOfWhoeverStartedTheMember() throws Exception {
    Thread thread = Thread.currentThread();
    ClassLoader usual = thread.getContextClassLoader();
    try (URLClassLoader application = new URLClassLoader(new URL[0])) {
      thread.setContextClassLoader(application);
      CallbackPool own = new CallbackPool();
      thread.setContextClassLoader(usual);

      assertThat(
              CompletableFuture.supplyAsync(
                      () -> Thread.currentThread().getContextClassLoader(), own)
                  .join())
          .isSameAs(application);
    }
  }
}
