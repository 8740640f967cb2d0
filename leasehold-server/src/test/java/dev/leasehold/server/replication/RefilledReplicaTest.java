package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RefilledReplicaTest {
  /** Only some refills meet the moment at which JRaft has the snapshot, but not yet its list. */
  @Test
  void aReplicaThatCatchesUpByASnapshotAloneKnowsItsPeers(@TempDir Path root) throws Exception {
    try (TestGroup group = new TestGroup(root, 3)) {
      // The log is kept back to the snapshot before the last.
      for (int number = 0; number < 3; number++) {
        group.add(number, 16);
        group.snapshot(group.leader());
      }
      for (int refill = 0; refill < 8; refill++) {
        Address follower = group.followers().get(0);
        group.kill(follower);
        group.wipe(follower);
        group.start(follower);

        assertThat(group.client.awaitCaughtUp(follower, TestGroup.PATIENCE).replicas())
            .containsExactlyInAnyOrderElementsOf(group.addresses);
      }
    }
  }
}
