package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CallersTurnsTest {
  private final Station a = new Station(Station.server());
  private final Station b = new Station(Station.server());
  private final Env env = a.node.env();

  @AfterEach
  void close() {
    a.close();
    b.close();
  }

  /** Runs a task in a turn on this thread, as soon as the node is idle. */
  private void takeTurn(Runnable task) {
    AtomicBoolean taken = new AtomicBoolean();
    while (!taken.get()) {
      LockSupport.parkNanos(Timing.MILLISECOND_NANOS);
      env.runOrExecute(
          () -> {
            if (env.inline()) {
              taken.set(true);
              task.run();
            }
          });
    }
  }

  @Test
  void aCallerDialsAndWritesEvenIfItIsInterrupted() throws Exception {
    for (int i = 0; i < 3; i++) {
      Note note = new Note(i, new byte[i == 2 ? 8 << 20 : 0]);
      takeTurn(
          () -> {
            Thread.currentThread().interrupt();
            env.send(b.address(), note);
          });
      assertThat(Thread.interrupted()).isTrue();
      assertThat(b.nextNumber()).isEqualTo(i);
    }
    assertThat(a.losses).isEmpty();
  }

  @Test
  void aDeadlineSetInACallersTurnWakesTheNodesThread() {
    CompletableFuture<Boolean> woken = new CompletableFuture<>();
    takeTurn(
        () -> {
          long dueNanos = Clock.SYSTEM.nanos() + 5 * Timing.MILLISECOND_NANOS;
          a.onEndTurn =
              () -> {
                if (env.inline() || Clock.SYSTEM.nanos() < dueNanos) {
                  return dueNanos;
                }
                woken.complete(true);
                return Long.MAX_VALUE;
              };
        });
    assertThat(woken).succeedsWithin(Duration.ofSeconds(60));
  }

  @Test
  void aBacklogOfTasksIsTakenInSlicesThatEachEndAsATurn() {
    int[] sinceEnd = new int[1];
    int[] most = new int[1];
    a.onEndTurn =
        () -> {
          sinceEnd[0] = 0;
          return Long.MAX_VALUE;
        };
    CompletableFuture<Integer> done = new CompletableFuture<>();
    env.execute(
        () -> {
          for (int i = 0; i < 5000; i++) {
            env.execute(() -> most[0] = Math.max(most[0], ++sinceEnd[0]));
          }
          env.execute(() -> done.complete(most[0]));
        });
    assertThat(done.join()).isBetween(2, 200);
  }

  @Test
  void eachThreadsTasksRunOnceInOrderAndAlone() throws Exception {
    int[] last = new int[4];
    int[] all = new int[1];
    AtomicInteger misordered = new AtomicInteger();
    List<Thread> callers = new ArrayList<>();
    for (int c = 0; c < last.length; c++) {
      int caller = c;
      Thread thread =
          new Thread(
              () -> {
                for (int i = 1; i <= 5000; i++) {
                  int number = i;
                  env.runOrExecute(
                      () -> {
                        all[0]++;
                        if (++last[caller] != number) {
                          misordered.incrementAndGet();
                        }
                      });
                  LockSupport.parkNanos(i % 3);
                }
              });
      thread.start();
      callers.add(thread);
    }
    for (Thread caller : callers) {
      caller.join();
    }
    assertThat(CompletableFuture.supplyAsync(() -> all[0], env).join()).isEqualTo(20_000);
    assertThat(misordered).hasValue(0);
  }
}
