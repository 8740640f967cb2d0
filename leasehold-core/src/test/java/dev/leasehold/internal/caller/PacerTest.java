package dev.leasehold.internal.caller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** One call is offered every 10 ms. */
class PacerTest {
  private static final long MILLISECOND = 1_000_000;

  private final Pacer<Integer> pacer = new Pacer<>();
  private final Map<Integer, List<Integer>> startsByEnd = new HashMap<>();
  private int millis;
  private int startsInLastSecond;
  private int mostHeld;

  private void run(int seconds, int lagMillis, IntUnaryOperator takes) {
    for (int left = seconds * 100; left > 0; left--, millis += 10) {
      startsInLastSecond = left == 100 ? 0 : startsInLastSecond;
      for (int start : startsByEnd.getOrDefault(millis, List.of())) {
        pacer.ended(start * MILLISECOND, millis * MILLISECOND);
      }
      while (pacer.held() > 0 && pacer.hasRoom()) {
        pacer.removeFirst();
        start(takes.applyAsInt(left));
      }
      if (pacer.admit(left, lagMillis * MILLISECOND, millis * MILLISECOND)) {
        start(takes.applyAsInt(left));
      }
      mostHeld = Math.max(mostHeld, pacer.held());
    }
  }

  private void start(int takesMillis) {
    pacer.started();
    startsInLastSecond++;
    startsByEnd.computeIfAbsent(millis + takesMillis, end -> new ArrayList<>()).add(millis);
  }

  @Test
  void aStarvedProcessStartsFewCallsAndCatchesUpOnceItIsFed() {
    run(5, 300, call -> 500);
    assertThat(startsInLastSecond).isBetween(8, 24);
    run(1, 0, call -> 10);
    assertThat(pacer.held()).isZero();
  }

  @Test
  void callersThatOnlyRetryADeadShardLeaveRoomForOthers() {
    run(8, 0, call -> 3000);
    assertThat(mostHeld).isZero();
  }

  @Test
  void aDeadShardHoldsUpNoCallForTheOther() {
    run(20, 0, call -> call % 2 == 0 ? 3000 : 10);
    assertThat(mostHeld).isZero();
  }

  @Test
  void aStoreThatIsOnlyFarAwayHoldsUpNothing() {
    run(20, 0, call -> 400);
    assertThat(mostHeld).isZero();
  }
}
