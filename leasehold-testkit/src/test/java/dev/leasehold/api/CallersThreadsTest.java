package dev.leasehold.api;

import static dev.leasehold.api.Game.ADD;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.leasehold.AsyncTable;
import dev.leasehold.NotAppliedException;
import dev.leasehold.RefusedException;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.Watch;
import dev.leasehold.testkit.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What callers do with their threads and stacks costs no other call. */
class CallersThreadsTest extends ClusterTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  @Test
  void aFutureCanBeWaitedForThoughNoCallbackThreadIsFree() throws Exception {
    Game starved = Game.of(cluster.member(builder -> builder.callbackExecutor(task -> {})));
    AsyncTable<Long> banks = starved.banks().async();
    assertThat(banks.apply("k", ADD, 1L).join()).isOne();
    assertThat(banks.apply("k", ADD, 1L).thenApply(gold -> 10 * gold).get()).isEqualTo(20);
    assertThatThrownBy(() -> banks.apply("k", ADD, -9L).get(1, TimeUnit.MINUTES))
        .isInstanceOf(ExecutionException.class)
        .hasCauseInstanceOf(RefusedException.class);
    assertThat(starved.leasehold().stats().inFlight()).isZero();
  }

  @Test
  void soCanThoseOfGetAllPutAllAndAWatch() throws Exception {
    Game starved =
        Game.of(cluster.member(builder -> builder.callbackExecutor(task -> {}).maxInFlight(8)));
    Map<String, Long> purses = IntStream.range(0, 50).boxed().collect(toMap(i -> "p" + i, i -> 1L));
    AsyncTable<Long> banks = starved.banks().withTimeout(LONG).async();
    banks.putAll(purses).get(1, TimeUnit.MINUTES);
    purses.keySet().forEach(b.banks()::prefer);
    assertThat(banks.getAll(purses.keySet()).thenApply(Map::size).get(1, TimeUnit.MINUTES))
        .isEqualTo(50);
    try (Watch<Long> watch = starved.banks().watch("p1")) {
      assertThat(watch.nextAsync().get(1, TimeUnit.MINUTES)).isOne();
    }
  }

  @Test
  void thousandsOfCallbacksCanWaitForACombinationOfCallsThatEndInTheirMidst() throws Exception {
    AsyncTable<Long> banks = a.banks().withTimeout(LONG).async();
    CompletableFuture<Boolean> shop = new CompletableFuture<>();
    Thread caller = Thread.currentThread();
    List<CompletableFuture<?>> logins = new ArrayList<>();
    try {
      for (int i = 0; i < 5000; i++) {
        logins.add(
            banks.put("k", 1L).thenApply(none -> Thread.currentThread() == caller || shop.join()));
        if (i == 2500) {
          var unused =
              CompletableFuture.allOf(banks.put("k", 2L), banks.put("k", 3L))
                  .thenRun(() -> shop.complete(true));
        }
      }

      assertThat(CompletableFuture.allOf(logins.toArray(CompletableFuture[]::new)))
          .succeedsWithin(LONG);
    } finally {
      shop.complete(false);
    }
  }

  @Test
  void aPutAllThatMustPauseNeedsNoThreadOfTheCommonPool() throws Exception {
    Game narrow = Game.of(cluster.member(builder -> builder.maxInFlight(1).timeout(LONG)));
    Semaphore release = new Semaphore(0);
    int threads = 2 * ForkJoinPool.getCommonPoolParallelism();
    for (int i = 0; i < threads; i++) {
      ForkJoinPool.commonPool().execute(release::acquireUninterruptibly);
    }
    try {
      CompletableFuture<Void> refusedAtFirst;
      try (var unused = cluster.loseRepliesTo(narrow.leasehold())) {
        assertThat(narrow.banks().async().put("first", 1L)).isNotDone();
        refusedAtFirst = narrow.banks().async().putAll(Map.of("k", 2L));
      }
      refusedAtFirst.get(1, TimeUnit.MINUTES);
    } finally {
      release.release(threads);
    }
    assertThat(a.banks().get("k")).isEqualTo(2);
  }

  @Test
  void aLambdaMayUseAnEarlierFutureThatIsDoneButNotWaitForOne() {
    AsyncTable<Long> banks = a.banks().withTimeout(LONG).async();
    a.banks().put("price", 3L);
    CompletableFuture<Long> known = b.banks().async().get("price");
    known.join();
    assertThat(banks.update("ada", gold -> known.join()).join()).isEqualTo(3);

    try (var unused = cluster.cutOff(b.leasehold())) {
      CompletableFuture<Long> open = b.banks().async().apply("price", ADD, 1L);
      assertThatThrownBy(() -> a.banks().update("ada", gold -> open.join()))
          .isInstanceOf(UpdateFailedException.class)
          .hasCauseInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void aWaitEndsWithItsOwnTimeoutOrWhenTheFutureIsCancelled() {
    try (var unused = cluster.cutOff(a.leasehold())) {
      CompletableFuture<Void> put = a.banks().withTimeout(LONG).async().put("k", 1L);
      assertThatThrownBy(() -> put.get(10, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS).execute(() -> put.cancel(true));
      assertThatThrownBy(put::join).isInstanceOf(CancellationException.class);
    }
  }

  @Test
  void aRefusalNeedsNoThreadAndARetryByRecursionDoesNotOverflow() throws InterruptedException {
    Game narrow = Game.of(cluster.member(builder -> builder.maxInFlight(1).timeout(LONG)));
    AsyncTable<Long> banks = narrow.banks().async();
    AtomicInteger tries = new AtomicInteger();
    Fault fault = cluster.loseRepliesTo(narrow.leasehold());
    CompletableFuture<Void> first = banks.put("first", 1L);
    assertThat(banks.put("k", 1L)).isCompletedExceptionally();
    CompletableFuture<Void> retried = putUntilApplied(banks, tries);
    int triesAtOnce = tries.get();
    while (tries.get() < triesAtOnce + 2) {
      Thread.sleep(10);
    }
    fault.close();
    assertThat(CompletableFuture.allOf(first, retried)).succeedsWithin(LONG);
    assertThat(a.banks().get("k")).isEqualTo(2);
  }

  private static CompletableFuture<Void> putUntilApplied(
      AsyncTable<Long> banks, AtomicInteger tries) {
    tries.incrementAndGet();
    return CompletableFuture.completedFuture(2L)
        .thenCompose(gold -> banks.put("k", gold))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof NotAppliedException
                    ? putUntilApplied(banks, tries)
                    : CompletableFuture.failedFuture(failure));
  }

  @Test
  void aStackThatOverflowsInACallCostsNoKey() throws InterruptedException {
    a.banks().put("kept", 1L);
    long owner = a.banks().owner("kept").orElseThrow().member();
    for (int round = 0; round < 3; round++) {
      CompletableFuture<Throwable> death = new CompletableFuture<>();
      Runnable handler = () -> death.complete(catchThrowable(this::visitForEver));
      Thread thread = new Thread(null, handler, "handler", (160 + 4 * round) << 10);
      thread.start();
      thread.join();
      assertThat(death.join()).isInstanceOf(StackOverflowError.class);
    }
    assertThat(a.banks().apply("kept", ADD, 1L)).isEqualTo(2);
    assertThat(a.banks().owner("kept").orElseThrow().member()).isEqualTo(owner);
  }

  @SuppressWarnings("InfiniteRecursion")
  private void visitForEver() {
    a.banks().apply("visits", ADD, 1L);
    visitForEver();
  }

  @Test
  void aBlockingCallThatFailsShowsItsCallersFrames() {
    assertThat(catchThrowable(() -> a.banks().apply("k", ADD, -1L)).getStackTrace())
        .anyMatch(
            frame -> frame.getMethodName().equals("aBlockingCallThatFailsShowsItsCallersFrames"));
  }
}
