package dev.leasehold.internal.callback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DirectCallbacksTest implements Actor {
  private final Node engine = Node.bind(new NodeSettings("engine", (tag, in) -> null));
  private final CallbackPool pool = new CallbackPool();
  private final CompletableFuture<Void> release = new CompletableFuture<>();

  DirectCallbacksTest() {
    pool.borrowThreadOf(engine);
    engine.start(this);
  }

  @AfterEach
  void close() {
    release.complete(null);
    engine.close();
  }

  /** Completes a future in a turn, as the engine does. */
  private <T> CompletableFuture<T> complete(Supplier<T> callback) {
    return CompletableFuture.supplyAsync(
        callback, task -> engine.env().execute(() -> pool.execute(task)));
  }

  private static boolean isOnEngineThread() {
    return Thread.currentThread().getName().equals("engine");
  }

  /** A busy machine can make any callback look slow, after which the pool has them for a while. */
  private <T> T onceDirect(Supplier<T> callback) throws InterruptedException {
    while (true) {
      T result = complete(() -> isOnEngineThread() ? callback.get() : null).join();
      if (result != null) {
        return result;
      }
      Thread.sleep(10);
    }
  }

  @Test
  void aQuickCallbackRunsOnTheEnginesThreadButOutsideItsTurn() throws Exception {
    assertThat(onceDirect(engine::inLoop)).isFalse();
  }

  @Test
  void aCallbackMayWaitForTheEngine() throws Exception {
    assertThat(onceDirect(() -> complete(() -> "answered").join())).isEqualTo("answered");
  }

  @Test
  void slowCallbacksAreSoonLeftToThePool() {
    Supplier<Boolean> slow =
        () -> {
          LockSupport.parkNanos(10 * Timing.MILLISECOND_NANOS);
          return isOnEngineThread();
        };
    assertThat(
            Stream.generate(() -> complete(slow).join()).limit(40).filter(direct -> direct).count())
        .isLessThan(20);
  }

  @Test
  void callbacksBehindOneThatBlocksStillRun() {
    CompletableFuture<Void> second = new CompletableFuture<>();
    engine
        .env()
        .execute(
            () -> {
              pool.execute(release::join);
              pool.execute(() -> second.complete(null));
            });
    assertThat(second).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void aTurnThatHangsKeepsNoAnswerBack() {
    CompletableFuture<Void> answer = new CompletableFuture<>();
    engine
        .env()
        .execute(
            () -> {
              pool.execute(() -> answer.complete(null));
              release.join();
            });
    assertThat(answer).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void theEngineGetsItsNewThreadOnceOneCanBeStarted() {
    AtomicInteger tries = new AtomicInteger();
    Runnable replace =
        () -> {
          if (tries.incrementAndGet() < 3) {
            throw new OutOfMemoryError("unable to create native thread");
          }
          release.complete(null);
        };
    DirectCallbacks direct = new DirectCallbacks(() -> true, replace, task -> {});
    // The standby passes a completion on if this thread is slow to run it.
    do {
      direct.offer(release::join);
    } while (direct.runWaiting());

    assertThat(tries).hasValue(3);
  }

  @Test
  void aCallbackMayCloseTheEngine() throws Exception {
    assertThat(
            onceDirect(
                () -> {
                  engine.close();
                  return "closed";
                }))
        .isEqualTo("closed");
  }

  @Override
  public void receive(Address from, Message message) {}

  @Override
  public void disconnected(Address peer) {}

  @Override
  public long endTurn() {
    return Long.MAX_VALUE;
  }
}
