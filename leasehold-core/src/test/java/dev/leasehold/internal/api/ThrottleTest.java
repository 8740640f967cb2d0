package dev.leasehold.internal.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  private static final long MILLISECOND = 1_000_000;

  private final Throttle throttle = new Throttle();
  private final Queue<Long> queue = new ArrayDeque<>();
  private long nowNanos;
  private int refused;
  private long longestNanos;

  /** Offers calls to a server that takes them in order, and measures the last second. */
  private void run(int seconds, int offeredPerMilli, int servedPerMilli) {
    for (int left = seconds * 1000; left > 0; left--, nowNanos += MILLISECOND) {
      if (left == 1000) {
        refused = 0;
        longestNanos = 0;
      }
      for (int i = 0; i < offeredPerMilli; i++) {
        if (throttle.admit()) {
          queue.add(nowNanos);
        } else {
          refused++;
        }
      }
      for (int i = 0; i < servedPerMilli && !queue.isEmpty(); i++) {
        long tookNanos = nowNanos - queue.remove();
        longestNanos = Math.max(longestNanos, tookNanos);
        throttle.ended(tookNanos, nowNanos);
      }
    }
  }

  @Test
  void overloadKeepsTheQueueShortAndTheServerBusyAndThenEnds() {
    run(6, 100, 20);
    assertThat(longestNanos).isLessThan(250 * MILLISECOND);
    assertThat(refused).isBetween(79_000, 81_000);
    run(2, 15, 20);
    assertThat(refused).isZero();
  }

  @Test
  void slowCallsAmongQuickOnesTurnNobodyAway() {
    for (int i = 0; i < 5000; i++) {
      assertThat(throttle.admit()).isTrue();
    }
    for (int i = 0; i < 2000; i++, nowNanos += MILLISECOND) {
      assertThat(throttle.admit()).isTrue();
      throttle.ended(i % 2 == 0 ? MILLISECOND : 3000 * MILLISECOND, nowNanos);
    }
  }
}
