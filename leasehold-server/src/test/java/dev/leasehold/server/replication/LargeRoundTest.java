package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.net.LinkFilter;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A leader has proposed a large entry, and the answers to its heartbeats then stay away. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeRoundTest {
  @TempDir Path root;

  @Test
  void itLeadsForLongerThanRaftWouldButNotForEver() throws Exception {
    try (TestGroup group = new TestGroup(root, 3)) {
      NumbersRole role = group.role(group.leader());
      Address leader = Peers.raftAddress(group.leader());
      // The first rounds of a term may count as busy.
      Thread.sleep(2500);
      long beganNanos = System.nanoTime();
      assertThat(role.add(1, 1 << 19).get()).isTrue();

      LinkFilter.set((peer, outgoing) -> !(outgoing && peer.equals(leader)));
      while (role.leading) {
        Thread.sleep(20);
      }

      // A slow machine can only make this longer.
      assertThat(Duration.ofNanos(System.nanoTime() - beganNanos))
          .isGreaterThan(Duration.ofMillis(1500));
    } finally {
      LinkFilter.set(null);
    }
  }
}
