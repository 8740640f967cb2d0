package dev.leasehold.api;

import static dev.leasehold.api.Game.ADD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.leasehold.AsyncTable;
import dev.leasehold.NotAppliedException;
import dev.leasehold.RefusedException;
import dev.leasehold.testkit.Fault;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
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
