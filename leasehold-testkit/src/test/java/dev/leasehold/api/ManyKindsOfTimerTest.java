package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyKindsOfTimerTest {
  private static final int KINDS = 40;

  private static final List<Command<Long, Void, Void>> JOBS =
      IntStream.range(0, KINDS).mapToObj(kind -> job("job" + kind)).toList();

  private static final Command<Long, Void, Void> BEGIN =
      new Command<>(
          "begin",
          1,
          Codecs.none(),
          Codecs.none(),
          (cell, none) -> {
            cell.set(0L);
            JOBS.forEach(job -> cell.schedule(job.name(), cell.now().plusSeconds(3600), job, null));
            return null;
          });

  @Test
  void allRunAtAnOnlyMemberThatOpensTheirTableAfterTheyFellDue() throws InterruptedException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      try (Leasehold first = service(cluster)) {
        first.table("done", Codecs.int64()).apply("ada", BEGIN, null);
      }
      cluster.advanceTime(Duration.ofHours(2));
      // The coordinator forgets the first member's offer.
      Thread.sleep(3000);
      Leasehold next = service(cluster);
      // It becomes the runner, and asks who can run each kind.
      Thread.sleep(3000);
      Table<Long> done = next.table("done", Codecs.int64());

      do {
        cluster.awaitTimers();
      } while (!next.timers().failing(null, 1).items().isEmpty());

      assertThat(done.get("ada")).isEqualTo(KINDS);
    }
  }

  private static Leasehold service(EmbeddedCluster cluster) {
    return cluster.member(
        builder -> {
          builder.register(BEGIN).timeout(Duration.ofSeconds(30));
          JOBS.forEach(builder::register);
        });
  }

  private static Command<Long, Void, Void> job(String name) {
    return new Command<>(
        name,
        1,
        Codecs.none(),
        Codecs.none(),
        (cell, none) -> {
          cell.set(cell.get() + 1);
          return null;
        });
  }
}
