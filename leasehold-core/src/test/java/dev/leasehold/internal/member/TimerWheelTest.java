package dev.leasehold.internal.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.protocol.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimerWheelTest {
  private static final long MILLISECOND = Timing.MILLISECOND_NANOS;

  /** Gaps reach from a microsecond to minutes, so the wheel is often many turns behind. */
  @Test
  void everyTimerRunsOnceNeverEarlyAndWithinATickOfItsTime() {
    SplittableRandom random = new SplittableRandom(1);
    long[] nowNanos = {0};
    TimerWheel wheel = new TimerWheel();
    Map<Timer, Long> due = new HashMap<>();
    List<Timer> timers = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      timers.add(
          new Timer() {
            @Override
            protected void due(long nanos) {
              assertThat(due.remove(this)).isBetween(nanos - TimerWheel.TICK_NANOS, nanos);
            }
          });
    }
    for (int step = 0; step < 200_000; step++) {
      Timer timer = timers.get(random.nextInt(timers.size()));
      if (random.nextInt(4) == 0) {
        wheel.cancel(timer);
        due.remove(timer);
      } else {
        due.put(timer, nowNanos[0] + gap(random));
        wheel.set(timer, due.get(timer));
      }
      long untilNanos = nowNanos[0] + gap(random);
      while (wheel.nextNanos() <= untilNanos) {
        nowNanos[0] = Math.max(nowNanos[0], wheel.nextNanos());
        wheel.run(nowNanos[0]);
      }
      nowNanos[0] = untilNanos;
      assertThat(due.values()).allMatch(nanos -> nanos > untilNanos - TimerWheel.TICK_NANOS);
    }
  }

  private static long gap(SplittableRandom random) {
    return random.nextLong(1L << random.nextInt(10, 37));
  }

  @Test
  void aCancelledTimerAsksForNoTurn() {
    TimerWheel wheel = new TimerWheel();
    Timer timer = Timer.of(unused -> {});
    wheel.set(timer, 40 * MILLISECOND);
    wheel.setBy(timer, 90 * MILLISECOND);
    assertThat(wheel.nextNanos()).isBetween(40 * MILLISECOND, 43 * MILLISECOND);

    wheel.cancel(timer);

    assertThat(wheel.nextNanos()).isEqualTo(Long.MAX_VALUE);
  }
}
