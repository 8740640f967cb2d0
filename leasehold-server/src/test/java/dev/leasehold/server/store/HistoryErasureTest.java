package dev.leasehold.server.store;

import static dev.leasehold.server.store.HistoryCluster.setting;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.History;
import dev.leasehold.internal.receipt.Ledger;
import dev.leasehold.internal.shard.HistoryMessages.EraseArguments;
import dev.leasehold.internal.value.Value;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What erasing takes out of history, besides what the store's contract can see. */
class HistoryErasureTest extends ThreeShards {
  private static final int MANY = 2 * Storage.PAGE_RECORDS;

  private final HistoryCluster history = new HistoryCluster(cluster);

  @TempDir Path folder;

  @Test
  void withoutHistoryErasingNeedsNoOtherShard() {
    other.pause();
    assertThat(history.eraseArguments(a, 1).reply).isTrue();
  }

  @Test
  void aBackupRightAfterAnErasureHoldsNoneOfTheKeysRecords() throws IOException {
    keep();
    for (int version = 1; version <= MANY; version++) {
      history.write(version, "secret", a);
    }
    Key later = cluster.claimed(0, "later");
    history.write(1, "kept", later);
    history.erase(MANY + 1, a);
    assertThat(backUp()).doesNotContain("secret").contains("undo erased", "undo kept");
    assertThat(history.stored(0)).isEqualTo(Storage.PAGE_RECORDS);
  }

  @Test
  void theNextLeaderDeletesTheRecordsAndTheirMentions() {
    keep();
    for (int version = 1; version <= MANY; version++) {
      history.write(version, "secret", a, b);
    }
    cluster.pass(1000);
    history.erase(MANY + 1, a);
    home.pause();
    cluster.pass(300);
    home.changeLeader(false, true);
    home.changeLeader(false);
    cluster.pass(1000);
    assertThat(history.stored(0)).isOne();
    assertThat(history.words(a)).containsExactly("erased");
  }

  /** Its records are on their way already. With a wait, the source deletes its own first. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void aKeyThatIsErasedWhileItMovesLeavesNothingAtItsTarget(int waitMillis) {
    keep();
    history.write(1, "secret", a, c);
    cluster.pass(1000);
    cluster.stop(body -> body.getClass().getSimpleName().equals("Shipment"));
    history.move(0, 1);
    history.erase(2, a);
    cluster.pass(waitMillis);
    cluster.resume();
    assertThat(history.hasMoved(0)).isTrue();
    assertThat(history.words(a)).containsExactly("erased");
    cluster.pass(2000);
    assertThat(List.of(history.stored(0), history.stored(1))).containsExactly(0, 1);
  }

  @Test
  void noArgumentOfManyTradesIsLeftOnOtherShards() throws IOException {
    keep();
    for (int version = 1; version <= 300; version++) {
      history.write(version, "secret", a, b, c);
    }
    history.erase(301, a);
    history.eraseArguments(a, 301).join();
    assertThat(backUp()).doesNotContain("argument secret");
    assertThat(history.words(c)).hasSize(300);
  }

  @Test
  void anArgumentIsErasedThoughItsCommitIsOnlyPreparedAtThePartner() {
    keep();
    cluster.stop(Finish.class::isInstance);
    assertThat(history.write(1, "secret", a, b)).isTrue();
    history.eraseArguments(a, 1).join();
    assertErased(b);
  }

  @Test
  void anArgumentIsErasedInTheCopyThatAMoveHasTaken() {
    keep();
    history.write(1, "secret", a, b);
    cluster.stop(body -> body.getClass().getSimpleName().equals("Adopt"));
    history.move(1, 2);
    TestShards.Pending<Boolean> erased = history.eraseArguments(a, 1);
    cluster.pass(100);
    assertThat(erased.reply).isNull();
    cluster.resume();
    erased.join();
    assertThat(history.hasMoved(1)).isTrue();
    assertErased(b);
  }

  /** Erases as a member does, whose ledger begins a new life. Nobody takes the second step. */
  private void eraseAndWalkAway(Key key) {
    Ledger ledger = new Ledger();
    ledger.erase(TestShards.START_MILLIS);
    Commit.Write write =
        ledger.seal(key, 1, 2, null, Value.ABSENT, 0).with(new Attachment.Records(List.of()));
    assertThat(cluster.commit(new Commit(9, 1, 0, List.of(write))).join()).isTrue();
  }

  private int owed() {
    return cluster.shards.stream()
        .mapToInt(shard -> shard.count(OwedErasures.START, Kinds.END))
        .sum();
  }

  @Test
  void theNextLeaderFinishesAnErasureOnceEveryShardIsBack() {
    keep();
    history.write(1, "secret", a, b, c);
    cluster.pass(1000);
    other.pause();
    eraseAndWalkAway(a);
    cluster.pass(5000);
    home.changeLeader(false);
    assertThat(owed()).isOne();

    other.resume();
    cluster.pass(5000);

    assertErased(b);
    assertErased(c);
    assertThat(owed()).isZero();
  }

  @Test
  void anErasureThatIsOwedMovesWithItsKey() {
    keep();
    history.write(1, "secret", a, b, c);
    cluster.pass(1000);
    cluster.stop(EraseArguments.class::isInstance);
    eraseAndWalkAway(a);
    history.move(0, 1);
    cluster.pass(3000);
    assertThat(history.hasMoved(0)).isTrue();

    assertThat(cluster.shards.get(1).count(OwedErasures.START, Kinds.END)).isOne();
    home.pause();
    cluster.resume();
    cluster.pass(5000);

    assertErased(b);
    assertErased(c);
    assertThat(owed()).isZero();
  }

  private void assertErased(Key partner) {
    assertThat(history.page(partner).records())
        .map(HistoryRecord::argumentStatus)
        .containsExactly(History.ArgumentStatus.ERASED);
  }

  private void keep() {
    history.set(setting(1, 1, 3_600_000)).join();
  }

  private String backUp() throws IOException {
    cluster.backups("old").write(folder.resolve("backup"));
    return TestShards.textOf(folder.resolve("backup"));
  }
}
