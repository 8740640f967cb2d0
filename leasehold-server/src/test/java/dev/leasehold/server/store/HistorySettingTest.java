package dev.leasehold.server.store;

import static dev.leasehold.server.store.HistoryCluster.setting;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.shard.HistoryMessages.KeepHistory;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How a table's setting reaches every shard, and what shards of earlier releases are sent. */
class HistorySettingTest extends ThreeShards {
  private static final HistorySetting ON = setting(1, 1, 3_600_000);

  private final HistoryCluster history = new HistoryCluster(cluster);

  @Test
  void aListingPassesOnASettingThatWasCutShort() {
    cluster.call(0, new KeepHistory(ON, cluster.map())).join();
    assertThat(history.settings()).containsExactly(ON);
    assertThat(cluster.commit(1, c).join()).isFalse();
  }

  @Test
  void aMoveTakesTheSettingAndTheRecordsToANewShard() {
    cluster.call(0, new KeepHistory(ON, cluster.map())).join();
    history.write(1, "before", a);
    cluster.stop(body -> body.getClass().getSimpleName().equals("Shipment"));
    history.move(0, 1);
    cluster.pass(1000);
    assertThat(history.write(2, "during", a)).isTrue();
    assertThat(history.stored(1)).isZero();

    cluster.resume();
    cluster.pass(7000);

    assertThat(history.hasMoved(0)).isTrue();
    assertThat(cluster.commit(3, a).join()).isFalse();
    assertThat(history.write(3, "after", a)).isTrue();
    assertThat(history.words(a)).containsExactly("after", "during", "before");
    assertThat(history.stored(0)).isZero();
    assertThat(history.stored(1)).isEqualTo(3);
  }

  @Test
  void aSettingThatComesDuringACopyMovesToo() {
    cluster.stop(body -> body.getClass().getSimpleName().equals("Shipment"));
    history.move(0, 1);
    cluster.call(0, new KeepHistory(ON, cluster.map())).join();
    history.write(1, "during", a);
    cluster.resume();

    cluster.pass(5000);
    assertThat(history.hasMoved(0)).isTrue();
    assertThat(history.words(a)).containsExactly("during");
  }

  @Test
  void aShardConfirmsNoSettingForKeysThatItsTargetMayServeAlready() {
    cluster.stop(body -> body.getClass().getSimpleName().equals("Adopt"));
    history.move(0, 1);
    TestShards.Pending<Message> answer = cluster.call(0, new KeepHistory(ON, cluster.map()));
    cluster.pass(100);
    assertThat(answer.reply).isNull();
    cluster.resume();
    assertThat(answer.join()).isInstanceOf(MapIs.class);
  }

  @Test
  void aSnapshotHoldsTheSettingAndTheRecordsOfAPreparedCommit(@TempDir Path folder)
      throws IOException {
    history.set(ON).join();
    history.write(1, "filed", a, b);
    cluster.stop(Finish.class::isInstance);
    assertThat(history.write(2, "prepared", a, b)).isTrue();
    other.changeLeaderBySnapshot(folder);
    assertThat(history.words(b)).containsExactly("prepared", "filed");
    cluster.resume();
    assertThat(history.words(b)).containsExactly("prepared", "filed");
    assertThat(cluster.commit(3, b).join()).isFalse();
  }

  @Test
  void aRestoredClusterOfAnotherShapeHasTheSettingAndTheRecords(@TempDir Path folder)
      throws IOException {
    history.set(ON).join();
    history.write(1, "first", a, b);
    cluster.pass(1000);
    history.write(2, "second", b, a);
    assertThat(cluster.backups("old").write(folder.resolve("backup"))).isEqualTo(2);
    try (TestShards shards = new TestShards(2)) {
      HistoryCluster restored = new HistoryCluster(shards);
      shards.backups("new").restore(folder.resolve("backup"));
      for (Key key : List.of(a, b)) {
        long next = shards.claim(key, 1).join().row().version() + 1;
        assertThat(shards.commit(next, key).join()).isFalse();
        assertThat(restored.write(next, "third", key)).isTrue();
        assertThat(restored.words(key)).containsExactly("third", "second", "first");
      }
      restored.eraseArguments(a, 1).join();
      assertThat(restored.page(b).records())
          .map(record -> record.argument() == null)
          .containsExactly(false, false, true);
    }
  }
}
