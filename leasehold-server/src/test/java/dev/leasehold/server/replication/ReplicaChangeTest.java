package dev.leasehold.server.replication;

import static dev.leasehold.server.inspect.TestCluster.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReplicaChangeTest {
  /** Only an entry is sure to show JRaft that a new replica has caught up. */
  @Test
  void anIdleLeaderAppendsAnEntryAfterEachOrderToChangeItsReplicas(@TempDir Path root)
      throws Exception {
    try (TestGroup group = new TestGroup(root, 3)) {
      Address leader = group.leader();
      for (int order = 0; order < 5; order++) {
        long before = group.client.awaitCaughtUp(leader, Duration.ofMinutes(1)).appliedIndex();
        group.client.setReplicas(group.addresses, Duration.ofMinutes(1));
        until(
            () ->
                group.client.status(leader).filter(now -> now.appliedIndex() > before).isPresent());
      }
      assertThat(group.failures).isEmpty();
    }
  }
}
