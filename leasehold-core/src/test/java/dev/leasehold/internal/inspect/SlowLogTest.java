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

  private void add(long millis, long atSeconds) {
    Spent spent = Spent.NONE.plus(Phase.LOAN, millis * Timing.MILLISECOND_NANOS);
    log.add(
        new SlowNote(0, "t", "k" + millis, "put", "", 0, spent, ""),
        atSeconds * Timing.SECOND_NANOS);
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
  void olderCallsAreLeftOutAndThenForgotten() {
    add(15, 0);
    add(16, 100);

    assertThat(ask(60, 120).slowest()).extracting(SlowNote::key).containsExactly("k16");
    assertThat(ask(300, 120).calls()).isEqualTo(2);
    assertThat(ask(Long.MAX_VALUE / 1000, 500).calls()).isZero();
  }
}
