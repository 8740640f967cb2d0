package dev.leasehold.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.leasehold.History;
import dev.leasehold.Limits;
import dev.leasehold.RequestId;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Commit.Write;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The part of {@link StoreContract} about history. It is skipped for a store that keeps none. */
abstract class HistoryContract extends IndexContract {
  private final HistorySetting on = new HistorySetting(table, 1, 1, LONG.toMillis(), 0);
  private final HistorySetting off = new HistorySetting(table, 2, 2, 0, 0);

  @Test
  void theNewestSettingCountsInWhateverOrderTheyCome() throws Exception {
    StoreClient store = historian(LONG);
    assertThat(page(store, ada, null, 0).setting()).isEqualTo(HistorySetting.none(table));
    assertThat(store.historySettings()).noneMatch(setting -> setting.table().equals(table));
    HistorySetting later = new HistorySetting(table, 2, 1, 60_000, 17);
    assertThat(store.setHistory(on)).isEqualTo(on);
    assertThat(store.setHistory(later)).isEqualTo(later);
    assertThat(store.setHistory(on)).isEqualTo(later);
    assertThat(store.setHistory(off)).isEqualTo(off);
    assertThat(store.setHistory(new HistorySetting(table, 3, 1, 60_000, 17))).isEqualTo(off);
    assertThat(connect(LONG).historySettings())
        .filteredOn(setting -> setting.table().equals(table))
        .containsExactly(off);
    assertThat(page(store, ada, null, 0).setting()).isEqualTo(off);
    assertThat(page(store, ada, null, 0).reading()).isNull();
  }

  @Test
  void noCommitWritesAroundTheSetting() throws Exception {
    StoreClient store = historian(LONG);
    List<Write> first = firstWrites(store, "key", 6);
    Commit earlier = commit(first);
    assertThat(store.commit(earlier)).isTrue();
    connect(LONG).setHistory(on);
    assertThat(store.commit(earlier)).isTrue();
    for (Write bare : first) {
      assertThat(store.commit(commit(next(bare, "bare")))).isFalse();
      List<Write> mixed =
          first.stream()
              .map(w -> w.equals(bare) ? next(w, "bare") : recording(next(w, "x"), "x"))
              .toList();
      assertThat(store.commit(commit(mixed))).isFalse();
    }
    for (Write write : first) {
      assertThat(valueOf(store, write.key())).isEqualTo("first");
      assertThat(undos(store, write.key())).isEmpty();
      assertThat(store.commit(commit(recording(next(write, "first"))))).isTrue();
    }
    assertThat(store.commit(commit(firstWrite(store, elsewhere("ada"), "bare")))).isTrue();
  }

  @Test
  void recordsComeBackWholeAndNewestFirstWithTheirRow() throws Exception {
    StoreClient store = keeping();
    Write write = firstWrite(store, ada, "sword");
    long version = write.row().version();
    HistoryRecord full =
        new HistoryRecord(
            new History.Id(version, 0),
            System.currentTimeMillis(),
            History.Kind.PROCEDURE,
            RequestId.of("order-9", Instant.now()),
            "trade",
            3,
            History.ArgumentStatus.KEPT,
            new byte[0],
            List.of(
                new HistoryRecord.Partner(key("z\0'\u00e9"), 1L << 40),
                new HistoryRecord.Partner(elsewhere("bo"), 7)),
            new byte[] {0, -1});
    HistoryRecord generated =
        new HistoryRecord(
            new History.Id(version, 1),
            1,
            History.Kind.PROCEDURE,
            new RequestId("", 3, 4, 5),
            "upload",
            0,
            History.ArgumentStatus.TOO_LARGE,
            null,
            List.of(),
            new byte[0]);
    HistoryRecord expiry =
        new HistoryRecord(
            new History.Id(version, 2),
            2,
            History.Kind.EXPIRE,
            null,
            "",
            0,
            History.ArgumentStatus.KEPT,
            null,
            List.of(),
            bytes("undo"));
    Commit commit = commit(write.with(new Attachment.Records(List.of(full, generated, expiry))));
    assertThat(store.commit(commit)).isTrue();

    HistoryQuery.Page page = page(connect(LONG), ada, null, 10);
    assertThat(page.records())
        .usingRecursiveComparison()
        .isEqualTo(List.of(expiry, generated, full));
    assertThat(Objects.requireNonNull(page.reading()).row())
        .usingRecursiveComparison()
        .isEqualTo(write.row());
    assertThat(page.setting()).isEqualTo(on);
    assertThat(page.more()).isFalse();
    for (Key neighbour : List.of(key("ad"), key("ada\0"), key("adb"), elsewhere("ada"))) {
      assertThat(undos(store, neighbour)).isEmpty();
    }
  }

  @Test
  void recordsAreFiledOnceIfTheirCommitLandsAndOtherwiseNever() throws Exception {
    StoreClient store = keeping();
    for (int keys : new int[] {1, 12}) {
      List<Write> writes = firstWrites(store, "of" + keys, keys);
      Commit first = commit(writes.stream().map(write -> recording(write, "a", "b")).toList());
      assertThat(store.commit(first)).isTrue();
      assertThat(store.commit(first)).isTrue();
      List<Write> second = writes.stream().map(write -> recording(next(write, "x"), "c")).toList();
      assertThat(store.commit(commit(second))).isTrue();
      store.commit(first);
      store.claim(writes.get(keys - 1).key(), epoch + 1);
      List<Write> fenced = second.stream().map(write -> recording(next(write, "y"), "d")).toList();
      assertThat(store.commit(commit(fenced))).isFalse();
      writes.forEach(write -> assertThat(undos(store, write.key())).containsExactly("c", "b", "a"));
    }
  }

  @Test
  void aCommitThatCarriesItsClaimIsRecordedToo() throws Exception {
    StoreClient store = keeping();
    Store.Reading reading = store.read(ada);
    assumeTrue(reading.claimable());
    Write write = write(ada, epoch, reading.row().version() + 1, "sword").claiming();
    assertThat(store.commit(commit(write))).isFalse();
    assertThat(store.commit(commit(recording(write, "a")))).isTrue();
    assertThat(undos(store, ada)).containsExactly("a");
  }

  @Test
  void aPageMayStartAndEndInsideACommit() throws Exception {
    StoreClient store = keeping();
    Write first = recording(firstWrite(store, ada, "1"), "a", "b", "c");
    Write refusal = recording(next(first, "1"));
    Write last = recording(next(refusal, "2"), "d", "e", "f");
    List.of(first, refusal, last).forEach(write -> store.commit(commit(write)));
    for (int limit = 1; limit <= 7; limit++) {
      assertThat(records(store, ada, limit))
          .map(HistoryContract::undoOf)
          .containsExactly("f", "e", "d", "c", "b", "a");
    }
    long version = first.row().version();
    for (History.Id unused : List.of(new History.Id(version, 9), new History.Id(version + 1, 4))) {
      HistoryQuery.Page page = page(store, ada, unused, 10);
      assertThat(page.records()).map(HistoryContract::undoOf).containsExactly("c", "b", "a");
      assertThat(page.reading()).isNull();
    }
    assertThat(page(store, ada, new History.Id(0, 0), 10).records()).isEmpty();
    assertThat(page(store, ada, new History.Id(Long.MAX_VALUE, 0), 10).records()).hasSize(6);
  }

  @Test
  void largeRecordsComeAFewAtATime() throws Exception {
    StoreClient store = keeping();
    String[] large = new String[12];
    Arrays.setAll(
        large, i -> i + "x".repeat(i == 5 ? Limits.MAX_VALUE_BYTES : HistoryQuery.PAGE_BYTES / 2));
    assertThat(store.commit(commit(recording(firstWrite(store, ada, "v"), large)))).isTrue();
    assertThat(page(store, ada, null, 100).records()).hasSizeBetween(1, 5);
    List<String> found = new ArrayList<>(undos(store, ada));
    Collections.reverse(found);
    assertThat(found).containsExactly(large);
  }

  @Test
  void onlyTheRecordsOfThePresentEraAreShown() throws Exception {
    StoreClient store = historian(LONG);
    Write write = recording(firstWrite(store, ada, "v"), "never on");
    assertThat(store.commit(commit(write))).isTrue();
    HistorySetting again = new HistorySetting(table, 3, 3, LONG.toMillis(), 0);
    for (HistorySetting setting : List.of(on, off, again)) {
      store.setHistory(setting);
      assertThat(undos(store, ada)).isEmpty();
      write = recording(next(write, "v"), "era " + setting.era());
      assertThat(store.commit(commit(write))).isTrue();
      assertThat(undos(store, ada)).hasSize(setting.isOn() ? 1 : 0);
    }
    store.setHistory(new HistorySetting(table, 4, 3, LONG.toMillis() / 2, 1));
    assertThat(undos(store, ada)).containsExactly("era 3");
  }

  @Test
  void erasingStartsAKeysHistoryAnew() throws Exception {
    StoreClient store = keeping();
    assumeTrue(store.store().canErase());
    Write first = recording(firstWrite(store, ada, "sword"), "secret");
    Write neighbour = recording(firstWrite(store, key("bo"), "shield"), "kept");
    assertThat(store.commit(commit(first, neighbour))).isTrue();
    Write erase = recording(erasing(next(first, null)), "erased");
    Write unclaimed = recording(write(key("unclaimed"), epoch, 1, "x"));
    assertThat(store.commit(commit(erase, unclaimed))).isFalse();
    assertThat(undos(store, ada)).containsExactly("secret");

    Commit erasure = commit(erase);
    assertThat(store.commit(erasure)).isTrue();
    assertThat(undos(store, ada)).containsExactly("erased");
    assertThat(store.commit(commit(recording(next(erase, "bow"), "reborn")))).isTrue();
    store.commit(erasure);
    assertThat(undos(store, ada)).containsExactly("reborn", "erased");
    assertThat(page(store, ada, new History.Id(first.row().version(), 1), 10).records()).isEmpty();
    assertThat(undos(store, neighbour.key())).containsExactly("kept");
  }

  @Test
  void aMemberThatKnowsNoHistoryErasesNoKeyOfAnyTable() throws Exception {
    StoreClient store = keeping();
    assumeTrue(store.store().canErase());
    Write first = firstWrite(store, elsewhere("ada"), "v");
    assertThat(store.commit(commit(first))).isTrue();
    assertThat(store.commit(commit(erasing(next(first, null))))).isFalse();
    assertThat(store.commit(commit(erasing(store, next(first, null))))).isTrue();
  }

  @Test
  void anErasedKeysArgumentsLeaveItsPartnersRecordsThoughItsOwnTableKeepsNone() throws Exception {
    StoreClient store = keeping();
    Write own = firstWrite(store, elsewhere("ada"), "v");
    long version = own.row().version();
    long life = version + 100;
    HistoryRecord.Partner erased = new HistoryRecord.Partner(own.key(), version + 200, life);
    HistoryRecord.Partner reborn = new HistoryRecord.Partner(own.key(), version, life + 1);
    HistoryRecord.Partner other = new HistoryRecord.Partner(ada, version, life);
    List<Write> partners = firstWrites(store, "partner", 9);
    List<Write> trades = new ArrayList<>(List.of(own));
    partners.forEach(
        write -> trades.add(trading(write, List.of(List.of(other, erased), List.of(other)))));
    assertThat(store.commit(commit(trades))).isTrue();
    List<Write> later =
        partners.stream()
            .map(write -> trading(next(write, "v"), List.of(List.of(reborn))))
            .toList();
    assertThat(store.commit(commit(later))).isTrue();

    for (int tries = 0; tries < 2; tries++) {
      store.eraseArguments(own.key(), life);
      for (int i = 0; i < partners.size(); i++) {
        List<HistoryRecord> first = attachedTo(trades.get(i + 1));
        assertThat(records(store, partners.get(i).key(), 10))
            .usingRecursiveComparison()
            .isEqualTo(
                List.of(
                    attachedTo(later.get(i)).get(0),
                    first.get(1),
                    first.get(0).withArgumentErased()));
      }
    }
    store.eraseArguments(own.key(), life + 1);
    assertThat(records(store, partners.get(0).key(), 10).get(0).argument()).isNull();
  }

  @Test
  void aRecordLeavesByItselfOnlyAfterItsTimeAndTheHorizonSaysSo() throws Exception {
    StoreClient store = historian(SHORT);
    long keepMillis = 3 * SHORT.toMillis();
    store.setHistory(new HistorySetting(table, 1, 1, keepMillis, 0));
    Write first = firstWrite(store, ada, "sword");
    long beforeMillis = System.currentTimeMillis();
    Write created =
        first.with(
            new Attachment.Records(
                List.of(recordAt(beforeMillis, first, 0, List.of(), "created"))));
    assertThat(store.commit(commit(created))).isTrue();
    // The row may now be purged, well before its records go.
    assertThat(store.commit(commit(recording(next(created, null), "deleted")))).isTrue();
    HistoryQuery.Page page;
    do {
      Thread.sleep(50);
      page = page(store, ada, null, 10);
      assertThat(page.records()).map(HistoryContract::undoOf).isNotEqualTo(List.of("created"));
      if (page.records().size() < 2) {
        assertThat(page.horizonMillis())
            .isBetween(beforeMillis, System.currentTimeMillis() - keepMillis);
      }
    } while (!page.records().isEmpty());
    store.setHistory(new HistorySetting(table, 2, 1, LONG.toMillis(), 0));
    assertThat(page(store, ada, null, 10).horizonMillis())
        .isGreaterThanOrEqualTo(page.horizonMillis());
  }

  @Test
  void theHorizonCoversADroppedRecordThatIsDatedAheadOfTheStoresClock() throws Exception {
    StoreClient store = historian(SHORT);
    store.setHistory(new HistorySetting(table, 1, 1, SHORT.toMillis(), 0));
    Write first = firstWrite(store, ada, "sword");
    long aheadMillis = System.currentTimeMillis() + 3 * SHORT.toMillis();
    HistoryRecord record = recordAt(aheadMillis, first, 0, List.of(), "created");
    assertThat(store.commit(commit(first.with(new Attachment.Records(List.of(record)))))).isTrue();
    while (!undos(store, ada).isEmpty()) {
      Thread.sleep(50);
    }
    assertThat(page(store, ada, null, 10).horizonMillis()).isGreaterThanOrEqualTo(aheadMillis);
  }

  /** Connects, and skips the test if the store keeps no history. */
  private StoreClient historian(Duration retention) throws Exception {
    StoreClient store = connect(retention);
    assumeTrue(store.store().keepsHistory());
    return store;
  }

  private StoreClient keeping() throws Exception {
    StoreClient store = historian(LONG);
    store.setHistory(on);
    return store;
  }

  /** Returns a key of a table that keeps no history. */
  private Key elsewhere(String name) {
    return new Key(table + "2", name);
  }

  private static Write recording(Write write, String... undos) {
    return write.with(
        new Attachment.Records(
            IntStream.range(0, undos.length)
                .mapToObj(i -> record(write, i, List.of(), undos[i]))
                .toList()));
  }

  /** Attaches a record for each list of partners. */
  private static Write trading(Write write, List<List<HistoryRecord.Partner>> trades) {
    return write.with(
        new Attachment.Records(
            IntStream.range(0, trades.size())
                .mapToObj(i -> record(write, i, trades.get(i), "undo"))
                .toList()));
  }

  /** Its time is long past, which must not shorten its life. */
  private static HistoryRecord record(
      Write write, int index, List<HistoryRecord.Partner> partners, String undo) {
    return recordAt(1000, write, index, partners, undo);
  }

  private static HistoryRecord recordAt(
      long millis, Write write, int index, List<HistoryRecord.Partner> partners, String undo) {
    return new HistoryRecord(
        new History.Id(write.row().version(), index),
        millis,
        History.Kind.PROCEDURE,
        new RequestId("", 3, index, 1000),
        "play",
        1,
        History.ArgumentStatus.KEPT,
        bytes("argument"),
        partners,
        bytes(undo));
  }

  private static List<HistoryRecord> attachedTo(Write write) {
    return Objects.requireNonNull(write.records()).records();
  }

  @SuppressWarnings("NullAway") // It misses the annotation of a nested type in another module.
  private static HistoryQuery.Page page(
      StoreClient store, Key key, History.@Nullable Id before, int limit) {
    return store.readHistory(new HistoryQuery(key, before, limit));
  }

  /** Reads all of a key's records, in pages of this size. */
  private static List<HistoryRecord> records(StoreClient store, Key key, int limit) {
    List<HistoryRecord> all = new ArrayList<>();
    HistoryQuery.Page page;
    do {
      page = page(store, key, all.isEmpty() ? null : all.get(all.size() - 1).id(), limit);
      assertThat(page.records()).hasSizeBetween(page.more() ? 1 : 0, limit);
      all.addAll(page.records());
    } while (page.more());
    return all;
  }

  private static List<String> undos(StoreClient store, Key key) {
    return records(store, key, 100).stream().map(HistoryContract::undoOf).toList();
  }

  private static String undoOf(HistoryRecord record) {
    return new String(record.undo(), UTF_8);
  }
}
