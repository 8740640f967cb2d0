package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskWatchTest {
  private long write;
  private final DiskWatch watch = new DiskWatch(() -> write);

  private void spend(long number, long millis) {
    write = number;
    for (long spent = 0; spent < millis; spent += DiskWatch.CHECK_MILLIS) {
      watch.check();
    }
  }

  @Test
  void anIdleDiskAndOneThatIsAlwaysBusyAreSound() {
    spend(0, 60_000);
    assertThat(watch.stalls()).isFalse();
    for (int number = 1; number < 60; number++) {
      spend(number, 1000);
      assertThat(watch.stalls()).isFalse();
    }
  }

  @Test
  void aRunOfStallsShowsWithoutAGapAndThenEnds() {
    spend(1, 3000);
    spend(2, 1000);
    assertThat(watch.stalls()).isTrue();
    assertThat(watch.hangs()).isFalse();
    spend(2, 10_000);
    assertThat(watch.hangs()).isTrue();
    spend(0, 5000);
    assertThat(watch.stalls()).isFalse();
    assertThat(watch.hangs()).isFalse();
  }
}
