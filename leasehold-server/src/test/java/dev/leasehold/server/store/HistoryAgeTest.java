package dev.leasehold.server.store;

import static dev.leasehold.server.store.HistoryCluster.setting;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.HistoryQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a shard's history leaves, whatever the clocks do. */
class HistoryAgeTest extends ThreeShards {
  private static final long KEEP_MILLIS = 160_000;
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

  private final HistoryCluster history = new HistoryCluster(cluster);

  @BeforeEach
  void keep() {
    history.set(setting(1, 1, KEEP_MILLIS)).join();
    cluster.pass(1000);
  }

  @Test
  void recordsLeaveOldestFirstAfterTheirTimeAndLeaveTheStorageToo() {
    for (int second = 1; second <= 400; second++) {
      long nowMillis = cluster.env().clock().wallMillis();
      cluster.commit(HistoryCluster.tradeAt(nowMillis, second, "w", false, a, b)).join();
      cluster.pass(1000);
    }
    HistoryQuery.Page page = history.page(a);
    int left = page.records().size();
    assertThat(left).isBetween(160, 185);
    assertThat(page.records().get(left - 1).id().version()).isEqualTo(401 - left);
    assertThat(page.horizonMillis() - TestShards.START_MILLIS)
        .isBetween((400 - left) * 1000L, (401 - left) * 1000L);
    assertThat(history.stored(0)).isEqualTo(2 * left);
    cluster.pass(190_000);
    assertThat(history.stored(0)).isZero();
  }

  @Test
  void aRecordFromJustAfterAnOutageHasAllOfItsTime() {
    cluster.wallSkewMillis = 10 * KEEP_MILLIS;
    history.write(1, "w", a);
    cluster.pass(KEEP_MILLIS);
    assertThat(history.words(a)).containsExactly("w");
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void aClockThatIsAYearOutForAWhileNeitherDropsARecordNorKeepsIt(int years) {
    history.write(1, "before", a);
    cluster.wallSkewMillis = years * YEAR_MILLIS;
    cluster.pass(20_000);
    history.write(2, "during", a);
    cluster.wallSkewMillis = 0;
    cluster.pass(KEEP_MILLIS - 20_000);
    assertThat(history.words(a)).containsExactly("during", "before");
    cluster.pass(80_000);
    assertThat(history.words(a)).isEmpty();
  }

  @Test
  void aLongerTimeKeepsTheRecordsAndAShorterOneDropsThem() {
    history.write(1, "old", a);
    cluster.pass(20_000);
    history.set(setting(2, 1, 100 * YEAR_MILLIS)).join();
    cluster.pass(2 * KEEP_MILLIS);
    history.write(2, "new", a);
    assertThat(history.words(a)).containsExactly("new", "old");
    history.set(setting(3, 1, KEEP_MILLIS)).join();
    cluster.pass(1000);
    assertThat(history.words(a)).containsExactly("new");
  }

  @Test
  void turningHistoryOffDropsItAtOnce() {
    history.write(1, "w", a, b);
    history.set(setting(2, 2, 0)).join();
    assertThat(history.stored(0)).isZero();
    assertThat(cluster.commit(2, a).join()).isTrue();
  }

  @Test
  void aRecordThatMovesKeepsItsAge() {
    history.write(1, "w", a);
    cluster.pass(KEEP_MILLIS / 2);
    history.move(0, 1);
    cluster.pass(KEEP_MILLIS / 2);
    assertThat(history.hasMoved(0)).isTrue();
    assertThat(history.words(a)).containsExactly("w");
    cluster.pass(30_000);
    assertThat(history.stored(1)).isZero();
  }

  @Test
  void aPeriodThatOnlyOneOfTwoShardsHasDroppedLivesOnOnceTheyMerge() {
    TableHistory stalled = new TableHistory(setting(1, 1, 16));
    TableHistory other = new TableHistory(setting(1, 1, 16));
    List.of(stalled, other).forEach(table -> table.age(0, 100, 100));
    stalled.file(190);
    other.file(110);
    other.age(10, 110, 110);
    other.age(90, 200, 200);
    assertThat(other.dropOld()).isTrue();
    stalled.merge(other);
    assertThat(stalled.horizonAt(201)).isEqualTo(110);
    stalled.age(15, 217, 217);
    stalled.dropOld();
    assertThat(stalled.extent().periods()).contains(100L);
    stalled.age(1, 218, 218);
    stalled.dropOld();
    assertThat(stalled.extent().periods()).doesNotContain(100L);
  }

  @Test
  void aSlowClockThatIsPutRightAfterARestartShortensNoRecordsTime(@TempDir Path folder)
      throws IOException {
    long aheadMillis = 3 * KEEP_MILLIS;
    long datedMillis = TestShards.START_MILLIS + aheadMillis;
    cluster.commit(HistoryCluster.tradeAt(datedMillis, 1, "w", false, a)).join();
    home.changeLeaderBySnapshot(folder);
    cluster.pass(20_000);
    cluster.wallSkewMillis = aheadMillis;
    cluster.pass(KEEP_MILLIS - 25_000);
    assertThat(history.words(a)).containsExactly("w");
    cluster.pass(60_000);
    assertThat(history.words(a)).isEmpty();
    assertThat(history.page(a).horizonMillis()).isEqualTo(datedMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void aClockThatStaysAYearOutNeitherDropsARecordNorKeepsIt(int years) {
    history.write(1, "w", a);
    cluster.pass(20_000);
    cluster.wallSkewMillis = years * YEAR_MILLIS;
    history.write(2, "during", a);
    cluster.pass(KEEP_MILLIS - 20_000);
    assertThat(history.words(a)).containsExactly("during", "w");
    cluster.pass(60_000);
    assertThat(history.words(a)).isEmpty();
  }

  @Test
  void aClockThatWasSlowWhileARecordWasFiledDoesNotShortenItsTime() {
    long aheadMillis = 3 * KEEP_MILLIS;
    cluster
        .commit(HistoryCluster.tradeAt(TestShards.START_MILLIS + aheadMillis, 1, "w", false, a))
        .join();
    cluster.pass(20_000);
    cluster.wallSkewMillis = aheadMillis;
    cluster.pass(KEEP_MILLIS - 25_000);
    assertThat(history.words(a)).containsExactly("w");
  }
}
