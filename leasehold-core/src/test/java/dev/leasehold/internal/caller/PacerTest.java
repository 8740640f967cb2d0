package dev.leasehold.internal.caller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** One call is offered every 10 ms. */
class PacerTest {
  private static final long MILLISECOND = 1_000_000;

  private static final int TIMEOUT_MILLIS = 3000;

  private final Pacer<Integer> pacer = new Pacer<>();
  private final Map<Integer, List<Integer>> startsByEnd = new HashMap<>();
  private int millis;
  private int startsInLastSecond;
  private int mostHeld;

  private void run(int seconds, int lagMillis, IntUnaryOperator takes) {
    for (int left = seconds * 100; left > 0; left--, millis += 10) {
      startsInLastSecond = left == 100 ? 0 : startsInLastSecond;
      for (int start : startsByEnd.getOrDefault(millis, List.of())) {
        if (millis - start >= TIMEOUT_MILLIS) {
          pacer.failed();
        }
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
    run(6, 300, call -> 500);
    assertThat(startsInLastSecond).isBetween(4, 24);
    run(1, 0, call -> 10);
    assertThat(pacer.held()).isZero();
  }

  @Test
  void aStarvedProcessStartsNoMoreWhileItsCallsTimeOut() {
    run(6, 300, call -> 500);
    run(20, 0, call -> TIMEOUT_MILLIS);
    assertThat(startsInLastSecond).isLessThan(24);
    run(20, 0, call -> 1500);
    assertThat(pacer.held()).isZero();
  }

  @Test
  void aNewJvmThatLagsForThreeSecondsIsLeftAlone() {
    run(3, 800, call -> 900);
    assertThat(mostHeld).isZero();
  }

  @Test
  void overloadKeepsTheQueueShortAndTheServerBusyAndThenEnds() {
    Server server = new Server();
    server.run(6, 100);
    assertThat(server.longestMillis).isLessThan(250);
    assertThat(server.refused).isBetween(79_000, 81_000);
    server.run(2, 15);
    assertThat(server.refused).isZero();
  }

  @Test
  void slowCallsAmongQuickOnesHoldUpNoneOfThousands() {
    for (; millis < 5000; millis++) {
      for (int i = 0; i < 10; i++) {
        assertThat(pacer.admit(millis, 0, millis * MILLISECOND)).isTrue();
        pacer.started();
      }
      pacer.ended(millis * MILLISECOND, millis * MILLISECOND);
      if (millis >= 3000) {
        pacer.ended((millis - 3000) * MILLISECOND, millis * MILLISECOND);
      }
    }
  }

  @Test
  void refusalsAmongSlowAnswersDoNotHideAStandingQueue() {
    for (; millis < 2000; millis++) {
      for (int i = 0; i < 10; i++) {
        pacer.started();
      }
      pacer.makeRoom(millis * MILLISECOND);
      if (millis >= 400) {
        pacer.ended((millis - 400) * MILLISECOND, millis * MILLISECOND);
      }
    }
    assertThat(pacer.hasRoom()).isFalse();
  }

  /** Answers 20 calls a millisecond, in order, and measures the last second. */
  private final class Server {
    private record Call(int madeMillis, int startedMillis) {}

    private final Queue<Call> queue = new ArrayDeque<>();
    private int refused;
    private int longestMillis;

    void run(int seconds, int offeredPerMilli) {
      for (int left = seconds * 1000; left > 0; left--, millis++) {
        if (left == 1000) {
          refused = 0;
          longestMillis = 0;
        }
        for (int i = 0; i < offeredPerMilli; i++) {
          if (pacer.isFull()) {
            refused++;
          } else if (pacer.admit(millis, 0, millis * MILLISECOND)) {
            start(millis);
          }
        }
        for (int i = 0; i < 20 && !queue.isEmpty(); i++) {
          Call call = queue.remove();
          longestMillis = Math.max(longestMillis, millis - call.madeMillis);
          pacer.ended(call.startedMillis * MILLISECOND, millis * MILLISECOND);
        }
        while (pacer.held() > 0 && pacer.hasRoom()) {
          start(pacer.first());
          pacer.removeFirst();
        }
      }
    }

    private void start(int madeMillis) {
      pacer.started();
      queue.add(new Call(madeMillis, millis));
    }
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
