package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.fence.FenceMessages.Fence;
import dev.leasehold.server.fence.Generation;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.server.store.SpanMessages.Prepare;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardFenceTest {
  private static final Key KEY = new Key("bank", "north");
  private static final Fence SECOND = new Fence(2, 77);
  private static final long OLD = 1L << 50;
  private static final long NEW = new Generation(2).firstEpoch();

  private final TestShards cluster = new TestShards(1);
  private final ShardState state = emptyState();

  @Test
  void noClaimOrCommitOfAnEarlierGenerationLands() {
    apply(new ClaimKey(KEY, OLD));
    apply(SECOND);

    assertThat(apply(new CommitWrites(commit(OLD)))).isFalse();
    assertThat(apply(new Prepare(new Attempt(0, 1, 1), commit(OLD)))).isFalse();
    assertThat(apply(new ClaimKey(KEY, OLD + 1))).isFalse();
    assertThat(apply(new ClaimKey(new Key("bank", "unused"), OLD))).isFalse();
    assertThat(apply(new ClaimKey(KEY, NEW))).isTrue();
    assertThat(apply(new CommitWrites(commit(NEW)))).isTrue();
  }

  @Test
  void aBarredClaimerGetsNoRowAndNoEpochToClimbOver() {
    apply(new ClaimKey(KEY, OLD));
    apply(SECOND);
    assertThat(state.rows.claimed(new ClaimKey(KEY, OLD), 0).row()).isNull();

    apply(new ClaimKey(KEY, NEW));
    assertThat(state.rows.claimed(new ClaimKey(KEY, OLD), 0).epoch()).isEqualTo(OLD);
  }

  @Test
  void theResendOfACommitThatLandedBeforeTheFenceIsStillAccepted() {
    apply(new ClaimKey(KEY, OLD));
    apply(new CommitWrites(commit(OLD)));
    apply(SECOND);
    assertThat(apply(new CommitWrites(commit(OLD)))).isTrue();
  }

  @Test
  void aTransactionThatWasPreparedBeforeTheFenceIsFinishedWhole() {
    Attempt attempt = new Attempt(0, 1, 1);
    apply(new ClaimKey(KEY, OLD));
    apply(new Prepare(attempt, commit(OLD)));
    apply(SECOND);
    apply(new Finish(attempt, true));
    assertThat(state.rows.read(KEY).row().version()).isOne();
  }

  @Test
  void onlyAStrictlyHigherGenerationReplacesAFence() {
    List.of(SECOND, new Fence(2, 78), new Fence(1, 79)).forEach(this::apply);
    assertThat(state.describeFence().fence()).isEqualTo(SECOND);
  }

  @Test
  void theNextGenerationIsAboveEveryClaim() {
    apply(SECOND);
    assertThat(state.describeFence().blank()).as("it may still load a backup").isTrue();
    apply(new ClaimKey(KEY, new Generation(5).firstEpoch()));
    assertThat(state.describeFence().highest()).isEqualTo(5);
  }

  @Test
  void keysThatMoveBringTheirFence() {
    ShardState target = emptyState();
    target.apply(1, new Fence(1, 76));
    apply(SECOND);
    target.cargo.adopt(state.cargo.floors(), target.holdings.map());
    assertThat(target.describeFence().fence()).isEqualTo(SECOND);
  }

  @Test
  void aSummaryEndsWithItsFence() {
    String unfenced = "02" + "00".repeat(46) + "01" + "00".repeat(3);
    byte[] sample = HexFormat.of().parseHex(unfenced + "00000002000000000000004d00000002");
    apply(SECOND);

    assertThat(Summary.of(state.summary.toBytes()).fence.get()).isEqualTo(SECOND);
    assertThat(Summary.of(sample).fence.get()).isEqualTo(SECOND);
    assertThat(Summary.of(HexFormat.of().parseHex(unfenced)).fence.isSet()).isFalse();
  }

  private ShardState emptyState() {
    return new ShardState(new MemoryStorage(), cluster.env(), Audit.NONE, 4096);
  }

  private boolean apply(Message step) {
    return state.apply(1, step).accepted();
  }

  private static Commit commit(long epoch) {
    Row row = new Row(1, 0, new byte[0], new byte[] {1});
    return new Commit(1, 1, 50, List.of(new Commit.Write(KEY, epoch, row, List.of())));
  }
}
