package dev.leasehold.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.RequestId;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.disk.Blocks;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.TimerQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens files of each format version. They are never written again. */
class StoredFormatTest {
  private static final Path SAMPLES = Path.of("src/test/resources/store-v1");
  private static final Path PATCHED = Path.of("src/test/resources/store-v2");
  private static final Path WITH_HISTORY = Path.of("src/test/resources/store-v4");
  private static final Key CY = new Key("inventory", "cy");
  private static final Key ADA = new Key("inventory", "ada");
  private static final Key BO = new Key("inventory", "bo");
  private static final Key LOT = new Key("lots", "sword");
  private static final RequestId ORDER =
      RequestId.of("order-17", Instant.ofEpochMilli(TestShards.START_MILLIS));

  private final TestShards cluster = new TestShards(1);

  private void open(Path samples, Path folder, Consumer<Rows> check) throws IOException {
    openState(samples, folder, state -> check.accept(state.rows));
  }

  private void openState(Path samples, Path folder, Consumer<ShardState> check) throws IOException {
    Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
    Folders.share(samples.resolve("snapshot"), snapshot, file -> false);
    Storage storage = new RocksStorage(folder.resolve("work"));
    try (ShardRole role =
        new ShardRole(
            cluster.env(),
            cluster.shards.get(0),
            cluster.map(),
            0,
            Duration.ZERO,
            storage,
            Audit.NONE)) {
      role.restore(snapshot);
      role.apply(9, Files.readAllBytes(samples.resolve("entry")), null);
      // This stores the summary.
      role.snapshot();
      check.accept(new ShardState(storage, cluster.env(), Audit.NONE, 4096));
    }
  }

  private void restore(Path backup) throws IOException {
    backups().restore(backup);
  }

  private static Receipt receiptOf(ShardState state, Key key) {
    return state.keepers.get(Archive.class).find(key, ORDER, 0);
  }

  private Backups backups() {
    return cluster.backups("new");
  }

  @Test
  void aSnapshotAndTheLogEntryAfterIt(@TempDir Path folder) throws IOException {
    openState(
        SAMPLES,
        folder,
        state -> {
          Rows rows = state.rows;
          assertThat(rows.read(ADA).row().value()).asString(UTF_8).isEqualTo("axe");
          assertThat(rows.read(BO).row().value()).asString(UTF_8).isEqualTo("helmet");
          assertThat(receiptOf(state, ADA).fingerprint()).isEqualTo(9);
          assertThat(rows.head(CY)).extracting(Head::epoch, Head::version).containsExactly(4L, 1L);
          assertThat(rows.fences(null, new ClaimKey(new Key("any", "key"), 3))).isTrue();
        });
  }

  @Test
  void aClaimHasNoOwnerUnlessItsRecordEndsWithOne(@TempDir Path folder) throws IOException {
    open(SAMPLES, folder, rows -> assertThat(rows.read(ADA).owner()).isZero());
    assertThat(Records.ClaimRecord.of(new byte[] {4, 1, 9}).owner()).isZero();
    assertThat(Records.ClaimRecord.of(new byte[] {4, 1, 9, 8}).owner()).isEqualTo(7);
    assertThat(Records.ClaimRecord.of(new byte[] {4, 1, 9, 0}).owner()).isEqualTo(-1);
    assertThat(Wire.toBytes(out -> Messages.put(out, new ClaimKey(new Key("t", "k"), 4, 7))))
        .asHexString()
        .isEqualTo("FF02850174016B0408");
  }

  @Test
  void patchesThatAreWrittenPreparedInTheLogOrInABackup(@TempDir Path folder) throws IOException {
    open(
        PATCHED,
        folder,
        rows ->
            assertThat(List.of(ADA, BO, CY))
                .map(key -> new String(rows.read(key).row().value(), UTF_8))
                .containsExactly("v-axe-1", "v-helmet-1", "v-bow-1"));
    restore(PATCHED.resolve("backup"));
    assertThat(cluster.value(ADA)).isEqualTo("v-axe-1");
  }

  @Test
  void erasuresThatAreWrittenPreparedOrInTheLog(@TempDir Path folder) throws IOException {
    openState(
        Path.of("src/test/resources/store-v3"),
        folder,
        state ->
            assertThat(List.of(ADA, BO, CY, new Key("inventory", "kept")))
                .map(key -> receiptOf(state, key).fingerprint())
                .containsExactly(Receipt.ERASED, Receipt.ERASED, Receipt.ERASED, 9L));
  }

  @Test
  void historyThatIsFiledErasedPreparedOrInTheLog(@TempDir Path folder) throws IOException {
    openState(
        WITH_HISTORY,
        folder,
        state -> {
          TableHistory.Extent table = state.summary.history.of("inventory").extent();
          assertThat(table.setting().keepMillis()).isEqualTo(86_400_000);
          assertThat(List.of(ADA, BO, CY))
              .map(key -> new HistoryQuery(key, null, 10))
              .map(query -> state.storage.read(at -> new HistorySearch(at).page(table, query)))
              .map(found -> describe(found.join().records()))
              .containsExactly(
                  "2.0 undo axe KEPT, 1.0 undo sword ERASED",
                  "2.0 undo helmet KEPT, 1.0 undo sword KEPT",
                  "3.0 undo bow KEPT, 2.0 undo erased KEPT");
        });
  }

  @Test
  void aBackupWithHistory() throws IOException {
    restore(WITH_HISTORY.resolve("backup"));
    HistoryCluster history = new HistoryCluster(cluster);
    assertThat(describe(history.page(CY).records())).isEqualTo("2.0 undo erased KEPT");
    history.eraseArguments(CY, 2).join();
    assertThat(describe(history.page(ADA).records()))
        .isEqualTo("2.0 undo axe KEPT, 1.0 undo sword ERASED");
  }

  @Test
  void entriesAndTimersThatAreFiledPreparedOrInTheLog(@TempDir Path folder) throws IOException {
    openState(
        WITH_HISTORY,
        folder,
        state -> {
          long position = LOT.position();
          FeedQuery query = new FeedQuery(ShardFeedTest.EVENTS, position, position + 1, null, 10);
          FeedSearch search = new FeedSearch(query, query.to(), state.summary, true);
          state
              .storage
              .readSorted(
                  Storage.Index.FEEDS,
                  records -> {
                    search.run(records);
                    return true;
                  })
              .join();
          assertThat(search.page().entries())
              .map(entry -> entry.version() + " " + new String(entry.body(), UTF_8))
              .containsExactly("1 listed", "4 sold");
          TimerQuery.OfKey ofLot = new TimerQuery.OfKey(LOT, null, 10);
          assertThat(
                  state
                      .storage
                      .readSorted(
                          Storage.Index.TIMERS,
                          records -> new TimerSearch(records, new ErasedTimers(), 10).ofKey(ofLot))
                      .join()
                      .timers())
              .usingRecursiveFieldByFieldElementComparator()
              .containsExactly(
                  ShardTimersTest.timer(LOT, "pay", 0),
                  ShardTimersTest.timer(LOT, "tax", 0),
                  ShardTimersTest.timer(LOT, "tidy", 2000));
          assertThat(state.summary.delivered.mayContain(new Attempt(1, 1, 1))).isTrue();
        });
  }

  @Test
  void aBackupWithEntriesAndTimers() throws IOException {
    restore(WITH_HISTORY.resolve("backup"));
    assertThat(new ShardFeedTest.Reader(LOT).drain(cluster).wordsOf(LOT)).containsExactly("listed");
    assertThat(ShardTimersTest.due(cluster, 2000)).containsExactly("close", "tidy");
  }

  @Test
  void lossesThatAreInASnapshotInTheLogOrInABackup(@TempDir Path folder) throws IOException {
    Path samples = Path.of("src/test/resources/store-v5");
    long startMillis = TestShards.START_MILLIS;
    openState(
        samples,
        folder,
        state -> {
          assertThat(state.rows.read(ADA).row().version()).isEqualTo(1000 * startMillis);
          assertThat(List.of(ADA, LOT))
              .map(key -> state.summary.history.of(key.table()).horizonOf(key, 0) - startMillis)
              .containsExactly(5000L, 9000L);
        });
    restore(samples.resolve("backup"));
    assertThat(new HistoryCluster(cluster).page(ADA).horizonMillis()).isEqualTo(startMillis + 5000);
  }

  /**
   * The snapshot's receipts have a column family. The entry sets a length, and archives one more.
   */
  @Test
  void receiptsInPeriods(@TempDir Path folder) throws IOException {
    openState(
        Path.of("src/test/resources/store-v6"),
        folder,
        state -> {
          Archive archive = state.keepers.get(Archive.class);
          long start = TestShards.START_MILLIS;
          for (RequestId id :
              List.of(
                  new RequestId("order", 0, 0, start),
                  new RequestId("a name of more than twelve bytes", 0, 0, start),
                  new RequestId("", 3, 4, start),
                  new RequestId("in the log", 0, 0, start))) {
            assertThat(archive.find(ADA, id, 0))
                .usingRecursiveComparison()
                .isEqualTo(
                    new Receipt(id, 9, Receipt.Outcome.APPLIED, new byte[] {1}, 7, new byte[] {2}));
          }
          assertThat(archive.periods.ends()).hasSize(2);
        });
  }

  @Test
  void theDatesAtTheEndOfASummary() {
    String dates = "00000000000001f47fffffffffffffff01";
    String stored =
        "0500000000000000000000000000000000000000000000000000000000000000000000000003e800"
            + "00000000000000000000000000000300000000000000000000000000000100000000000000000000"
            + "000000000000000000000000000000000000"
            + dates;

    Summary summary = Summary.of(HexFormat.of().parseHex(stored));

    assertThat(summary.horizonMillis).isEqualTo(1000);
    assertThat(summary.purgedRequestMillis).isEqualTo(500);
    assertThat(summary.isCompared).isTrue();
    assertThat(Summary.of(summary.toBytes())).usingRecursiveComparison().isEqualTo(summary);
  }

  /** Consumers store them. */
  @ParameterizedTest
  @CsvSource({
    "0101a3185c500000000000000000000000000000000000000000000008, 1",
    "0101a3185c500000010000000000000000000000000000000000000008, 0"
  })
  void aFeedsCursor(String cursor, int entriesAfter) throws IOException {
    restore(WITH_HISTORY.resolve("backup"));
    FeedQuery query =
        new FeedQuery(
            ShardFeedTest.EVENTS,
            LOT.position(),
            LOT.position() + 1,
            HexFormat.of().parseHex(cursor),
            10);
    FeedQuery.Page page =
        cluster.<FeedQuery.Page>start(reply -> cluster.store.readFeed(query, reply)).join();
    assertThat(page.entries()).hasSize(entriesAfter);
    assertThat(page.missed()).isFalse();
  }

  private static String describe(List<HistoryRecord> records) {
    return String.join(
        ", ",
        records.stream()
            .map(r -> r.id() + " " + new String(r.undo(), UTF_8) + " " + r.argumentStatus())
            .toList());
  }

  @Test
  void aSummaryOfAnEarlierReleaseSaysThatNoNameIsIndexed(@TempDir Path folder) throws IOException {
    Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
    Folders.share(PATCHED.resolve("snapshot"), snapshot, file -> false);
    try (Storage storage = new RocksStorage(folder.resolve("work"))) {
      storage.restore(snapshot);
      assertThat(Summary.of(storage.get(Records.SUMMARY)).namesIndexed).isFalse();
    }
  }

  @Test
  void theSealThatLaterReleasesAddToASnapshot(@TempDir Path snapshot) throws IOException {
    Folders.share(SAMPLES.resolve("snapshot"), snapshot, file -> false);
    Files.copy(SAMPLES.resolve("seal"), snapshot.resolve("seal"));
    CheckpointSeal.check(snapshot);
    Files.writeString(snapshot.resolve("CURRENT"), "MANIFEST-000004\n");
    assertThatThrownBy(() -> CheckpointSeal.check(snapshot)).hasMessageContaining("damaged");
  }

  @Test
  void aSummaryThatEndsWithErasedTimers() {
    HexFormat hex = HexFormat.of();
    byte[] stored =
        hex.parseHex(
            "02" + "00".repeat(46) + "01" + "00".repeat(19) + "00".repeat(8) + "010174016b07");
    Key erased = new Key("t", "k");

    Summary summary = Summary.of(stored);

    assertThat(summary.erasedTimers.hides(erased, hex.parseHex("00000000000000090005"))).isTrue();
    assertThat(summary.erasedTimers.hides(erased, hex.parseHex("0000000000000009000507")))
        .isFalse();
    assertThat(Summary.of(summary.toBytes())).usingRecursiveComparison().isEqualTo(summary);
  }

  /** Release 0.10.0 had a place for it. No release has set it. */
  @Test
  void aFormerHorizonInASummaryIsPassedOver() {
    HexFormat hex = HexFormat.of();
    String start = "02" + "00".repeat(46) + "01" + "00".repeat(19);
    String erasedTimers = "010174016b07";

    Summary summary = Summary.of(hex.parseHex(start + "00000000000003e8" + erasedTimers));

    assertThat(summary.toBytes())
        .isEqualTo(Summary.of(hex.parseHex(start + "00".repeat(8) + erasedTimers)).toBytes());
  }

  @Test
  void aBackup() throws IOException {
    restore(SAMPLES.resolve("backup"));
    assertThat(cluster.read(ADA).join().row().value()).asString(UTF_8).isEqualTo("sword");
    assertThat(cluster.read(BO).join().row().value()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"v1-expiring", "v2"})
  void aBackupWithAKeyThatExpires(String sample) throws IOException {
    restore(Path.of("src/test/resources/backups", sample));
    byte[] stored = cluster.read(ADA).join().row().value();
    assertThat(ExpiryHeader.millis(stored)).isEqualTo(TestShards.START_MILLIS + 1000);
    assertThat(stored).endsWith("sword".getBytes(UTF_8));
    assertThat(cluster.findReceipt(ADA, ORDER).join().receipt().fingerprint()).isEqualTo(9);
  }

  /** Releases that know no expiry header open a backup as a file of version 1. */
  @Test
  void aNewBackupIsRefusedAsVersionOneAndALaterOneHere(@TempDir Path folder) throws IOException {
    String format = "Leasehold store backup";
    backups().write(folder.resolve("new"));
    assertThatThrownBy(() -> Blocks.read(folder.resolve("new"), format))
        .hasMessageContaining("of version 3");
    Blocks.append(folder.resolve("later"), format, 4).close();
    assertThatThrownBy(() -> restore(folder.resolve("later")))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("of version 4");
  }

  @Test
  void aCompressedBackup() throws IOException {
    restore(Path.of("src/test/resources/backups/version-3"));
    assertThat(cluster.value(ADA)).isEqualTo("v-1");
  }

  @Test
  void anAuditFile() throws IOException {
    List<AuditFile.Event> events = new ArrayList<>();
    AuditFile.read(SAMPLES.resolve("audit"), events::add);
    assertThat(events)
        .hasSize(5)
        .endsWith(new AuditFile.Event(6, AuditFile.Kind.COMMIT, ADA, 3, 1));
  }

  @Test
  void anEntryOfALaterFormatIsRefused() {
    ShardRole role = cluster.shards.get(0).roles.get(1);
    assertThatThrownBy(() -> role.apply(9, new byte[] {2}, null)).hasMessageContaining("version 2");
  }

  /** Where each key is stored depends on it. */
  @Test
  void keysKeepTheirShards() {
    assertThat(List.of(ADA.slot(1000), BO.slot(1000))).containsExactly(106, 166);
  }
}
