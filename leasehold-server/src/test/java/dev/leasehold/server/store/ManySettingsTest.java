package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.fence.FenceMessages.AskToCopy;
import dev.leasehold.server.fence.FenceMessages.Regain;
import dev.leasehold.server.fence.FenceMessages.Regained;
import dev.leasehold.server.fence.FenceMessages.Resume;
import dev.leasehold.server.fence.FenceMessages.ShardIs;
import dev.leasehold.server.fence.FenceMessages.SomeSettings;
import dev.leasehold.server.fence.FenceMessages.WaitsForCopy;
import dev.leasehold.server.fence.StoreFacts;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A shard on which very many topics have been given a time of their own. */
class ManySettingsTest {
  private static final int SETTINGS = 2 * Resumption.MOST_TOLD + 7;

  private final TestShards cluster = new TestShards(1);
  private final List<HistorySetting> many =
      IntStream.range(0, SETTINGS).mapToObj(ManySettingsTest::setting).toList();
  private long heard;
  private long copied;

  private static HistorySetting setting(int number) {
    return new HistorySetting(Feeds.eventsOf("match-" + number), 1, 1, 60_000, 0);
  }

  /** Asks as the coordinator does, until the shard has told the rest. */
  private List<HistorySetting> copy() {
    List<HistorySetting> all = new ArrayList<>();
    for (boolean more = true; more; ) {
      Message answer = cluster.call(0, new AskToCopy(heard, copied)).join();
      more = answer instanceof SomeSettings;
      StoreFacts facts =
          (more ? ((SomeSettings) answer).shard() : ((WaitsForCopy) answer).shard()).facts();
      if (facts != null) {
        assertThat(facts.settings().size()).isLessThanOrEqualTo(Resumption.MOST_TOLD);
        all.addAll(facts.settings());
        heard = facts.digest();
        copied = facts.settingsDigest();
      }
    }
    return all;
  }

  @Test
  void theCoordinatorGetsThemInPagesAndThenOnlyWhatChanges() {
    cluster.shards.get(0).trustDisk(7);
    cluster.call(0, new Resume(7, 1, 1, many)).join();

    assertThat(copy().equals(many)).isTrue();
    assertThat(copy()).isEmpty();
    new HistoryCluster(cluster).set(setting(SETTINGS)).join();
    assertThat(copy()).containsExactly(setting(SETTINGS));

    heard = 0;
    copied = 0;
    assertThat(copy().size()).as("for a new coordinator").isEqualTo(SETTINGS + 1);
  }

  @Test
  void aRepairedShardServesOnlyOnceItHasTheLastOfThem() {
    Key key = cluster.claimed(0, "key");
    cluster.shards.get(0).trustDisk(7);
    TestShards.Pending<?> read = cluster.read(key);

    assertThat(cluster.call(0, new Regain(new Resume(6, 1, 1, many.subList(2, 3)))).join())
        .isInstanceOf(ShardIs.class);
    assertThat(cluster.call(0, new Regain(new Resume(7, 1, 1, many.subList(0, 1)))).join())
        .isInstanceOf(Regained.class);
    cluster.pass(1000);
    assertThat(read.reply).isNull();
    cluster.call(0, new Resume(7, 1, 1, many.subList(1, 2))).join();

    read.join();
    assertThat(new HistoryCluster(cluster).settings()).isEqualTo(many.subList(0, 2));
  }
}
