package dev.leasehold.api;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Leasehold;
import dev.leasehold.testkit.Fault;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A member that closes finishes what it had begun, and waits for nothing else. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClosingTest extends ClusterTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  private final Map<String, Long> purses =
      IntStream.range(0, 500).boxed().collect(toMap(i -> "p" + i, i -> (long) i));

  @Test
  void everyRoundOfAPutAllIsFinished() {
    CompletableFuture<Void> saved = a.banks().withTimeout(LONG).async().putAll(purses);
    a.leasehold().close();

    assertThat(saved).succeedsWithin(LONG);
    assertThat(b.banks().withTimeout(LONG).getAll(purses.keySet())).isEqualTo(purses);
  }

  @Test
  void everyRoundOfAGetAllIsFinished() {
    b.banks().putAll(purses);
    Game narrow = Game.of(cluster.member(builder -> builder.maxInFlight(8).timeout(LONG)));
    CompletableFuture<Map<String, Long>> read = narrow.banks().async().getAll(purses.keySet());
    narrow.leasehold().close();

    assertThat(read).succeedsWithin(LONG).isEqualTo(purses);
  }

  @Test
  void aPutAllThatBeginsAfterwardsIsRefused() {
    a.leasehold().close();

    assertThat(a.banks().async().putAll(purses)).failsWithin(LONG);
    assertThat(b.banks().get("p0")).isNull();
  }

  @Test
  void aCallKeepsItsOwnTimeout() {
    Game hasty = Game.of(cluster.member(builder -> builder.timeout(Duration.ofMillis(100))));
    Fault fault = cluster.loseRepliesTo(hasty.leasehold());
    CompletableFuture<Void> saved = hasty.banks().withTimeout(LONG).async().put("ada", 5L);
    CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS).execute(fault::close);
    hasty.leasehold().close();

    assertThat(saved).succeedsWithin(LONG);
  }

  @Test
  void aKilledMemberHasNothingToWaitFor() {
    Leasehold patient = cluster.member(builder -> builder.timeout(Duration.ofMinutes(5)));
    cluster.kill(patient);

    assertThat(CompletableFuture.runAsync(patient::close)).succeedsWithin(LONG);
  }
}
