package dev.leasehold.server.store;

import static dev.leasehold.server.store.ShardTimersTest.due;
import static dev.leasehold.server.store.ShardTimersTest.putting;
import static dev.leasehold.server.store.ShardTimersTest.running;
import static dev.leasehold.server.store.ShardTimersTest.timer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.Commit;
import dev.leasehold.store.Timer;
import dev.leasehold.store.TimerQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The erasure of a key with more timers than one step of the log may delete. */
class ErasedTimersTest extends ThreeShards {
  private static final int LOTS = 1900;
  private static final String LAST = "lot" + (LOTS - 1);

  @TempDir Path folder;

  @BeforeEach
  void setTimers() {
    land(
        putting(
            a,
            1,
            IntStream.range(0, LOTS).mapToObj(i -> timer(a, "lot" + i, i)).toArray(Timer[]::new)));
    land(putting(a, 2, timer(cluster.key(0, "neighbour"), "other", 5000)));
  }

  private void land(Commit commit) {
    assertThat(cluster.commit(commit).join()).isTrue();
  }

  private void erase(long version) {
    land(ShardTimersTest.commit(a, version, true));
  }

  private static int stored(TestShards.Shard shard) {
    return shard.count(TimerLayout.QUEUES, FeedLayout.LOCATORS);
  }

  private List<Timer> listed() {
    TimerQuery query = new TimerQuery.OfKey(a, null, 10);
    return cluster
        .<TimerQuery.Page>start(reply -> cluster.store.readTimers(query, reply))
        .join()
        .timers();
  }

  @Test
  void theyAreGoneAtOnceAndLeaveTheStorageLater() {
    erase(3);

    assertThat(due(cluster, Long.MAX_VALUE)).containsExactly("other");
    assertThat(listed()).isEmpty();
    assertThat(cluster.commit(running(4, timer(a, LAST, LOTS - 1))).join()).isFalse();
    assertThat(stored(home)).isGreaterThan(LOTS / 2);

    cluster.pass(1000);
    assertThat(home.count(TimerLayout.NAMES, FeedLayout.LOCATORS)).isEqualTo(2);
    assertThat(home.summary().erasedTimers.keys()).isEmpty();
  }

  @Test
  void timersSetMeanwhileStayUntilTheNextErasure() throws IOException {
    erase(3);
    land(putting(a, 4, timer(a, "a", 1), timer(a, "between the erasures", 2)));
    erase(5);
    land(putting(a, 6, timer(a, LAST, 3)));
    land(putting(b, 1, timer(a, "sent afterwards", 4)));
    home.changeLeaderBySnapshot(folder);
    assertThat(stored(home)).isGreaterThan(3);

    assertThat(listed()).map(Timer::name).containsExactly(LAST, "sent afterwards");
    cluster.pass(1000);
    assertThat(due(cluster, Long.MAX_VALUE)).containsExactly(LAST, "sent afterwards", "other");
    assertThat(stored(home)).isEqualTo(3);
    land(running(7, timer(a, LAST, 3)));
  }

  @Test
  void aBackupHasNoneOfThem() throws IOException {
    erase(3);
    land(putting(a, 4, timer(a, LAST, 3)));

    cluster.backups("old").write(folder.resolve("backup"));

    assertThat(stored(home)).isGreaterThan(2);
    try (TestShards restored = new TestShards(1)) {
      restored.backups("new").restore(folder.resolve("backup"));
      assertThat(due(restored, Long.MAX_VALUE)).containsExactly(LAST, "other");
      assertThat(restored.shards.get(0).count(TimerLayout.NAMES, FeedLayout.LOCATORS)).isEqualTo(4);
    }
  }

  @Test
  void aMoveTakesNoneOfThem() {
    erase(3);
    land(putting(a, 4, timer(a, LAST, 3)));
    HistoryCluster shapes = new HistoryCluster(cluster);

    shapes.move(0, 1);
    assertThat(stored(home)).isGreaterThan(2);
    cluster.pass(2000);

    assertThat(shapes.hasMoved(0)).isTrue();
    assertThat(due(cluster, Long.MAX_VALUE)).containsExactly(LAST, "other");
  }
}
