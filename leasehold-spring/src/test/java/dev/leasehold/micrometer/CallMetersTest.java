package dev.leasehold.micrometer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.Table;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.testkit.EmbeddedCluster;
import dev.leasehold.testkit.Fault;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CallMetersTest {
  private static final Command<Long, Long, Long> SHARE =
      new Command<>(
          "share",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cell, ways) -> {
            if (ways < 0) {
              throw new RefusedException("nobody to share with");
            }
            cell.set(100 / ways);
            return ways;
          });

  private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Leasehold member =
      cluster.member(builder -> builder.register(SHARE).timeout(Duration.ofSeconds(30)));
  private final Table<Long> gold = member.table("gold", Codecs.int64());
  private final MeterRegistry registry = new SimpleMeterRegistry();

  @BeforeEach
  void bind() {
    new LeaseholdMetrics(member).bindTo(registry);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  @SuppressWarnings("try") // The fault lasts for its block.
  void eachOutcomeIsCountedUnderItsTableAndProcedure() {
    RequestId id = RequestId.parse("order@" + Instant.now());
    gold.apply("ada", SHARE, 2L, id);
    assertThatThrownBy(() -> gold.apply("ada", SHARE, 4L, id))
        .isInstanceOf(RequestIdReusedException.class);
    assertThatThrownBy(() -> gold.apply("ada", SHARE, -1L)).isInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> gold.apply("ada", SHARE, 0L))
        .isInstanceOf(UpdateFailedException.class);
    gold.prefer("ada");
    try (Fault loss = cluster.loseRepliesTo(member)) {
      assertThatThrownBy(() -> gold.withTimeout(Duration.ofSeconds(1)).apply("ada", SHARE, 5L))
          .isInstanceOf(OutcomeUnknownException.class);
    }
    member.close();
    assertThatThrownBy(() -> gold.apply("ada", SHARE, 2L)).isInstanceOf(NotAppliedException.class);

    String[] tags = {"table", "gold", "call", "apply", "procedure", "share"};
    assertThat(
            registry.get("leasehold.outcomes").tags(tags).counters().stream()
                .collect(Collectors.toMap(c -> c.getId().getTag("outcome"), Counter::count)))
        .isEqualTo(
            Map.of(
                "ok", 1.0,
                "repeated", 1.0,
                "refused", 1.0,
                "failed", 1.0,
                "unknown", 1.0,
                "not_applied", 1.0));
    Timer latency = registry.get("leasehold.calls").tags(tags).timer();
    assertThat(latency.count()).isEqualTo(6);
    assertThat(latency.takeSnapshot().histogramCounts()).isNotEmpty();
  }

  @Test
  void tablesPastTheLimitShareOneHistogram() {
    for (int i = 0; i < CallMeters.MOST_KINDS + 20; i++) {
      member.table("match-" + i, Codecs.int64()).put("score", 1L);
    }
    member.table("match-0", Codecs.int64()).put("score", 2L);

    assertThat(registry.get("leasehold.calls").timers()).hasSize(CallMeters.MOST_KINDS + 1);
    // One place is taken from the start.
    assertThat(calls(registry, CallMeters.OTHER)).isEqualTo(21);
    assertThat(calls(registry, "match-0")).isEqualTo(2);
  }

  @Test
  void theTimeOfSlowCallsIsAddedUpByPhase() {
    gold.update(
        "ada",
        value -> {
          for (long end = System.nanoTime() + 50_000_000; System.nanoTime() < end; ) {
            LockSupport.parkNanos(end - System.nanoTime());
          }
          return 1L;
        });

    assertThat(registry.get("leasehold.slow.seconds").tag("phase", "function").counter().count())
        .isGreaterThan(0.049);
  }

  @Test
  void eachRegistryCountsACallOnceHoweverOftenItIsBound() {
    MeterRegistry second = new SimpleMeterRegistry();
    new LeaseholdMetrics(member).bindTo(second);
    new LeaseholdMetrics(member.failFast()).bindTo(registry);

    gold.put("ada", 1L);

    assertThat(calls(registry, "gold")).isEqualTo(1);
    assertThat(calls(second, "gold")).isEqualTo(1);
  }

  private static long calls(MeterRegistry registry, String table) {
    return registry.get("leasehold.calls").tags("table", table, "call", "put").timer().count();
  }
}
