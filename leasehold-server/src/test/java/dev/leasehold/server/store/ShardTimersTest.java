package dev.leasehold.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Row;
import dev.leasehold.store.Timer;
import dev.leasehold.store.TimerQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers, through races among shards and each change of one. */
class ShardTimersTest extends ThreeShards {
  static Timer timer(Key key, String name, long dueMillis) {
    return new Timer(key, name, 7, dueMillis, 0, "close", name.getBytes(UTF_8));
  }

  static Commit putting(Key key, long version, Timer... timers) {
    return commit(
        key, version, false, new Attachment.Timers(List.of(), List.of(), List.of(timers)));
  }

  static Commit running(long version, Timer timer) {
    return commit(
        timer.key(),
        version,
        false,
        new Attachment.Timers(List.of(timer.ref()), List.of(timer.name()), List.of()));
  }

  static Commit commit(Key key, long version, boolean erases, Attachment... attachments) {
    Row row = new Row(version, 0, new byte[0], null);
    Commit.Write write = new Commit.Write(key, 1, row, List.of(), Margins.NONE, erases);
    return new Commit(
        8, 31L * key.position() + version, 0, List.of(write.withOnly(List.of(attachments))));
  }

  static List<String> due(TestShards shards, long untilMillis) {
    List<String> names = new ArrayList<>();
    byte[] after = null;
    do {
      TimerQuery query = new TimerQuery.Due(false, 0, RangeMap.SPACE, untilMillis, after, 5);
      TimerQuery.Page page =
          shards.<TimerQuery.Page>start(reply -> shards.store.readTimers(query, reply)).join();
      page.timers().forEach(timer -> names.add(timer.name()));
      after = page.next();
    } while (after != null);
    return names;
  }

  private List<String> all() {
    return due(cluster, Long.MAX_VALUE);
  }

  private void land(Commit commit) {
    assertThat(cluster.commit(commit).join()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Delivered.MOST_EXACT + 1})
  void lateCopiesOfADeliveryBringBackNoTimerThatHasRun(int later, @TempDir Path folder)
      throws IOException {
    Timer pay = timer(b, "pay", 0);
    land(putting(a, 1, pay));
    List<TestShards.Packet> copies =
        cluster.delivered.stream()
            .filter(
                p ->
                    p.body() instanceof SpanMessages.Prepare
                        || p.body() instanceof SpanMessages.Finish)
            .toList();
    assertThat(copies).hasSize(2);
    land(running(1, pay));
    for (int version = 2; version < 2 + later; version++) {
      Timer next = timer(b, "pay" + version, 0);
      land(putting(a, version, next));
      land(running(version, next));
    }
    other.changeLeaderBySnapshot(folder);
    copies.forEach(copy -> cluster.call(1, copy.body()).join());
    assertThat(all()).isEmpty();
    land(putting(a, 2 + later, timer(b, "new", 0)));
  }

  @Test
  void aDeliveryLocksNothingButARunOrAnErasureWaitsForIt() {
    cluster.stop(SpanMessages.Finish.class::isInstance);
    Timer pay = timer(b, "pay", 0);
    land(putting(a, 1, pay, timer(c, "erased", 0)));
    assertThat(cluster.commit(1, b).join()).isTrue();
    assertThat(due(cluster, 1)).isEmpty();
    assertThat(other.summary().prepared).hasSize(1);
    land(running(2, pay));
    land(commit(c, 1, true));
    assertThat(all()).isEmpty();
  }

  @Test
  void aTimerSentAfterAnErasureWasAcknowledgedStays() {
    cluster.stop(SpanMessages.Finish.class::isInstance);
    Commit own = commit(a, 1, false);
    land(own.withOnly(List.of(own.writes().get(0), commit(b, 1, true).writes().get(0))));
    land(putting(cluster.claimed(1, "neighbour"), 1, timer(b, "gift", 0)));
    cluster.resume();
    assertThat(all()).containsExactly("gift");
  }

  @Test
  void aMoveTakesTimersIntoAQueueThatWasFoundEmptyAndLeavesOutThoseThatRanMeanwhile() {
    Timer ran = timer(a, "ran", 1000);
    Timer kept = timer(a, "kept", 2000);
    land(putting(a, 1, ran, kept, timer(cluster.key(0, "rowless"), "sent", 3000)));
    land(putting(b, 1, timer(b, "resident", 9000)));
    assertThat(all()).hasSize(4);
    HistoryCluster shapes = new HistoryCluster(cluster);
    cluster.stop(body -> body.getClass().getSimpleName().equals("Shipment"));
    shapes.move(0, 1);
    land(running(2, ran));
    cluster.resume();
    cluster.pass(3000);
    assertThat(shapes.hasMoved(0)).isTrue();
    assertThat(all()).containsExactly("kept", "sent", "resident");
    assertThat(home.count(HistoryLayout.START, Kinds.END)).isZero();
    assertThat(cluster.commit(running(3, ran)).join()).isFalse();
    land(running(3, kept));
  }

  @Test
  void aTimerOutlivesItsPurgedRowAndIsRestoredIntoAnotherShape(@TempDir Path folder)
      throws IOException {
    Timer own = timer(a, "own", 1000);
    land(putting(a, 1, own, timer(c, "sent", 2000)));
    cluster.pass(3 * TestShards.RETENTION.toMillis());
    assertThat(home.count(Records.KEYS, Records.RECEIPTS)).isZero();
    cluster.backups("old").write(folder.resolve("backup"));
    try (TestShards restored = new TestShards(2)) {
      restored.backups("new").restore(folder.resolve("backup"));
      assertThat(due(restored, Long.MAX_VALUE)).containsExactly("own", "sent");
      long version = restored.claim(a, 1).join().row().version();
      assertThat(restored.commit(running(version + 1, own)).join()).isTrue();
    }
  }

  @Test
  void noGapHidesATimerAmongRandomChangesAndReads() {
    RandomGenerator random = new SplittableRandom(1);
    Map<String, Long> dues = new HashMap<>();
    for (int version = 1; version <= 2000; version++) {
      String name = "t" + random.nextInt(10, 40);
      long dueMillis = random.nextLong(5000);
      if (random.nextBoolean() && dues.remove(name) != null) {
        land(running(version, timer(a, name, 0)));
      } else {
        dues.put(name, dueMillis);
        land(putting(a, version, timer(a, name, dueMillis)));
      }
      long untilMillis = random.nextLong(6000);
      assertThat(due(cluster, untilMillis))
          .isEqualTo(
              dues.keySet().stream()
                  .filter(n -> dues.get(n) <= untilMillis)
                  .sorted()
                  .sorted(Comparator.comparing(dues::get))
                  .toList());
    }
  }

  @Test
  void aReplicaThatNobodyPollsFindsTheGapThatRemovedTimersLeave() {
    ShardState state = new ShardState(new MemoryStorage(), cluster.env(), Audit.NONE, 1 << 20);
    ShardTimers timers = state.keepers.get(ShardTimers.class);
    state.summary.timeMillis = 1_000_000;
    for (int due = 0; due <= TimerScout.MOST_UNSEEN; due++) {
      timers.write(putting(a, 1, timer(a, "recurring", 900_000 + due)));
      timers.endTurn();
    }
    cluster.settle();

    byte[] first = TimerLayout.queueFrom(false, 0);
    byte[] end = timers.gaps.beginSearch().get(first);
    assertThat(TimerLayout.dueMillisOf(end)).isEqualTo(900_000 + TimerScout.MOST_UNSEEN);
  }

  @Test
  void aTimerPutDuringASearchIsInNoGapThatTheSearchFound() {
    TimerGaps gaps = new TimerGaps();
    byte[] put = TimerLayout.Named.of(timer(a, "t", 1000)).queueKey(a, "t");
    NavigableMap<byte[], byte[]> found = gaps.beginSearch();
    gaps.put(put);
    found.put(TimerLayout.queueFrom(false, 0), TimerLayout.queueFrom(false, 5000));
    gaps.endSearch(found);
    NavigableMap<byte[], byte[]> known = gaps.beginSearch();
    assertThat(known).hasSize(2);
    assertThat(TimerGaps.isBelow(put, known.floorEntry(put).getValue())).isFalse();
  }
}
