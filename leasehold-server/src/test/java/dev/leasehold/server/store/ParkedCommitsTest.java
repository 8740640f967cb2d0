package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Commits that meet the lock of a transaction whose home does not answer. */
class ParkedCommitsTest extends ThreeShards {
  private Commit withResultOf(int bytes) {
    RequestId id = RequestId.of(1, Instant.ofEpochMilli(TestShards.START_MILLIS));
    Receipt receipt = new Receipt(id, 0, Receipt.Outcome.APPLIED, new byte[bytes]);
    return cluster.commitOf(new Row(2, 0, new byte[0], new byte[1]), List.of(receipt), b);
  }

  @Test
  void aResultCountsTowardsACommitsSize() {
    assertThat(Attempts.bytesIn(withResultOf(450_000))).isGreaterThan(450_000);
  }

  @Test
  void oneThatIsSentAgainIsParkedAndAnsweredOnce() {
    cluster.stop(
        body -> body instanceof SpanMessages.Finish || body instanceof SpanMessages.Resolve);
    cluster.commit(1, a, b).join();
    cluster.delivered.clear();
    TestShards.Pending<Boolean> parked = cluster.commit(withResultOf(100));
    TestShards.Packet request =
        cluster.delivered.stream()
            .filter(
                packet ->
                    packet.body() instanceof CommitWrites && packet.to().equals(other.leader()))
            .findFirst()
            .orElseThrow();
    for (int copies = 0; copies < 10; copies++) {
      cluster.deliver(request);
      cluster.settle();
    }
    assertThat(parked.reply).isNull();

    cluster.resume();

    assertThat(parked.reply).isTrue();
    assertThat(cluster.delivered)
        .filteredOn(
            packet -> packet.to().equals(request.from()) && packet.body() instanceof Verdict)
        .hasSize(1);
  }
}
