package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard's time, by which it drops receipts, under leaders whose clocks are wrong. */
class ShardTimeTest {
  private static final long YEAR = Duration.ofDays(365).toMillis();
  private static final long RETENTION = TestShards.RETENTION.toMillis();

  @ParameterizedTest(name = "{0} years behind, for {1} retentions")
  @CsvSource({"0, 0", "1, 0", "1, 2"})
  void receiptsAreDroppedInTimeAfterAFirstLeaderWithASlowClock(int years, int retentions) {
    try (TestShards shards = new TestShards(1, -years * YEAR)) {
      commit(shards, "first", List.of());
      shards.pass(retentions * RETENTION);
      shards.wallSkewMillis = 0;
      shards.shards.get(0).changeLeader(false);
      commitReceipt(shards, "key", retentions * RETENTION);

      shards.pass(RETENTION * 9 / 10);
      assertThat(receipts(shards)).isOne();

      shards.pass(2 * RETENTION);
      assertThat(receipts(shards)).isZero();
    }
  }

  @Test
  void aLeaderAndAMemberThatAreAheadForLessThanTheRetentionMoveNothing() {
    try (TestShards shards = new TestShards(1, 0)) {
      commit(shards, "first", List.of());
      shards.pass(2 * RETENTION);
      shards.wallSkewMillis = YEAR;
      commitReceipt(shards, "key", YEAR);

      shards.pass(RETENTION * 9 / 10);

      assertThat(time(shards)).isLessThan(5 * RETENTION);
    }
  }

  @Test
  void aLeaderThatStaysAheadIsHeldBackByOneMemberWithTheRightTime() {
    try (TestShards shards = new TestShards(1, 0)) {
      commit(shards, "first", List.of());
      shards.wallSkewMillis = YEAR;
      commitReceipt(shards, "ahead", YEAR);
      shards.pass(RETENTION / 2);
      commitReceipt(shards, "right", RETENTION / 2);

      shards.pass(RETENTION);

      assertThat(time(shards)).isLessThan(4 * RETENTION);
    }
  }

  private static void commitReceipt(TestShards shards, String name, long afterStartMillis) {
    RequestId id =
        RequestId.of(1, Instant.ofEpochMilli(TestShards.START_MILLIS + afterStartMillis));
    int before = receipts(shards);
    commit(shards, name, List.of(new Receipt(id, 0, Receipt.Outcome.APPLIED, null)));
    assertThat(receipts(shards)).isEqualTo(before + 1);
  }

  private static void commit(TestShards shards, String name, List<Receipt> receipts) {
    var key = shards.claimed(0, name);
    shards.commit(shards.commitOf(new Row(1, 0, new byte[0], new byte[1]), receipts, key));
  }

  private static int receipts(TestShards shards) {
    return shards.shards.get(0).count(Records.RECEIPTS, Records.END);
  }

  private static long time(TestShards shards) {
    return shards.shards.get(0).summary().timeMillis - TestShards.START_MILLIS;
  }
}
