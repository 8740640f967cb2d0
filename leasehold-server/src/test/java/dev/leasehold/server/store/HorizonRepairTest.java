package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard whose clocks have put its horizon a year ahead, and are then corrected. */
class HorizonRepairTest {
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();
  private static final long RETENTION_MILLIS = TestShards.RETENTION.toMillis();
  private static final Key ADA = new Key("table", "ada");
  private static final Key DELETED = new Key("table", "deleted");
  private static final Key NEW = new Key("table", "new");

  @TempDir Path folder;
  private TestShards cluster = new TestShards(1, YEAR_MILLIS);
  private int requests;
  private RequestId first;

  @BeforeEach
  void stopTheShard() {
    first = run(ADA, idIn(0), new byte[1]);
    cluster.pass(2 * RETENTION_MILLIS);
  }

  private long trueMillis() {
    return TestShards.START_MILLIS + cluster.env().clock().nanos() / 1_000_000;
  }

  private RequestId idIn(long millis) {
    return RequestId.of(++requests, Instant.ofEpochMilli(trueMillis() + millis));
  }

  private Commit commitOf(Key key, RequestId id, byte[] value, Margins margins) {
    long epoch = ++requests;
    Row before = cluster.claim(key, epoch).join().row();
    long newestMillis = Math.max(before.newestRequestMillis(), id.issuedAtMillis());
    Row row = new Row(before.version() + 1, newestMillis, new byte[0], value);
    List<Receipt> receipts = List.of(new Receipt(id, 0, Receipt.Outcome.APPLIED, null));
    return new Commit(8, epoch, 0, List.of(new Commit.Write(key, epoch, row, receipts, margins)));
  }

  private RequestId run(Key key, RequestId id, byte[] value) {
    assertThat(cluster.commit(commitOf(key, id, value, Margins.NONE)).join()).isTrue();
    return id;
  }

  private RequestId runOnAKeyThatIsPurged(long aheadMillis) {
    RequestId id = run(DELETED, idIn(aheadMillis), null);
    cluster.pass(2 * RETENTION_MILLIS);
    assertThat(cluster.read(DELETED).join().row().newestRequestMillis()).isZero();
    return id;
  }

  private boolean wouldRun(Key key, RequestId id) {
    long readMillis = cluster.read(key).join().horizonMillis();
    Store.Lookup lookup = cluster.findReceipt(key, id).join();
    assertThat(lookup.horizonMillis()).isEqualTo(readMillis);
    return lookup.receipt() == null && IssueTimes.earliest(id) > lookup.horizonMillis();
  }

  private void correctTheClocks() {
    cluster.wallSkewMillis = 0;
    cluster.pass(2000);
    cluster.findReceipt(ADA, idIn(0)).join();
    cluster.pass(2000);
  }

  private void assertTakesANewRequestOnce(Key key) {
    RequestId id = idIn(0);
    assertThat(wouldRun(key, id)).isTrue();
    run(key, id, new byte[1]);
    cluster.pass(RETENTION_MILLIS / 2);
    assertThat(cluster.findReceipt(key, id).join().receipt()).isNotNull();
  }

  /**
   * Restarts the follower on a snapshot whose summary says what an earlier release's is read as.
   */
  private void loadAnEarlierReleasesSnapshot() throws IOException {
    TestShards.Shard shard = cluster.shards.get(0);
    Summary old = shard.summary();
    old.isCompared = false;
    old.purgedRequestMillis = old.versionFloor == 0 ? 0 : old.horizonMillis;

    Storage storage = shard.storages.get(1);
    storage.put(Records.SUMMARY, old.toBytes());
    storage.snapshot().writeTo(folder);
    shard.roles.get(1).restore(folder);
  }

  private void restoreABackup() throws IOException {
    cluster.backups("old").write(folder.resolve("backup"));
    long passedMillis = trueMillis() - TestShards.START_MILLIS;
    cluster = new TestShards(1);
    cluster.pass(passedMillis);
    cluster.backups("new").restore(folder.resolve("backup"));
    correctTheClocks();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itServesAgainAndLetsNoRetryRun(boolean restored) throws IOException {
    RequestId purged = runOnAKeyThatIsPurged(0);
    if (restored) {
      restoreABackup();
    } else {
      correctTheClocks();
    }

    assertThat(wouldRun(ADA, first)).isFalse();
    assertThat(wouldRun(DELETED, purged)).isFalse();
    assertTakesANewRequestOnce(ADA);
    assertTakesANewRequestOnce(NEW);
    cluster.pass(3 * RETENTION_MILLIS);
    assertThat(cluster.shards.get(0).count(ReceiptLayout.START, ReceiptLayout.END)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"whole", "patched", "purged", "restored"})
  void itPassesNoRequestThatWasDatedAhead(String row) throws IOException {
    long aheadMillis = 4 * RETENTION_MILLIS;
    boolean purged = row.equals("purged") || row.equals("restored");
    RequestId ahead = purged ? runOnAKeyThatIsPurged(aheadMillis) : idIn(aheadMillis);
    if (!purged) {
      run(DELETED, idIn(0), new byte[4]);
      Margins margins = row.equals("patched") ? new Margins(1, 1) : Margins.NONE;
      assertThat(cluster.commit(commitOf(DELETED, ahead, new byte[1], margins)).join()).isTrue();
    }
    if (row.equals("restored")) {
      restoreABackup();
    } else {
      correctTheClocks();
      cluster.shards.get(0).changeLeaderBySnapshot(folder);
    }

    while (trueMillis() < ahead.issuedAtMillis() + 2000) {
      assertThat(wouldRun(DELETED, ahead)).isFalse();
      cluster.pass(1000);
    }
    assertTakesANewRequestOnce(DELETED);
  }

  @Test
  void norOneThatLandsDuringTheSearch() {
    RequestId ahead = idIn(RETENTION_MILLIS);
    Commit commit = commitOf(ADA, ahead, new byte[1], Margins.NONE);
    TestShards.Shard shard = cluster.shards.get(0);
    cluster.wallSkewMillis = 0;
    cluster.pass(4000);
    shard.pause();
    var refused = cluster.findReceipt(ADA, idIn(0));
    var landed = cluster.commit(commit);
    shard.resume();

    assertThat(refused.join().receipt()).isNull();
    assertThat(landed.join()).isTrue();
    assertThat(shard.summary().horizonMillis).isEqualTo(ahead.issuedAtMillis());
  }

  @Test
  void theRangeThatHadExpiredTakesNoNewReceipt() throws IOException {
    try (Storage storage = new RocksStorage(folder)) {
      ShardState state = new ShardState(storage, cluster.env(), Audit.NONE, 4096);
      RequestId id = idIn(1000);
      state.advance(0, trueMillis() + YEAR_MILLIS);
      state.apply(1, new Steps.WatchDates());
      state.apply(2, new Steps.LowerHorizon(trueMillis()));
      state.keepers.write(commitOf(NEW, id, new byte[1], Margins.NONE));

      Entry moved = NameIndexTest.earlierReceipt(ADA, id);
      state.keepers.take(moved);

      storage.read(cursor -> true).join();
      assertThat(storage.get(moved.key())).isNotNull();
      assertThat(state.keepers.get(Archive.class).find(NEW, id, 0)).isNotNull();
    }
  }

  @Test
  void clocksThatAreBehindTheRowsMoveNothing() {
    cluster = new TestShards(1);
    run(ADA, idIn(0), new byte[1]);
    cluster.pass(5 * RETENTION_MILLIS);
    long horizonMillis = cluster.shards.get(0).summary().horizonMillis;
    cluster.wallSkewMillis = -YEAR_MILLIS;
    cluster.pass(2000);

    assertThat(wouldRun(ADA, idIn(-YEAR_MILLIS))).isFalse();
    cluster.pass(2000);

    assertThat(cluster.shards.get(0).summary().horizonMillis).isGreaterThanOrEqualTo(horizonMillis);
  }

  @Test
  void aMoveCarriesTheDateOfPurgedKeys() {
    cluster = new TestShards(2, YEAR_MILLIS);
    Key kept = cluster.key(0, "kept");
    Key deleted = cluster.key(0, "deleted");
    run(kept, idIn(0), new byte[1]);
    RequestId ahead = run(deleted, idIn(20 * RETENTION_MILLIS), null);
    cluster.pass(4 * RETENTION_MILLIS);
    cluster.wallSkewMillis = 0;
    cluster.pass(2000);

    new HistoryCluster(cluster).move(0, 1);

    while (trueMillis() < ahead.issuedAtMillis() + 2000) {
      assertThat(wouldRun(deleted, ahead)).isFalse();
      cluster.pass(1000);
    }
    assertThat(wouldRun(deleted, ahead)).isFalse();
    assertTakesANewRequestOnce(kept);
  }

  @Test
  void aMoveAfterTheRepairLetsNoRetryRun() {
    cluster = new TestShards(2, YEAR_MILLIS);
    Key kept = cluster.key(0, "kept");
    Key deleted = cluster.key(0, "deleted");
    run(kept, idIn(0), new byte[1]);
    RequestId purged = run(deleted, idIn(0), null);
    cluster.pass(4 * RETENTION_MILLIS);
    cluster.wallSkewMillis = 0;
    cluster.pass(2000);
    assertThat(wouldRun(kept, idIn(0))).isFalse();
    cluster.pass(2000);
    assertThat(wouldRun(kept, idIn(0))).isTrue();
    RequestId since = run(kept, idIn(0), new byte[1]);

    new HistoryCluster(cluster).move(0, 1);
    cluster.pass(4000);
    assertThat(wouldRun(kept, since)).isFalse();
    cluster.pass(2000);

    assertThat(wouldRun(kept, since)).isFalse();
    assertThat(wouldRun(deleted, purged)).isFalse();
    assertTakesANewRequestOnce(kept);
  }

  @Test
  void aKeyThatHasComeBackLetsNoRetryRunAtALeaderWithAnotherBound() throws IOException {
    RequestId purged = runOnAKeyThatIsPurged(4 * RETENTION_MILLIS);
    TestShards.Shard shard = cluster.shards.get(0);
    loadAnEarlierReleasesSnapshot();
    cluster.wallSkewMillis = 0;
    cluster.pass(2000);
    while (!wouldRun(DELETED, idIn(0))) {
      assertThat(trueMillis()).isLessThan(purged.issuedAtMillis() + RETENTION_MILLIS);
      cluster.pass(1000);
    }
    run(DELETED, idIn(0), new byte[1]);

    shard.changeLeader(false);

    assertThat(wouldRun(DELETED, purged)).isFalse();
    assertTakesANewRequestOnce(NEW);
  }

  /** Its last check is an open bug of the known issues, which is expected to show. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAnEarlierReleasesPurgesItLetsNoRetryRun(boolean restored) throws IOException {
    RequestId purged = runOnAKeyThatIsPurged(10 * RETENTION_MILLIS);
    loadAnEarlierReleasesSnapshot();
    cluster.shards.get(0).changeLeader(false);
    correctTheClocks();
    if (restored) {
      restoreABackup();
    }
    cluster.shards.get(0).changeLeaderBySnapshot(Files.createDirectory(folder.resolve("later")));

    assertThat(wouldRun(DELETED, purged)).isFalse();
    run(DELETED, idIn(2 * YEAR_MILLIS), new byte[1]);
    assertThat(wouldRun(DELETED, purged)).isFalse();

    assertThat(wouldRun(ADA, idIn(0)) || wouldRun(NEW, idIn(0)))
        .as("This now holds, so take it off the known issues: the shard serves again")
        .isFalse();
  }
}
