package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BusyPollingTest {
  private BusyPolling polling = new BusyPolling(BusyPolling.LEAST_PROCESSORS);
  private long nowNanos;

  @Test
  void aNodeThatMostlyWorksInShortTurnsPolls() {
    assertThat(pollAfterTurns(150_000, 100_000)).isEqualTo(BusyPolling.LONGEST_NANOS);
  }

  @Test
  void aNodeThatMostlyWaitsSleepsHoweverOftenItIsCalled() {
    assertThat(pollAfterTurns(10_000, 20_000)).isZero();
  }

  @Test
  void aNodeWithFewLongTurnsSleeps() {
    assertThat(pollAfterTurns(3_000_000, 100_000)).isZero();
  }

  @Test
  void pollingEndsWhenTheLoadFalls() {
    assertThat(pollAfterTurns(150_000, 100_000)).isPositive();
    assertThat(pollAfterTurns(100_000, 150_000)).isZero();
  }

  @Test
  void aProcessWithFewProcessorsNeverPolls() {
    polling = new BusyPolling(BusyPolling.LEAST_PROCESSORS - 1);
    assertThat(pollAfterTurns(150_000, 100_000)).isZero();
  }

  private long pollAfterTurns(long workNanos, long waitNanos) {
    for (int turn = 0; turn < 1000; turn++) {
      polling.waited(nowNanos, nowNanos + waitNanos);
      nowNanos += waitNanos + workNanos;
    }
    return polling.nanos();
  }
}
