package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replicas take snapshots at different times, so each replays another part of an old log. */
class UpgradedReplicasTest {
  private final TestShards cluster = new TestShards(1);
  private final TestShards.Shard shard = cluster.shards.get(0);
  private final Key key = cluster.claimed(0, "a");
  private final List<RequestId> ids =
      IntStream.range(0, 60)
          .mapToObj(i -> RequestId.of(i, Instant.ofEpochMilli(TestShards.START_MILLIS)))
          .toList();
  private int copies;

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void aBackupThatChangesReplicasHasEveryReceiptOfTheOldLog(@TempDir Path folder)
      throws IOException {
    replayAtLeaderAlone();

    new Backups(
            "old",
            cluster.map(),
            this::loseLeaderAmidCopy,
            cluster.env().clock(),
            cluster.env().random())
        .write(folder.resolve("backup"));

    assertThat(copies).isGreaterThanOrEqualTo(3);
    try (TestShards target = new TestShards(1)) {
      target.backups("new").restore(folder.resolve("backup"));
      assertThat(ids)
          .filteredOn(id -> target.findReceipt(key, id).join().receipt() == null)
          .isEmpty();
    }
  }

  @Test
  void aReceiptOfTheOldLogIsFoundByItsName() {
    replayAtLeaderAlone();

    RequestId later = RequestId.of(0, Instant.ofEpochMilli(TestShards.START_MILLIS + 5000));
    assertThat(cluster.findReceipt(key, later).join().receipt().id()).isEqualTo(ids.get(0));
  }

  /** The follower is left with the records that it would have had in its snapshot. */
  private void replayAtLeaderAlone() {
    List<Receipt> receipts =
        ids.stream()
            .map(id -> new Receipt(id, 5, Receipt.Outcome.APPLIED, new byte[100_000]))
            .toList();
    Row row = new Row(1, TestShards.START_MILLIS, new byte[0], new byte[1]);
    shard.level = Level.V0_11;
    assertThat(cluster.commit(cluster.commitOf(row, receipts, key)).join()).isTrue();
    shard.level = Level.CURRENT;

    shard.storages.get(1).deleteRange(ReceiptLayout.START, ReceiptLayout.END);
    for (Receipt receipt : receipts) {
      byte[] place = EarlierReceiptLayout.receiptKey(key, receipt.id());
      Entry record = new Entry(place, new StoredReceipt(receipt, 1).toBytes());
      shard.roles.get(1).state().keepers.take(record);
    }
  }

  private Map<Integer, Message> loseLeaderAmidCopy(Map<Integer, Message> requests) {
    if (requests.get(0) instanceof BackupMessages.Copy && ++copies == 3) {
      shard.changeLeader(false);
      // The old leader restarts, and so loses its view.
      shard.roles.get(0).state().backup.close();
    }
    Map<Integer, Message> answers = new HashMap<>();
    requests.forEach(
        (number, request) -> answers.put(number, cluster.call(number, request).join()));
    return answers;
  }
}
