package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.leasehold.internal.actor.Address;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FollowerLagTest {
  private static final long LATE = FollowerLag.FAR_NANOS + 1;

  private final List<Boolean> changes = new ArrayList<>();
  private final FollowerLag lag = new FollowerLag(changes::add);

  @Test
  void oneThatIsAlwaysAFewEntriesBehindIsNear() {
    for (long index = 10; index < 1000; index++) {
      lag.heard(index, index - 5, index * LATE / 10);
    }
    assertThat(changes).isEmpty();
  }

  @Test
  void itIsNotNearForHavingWhatTheLeaderHadLongAgo() {
    lag.heard(100, 0, 0);
    lag.heard(200, 0, LATE);
    lag.heard(300, 100, 2 * LATE);
    assertThat(changes).containsExactly(true);

    lag.heard(310, 300, 2 * LATE + 1);
    assertThat(changes).containsExactly(true, false);
  }

  @Test
  void aRefilledOneNeedsTheLogUntilItHasComeToItsEnd() {
    Address follower = new Address("a", 1);
    FollowerLogs logs = new FollowerLogs();
    AppendEntriesRequest.Builder request =
        AppendEntriesRequest.newBuilder()
            .setGroupId("")
            .setServerId("")
            .setPeerId("")
            .setTerm(1)
            .setPrevLogTerm(1)
            .setCommittedIndex(100);
    logs.copies(follower);

    logs.accepted(follower, request.setPrevLogIndex(99).build());
    assertThat(logs.isRefilling(follower)).isTrue();
    logs.accepted(follower, request.setPrevLogIndex(100).build());
    assertThat(logs.isRefilling(follower)).isFalse();
  }

  @Test
  @Timeout(120)
  void aFollowerThatFallsFarBehindIsNotReadyUntilItIsNearAgain(@TempDir Path root)
      throws Exception {
    try (TestGroup group = new TestGroup(root, 3)) {
      Address slow = group.followers().get(0);
      RoleHost<?> host = group.part(slow, "host", RoleHost.class);
      group.role(slow).bytesPerSecond = 1000;
      long number = 0;
      while (isReady(host)) {
        group.add(++number, 1000);
        Thread.sleep(100);
      }
      assertThat(CompletableFuture.supplyAsync(host::status, host.env).join().state())
          .isEqualTo(ReplicaStatus.State.CATCHING_UP);

      group.role(slow).bytesPerSecond = Role.ANY_RATE;
      while (!isReady(host)) {
        Thread.sleep(10);
      }
      group.assertAllHold(LongStream.rangeClosed(1, number).boxed().toList());
    }
  }

  private static boolean isReady(RoleHost<?> host) {
    return CompletableFuture.supplyAsync(() -> host.vitals(false).ready(), host.env).join();
  }
}
