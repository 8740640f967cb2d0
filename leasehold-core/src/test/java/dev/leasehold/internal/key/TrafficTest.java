package dev.leasehold.internal.key;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficTest {
  private static final int CALLS = 20_000;

  private final Random random = new Random(1);

  private record Outcome(int owner, int moves, int forwards) {}

  /**
   * Plays calls from the members that {@code caller} names against one key, first owned by member
   * 1.
   */
  private static Outcome play(int callsPerSecond, IntUnaryOperator caller) {
    Traffic traffic = new Traffic(0, 0);
    int owner = 1;
    int moves = 0;
    int forwards = 0;
    for (int call = 0; call < CALLS; call++) {
      long nowNanos = call * 1_000_000_000L / callsPerSecond;
      int member = caller.applyAsInt(call);
      if (member == owner) {
        traffic.local(1);
        continue;
      }
      forwards++;
      if (traffic.remote(member, nowNanos)) {
        owner = member;
        moves++;
        traffic = new Traffic(traffic.recentCalls(), nowNanos);
      } else {
        traffic.closeWindow(nowNanos, forwards);
      }
    }
    return new Outcome(owner, moves, forwards);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 100_000})
  void aPlayerWhoMovesIsFollowedWithinADozenCalls(int rate) {
    assertThat(play(rate, call -> call < CALLS / 2 ? 1 : 2)).isEqualTo(new Outcome(2, 1, 12));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 100_000})
  void aKeyWithFiftyEqualSharersStays(int rate) {
    assertThat(play(rate, call -> 1 + random.nextInt(50)).moves()).isZero();
  }

  @Test
  void burstsOnAHotKeyDoNotBounceIt() {
    assertThat(play(100_000, call -> 1 + call / 50 % 2).moves()).isLessThanOrEqualTo(3);
    assertThat(play(100_000, call -> 1 + call / 50 % 16).moves()).isLessThanOrEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 5_000})
  void theLargestSharerGetsTheKeyWithoutAMajority(int rate) {
    Outcome outcome = play(rate, call -> random.nextInt(10) < 3 ? 7 : 1 + random.nextInt(50));
    assertThat(outcome.owner()).isEqualTo(7);
    assertThat(outcome.moves()).isEqualTo(1);
  }
}
