package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Limits;
import dev.leasehold.RequestId;
import dev.leasehold.internal.rpc.Busy;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.server.store.Steps.Purge;
import dev.leasehold.server.store.Steps.Tick;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What one shard does besides the store's contract. */
class ShardTest {
  private static final long IDLE_MILLIS = TestShards.RETENTION.toMillis() + 10_000;
  private static final long WINDOW_NANOS = Duration.ofMillis(50).toNanos();

  private final TestShards cluster = new TestShards(1);
  private final TestShards.Shard shard = cluster.shards.get(0);
  private final Key key = cluster.claimed(0, "key");

  @Test
  void nothingIsAnsweredBeforeAQuorumHasSpoken() {
    shard.pause();
    var claim = cluster.claim(key, 1);
    var commit = cluster.commit(1, key);
    var read = cluster.read(key);
    cluster.pass(1000);
    assertThat(Arrays.<Object>asList(claim.reply, commit.reply, read.reply)).containsOnlyNulls();
    shard.resume();
    assertThat(commit.reply).isTrue();
  }

  @Test
  void aCommitPassesThousandsOfClaims() {
    List<Object> replies = new ArrayList<>();
    shard.pause();
    for (int i = 0; i < 4000; i++) {
      cluster.store.claim(new Key("orphans", "k" + i), 1, replies::add);
    }
    cluster.store.commit(cluster.commitOf(1, key), replies::add);
    cluster.settle();
    shard.resume();
    assertThat(replies).hasSize(4001);
    assertThat(replies.indexOf(true)).isBetween(0, 2048);
  }

  @Test
  void claimsThatWereGivenUpInTheQueueAreDroppedAndWantedOnesAreAnswered() {
    List<Call> calls = new ArrayList<>();
    List<Object> replies = new ArrayList<>();
    shard.pause();
    for (int i = 0; i < 3000; i++) {
      calls.add(cluster.store.claim(new Key("orphans", "k" + i), 5, replies::add));
    }
    cluster.settle();
    calls.get(2998).cancel();
    cluster.pass(2500);
    shard.resume();
    cluster.pass(10_000);
    assertThat(replies).hasSize(2999);
    var earlierEpoch = cluster.claim(new Key("orphans", "k2998"), 1);
    assertThat(earlierEpoch.reply.row()).isNotNull();
  }

  @Test
  void aFullQueueAnswersBusyAndRecovers() {
    shard.pause();
    for (int i = 0; i < 20; i++) {
      cluster.commit(largeCommit()).call.cancel();
    }
    assertThat(cluster.delivered).anyMatch(packet -> packet.message() instanceof Busy);
    shard.resume();
    assertThat(cluster.commit(2, key).join()).isTrue();
  }

  @Test
  void aLargeCommitIsLoggedOnceInPiecesThatASnapshotMayFallBetween(@TempDir Path folder)
      throws IOException {
    shard.pause();
    cluster.commit(largeCommit());
    cluster.pass(1000);
    assertThat(shard.uncommittedSizes()).hasSize(5).allMatch(size -> size < 1_100_000);
    shard.commitOne();
    shard.roles.get(0).snapshot().writeTo(folder);
    shard.roles.get(1).restore(folder);
    shard.resume();
    shard.changeLeader(false);
    assertThat(cluster.read(key).join().row().value()).hasSize(Limits.MAX_VALUE_BYTES);
  }

  @Test
  void thePiecesOfADeadLeadersUnfinishedCommitAreDropped() {
    shard.pause();
    cluster.commit(largeCommit()).call.cancel();
    shard.commitOne();
    shard.changeLeader(false);
    assertThat(cluster.commit(1, key).join()).isTrue();
    shard.changeLeader(false);
    assertThat(cluster.read(key).join().row().value()).hasSize(2);
  }

  private Commit largeCommit() {
    Row row = new Row(1, 0, new byte[0], new byte[Limits.MAX_VALUE_BYTES]);
    return cluster.commitOf(row, List.of(), key);
  }

  @Test
  void aReadsWaitShrinksMoreSlowlyThanTimePasses() {
    cluster.commit(1, key);
    cluster.pass(50);
    assertThat(cluster.read(key).reply.waitNanos()).isPositive();
    cluster.pass(2);
    assertThat(cluster.read(key).reply.waitNanos()).isZero();
  }

  @Test
  void aCommitFromASnapshotIsAsYoungAsTheRestore(@TempDir Path folder) throws IOException {
    Commit.Write write = cluster.commitOf(1, key).writes().get(0);
    cluster.commit(new Commit(7, 99, 5000, List.of(write)));
    cluster.pass(6000);
    shard.changeLeaderBySnapshot(folder);
    assertThat(cluster.read(key).join().waitNanos()).isGreaterThan(Duration.ofSeconds(4).toNanos());
  }

  @Test
  void aHeadThatWasDroppedFromMemoryComesBackWithItsWait() {
    ShardState state = new ShardState(new MemoryStorage(), cluster.env(), Audit.NONE, 4096);
    cluster.pass(1000);
    state.apply(1, new ClaimKey(key, 1));
    state.apply(2, new CommitWrites(cluster.commitOf(1, key)));
    for (int i = 0; i < 1000; i++) {
      state.apply(3, new ClaimKey(new Key("other", "key" + i), 1));
    }
    assertThat(state.rows.read(key).waitNanos()).isEqualTo(WINDOW_NANOS);
    assertThat(state.apply(4, new CommitWrites(cluster.commitOf(2, key))).accepted()).isTrue();
  }

  @Test
  void warmingLoadsHeadsButOverwritesNoneThatChangedSinceItsScan() {
    Storage storage = new MemoryStorage();
    ShardState before = new ShardState(storage, cluster.env(), Audit.NONE, 1 << 20);
    List<Key> keys = IntStream.range(0, 3000).mapToObj(i -> new Key("t", "k" + i)).toList();
    keys.forEach(each -> before.apply(1, new ClaimKey(each, 1)));
    keys.stream()
        .skip(1)
        .forEach(each -> before.apply(2, new CommitWrites(cluster.commitOf(1, each))));
    ShardState state = new ShardState(storage, cluster.env(), Audit.NONE, 1 << 20);
    state.heads.startWarming();
    state.apply(3, new CommitWrites(cluster.commitOf(2, keys.get(1))));
    cluster.settle();
    storage.expire(Records.KEYS, Records.END);
    assertThat(keys.stream().map(each -> state.rows.head(each).version()).toList())
        .startsWith(0L, 2L)
        .filteredOn(version -> version == 1)
        .hasSize(2998);
  }

  @Test
  void aStorageFailureIsNeverShownAsAbsence() {
    Storage storage = new MemoryStorage();
    storage.put(Records.claimKey(key), new byte[] {-1});
    ShardState state = new ShardState(storage, cluster.env(), Audit.NONE, 4096);
    assertThatThrownBy(() -> state.rows.read(key)).isInstanceOf(RuntimeException.class);
  }

  @Test
  void anIdleDeletedKeyIsPurgedAndLetsNothingLateIn() {
    Commit deletion = cluster.commitOf(new Row(1, 0, new byte[0], null), List.of(), key);
    cluster.commit(deletion);
    cluster.pass(IDLE_MILLIS);
    assertThat(shard.count(Records.KEYS, Records.RECEIPTS)).isZero();
    assertThat(cluster.commit(2, key).reply).isFalse();
    assertThat(cluster.claim(key, 1).reply).extracting("row", "epoch").containsExactly(null, 1L);
    assertThat(cluster.claim(key, 2).reply.row().version()).isEqualTo(1);
    assertThat(cluster.commit(deletion).reply).isFalse();
  }

  @Test
  void aKeyWithAValueARecentRequestOrARecentClaimIsNotPurged() {
    Key valued = cluster.claimed(0, "valued");
    Key reclaimed = cluster.claimed(0, "reclaimed");
    cluster.commit(1, valued);
    cluster.pass(30_000);
    Row recent = new Row(1, TestShards.START_MILLIS + 30_000, new byte[] {1}, null);
    cluster.commit(cluster.commitOf(recent, List.of(), key));
    cluster.claim(reclaimed, 2);
    cluster.pass(IDLE_MILLIS - 30_000);
    assertThat(shard.count(Records.KEYS, Records.RECEIPTS)).isEqualTo(5);
  }

  @Test
  void aPurgeThatACommitOvertookRemovesNothing() {
    shard.pause();
    cluster.commit(1, key);
    cluster.pass(IDLE_MILLIS);
    shard.resume();
    cluster.pass(IDLE_MILLIS);
    assertThat(cluster.read(key).reply.row().value()).isNotNull();
    ShardState state = new ShardState(shard.storages.get(1), cluster.env(), Audit.NONE, 4096);
    state.apply(1, new Tick(Long.MAX_VALUE - 1, Long.MAX_VALUE - 1));
    state.apply(2, new Purge(key, 0));
    assertThat(state.rows.read(key).row().value()).isNotNull();
  }

  @Test
  void expiredReceiptsLeaveTheStorage() {
    RequestId id = RequestId.of(1, Instant.ofEpochMilli(TestShards.START_MILLIS));
    Receipt receipt = new Receipt(id, 0, Receipt.Outcome.APPLIED, null);
    cluster.commit(
        cluster.commitOf(new Row(1, 0, new byte[0], new byte[1]), List.of(receipt), key));
    assertThat(shard.count(ReceiptLayout.START, ReceiptLayout.END)).isEqualTo(1);
    cluster.pass(IDLE_MILLIS);
    assertThat(cluster.findReceipt(key, id).join().receipt()).isNull();
    cluster.pass(TestShards.RETENTION.toMillis() / 2);
    assertThat(shard.count(ReceiptLayout.START, ReceiptLayout.END)).isZero();
  }

  @Test
  void aWallClockThatJumpsNeitherRushesTheHorizonNorTurnsItBack() {
    cluster.commit(1, key);
    cluster.pass(IDLE_MILLIS);
    cluster.wallSkewMillis = Duration.ofDays(365).toMillis();
    cluster.pass(12_500);
    long horizon = shard.summary().horizonMillis;
    assertThat(horizon)
        .isBetween(TestShards.START_MILLIS, TestShards.START_MILLIS + IDLE_MILLIS - 30_000);
    cluster.wallSkewMillis = -Duration.ofDays(365).toMillis();
    shard.changeLeader(false);
    cluster.pass(12_500);
    assertThat(shard.summary().horizonMillis).isEqualTo(horizon);
  }

  @Test
  void aFirstLeaderWhoseClockIsFarAheadDoesNoLastingHarm() {
    try (TestShards fresh = new TestShards(1, Duration.ofDays(365).toMillis())) {
      Key early = fresh.key(0, "early");
      assertThat(fresh.claim(early, 1).join().horizonMillis())
          .isGreaterThan(TestShards.START_MILLIS);

      fresh.wallSkewMillis = 0;
      fresh.pass(12_500);
      RequestId id = RequestId.of(1, Instant.ofEpochMilli(TestShards.START_MILLIS));
      assertThat(fresh.findReceipt(early, id).join().horizonMillis())
          .isLessThan(id.issuedAtMillis());
      Receipt receipt = new Receipt(id, 0, Receipt.Outcome.APPLIED, null);
      fresh.commit(
          fresh.commitOf(new Row(1, 0, new byte[0], new byte[1]), List.of(receipt), early));
      fresh.pass(12_500);
      assertThat(fresh.findReceipt(early, id).join().receipt()).isNotNull();
    }
  }

  @Test
  void aNewShardThatWasWrittenWithItsClockAheadRecoversWithTheClock() {
    long skew = Duration.ofDays(2).toMillis();
    try (TestShards fresh = new TestShards(1, skew)) {
      Key early = fresh.claimed(0, "early");
      RequestId ahead = RequestId.of(1, Instant.ofEpochMilli(TestShards.START_MILLIS + skew));
      RequestId right = RequestId.of(2, Instant.ofEpochMilli(TestShards.START_MILLIS + 20_000));
      fresh.commit(withReceipt(fresh, early, 1, ahead));
      fresh.pass(20_000);

      fresh.wallSkewMillis = 0;
      assertThat(fresh.findReceipt(early, right).join().horizonMillis())
          .isLessThan(right.issuedAtMillis());
      fresh.commit(withReceipt(fresh, early, 2, right));
      fresh.shards.get(0).changeLeader(false);
      fresh.pass(55_000);

      assertThat(fresh.findReceipt(early, ahead).join().receipt()).isNotNull();
      assertThat(fresh.findReceipt(early, right).join().receipt()).isNotNull();
      fresh.pass(20_000);
      assertThat(fresh.shards.get(0).count(ReceiptLayout.START, ReceiptLayout.END)).isOne();
    }
  }

  private static Commit withReceipt(TestShards shards, Key key, long version, RequestId id) {
    Row row = new Row(version, id.issuedAtMillis(), new byte[0], new byte[1]);
    return shards.commitOf(row, List.of(new Receipt(id, 0, Receipt.Outcome.APPLIED, null)), key);
  }

  @Test
  void anOldRowThatIsNotInMemoryAsksForNoWait() {
    ShardState state = new ShardState(new MemoryStorage(), cluster.env(), Audit.NONE, 4096);
    state.apply(1, new ClaimKey(key, 1));
    state.apply(2, new CommitWrites(cluster.commitOf(1, key)));
    for (int i = 0; i < 1000; i++) {
      cluster.pass(10);
      state.apply(3, new ClaimKey(new Key("other", "key" + i), 1));
      state.apply(4, new CommitWrites(cluster.commitOf(1, new Key("other", "key" + i))));
      if (i >= 500) {
        assertThat(state.rows.read(new Key("other", "key" + (i - 500))).waitNanos()).isZero();
      }
    }
    assertThat(state.rows.read(key).waitNanos()).isZero();
  }

  @Test
  void aNewLeaderAsksForNoWaitThatHasPassed() {
    cluster.commit(1, key);
    cluster.pass(60);
    shard.changeLeader(false);
    assertThat(cluster.read(key).join().waitNanos()).isZero();
  }

  @Test
  void aCommitWithItsClaimIsOneRound() {
    Commit.Write write = cluster.commitOf(1, cluster.key(0, "cold")).writes().get(0).claiming();
    shard.pause();
    var commit = cluster.commit(new Commit(7, 99, 0, List.of(write)));
    assertThat(shard.uncommittedSizes()).hasSize(1);
    shard.commitOne();
    cluster.settle();
    assertThat(commit.reply).isTrue();
  }

  @Test
  void aCommitWithItsClaimIsRejectedIfTheKeyCameAndWasPurgedSinceTheRead() {
    Key cold = cluster.key(0, "cold");
    long version = cluster.read(cold).join().row().version();
    cluster.claim(cold, 1);
    cluster.commit(cluster.commitOf(new Row(1, 0, new byte[0], null), List.of(), cold));
    cluster.pass(IDLE_MILLIS);
    assertThat(shard.count(Records.KEYS, Records.RECEIPTS)).isZero();
    Row row = new Row(version + 1, 0, new byte[0], new byte[1]);
    Commit.Write late = new Commit.Write(cold, 9, row, List.of()).claiming();
    assertThat(cluster.commit(new Commit(7, 99, 0, List.of(late))).join()).isFalse();
  }

  @Test
  void aCommitIsAnsweredBeforeTheSlowRowsOfTheClaimsAheadOfIt() {
    List<Object> replies = new ArrayList<>();
    cluster.nanosPerRow = 20_000;
    shard.pause();
    for (int i = 0; i < 200; i++) {
      cluster.store.claim(new Key("orphans", "k" + i), 1, replies::add);
    }
    cluster.settle();
    cluster.store.commit(cluster.commitOf(1, key), replies::add);
    cluster.settle();
    shard.resume();
    assertThat(replies).hasSize(201);
    assertThat(replies.indexOf(true)).isLessThan(100);
  }

  @Test
  void aClaimThatIsFencedWhileItsRowIsFetchedGetsNoRow() {
    cluster.nanosPerRow = 1_000_000;
    shard.pause();
    cluster.claim(cluster.key(0, "uses up the time"), 1);
    var fenced = cluster.claim(key, 2);
    var higher = cluster.claim(key, 3);
    shard.resume();
    assertThat(higher.join().row()).isNotNull();
    assertThat(fenced.join()).extracting("row", "epoch").containsExactly(null, 3L);
  }

  @Test
  void aKeyIsTakenForAbsentUnreadOnlyWhileEveryHeadIsInMemory() {
    Storage storage = new MemoryStorage();
    ShardState state = new ShardState(storage, cluster.env(), Audit.NONE, 4096);
    state.heads.startEmpty();
    List<Key> keys = IntStream.range(0, 1000).mapToObj(i -> new Key("t", "k" + i)).toList();
    for (Key each : keys) {
      state.apply(1, new ClaimKey(each, 1));
    }
    assertThat(keys).allMatch(each -> state.rows.head(each) != null);

    for (int bytes : new int[] {4096, 1 << 20}) {
      ShardState restored = new ShardState(storage, cluster.env(), Audit.NONE, bytes);
      restored.heads.startWarming();
      assertThat(restored.rows.head(keys.get(999))).isNotNull();
      cluster.settle();
      assertThat(keys).allMatch(each -> restored.rows.head(each) != null);
    }
  }
}
