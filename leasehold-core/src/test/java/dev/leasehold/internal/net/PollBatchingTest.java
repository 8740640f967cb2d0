package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import org.junit.jupiter.api.Test;

class PollBatchingTest {
  private static final long TURN_NANOS = 10_000;

  private final PollBatching rests = new PollBatching();
  private long nowNanos;

  @Test
  void manySendersMakeANodeRestOutTheGap() {
    assertThat(restAfterTurns(120_000, 1, 16)).isEqualTo(PollBatching.GAP_NANOS - TURN_NANOS);
  }

  @Test
  void moreSendersShortenTheGap() {
    assertThat(restAfterTurns(50_000, 1, 16))
        .isEqualTo(PollBatching.SHORTEST_GAP_NANOS - TURN_NANOS);
  }

  @Test
  void oneSenderIsNeverKeptWaitingHoweverMuchItSends() {
    assertThat(restAfterTurns(50_000, 100, 1)).isZero();
  }

  @Test
  void restingEndsWhenItGathersTooLittle() {
    assertThat(restAfterTurns(PollBatching.GAP_NANOS, 8, 16)).isPositive();
    assertThat(restAfterTurns(PollBatching.GAP_NANOS, 2, 16)).isZero();
  }

  private long restAfterTurns(long apartNanos, int messagesEach, int senders) {
    long restNanos = 0;
    for (int turn = 0, message = 0; turn < 1000; turn++) {
      nowNanos += apartNanos;
      rests.turnBegins(nowNanos);
      for (int i = 0; i < messagesEach; i++) {
        rests.heard(new Address("127.0.0.1", message++ % senders));
      }
      restNanos = rests.restNanos(nowNanos + TURN_NANOS);
    }
    return restNanos;
  }
}
