package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.sim.game.TimerRules;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One key has thousands of timers that are due together, and a commit takes 50 ms. */
class TimerBacklogTest extends Stage {
  private static final int BACKLOG = 8000;
  private static final List<String> OTHERS = IntStream.range(0, 40).mapToObj(i -> "k" + i).toList();

  @Override
  boolean isRoomy() {
    return true;
  }

  @Test
  void otherKeysTimersPassItAndEachOfItsOwnRunsOnce() {
    cluster.services.forEach(service -> TimerRules.open(service.leasehold()));
    long dueNanos = world.now() + 20 * SECOND;
    for (int round = 0; round < BACKLOG / 40; round++) {
      List<CompletableFuture<?>> calls = new ArrayList<>();
      for (int i = 0; i < 40; i++) {
        calls.add(set("busy", "n" + round + "-" + i, dueNanos));
      }
      calls.add(table().delete("busy"));
      calls.forEach(call -> finished(call).join());
    }
    OTHERS.forEach(key -> finished(set(key, "n", dueNanos + 100 * MILLISECOND)).join());
    world.runFor(dueNanos - world.now());
    cluster.slowStore(50 * MILLISECOND, 60 * SECOND);

    world.runFor(1200 * MILLISECOND);

    assertThat(OTHERS.stream().map(table()::get).toList())
        .allMatch(log -> finished(log).join().endsWith("ran:p"));
    assertThat(runsOfBusy()).isLessThan(BACKLOG / 2);
    world.runFor(20 * SECOND);
    assertThat(runsOfBusy()).isEqualTo(BACKLOG);
  }

  private int runsOfBusy() {
    return finished(table().get("busy")).join().split(" ", -1).length;
  }

  private CompletableFuture<Void> set(String key, String name, long dueNanos) {
    long millis = (dueNanos - world.now()) / MILLISECOND;
    return table().apply(key, cluster.timerRules.one, "set:p:" + name + ":" + millis);
  }

  private AsyncTable<String> table() {
    return TimerRules.open(a.leasehold()).async();
  }
}
