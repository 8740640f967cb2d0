package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.shard.ShardMessages.ReceiptFound;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Finding an earlier release's receipts by name, besides what the store's contract can see. */
class NameIndexTest {
  private static final long NOW = TestShards.START_MILLIS;
  private static final long DAY_MILLIS = 86_400_000;
  private static final byte[] LAST = {4};

  private final TestShards cluster = new TestShards(1);
  private final TestShards.Shard shard = cluster.shards.get(0);
  private final Key key = cluster.claimed(0, "a");

  private static RequestId id(long name, long millis) {
    return RequestId.of(name, Instant.ofEpochMilli(millis));
  }

  /** Returns a record as releases before 0.12.0 wrote it. */
  static Entry earlierReceipt(Key key, RequestId id) {
    Receipt receipt = new Receipt(id, 0, Receipt.Outcome.APPLIED, null);
    return new Entry(
        EarlierReceiptLayout.receiptKey(key, id), new StoredReceipt(receipt, 1).toBytes());
  }

  private void archive(List<RequestId> ids) {
    for (ShardRole role : shard.roles) {
      ids.forEach(id -> role.state().keepers.take(earlierReceipt(key, id)));
    }
  }

  private void restoreWithoutTheIndex(Path folder) throws IOException {
    Summary earlier = shard.summary();
    earlier.namesIndexed = false;
    earlier.namePeriods.clear();
    Storage storage = shard.storages.get(1);
    storage.expire(Records.NAMES, LAST);
    storage.put(Records.SUMMARY, earlier.toBytes());
    storage.snapshot().writeTo(folder);
    shard.roles.get(1).restore(folder);
  }

  @Test
  void noNameIsCalledNewUntilTheIndexHasBeenBuilt(@TempDir Path folder) throws Exception {
    archive(List.of(id(1, NOW + 123)));
    restoreWithoutTheIndex(folder);
    ShardRole role = shard.roles.get(1);
    NameIndex names = role.state().keepers.get(Archive.class).names;
    names.stopBuilding();
    shard.changeLeader(false);

    assertThat(cluster.findReceipt(key, id(1, NOW + 123)).join().receipt()).isNotNull();
    var rounded = cluster.findReceipt(key, id(1, NOW));
    cluster.pass(1000);
    assertThat(rounded.reply).isNull();
    assertThat(role.isPreparing()).isTrue();
    names.build();
    assertThat(rounded.join().receipt().id()).isEqualTo(id(1, NOW + 123));
    assertThat(role.isPreparing()).isFalse();
  }

  @Test
  void aSnapshotWithoutTheIndexGetsOne(@TempDir Path folder) throws IOException {
    List<RequestId> ids =
        IntStream.range(0, 3 * Storage.PAGE_RECORDS).mapToObj(i -> id(i, NOW + i)).toList();
    archive(ids);
    restoreWithoutTheIndex(folder);
    shard.changeLeader(false);

    for (int i = 0; i < ids.size(); i += 499) {
      assertThat(cluster.findReceipt(key, id(i, NOW - 1)).join().receipt().id())
          .isEqualTo(ids.get(i));
    }
  }

  @Test
  void aRepeatIsRecognisedBeforeTheIndexHasBeenBuilt() {
    archive(List.of(id(1, NOW)));
    shard.summary();
    Storage storage = shard.storages.get(0);
    storage.expire(Records.NAMES, LAST);
    ShardState state = new ShardState(storage, cluster.env(), Audit.NONE, 4096);
    state.summary.namesIndexed = false;

    assertThat(state.keepers.get(Archive.class).find(key, id(1, NOW), 0)).isNotNull();
  }

  @Test
  void theIndexFollowsASnapshotAndLeavesWithItsReceipts(@TempDir Path folder) throws IOException {
    archive(List.of(id(1, NOW)));
    shard.changeLeaderBySnapshot(folder);
    assertThat(cluster.findReceipt(key, id(1, NOW + 5000)).join().receipt()).isNotNull();
    assertThat(shard.count(Records.NAMES, LAST)).isOne();

    shard.summary();
    new ShardState(shard.storages.get(0), cluster.env(), Audit.NONE, 4096)
        .advance(0, NOW + DAY_MILLIS);
    assertThat(shard.count(Records.NAMES, LAST)).isZero();
  }

  @Test
  void wildTimesLeaveFewPeriodsToSearch() {
    archive(LongStream.range(0, 5000).mapToObj(i -> id(i, NOW + i * DAY_MILLIS)).toList());
    assertThat(shard.summary().namePeriods).hasSizeLessThan(30);
    assertThat(cluster.findReceipt(key, id(4999, NOW)).join().receipt()).isNotNull();
  }

  @Test
  void aReceiptIsFoundUnderAnotherTimeOfTheSameSecond() {
    archive(List.of(id(1, NOW + 123)));
    for (long millis : new long[] {NOW, NOW + 456}) {
      ReceiptFound found =
          (ReceiptFound) cluster.call(0, new FindReceipt(key, id(1, millis))).join();
      assertThat(found.lookup().receipt()).isNotNull();
    }
  }

  @Test
  void aNameThatHasComeAgainIsFoundInItsNewPlaceAndItsOld() {
    archive(List.of(id(1, NOW)));
    Receipt later = new Receipt(id(1, NOW + DAY_MILLIS), 0, Receipt.Outcome.APPLIED, null);
    cluster.commit(cluster.commitOf(new Row(1, 0, new byte[0], new byte[1]), List.of(later), key));

    assertThat(cluster.findReceipt(key, id(1, NOW)).join().receipt().id()).isEqualTo(id(1, NOW));
    assertThat(cluster.findReceipt(key, id(1, NOW + 1)).join().receipt()).isEqualTo(later);
  }
}
