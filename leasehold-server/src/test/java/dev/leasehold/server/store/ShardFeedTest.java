package dev.leasehold.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.shard.HistoryMessages.KeepHistory;
import dev.leasehold.server.fence.FenceMessages.Fence;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed's reader, through each change of a shard. */
class ShardFeedTest extends ThreeShards {
  static final String EVENTS = Feeds.eventsOf("sales");
  private static final long KEEP_MILLIS = 32_000;
  private static final long FAR_AHEAD_MILLIS = TestShards.START_MILLIS + 600_000;

  static Commit publishing(long millis, long version, String word, boolean erases, Key... keys) {
    Row row = new Row(version, 0, new byte[0], new byte[1]);
    List<Commit.Write> writes =
        Stream.of(keys)
            .map(key -> new Commit.Write(key, 1, row, List.of(), Margins.NONE, erases))
            .map(
                write -> write.with(new Attachment.Published(EVENTS, millis, word.getBytes(UTF_8))))
            .toList();
    return new Commit(8, 31L * keys[0].position() + version, 0, writes);
  }

  private static void publish(TestShards shards, long version, String word, Key... keys) {
    long nowMillis = shards.env().clock().wallMillis();
    assertThat(shards.commit(publishing(nowMillis, version, word, false, keys)).join()).isTrue();
  }

  /** Returns a claimed key of this shard, in the part of a feed that shards 0 and 1 share. */
  private Key inSharedPart(int shard) {
    Key key = unusedInSharedPart(shard);
    cluster.claim(key, 1).join();
    return key;
  }

  private static Key unusedInSharedPart(int shard) {
    return IntStream.range(0, 10_000)
        .mapToObj(i -> new Key("table", "k" + i))
        .filter(k -> k.slot(3) == shard && k.slot(Feeds.PARTS) == Feeds.PARTS / 3)
        .findFirst()
        .orElseThrow();
  }

  private void moveAll(int from, int to) {
    HistoryCluster history = new HistoryCluster(cluster);
    history.move(from, to);
    cluster.pass(3000);
    assertThat(history.hasMoved(from)).isTrue();
  }

  private static int stored(TestShards.Shard shard) {
    return shard.count(HistoryLayout.START, Kinds.END);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1_000_000, 0, 1_000_000})
  void cursorsOutliveAMoveWhicheverShardsSerialsAreAhead(long aheadMillis) {
    new HistoryCluster(cluster).set(new HistorySetting(EVENTS, 1, 1, KEEP_MILLIS, 0)).join();
    Key moving = inSharedPart(0);
    Key staying = inSharedPart(1);
    Reader behind = new Reader(moving);
    for (int version = 1; version <= 3; version++) {
      long nowMillis = cluster.env().clock().wallMillis();
      cluster
          .commit(publishing(nowMillis + aheadMillis, version, "m" + version, false, moving))
          .join();
      publish(cluster, version, "s" + version, staying);
      cluster.pass(2500);
    }
    behind.poll(cluster, 1);
    Reader current = new Reader(moving).drain(cluster);
    moveAll(0, 1);
    publish(cluster, 4, "both", moving, staying);
    for (Reader reader : List.of(behind, current, new Reader(moving))) {
      assertThat(reader.drain(cluster).wordsOf(moving)).containsExactly("m1", "m2", "m3", "both");
      assertThat(reader.wordsOf(staying)).containsExactly("s1", "s2", "s3", "both");
      assertThat(reader.misses).isZero();
    }
    assertThat(stored(home)).isZero();
  }

  @Test
  void aLargeValuesSmallChangesTakeLittleRoomAndAreReadWhole(@TempDir Path folder)
      throws IOException {
    new HistoryCluster(cluster).set(new HistorySetting(EVENTS, 1, 1, 3_600_000, 0)).join();
    Key key = inSharedPart(0);
    List<String> values = inventories(905_000, 200);
    for (int i = 0; i < values.size(); i++) {
      publish(cluster, i + 1, values.get(i), key);
      if (i == 100) {
        home.changeLeaderBySnapshot(folder);
        moveAll(0, 1);
      }
    }
    assertThat(new Reader(key).drain(cluster).wordsOf(key).equals(values)).isTrue();
    assertThat(storedBytes(other)).isLessThan(200 * 905_000 / 50);
  }

  @Test
  void aLargeEntryOutlivesTheErasureAndThePeriodBeforeIt() {
    new HistoryCluster(cluster).set(new HistorySetting(EVENTS, 1, 1, KEEP_MILLIS, 0)).join();
    List<String> values = inventories(40_000, 9);
    for (int i = 0; i < 6; i++) {
      long nowMillis = cluster.env().clock().wallMillis();
      cluster.commit(publishing(nowMillis, i + 1, values.get(i), i == 3, a)).join();
    }
    cluster.pass(3000);
    assertThat(new Reader(a).drain(cluster).wordsOf(a)).isEqualTo(values.subList(3, 6));
    assertThat(storedBytes(home)).isBetween(40_000L, 42_000L);

    cluster.pass(KEEP_MILLIS / 2);
    for (int i = 6; i < 9; i++) {
      publish(cluster, i + 1, values.get(i), a);
    }
    cluster.pass(KEEP_MILLIS * 3 / 4);
    assertThat(new Reader(a).drain(cluster).wordsOf(a)).isEqualTo(values.subList(6, 9));
  }

  /** Each differs from the last in one item, which is of another length. */
  private static List<String> inventories(int bytes, int count) {
    Random random = new Random(1);
    StringBuilder text = new StringBuilder();
    while (text.length() < bytes) {
      text.append("{\"id\":").append(random.nextInt(1_000_000)).append(",\"kind\":\"sword\"},");
    }
    List<String> all = new ArrayList<>();
    while (all.size() < count) {
      int at = random.nextInt(bytes - 100);
      all.add(text.replace(at, at + 20, "{\"id\":" + random.nextLong() + "}").toString());
    }
    return all;
  }

  private static long storedBytes(TestShards.Shard shard) {
    Storage storage = shard.storages.get(0);
    return storage.bytesIn(
        FeedLayout.ENTRIES, Database.Range.startingWith(FeedLayout.ENTRIES).to());
  }

  @Test
  void aPreparedEntryComesAfterACursorThatPassedItAndOutlivesASnapshot(@TempDir Path folder)
      throws IOException {
    publish(cluster, 1, "filed", a, b);
    cluster.stop(SpanMessages.Finish.class::isInstance);
    publish(cluster, 2, "prepared", a, b);
    Reader reader = new Reader(b).drain(cluster);
    assertThat(reader.wordsOf(b)).containsExactly("filed");
    other.changeLeaderBySnapshot(folder);
    new Reader(b).poll(cluster, 0);
    assertThat(reader.drain(cluster).wordsOf(b)).containsExactly("filed", "prepared");
  }

  @Test
  void aCursorGoesOnInARestoredClusterOfAnotherShape(@TempDir Path folder) throws IOException {
    publish(cluster, 1, "read", a, b);
    Reader reader = new Reader(b).drain(cluster);
    publish(cluster, 2, "unread", b);
    cluster.backups("old").write(folder.resolve("backup"));
    try (TestShards restored = new TestShards(2)) {
      restored.backups("new").restore(folder.resolve("backup"));
      publish(restored, restored.claim(b, 1).join().row().version() + 1, "new", b);
      assertThat(reader.drain(restored).wordsOf(b)).containsExactly("read", "unread", "new");
      assertThat(reader.misses).isZero();
    }
  }

  @Test
  void aCursorFromBeforeALossOfDisksHidesNothingNew() {
    publish(cluster, 1, "old", a);
    publish(cluster, 2, "old", a);
    Reader early = new Reader(a).drain(cluster);
    Reader late = new Reader(a).drain(cluster);
    home.loseAllDisks();
    cluster.pass(100);
    assertThat(early.drain(cluster).misses).isEqualTo(1);
    cluster.claim(a, 1).join();
    publish(cluster, 1, "new", a);
    assertThat(List.of(early, late))
        .allSatisfy(
            reader ->
                assertThat(reader.drain(cluster).wordsOf(a)).containsExactly("old", "old", "new"));
  }

  @Test
  void aCursorThatAWrongClockPutAheadBeforeALossHidesNothingNew() {
    long aheadMillis = TestShards.START_MILLIS + 60_000;
    cluster.commit(publishing(aheadMillis, 1, "old", false, a)).join();
    Reader reader = new Reader(a).drain(cluster);
    home.loseAllDisks();
    cluster.pass(100);
    cluster.claim(a, 1).join();
    for (Commit each :
        List.of(
            publishing(TestShards.START_MILLIS, 1, "behind the cursor", false, a),
            publishing(aheadMillis + 1, 2, "past it", false, a))) {
      // Every member was stopped for the loss, so a newer one writes.
      cluster.commit(new Commit(each.member() + 1, each.sequence(), 0, each.writes())).join();
    }
    assertThat(reader.drain(cluster).wordsOf(a))
        .containsExactly("old", "behind the cursor", "past it");
    assertThat(reader.misses).isEqualTo(1);
  }

  /** Returns a reader of the key a, whose shard has since lost an entry from the far future. */
  private Reader aheadOfALoss() {
    cluster.commit(publishing(FAR_AHEAD_MILLIS, 1, "old", false, a)).join();
    Reader reader = new Reader(a).drain(cluster);
    home.loseAllDisks();
    cluster.pass(100);
    cluster.claim(a, 1).join();
    return reader;
  }

  private void publishAs(long member, long version, String word, Key key) {
    Commit commit = publishing(TestShards.START_MILLIS, version, word, false, key);
    assertThat(cluster.commit(new Commit(member, commit.sequence(), 0, commit.writes())).join())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCursorThatAWrongClockPutAheadHidesNothingAfterALossAndAMove(int source) {
    cluster.commit(publishing(FAR_AHEAD_MILLIS + 1, 1, "old", false, b)).join();
    Reader reader = aheadOfALoss();
    publishAs(9, 1, "new", a);
    moveAll(source, 1 - source);
    assertThat(reader.drain(cluster).wordsOf(a)).containsExactly("old", "new");
    assertThat(reader.misses).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void suchACursorHidesNothingThatWasFiledBetweenTwoMoves(int source, @TempDir Path folder)
      throws IOException {
    cluster.commit(publishing(FAR_AHEAD_MILLIS + 1, 1, "old", false, c)).join();
    Reader reader = aheadOfALoss();
    moveAll(0, 1);
    publishAs(9, 1, "between", a);
    moveAll(source, 3 - source);
    publishAs(9, 2, "after", a);
    cluster.shards.get(3 - source).changeLeaderBySnapshot(folder);
    assertThat(reader.drain(cluster).wordsOf(a)).containsExactly("old", "between", "after");
    assertThat(reader.misses).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNewerMemberAtTheOtherShardOfAMoveIsNoSignOfALoss(int source, @TempDir Path folder)
      throws IOException {
    Key early = inSharedPart(0);
    Key late = inSharedPart(1);
    publishAs(9, 1, "early", early);
    cluster.pass(100);
    publish(cluster, 1, "late", late);
    Reader reader = new Reader(late).drain(cluster);
    moveAll(source, 1 - source);
    cluster.shards.get(1 - source).changeLeaderBySnapshot(folder);
    for (Reader each : List.of(reader, new Reader(late))) {
      assertThat(each.drain(cluster).drain(cluster).wordsOf(late)).containsExactly("late");
      assertThat(each.misses).isZero();
    }
  }

  @Test
  void onlyAReaderThatHasMissedAnEntryIsToldAndOnlyOnce() {
    new HistoryCluster(cluster).set(new HistorySetting(EVENTS, 1, 1, KEEP_MILLIS, 0)).join();
    Reader behind = new Reader(a).drain(cluster);
    publish(cluster, 1, "brief", a);
    Reader current = new Reader(a).drain(cluster);
    cluster.pass(KEEP_MILLIS * 5 / 4);
    assertThat(stored(home)).isZero();
    moveAll(0, 1);
    publish(cluster, 2, "later", a);
    assertThat(current.drain(cluster).misses).isZero();
    assertThat(behind.drain(cluster).drain(cluster).misses).isEqualTo(1);
    assertThat(behind.wordsOf(a)).containsExactly("later");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aQuietShardsReaderIsNotToldOfWhatTheOtherDroppedBeforeAMove(int busy) {
    new HistoryCluster(cluster).set(new HistorySetting(EVENTS, 1, 1, KEEP_MILLIS, 0)).join();
    Key key = inSharedPart(busy);
    publish(cluster, 1, "brief", key);
    Reader current = new Reader(key).drain(cluster);
    cluster.pass(KEEP_MILLIS * 5 / 4);
    current.drain(cluster);
    moveAll(0, 1);
    assertThat(current.drain(cluster).misses).isZero();
  }

  private static void fence(TestShards shards, long coordinator) {
    for (int shard = 0; shard < shards.shards.size(); shard++) {
      shards.call(shard, new Fence(1, coordinator)).join();
    }
  }

  /** Has one shard file an entry and drop it, as a week would, while the others hear of nothing. */
  private void publishAndDrop(int shard, Key key) {
    HistorySetting brief = new HistorySetting(EVENTS, 1, 1, KEEP_MILLIS, 0);
    cluster.call(shard, new KeepHistory(brief, cluster.map())).join();
    publish(cluster, 1, "brief", key);
    cluster.pass(KEEP_MILLIS * 5 / 4);
    assertThat(stored(cluster.shards.get(shard))).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0,false", "0,true", "1,false", "1,true"})
  void aShardThatNeverHadAnEntryCausesNoAlarmInAMove(int busy, boolean filesBeforeMove) {
    fence(cluster, 77);
    Key quiet = inSharedPart(1 - busy);
    publishAndDrop(busy, inSharedPart(busy));
    Reader current = new Reader(quiet).drain(cluster);
    if (filesBeforeMove) {
      publish(cluster, 1, "first", quiet);
    }
    moveAll(0, 1);
    if (!filesBeforeMove) {
      publish(cluster, 1, "first", quiet);
    }
    assertThat(current.drain(cluster).wordsOf(quiet)).containsExactly("first");
    assertThat(current.misses).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aQuietShardsCursorFromBeforeARebuildCausesNoAlarmInAMove(int busy) {
    fence(cluster, 77);
    publishAndDrop(busy, inSharedPart(busy));
    Reader current = new Reader(unusedInSharedPart(1 - busy)).drain(cluster);
    for (int shard = 0; shard < 3; shard++) {
      cluster.call(shard, new Fence(2, 78)).join();
    }
    moveAll(0, 1);
    assertThat(current.drain(cluster).misses).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQuietShardsCursorCausesNoAlarmAfterOverAThousandMembers(boolean movesFirst) {
    fence(cluster, 77);
    Key quiet = inSharedPart(0);
    publishAndDrop(1, inSharedPart(1));
    Reader current = new Reader(quiet).drain(cluster);
    if (movesFirst) {
      moveAll(0, 1);
    }
    for (int version = 1; version <= 1100; version++) {
      Commit next = publishing(cluster.env().clock().wallMillis(), version, "w", false, quiet);
      cluster.commit(new Commit(version, next.sequence(), 0, next.writes())).join();
    }
    if (!movesFirst) {
      moveAll(0, 1);
    }
    assertThat(current.drain(cluster).wordsOf(quiet)).hasSize(1100);
    assertThat(current.misses).isZero();
  }

  @Test
  void aQuietShardsCursorCausesNoAlarmAfterARestore(@TempDir Path folder) throws IOException {
    Key quiet = inSharedPart(0);
    publishAndDrop(1, inSharedPart(1));
    Reader current = new Reader(quiet).drain(cluster);
    cluster.backups("old").write(folder.resolve("backup"));
    try (TestShards restored = new TestShards(2)) {
      restored.backups("new").restore(folder.resolve("backup"));
      publish(restored, restored.claim(quiet, 1).join().row().version() + 1, "first", quiet);
      assertThat(current.drain(restored).wordsOf(quiet)).containsExactly("first");
      assertThat(current.misses).isZero();
    }
  }

  @Test
  void aCursorFromBeforeTheFirstEntryIsToldOfItsDropAfterAMoveOrARestore(@TempDir Path folder)
      throws IOException {
    fence(cluster, 77);
    Reader moved = new Reader(a).drain(cluster);
    Reader backedUp = new Reader(a).drain(cluster);
    publishAndDrop(0, a);
    cluster.backups("old").write(folder.resolve("backup"));
    moveAll(0, 1);
    assertThat(moved.drain(cluster).misses).isEqualTo(1);
    try (TestShards restored = new TestShards(3)) {
      restored.backups("new").restore(folder.resolve("backup"));
      fence(restored, 78);
      assertThat(backedUp.drain(restored).misses).isEqualTo(1);
    }
  }

  @Test
  void aCursorFromBeforeTheFirstEntrySkipsNoneOnceTheFirstArrivalsAreForgotten() {
    fence(cluster, 77);
    Reader reader = new Reader(a).drain(cluster);
    for (int version = 1; version <= 1100; version++) {
      publishAs(version, version, "w", a);
    }
    assertThat(reader.drain(cluster).wordsOf(a)).hasSize(1100);
  }

  @Test
  void anErasedKeysEntriesLeaveReadsAndBackupsAtOnceAndThenTheStorage(@TempDir Path folder)
      throws IOException {
    publish(cluster, 1, "secret", a);
    cluster.pass(1000);
    cluster.commit(publishing(TestShards.START_MILLIS, 2, "erased", true, a)).join();
    assertThat(new Reader(a).drain(cluster).wordsOf(a)).containsExactly("erased");
    cluster.backups("old").write(folder.resolve("backup"));
    assertThat(stored(home)).isEqualTo(5);
    assertThat(TestShards.textOf(folder.resolve("backup")))
        .contains("erased")
        .doesNotContain("secret");
    cluster.pass(1000);
    assertThat(stored(home)).isEqualTo(2);
    assertThat(new Reader(a).drain(cluster).wordsOf(a)).containsExactly("erased");
  }

  /** Reads the part of the feed that has a key, with a cursor for each shard's share of it. */
  static final class Reader {
    int misses;
    private final List<FeedQuery.Entry> entries = new ArrayList<>();
    private List<FeedQuery> ranges;

    Reader(Key key) {
      int part = key.slot(Feeds.PARTS);
      ranges =
          List.of(new FeedQuery(EVENTS, Feeds.startOf(part), Feeds.startOf(part + 1), null, 0));
    }

    Reader drain(TestShards shards) {
      while (poll(shards, 1)) {}
      return this;
    }

    boolean poll(TestShards shards, int limit) {
      boolean more = false;
      List<FeedQuery> next = new ArrayList<>();
      for (FeedQuery range : ranges) {
        for (long from = range.from(); from < range.to(); ) {
          FeedQuery query = new FeedQuery(EVENTS, from, range.to(), range.after(), limit);
          FeedQuery.Page page =
              shards.<FeedQuery.Page>start(reply -> shards.store.readFeed(query, reply)).join();
          entries.addAll(page.entries());
          misses += page.missed() ? 1 : 0;
          more |= page.more();
          next.add(new FeedQuery(EVENTS, from, page.to(), page.next(), 0));
          from = page.to();
        }
      }
      ranges = next;
      return more;
    }

    List<String> wordsOf(Key key) {
      return entries.stream()
          .filter(entry -> entry.key().equals(key))
          .map(entry -> new String(entry.body(), UTF_8))
          .toList();
    }
  }
}
