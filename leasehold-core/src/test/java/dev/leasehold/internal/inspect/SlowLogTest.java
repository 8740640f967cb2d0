package dev.leasehold.internal.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.inspect.InspectMessages.AskSlowCalls;
import dev.leasehold.internal.inspect.InspectMessages.SlowCalls;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.protocol.Timing;
import org.junit.jupiter.api.Test;

class SlowLogTest {
  private final SlowLog log = new SlowLog();
  private int notes;

  private void add(long millis, long atSeconds) {
    Spent spent = Spent.NONE.plus(Phase.LOAN, millis * Timing.MILLISECOND_NANOS);
    long nowNanos = atSeconds * Timing.SECOND_NANOS;
    int weight = log.weightOf(spent.nanos(), nowNanos);
    if (weight > 0) {
      notes++;
      log.add(new SlowNote(0, "t", "k" + millis, "put", "", 0, spent, ""), weight, nowNanos);
    }
  }

  private SlowCalls ask(long seconds, long atSeconds) {
    return log.answer(new AskSlowCalls(seconds * 1000, 200), atSeconds * Timing.SECOND_NANOS);
  }

  @Test
  void aFloodIsCountedInFullAndPushesNoOlderCallOut() {
    add(15, 0);
    for (int millis = 20; millis < 1020; millis++) {
      add(millis, 30);
    }

    SlowCalls answer = ask(60, 40);

    assertThat(answer.calls()).isEqualTo(1001);
    assertThat(answer.microsByPhase().get(Phase.LOAN.ordinal())).isEqualTo(519_515_000);
    assertThat(answer.slowest())
        .extracting(SlowNote::key)
        .hasSize(SlowLog.CALLS_IN_PERIOD + 1)
        .startsWith("k1019", "k1018")
        .endsWith("k15");
  }

  @Test
  void aLargerFloodIsSampledAndItsSlowestCallIsKept() {
    int calls = 10 * SlowLog.CALLS_COUNTED_SINGLY;
    for (int i = 0; i < calls; i++) {
      add(i == calls / 2 ? 900 : 20 + i % 2 * 20, 0);
    }

    SlowCalls answer = ask(60, 5);

    assertThat(notes).isLessThan(calls / 5);
    assertThat(answer.calls()).isBetween(calls - 20L, (long) calls);
    assertThat(answer.microsByPhase().get(Phase.LOAN.ordinal()) / 1000.0 / calls)
        .isBetween(29.5, 30.5);
    assertThat(answer.slowest().get(0).key()).isEqualTo("k900");
  }

  @Test
  void olderCallsAreLeftOutAndThenForgotten() {
    add(15, 0);
    add(16, 100);

    assertThat(ask(60, 120).slowest()).extracting(SlowNote::key).containsExactly("k16");
    assertThat(ask(300, 120).calls()).isEqualTo(2);
    assertThat(ask(Long.MAX_VALUE / 1000, 500).calls()).isZero();
  }
}
