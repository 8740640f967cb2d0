package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.protocol.Timing;
import org.junit.jupiter.api.Test;

/** A role's thread that never comes to a check. */
class RoleWatchTest {
  private long entries;
  private long nanos;
  private final RoleWatch watch = new RoleWatch("shard-0", check -> {}, () -> entries);

  @Test
  void aThreadThatReplaysItsLogIsNotStuckUntilItStops() {
    for (int second = 0; second < 30; second++) {
      entries++;
      passSeconds(1);
      assertThat(watch.isStuck()).isFalse();
    }
    passSeconds(4);
    assertThat(watch.isStuck()).isTrue();
  }

  private void passSeconds(int seconds) {
    for (int i = 0; i < 2 * seconds; i++) {
      nanos += Timing.SECOND_NANOS / 2;
      watch.turn(nanos);
    }
  }
}
