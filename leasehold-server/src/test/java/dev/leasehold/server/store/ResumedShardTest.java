package dev.leasehold.server.store;

import static dev.leasehold.server.store.TestShards.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.server.fence.FenceMessages.Resume;
import dev.leasehold.server.reshape.Move;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.server.store.SpanMessages.Resolve;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a shard shows after trust-disk, and what becomes of that when its keys move. */
class ResumedShardTest {
  private static final long FLOOR = 1000 * START_MILLIS;
  private static final long LOSS_MILLIS = START_MILLIS + 5000;
  private static final HistorySetting KEPT =
      new HistorySetting(HistoryCluster.TABLE, 2, 1, 86_400_000, START_MILLIS);

  @TempDir Path folder;
  private final TestShards cluster = new TestShards(2);
  private final HistoryCluster history = new HistoryCluster(cluster);
  private final Key repaired = cluster.claimed(0, "repaired");
  private final Key healthy = cluster.claimed(1, "healthy");

  @AfterEach
  void close() {
    cluster.close();
  }

  private void resume(long history, HistorySetting... settings) {
    cluster.call(0, new Resume(history, FLOOR, LOSS_MILLIS, List.of(settings))).join();
  }

  private void moveAway() {
    history.move(0, 1);
    cluster.pass(2000);
  }

  @Test
  void nothingIsServedOrMovedUntilThisHistoryIsResumed() {
    cluster.shards.get(0).trustDisk(8);
    var read = cluster.read(repaired);
    var move = cluster.order(Move.of(cluster.map(), 0, 1, 1));
    resume(7);
    cluster.shards.get(0).changeLeader(false);
    cluster.pass(2000);
    assertThat(read.reply).isNull();
    assertThat(move.reply).isNull();

    resume(8);
    assertThat(read.join().row().version()).isEqualTo(FLOOR);
  }

  @Test
  void aKeyThatIsLeftJumpsForReadsScansAndCommitsAlike() throws IOException {
    cluster.commit(1, repaired).join();
    cluster.shards.get(0).trustDisk(7);
    resume(7);
    cluster.shards.get(0).changeLeaderBySnapshot(folder);

    assertThat(cluster.value(repaired)).isEqualTo("v1");
    assertThat(cluster.versions(repaired, cluster.key(0, "lost"))).containsOnly(FLOOR);
    Scan scan = new Scan(repaired.table(), "", null, 10, true);
    assertThat(cluster.<Scan.Page>start(reply -> cluster.store.scan(scan, reply)).join().items())
        .map(item -> item.row().version())
        .containsExactly(FLOOR);
    assertThat(cluster.commit(2, repaired).join()).isFalse();
    assertThat(cluster.commit(FLOOR + 1, repaired).join()).isTrue();
  }

  @Test
  void aTransferThatWasPreparedBeforeTheJumpLandsAfterIt() {
    cluster.stop(body -> body instanceof Finish || body instanceof Resolve);
    assertThat(cluster.commit(1, healthy, repaired).join()).isTrue();
    cluster.shards.get(0).trustDisk(7);
    resume(7);
    assertThat(cluster.shards.get(0).summary().prepared).hasSize(1);

    cluster.resume();
    assertThat(cluster.value(repaired)).isEqualTo("v1");
    assertThat(cluster.versions(repaired, healthy)).containsExactly(FLOOR, 1L);
  }

  @Test
  void aJumpMovesWithItsOwnKeys() {
    cluster.commit(1, repaired).join();
    cluster.commit(1, healthy).join();
    cluster.shards.get(0).trustDisk(7);
    resume(7);
    moveAway();
    cluster.pass(3000);
    assertThat(history.hasMoved(0)).isTrue();
    assertThat(cluster.versions(repaired, healthy)).containsExactly(FLOOR, 1L);
  }

  @Test
  void onlyTheLostKeysHistoriesBeginAtTheLossAfterAMoveOrARestore() throws IOException {
    history.set(HistoryCluster.setting(1, 1, KEPT.keepMillis())).join();
    history.set(KEPT).join();
    cluster.shards.get(0).loseAllDisks().trustDisk(7);
    resume(7, KEPT);
    cluster.backups("old").write(folder.resolve("backup"));
    moveAway();
    assertThat(history.hasMoved(0)).isTrue();

    try (TestShards restored = new TestShards(1)) {
      restored.backups("new").restore(folder.resolve("backup"));
      for (HistoryCluster each : List.of(history, new HistoryCluster(restored))) {
        assertThat(each.page(repaired).horizonMillis()).isEqualTo(LOSS_MILLIS);
        assertThat(each.page(healthy).horizonMillis()).isZero();
      }
    }
  }

  @Test
  void aBackupThatIsLoadedAfterTheLossBringsItsWholeHistory() throws IOException {
    history.set(HistoryCluster.setting(1, 1, KEPT.keepMillis())).join();
    history.set(KEPT).join();
    cluster.backups("old").write(folder.resolve("backup"));

    try (TestShards restored = new TestShards(1)) {
      restored.shards.get(0).trustDisk(7);
      restored.call(0, new Resume(7, FLOOR, LOSS_MILLIS, List.of(KEPT))).join();
      restored.backups("new").restore(folder.resolve("backup"));
      assertThat(new HistoryCluster(restored).page(repaired).horizonMillis()).isZero();
    }
  }

  @Test
  void aReaderIsToldOfAGapThoughAsManyPeriodsWereDroppedBeforeTheLoss() {
    HistorySetting brief = new HistorySetting(ShardFeedTest.EVENTS, 1, 1, 1000, START_MILLIS);
    history.set(brief).join();
    publishAndDrop(1);
    ShardFeedTest.Reader reader = new ShardFeedTest.Reader(repaired).drain(cluster);
    cluster.shards.get(0).loseAllDisks().trustDisk(7);
    resume(7, brief);
    cluster.claim(repaired, 1).join();
    publishAndDrop(FLOOR + 1);

    assertThat(reader.drain(cluster).misses).isOne();
  }

  private void publishAndDrop(long version) {
    long nowMillis = cluster.env().clock().wallMillis();
    assertThat(
            cluster
                .commit(ShardFeedTest.publishing(nowMillis, version, "word", false, repaired))
                .join())
        .isTrue();
    cluster.pass(3000);
  }
}
