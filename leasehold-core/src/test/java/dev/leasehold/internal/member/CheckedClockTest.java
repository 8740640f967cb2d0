package dev.leasehold.internal.member;

import static dev.leasehold.internal.protocol.Timing.MILLISECOND_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Clock;
import org.junit.jupiter.api.Test;

class CheckedClockTest implements Clock {
  private final CheckedClock checked = new CheckedClock(this);
  private long millis = 1_000_000;

  @Override
  public long nanos() {
    return millis * MILLISECOND_NANOS;
  }

  @Override
  public long wallMillis() {
    return millis;
  }

  @Test
  void aTimeThatLayUnreadThroughAPauseDoesNotSetTheClockBack() {
    checked.told(millis, millis, MILLISECOND_NANOS);
    long answeredMillis = millis + 500;
    millis = answeredMillis + 2200;

    checked.told(answeredMillis, answeredMillis, 2200 * MILLISECOND_NANOS);

    assertThat(checked.expiryMillis()).isEqualTo(millis);
  }

  @Test
  void aFirstTimeChecksAFastClockHoweverLongItWasWaitedFor() {
    long rightMillis = millis - 100_000;

    checked.told(rightMillis, rightMillis, 60_000 * MILLISECOND_NANOS);

    assertThat(checked.expiryMillis()).isBetween(rightMillis, rightMillis + 510);
  }
}
