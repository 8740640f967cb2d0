package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Table;
import dev.leasehold.testkit.EmbeddedCluster;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An executor's thread that meets a full heap can lose the task that it has just taken. */
class LostStepsTest {
  @AutoClose private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final AtomicBoolean losesNext = new AtomicBoolean();

  private void lossy(Runnable task) {
    if (!losesNext.getAndSet(false)) {
      ForkJoinPool.commonPool().execute(task);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListenerGetsEachStateOnceAllTheSame(boolean inCallbacks) throws InterruptedException {
    Executor sound = ForkJoinPool.commonPool();
    Table<Long> watched =
        cluster
            .member(builder -> builder.callbackExecutor(inCallbacks ? this::lossy : sound))
            .table("gold", Codecs.int64());
    Table<Long> gold = cluster.member().table("gold", Codecs.int64());
    gold.put("ada", 1L);
    BlockingQueue<Long> seen = new LinkedBlockingQueue<>();
    var ended = watched.watch("ada").forEach(seen::add, inCallbacks ? sound : this::lossy);
    assertThat(seen.take()).isEqualTo(1);

    losesNext.set(true);
    for (long next = 2; next <= 3; next++) {
      gold.put("ada", next);
      assertThat(seen.poll(30, TimeUnit.SECONDS)).isEqualTo(next);
    }
    assertThat(losesNext).isFalse();
    assertThat(ended).isNotDone();
  }
}
