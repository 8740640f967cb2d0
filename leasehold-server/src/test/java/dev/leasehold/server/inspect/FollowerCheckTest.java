package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.replication.ReplicaStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FollowerCheckTest {
  private static final Address BUSY = new Address("busy", 1);
  private static final Address STUCK = new Address("stuck", 1);

  private int asked;

  @Test
  void onlyAFollowerThatStaysBehindIsNamed() {
    assertThat(FollowerCheck.lagging(this::statuses, Map.of(BUSY, 1000L, STUCK, 1000L)))
        .containsExactly(STUCK);
  }

  private List<ReplicaStatus> statuses(List<Address> followers) {
    long busyIndex = 500L * ++asked;
    return followers.stream()
        .map(
            each ->
                new ReplicaStatus(
                    "shard-0",
                    each,
                    ReplicaStatus.State.FOLLOWER,
                    2,
                    each.equals(BUSY) ? busyIndex : 500,
                    List.of()))
        .toList();
  }
}
