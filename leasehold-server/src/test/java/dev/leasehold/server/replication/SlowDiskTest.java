package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.core.NodeImpl;
import dev.leasehold.Security;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.TestPorts;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Replicas that are slow to store a vote, the log or their state. */
@Tag("long")
class SlowDiskTest {
  /** Longer than a round of votes is open. */
  private static final long SYNC_MILLIS = 700;

  @TempDir Path root;

  @Test
  void twoSlowFollowersElectOneOfThem() throws Exception {
    try (TestGroup group = new TestGroup(root, 3)) {
      group.add(1, 8);
      Address leader = group.leader();
      for (Address replica : group.addresses) {
        slowDownVotes(group, replica);
      }

      group.kill(leader);

      group.add(2, 8);
      group.assertAllHold(List.of(1L, 2L));
    }
  }

  @Test
  void quickVotersWaitForTheSlowOnesThatTheirCandidateNeeds() throws Exception {
    try (TestGroup group = new TestGroup(root, 5)) {
      group.add(1, 8);
      Address leader = group.leader();
      List<Address> others = group.addresses.stream().filter(each -> !each.equals(leader)).toList();
      slowDownVotes(group, others.get(0));
      slowDownVotes(group, others.get(1));

      group.kill(leader);

      group.add(2, 8);
      group.assertAllHold(List.of(1L, 2L));
    }
  }

  @Test
  void newReplicasJoinNoQuorumUntilTheyHaveStoredTheLog() throws Exception {
    CountDownLatch copying = new CountDownLatch(3);
    CountDownLatch mayStore = new CountDownLatch(1);
    List<Address> six = TestPorts.servers(6);
    try (TestGroup group = new TestGroup(root, new ArrayList<>(six.subList(0, 3)));
        ReplicaClient operator = new ReplicaClient("test", Security.loopbackOnly())) {
      group.add(1, 8);
      group.addresses.addAll(six.subList(3, 6));
      for (Address added : six.subList(3, 6)) {
        group.start(added);
        Object log =
            Stage.field(NodeImpl.class, "logManager")
                .get(group.part(added, "raft", NodeImpl.class));
        delay(
            log,
            "logStorage",
            "appendEntries",
            () -> {
              copying.countDown();
              mayStore.await();
            });
      }
      FutureTask<Boolean> growth =
          new FutureTask<>(
              () -> {
                operator.setReplicas(six, TestGroup.PATIENCE.multipliedBy(2));
                return true;
              });
      try {
        new Thread(growth).start();
        assertThat(copying.await(1, TimeUnit.MINUTES)).isTrue();

        group.add(2, 8);
        group.add(3, 8);
      } finally {
        mayStore.countDown();
      }

      growth.get();
      group.assertAllHold(List.of(1L, 2L, 3L));
    }
  }

  @Test
  @Timeout(120)
  void aStalledLeaderGivesWayToTheFollowerThatIsNot() throws Exception {
    try (TestGroup group = new TestGroup(root, 3)) {
      group.add(1, 8);
      Address sound = group.followers().get(0);
      List<Address> stalled = group.addresses.stream().filter(each -> !each.equals(sound)).toList();

      stalled.forEach(replica -> group.role(replica).stalled = true);

      while (!group.leader().equals(sound)) {
        Thread.sleep(10);
      }
      while (!group.client.statuses(stalled).stream()
          .map(ReplicaStatus::state)
          .toList()
          .equals(List.of(ReplicaStatus.State.CATCHING_UP, ReplicaStatus.State.CATCHING_UP))) {
        Thread.sleep(10);
      }
      group.add(2, 8);
      stalled.forEach(replica -> group.role(replica).stalled = false);
      group.assertAllHold(List.of(1L, 2L));
    }
  }

  private static void slowDownVotes(TestGroup group, Address replica) throws Exception {
    NodeImpl raft = group.part(replica, "raft", NodeImpl.class);
    delay(raft, "metaStorage", "set", () -> Thread.sleep(SYNC_MILLIS));
  }

  /** Has JRaft wait before it calls those methods of a storage whose names start so. */
  static void delay(Object owner, String storage, String methods, Executable wait)
      throws Exception {
    Field field = Stage.field(owner.getClass(), storage);
    Object real = field.get(owner);
    field.set(
        owner,
        Proxy.newProxyInstance(
            SlowDiskTest.class.getClassLoader(),
            new Class<?>[] {field.getType()},
            (proxy, method, arguments) -> {
              if (method.getName().startsWith(methods)) {
                wait.execute();
              }
              return method.invoke(real, arguments);
            }));
  }
}
