package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Timing;
import org.junit.jupiter.api.Test;

class TurnDelayTest {
  private static final long MS = Timing.MILLISECOND_NANOS;
  private static final long NO_TIMER = Long.MAX_VALUE;

  private final TurnDelay delay = new TurnDelay();

  @Test
  void aBusyThreadsMessagesWaitForTheLastTurnAndThisOne() {
    delay.turnBegins(0, NO_TIMER, 10 * MS);
    delay.turnBegins(110 * MS, NO_TIMER, 110 * MS);

    assertThat(delay.nanos(140 * MS)).isEqualTo(130 * MS);
  }

  @Test
  void aMessageThatWakesItHasWaitedForNoEarlierTurn() {
    delay.turnBegins(0, NO_TIMER, 10 * MS);
    delay.turnBegins(110 * MS, NO_TIMER, 500 * MS);

    assertThat(delay.nanos(500 * MS)).isZero();
  }

  @Test
  void onePauseIsNoQueueButLateWakeUpsAre() {
    delay.turnBegins(0, MS, 6000 * MS);
    assertThat(delay.nanos(6000 * MS)).isLessThan(Tuning.QUEUE_NANOS);

    long now = 6000 * MS;
    for (int i = 0; i < 50; i++, now += 201 * MS) {
      delay.turnBegins(now, now + MS, now + 201 * MS);
    }
    assertThat(delay.nanos(now)).isBetween(190 * MS, 200 * MS);
  }
}
