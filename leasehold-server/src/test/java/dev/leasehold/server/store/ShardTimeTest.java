package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What wrong clocks do to a shard's horizon. */
class ShardTimeTest {
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();
  private static final long RETENTION_MILLIS = TestShards.RETENTION.toMillis();
  private static final Key KEY = new Key("table", "ada");

  private TestShards cluster;
  private int requests;
  private long version;

  private RequestId idIn(long millis) {
    long trueMillis = TestShards.START_MILLIS + cluster.env().clock().nanos() / 1_000_000;
    return RequestId.of(++requests, Instant.ofEpochMilli(trueMillis + millis));
  }

  private RequestId run(RequestId id) {
    cluster.claim(KEY, 1).join();
    Row row = new Row(++version, id.issuedAtMillis(), new byte[0], new byte[1]);
    List<Receipt> receipts = List.of(new Receipt(id, 0, Receipt.Outcome.APPLIED, null));
    assertThat(cluster.commit(cluster.commitOf(row, receipts, KEY)).join()).isTrue();
    return id;
  }

  private boolean wouldRun(RequestId id) {
    Store.Lookup lookup = cluster.findReceipt(KEY, id).join();
    return lookup.receipt() == null && IssueTimes.earliest(id) > lookup.horizonMillis();
  }

  private void assertTakesANewRequestOnce() {
    RequestId id = idIn(0);
    assertThat(wouldRun(id)).isTrue();
    run(id);
    cluster.pass(RETENTION_MILLIS / 2);
    assertThat(cluster.findReceipt(KEY, id).join().receipt()).isNotNull();
  }

  /** Leaves the horizon a year ahead, and returns a request whose receipt that has dropped. */
  private RequestId putHorizonAhead(long requestAheadMillis) {
    cluster = new TestShards(1, YEAR_MILLIS);
    cluster.pass(2 * RETENTION_MILLIS);
    RequestId dropped = run(idIn(requestAheadMillis));
    cluster.wallSkewMillis = 0;
    cluster.pass(2000);
    return dropped;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLeaderWhoseClockStaysAheadRefusesNothing(int yearsAheadAtFirst) {
    cluster = new TestShards(1, yearsAheadAtFirst * YEAR_MILLIS);
    TestShards.Shard shard = cluster.shards.get(0);
    cluster.wallSkewMillis = 0;
    cluster.ownSkewsMillis.put(shard.leader(), YEAR_MILLIS);
    cluster.pass(2000);

    for (int i = 0; i < 8; i++) {
      assertTakesANewRequestOnce();
    }

    assertThat(shard.summary().timeMillis)
        .isLessThan(idIn(yearsAheadAtFirst * YEAR_MILLIS + 1).issuedAtMillis());
    assertThat(shard.count(ReceiptLayout.START, ReceiptLayout.END)).isLessThan(4);
    cluster.ownSkewsMillis.clear();
    cluster.pass(2000);
    assertThat(shard.summary().timeMillis).isLessThan(idIn(1).issuedAtMillis());
  }

  @Test
  void aRequestWhoseReceiptAWrongHorizonDroppedNeverRunsAgain() {
    RequestId dropped = putHorizonAhead(30_000);

    for (int second = 0; second < 40; second++) {
      cluster.findReceipt(KEY, idIn(0)).join();
      cluster.pass(1000);
      assertThat(wouldRun(dropped)).isFalse();
    }
  }

  private void assertKeepsANameForTheRetention(Runnable meanwhile) {
    RequestId first = run(idIn(0));
    while (idIn(2000).issuedAtMillis() < first.issuedAtMillis() + RETENTION_MILLIS) {
      RequestId namesake = new RequestId(first.name(), 0, 0, idIn(0).issuedAtMillis());
      assertThat(cluster.findReceipt(KEY, namesake).join().receipt()).isNotNull();
      meanwhile.run();
      cluster.pass(1000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clocksThatAreAheadOfTheCallersFreeNoName(boolean fromTheStart) {
    cluster = new TestShards(1, fromTheStart ? RETENTION_MILLIS / 2 : 0);
    run(idIn(0));
    cluster.wallSkewMillis = fromTheStart ? RETENTION_MILLIS / 2 : YEAR_MILLIS;

    for (int i = 0; i < 4; i++) {
      assertKeepsANameForTheRetention(() -> {});
    }

    assertTakesANewRequestOnce();
    assertThat(cluster.shards.get(0).count(ReceiptLayout.START, ReceiptLayout.END)).isLessThan(6);
  }

  @Test
  void norDoesAStepThatTheCallersClocksMakeToo() {
    cluster = new TestShards(1);
    cluster.pass(2 * RETENTION_MILLIS);
    cluster.wallSkewMillis = YEAR_MILLIS;

    assertKeepsANameForTheRetention(() -> run(idIn(YEAR_MILLIS)));
  }

  @Test
  void clocksThatWereAllBehindForAWhileLetNoOldRequestRunAgain() {
    cluster = new TestShards(1);
    RequestId old = run(idIn(0));
    cluster.pass(2 * RETENTION_MILLIS);
    cluster.wallSkewMillis = -YEAR_MILLIS;
    cluster.pass(2000);
    assertThat(wouldRun(idIn(-YEAR_MILLIS))).isFalse();
    cluster.pass(4000);
    assertThat(wouldRun(idIn(-YEAR_MILLIS))).isFalse();
    assertThat(wouldRun(old)).isFalse();

    cluster.wallSkewMillis = 0;
    cluster.pass(2000);

    assertThat(wouldRun(old)).isFalse();
    assertTakesANewRequestOnce();
  }
}
