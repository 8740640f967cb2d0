package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs of the README's known issues. Each says what should hold, and is expected to fail. */
class KnownShardIssuesTest {
  @Test
  void aFirstLeaderWhoseClockIsFarBehind() {
    assertThat(dropsAReceiptAfterItsRetention(0)).isTrue();

    assertThat(dropsAReceiptAfterItsRetention(-Duration.ofDays(365).toMillis()))
        .as("This now holds, so take it off the known issues: receipts are dropped in time")
        .isFalse();
  }

  @Test
  void aDroppedRecordThatWasDatedInTheFuture() {
    assertThat(horizonIsInThePastAfterDropping(0)).isTrue();

    assertThat(horizonIsInThePastAfterDropping(Duration.ofDays(365).toMillis()))
        .as("This now holds, so take it off the known issues: history reaches up to the present")
        .isFalse();
  }

  private static boolean horizonIsInThePastAfterDropping(long aheadMillis) {
    try (TestShards shards = new TestShards(1)) {
      var key = shards.claimed(0, "key");
      HistoryCluster history = new HistoryCluster(shards);
      history.set(HistoryCluster.setting(1, 1, 1000)).join();
      shards
          .commit(
              HistoryCluster.tradeAt(TestShards.START_MILLIS + aheadMillis, 1, "word", false, key))
          .join();

      shards.pass(3000);

      assertThat(history.words(key)).isEmpty();
      return history.page(key).horizonMillis() < shards.env().clock().wallMillis();
    }
  }

  private static boolean dropsAReceiptAfterItsRetention(long firstSkewMillis) {
    try (TestShards shards = new TestShards(1, firstSkewMillis)) {
      var key = shards.claimed(0, "key");
      shards.wallSkewMillis = 0;
      TestShards.Shard shard = shards.shards.get(0);
      shard.changeLeader(false);
      RequestId id = RequestId.of(1, Instant.ofEpochMilli(TestShards.START_MILLIS));
      List<Receipt> receipts = List.of(new Receipt(id, 0, Receipt.Outcome.APPLIED, null));
      shards.commit(shards.commitOf(new Row(1, 0, new byte[0], new byte[1]), receipts, key));
      assertThat(shard.count(ReceiptLayout.START, ReceiptLayout.END)).isOne();

      shards.pass(5 * TestShards.RETENTION.toMillis());

      return shard.count(ReceiptLayout.START, ReceiptLayout.END) == 0;
    }
  }
}
