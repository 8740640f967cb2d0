package dev.leasehold.server.replication;

import static dev.leasehold.server.inspect.TestCluster.until;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.NodeImpl;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.TestPorts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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

  /** JRaft calls a new replica before it listens for the answers. Here they have all come. */
  @Test
  void aReplicaThatCatchesUpBeforeItsIdleLeaderListensStillJoins(@TempDir Path root)
      throws Exception {
    try (TestGroup group = new TestGroup(root, 3)) {
      group.add(1, 8);
      NodeImpl leader = group.part(group.leader(), "raft", NodeImpl.class);
      Address going = group.followers().get(0);
      Address successor = TestPorts.servers(1).get(0);
      group.addresses.set(group.addresses.indexOf(going), successor);
      group.start(successor);
      ((ReplicatorGroup) Stage.field(NodeImpl.class, "replicatorGroup").get(leader))
          .addReplicator(Peers.configuration(List.of(successor)).getPeers().get(0));
      until(() -> !group.role(successor).numbers().join().isEmpty() || !leader.isLeader());

      group.client.setReplicas(group.addresses, Duration.ofSeconds(50));

      group.kill(going);
      group.assertAllHold(List.of(1L));
    }
  }
}
