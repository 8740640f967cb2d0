package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import org.junit.jupiter.api.Test;

class InstallsTest {
  private final Installs installs = new Installs();

  private boolean begins(long call, long term, long index) {
    return installs.begin(
        call,
        InstallSnapshotRequest.newBuilder()
            .setGroupId("shard-0")
            .setServerId("a:7000")
            .setPeerId("b:7000")
            .setTerm(term)
            .setMeta(SnapshotMeta.newBuilder().setLastIncludedIndex(index).setLastIncludedTerm(1))
            .setUri("remote://a:7000/" + call)
            .build());
  }

  @Test
  void aSecondCallForTheSameSnapshotWaitsUntilTheFirstIsAnswered() {
    assertThat(begins(1, 3, 9)).isTrue();
    assertThat(begins(1, 3, 9)).isFalse();
    assertThat(begins(2, 3, 9)).isFalse();

    installs.answered(1);
    assertThat(begins(2, 3, 9)).isTrue();
  }

  @Test
  void aNewerSnapshotOrLeaderDoesNotWait() {
    assertThat(begins(1, 3, 9)).isTrue();
    assertThat(begins(2, 3, 12)).isTrue();
    assertThat(begins(3, 4, 9)).isTrue();
  }
}
