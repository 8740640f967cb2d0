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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a full heap, a callback can be lost, and an executor can fail to take a task. */
@Tag("long")
class LostStepsTest {
  @AutoClose private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final AtomicBoolean losesNext = new AtomicBoolean();

  private void lossy(Runnable task) {
    if (!losesNext.getAndSet(false)) {
      ForkJoinPool.commonPool().execute(task);
    }
  }

  private void failing(Runnable task) {
    if (losesNext.getAndSet(false)) {
      throw new OutOfMemoryError("Java heap space");
    }
    ForkJoinPool.commonPool().execute(task);
  }

  @Test
  void aSlowExecutorGetsEachStateOnce() throws InterruptedException {
    Table<Long> gold = cluster.member().table("gold", Codecs.int64());
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    var unused = gold.watch("ada").forEach(state -> {}, tasks::add);

    assertThat(tasks.take()).isNotNull();
    assertThat(tasks.poll(9, TimeUnit.SECONDS)).isNull();
  }

  /** This is an open bug. */
  @Test
  void aListenerStopsIfItsOwnExecutorLosesATask() throws InterruptedException {
    Table<Long> gold = cluster.member().table("gold", Codecs.int64());
    gold.put("ada", 1L);
    BlockingQueue<Long> seen = new LinkedBlockingQueue<>();
    losesNext.set(true);
    var unused = gold.watch("ada").forEach(seen::add, this::lossy);

    assertThat(seen.poll(9, TimeUnit.SECONDS))
        .as("This now holds, so take it off the known issues: the listener gets the state")
        .isNull();
    assertThat(losesNext).isFalse();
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
    var ended = watched.watch("ada").forEach(seen::add, inCallbacks ? sound : this::failing);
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
