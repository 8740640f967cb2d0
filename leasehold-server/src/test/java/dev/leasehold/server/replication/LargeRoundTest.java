package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.util.ThreadId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.net.LinkFilter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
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

  /** An open bug. The wait stands for a leader that has too little CPU to copy the entry soon. */
  @Test
  void itSendsNoHeartbeatWhileItCopiesTheEntryForAFollower() throws Exception {
    CountDownLatch copied = new CountDownLatch(1);
    try (TestGroup group = new TestGroup(root, 3)) {
      Address leader = group.leader();
      List<Address> others = group.addresses.stream().filter(each -> !each.equals(leader)).toList();
      NodeImpl raft = group.part(leader, "raft", NodeImpl.class);
      var replicators = (ReplicatorGroup) Stage.field(NodeImpl.class, "replicatorGroup").get(raft);
      try {
        for (ThreadId each : replicators.listReplicators()) {
          Object options = Stage.field(Replicator.class, "options").get(each.getData());
          SlowDiskTest.delay(options, "logManager", "getEntry", copied::await);
        }
        var unused = group.role(leader).add(1, 1 << 19);

        assertThatCode(() -> group.client.awaitLeader(others, TestGroup.PATIENCE))
            .as("This now holds, so take it off the known issues: nobody else is elected")
            .doesNotThrowAnyException();
      } finally {
        copied.countDown();
      }
    }
  }
}
