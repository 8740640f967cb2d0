package dev.leasehold.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.RequestId;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.store.BackupMessages.Cut;
import dev.leasehold.server.store.BackupMessages.Load;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
  private final TestShards source = new TestShards(2);
  private final TestShards target = new TestShards(3);
  private final Key a = source.claimed(0, "a");
  private final Key b = source.claimed(1, "b");
  private Path file;

  @BeforeEach
  void nameTheFile(@TempDir Path folder) {
    file = folder.resolve("backup");
  }

  @Test
  void aRestoreKeepsAPatchOnlyIfItWasTheLastWrite() throws IOException {
    source.commit(1, a, b);
    source.commit(source.patchOf(2, "-", a, b));
    source.commit(3, b);
    assertThat(backups(source, request -> {}).write(file)).isEqualTo(2);
    backups(target, request -> {}).restore(file);
    assertThat(List.of(target.value(a), target.value(b))).containsExactly("v-1", "v3");
  }

  @Test
  void aBackupDeletesWhatAKilledOneOfItsNameLeft() throws IOException {
    Path own = Files.createFile(file.resolveSibling("backup.3292450475221556354.partial"));
    Path other = Files.createFile(file.resolveSibling("backup.2.3292450475221556354.partial"));

    backups(source, request -> {}).write(file);

    assertThat(own).doesNotExist();
    assertThat(other).exists();
  }

  @Test
  void aRestoreSendsWholeRows() throws IOException {
    source.commit(1, a, b);
    source.commit(source.patchOf(2, "-", a, b));
    backups(source, request -> {}).write(file);
    Consumer<Message> check =
        request ->
            assertThat(((BackupMessages.Load) request).entries())
                .noneMatch(entry -> Records.isPatch(entry.key()));
    backups(target, check).restore(file);
    assertThat(List.of(target.value(a), target.value(b))).containsOnly("v-1");
  }

  @Test
  void aRowAndItsPatchMayBeOnDifferentPages() {
    byte[] claim = Records.claimKey(a);
    Storage.Entry row = record(Records.rowKey(claim), 1, "v1", Margins.NONE);
    Storage.Entry patch = record(Records.patchKey(claim), 2, "-", new Margins(1, 1));
    WholeRows rows = new WholeRows();
    assertThat(rows.of(List.of(row))).isEmpty();
    assertThat(rows.of(List.of(patch)))
        .map(entry -> new String(Records.RowRecord.of(entry.value()).row().value(), UTF_8))
        .containsExactly("v-1");
  }

  private static Storage.Entry record(byte[] key, long version, String value, Margins margins) {
    Row row = new Row(version, 0, new byte[0], value.getBytes(UTF_8));
    return new Storage.Entry(key, new Records.RowRecord(1, version, 0, row, margins).toBytes());
  }

  @Test
  void aRestoreKeepsValuesAndReceiptsStartsEpochsAgainAndRepeatsNoVersion() throws IOException {
    RequestId id = RequestId.of(1, Instant.ofEpochMilli(TestShards.START_MILLIS));
    Receipt receipt = new Receipt(id, 0, Receipt.Outcome.APPLIED, null);
    source.commit(
        source.commitOf(new Row(1, 5, new byte[] {6}, new byte[] {7}), List.of(receipt), a, b));
    source.claim(a, 900);
    assertThat(backups(source, request -> {}).write(file)).isEqualTo(2);
    assertThat(source.commit(2, b).join()).isTrue();

    assertThat(backups(target, request -> {}).restore(file)).isEqualTo(2);
    for (Key key : List.of(a, b)) {
      Row row = target.claim(key, 1).join().row();
      assertThat(row.value()).containsExactly(7);
      assertThat(row.ledger()).containsExactly(6);
      assertThat(row.version()).isGreaterThan(1_000_000);
      assertThat(target.findReceipt(key, id).join().receipt()).isEqualTo(receipt);
    }
    assertThat(target.versions(target.key(0, "made later")).get(0)).isGreaterThan(1_000_000);
  }

  @Test
  void aBackupWaitsForACommitThatOneShardHasNotFinished() throws IOException {
    source.stop(Finish.class::isInstance);
    assertThat(source.commit(1, a, b).reply).isTrue();
    assertThatThrownBy(() -> backups(source, request -> {}).write(file))
        .hasMessageContaining("could not all be paused");
    assertThat(file.getParent()).isEmptyDirectory();
    source.resume();
    assertThat(backups(source, request -> {}).write(file)).isEqualTo(2);
  }

  @Test
  void aCommitBetweenTwoShardsCutsIsInNeither() throws IOException {
    List<TestShards.Pending<Boolean>> commits = new ArrayList<>();
    Backups backups = backups(source, betweenCuts(() -> commits.add(source.commit(1, a, b))));
    assertThat(backups.write(file)).isZero();
    assertThat(commits.get(0).join()).isTrue();
  }

  @Test
  void aHoldThatRunsOutBetweenTwoCutsStartsTheBackupAgain() throws IOException {
    Backups backups = backups(source, betweenCuts(() -> source.commit(1, a, b).join()));
    assertThat(backups.write(file)).isEqualTo(2);
  }

  @Test
  void aNewLeaderThatCommitsBetweenTwoCutsStartsTheBackupAgain() throws IOException {
    Runnable interruption =
        () -> {
          source.shards.get(0).changeLeader(false);
          source.commit(1, a, b).join();
        };
    assertThat(backups(source, betweenCuts(interruption)).write(file)).isEqualTo(2);
  }

  @Test
  void aRestoreRefusesItsOwnClusterAndAUsedOneAndChangesNeither() throws IOException {
    backups(source, request -> {}).write(file);
    assertThatThrownBy(() -> backups(source, request -> {}).restore(file))
        .hasMessageContaining("taken from this cluster");
    target.claimed(2, "used");
    assertThatThrownBy(() -> backups(target, request -> {}).restore(file))
        .hasMessageContaining("has been used");
    assertThat(target.commit(1, target.claimed(0, "serves")).reply).isTrue();
  }

  @Test
  void aFileThatIsCutShortLoadsNothing() throws IOException {
    backups(source, request -> {}).write(file);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));
    assertThatThrownBy(() -> backups(target, request -> {}).restore(file))
        .hasMessageContaining("cut short");
    assertThat(target.shards.get(0).summary().backup).isZero();
  }

  @Test
  void aHalfRestoredStoreServesNothingUntilTheRestoreIsRunAgain() throws IOException {
    source.commit(1, a, b);
    backups(source, request -> {}).write(file);
    Consumer<Message> crash =
        request -> {
          if (request instanceof Load load && !load.entries().isEmpty()) {
            throw new IllegalStateException("killed");
          }
        };
    assertThatThrownBy(() -> backups(target, crash).restore(file)).hasMessage("killed");
    var claim = target.claim(b, 1);
    var read = target.read(b);
    target.pass(1000);
    backups(target, request -> {}).restore(file);
    assertThat(claim.join().row().value()).isNotNull();
    assertThat(read.join().row().value()).isNotNull();
  }

  @Test
  void aRestoreThatIsCutOffInItsLastStageFinishesThoughAShardHasBeenWritten() throws IOException {
    List<Key> keys = List.of(target.key(0, "x"), target.key(1, "y"), target.key(2, "z"));
    for (Key key : keys) {
      source.claim(key, 1).join();
      source.commit(1, key).join();
    }
    backups(source, request -> {}).write(file);
    AtomicInteger lasts = new AtomicInteger();
    Consumer<Message> crash =
        request -> {
          if (((Load) request).stage() == Load.Stage.LAST && lasts.incrementAndGet() == 3) {
            throw new IllegalStateException("killed");
          }
        };
    assertThatThrownBy(() -> backups(target, crash).restore(file)).hasMessage("killed");
    long version = target.claim(keys.get(0), 1).join().row().version() + 1;
    assertThat(target.commit(version, keys.get(0)).join()).isTrue();

    assertThat(backups(target, request -> {}).restore(file)).isEqualTo(3);
    assertThat(keys).map(target::value).containsExactly("v" + version, "v1", "v1");
    assertThatThrownBy(() -> backups(target, request -> {}).restore(file))
        .hasMessageContaining("has been used since");
  }

  @Test
  void aFinishedRestoreMayBeRunAgainUntilTheStoreIsUsed() throws IOException {
    source.commit(1, a, b);
    backups(source, request -> {}).write(file);
    backups(target, request -> {}).restore(file);
    assertThat(backups(target, request -> {}).restore(file)).isEqualTo(2);
  }

  private static Consumer<Message> betweenCuts(Runnable action) {
    AtomicInteger cuts = new AtomicInteger();
    return request -> {
      if (request instanceof Cut && cuts.incrementAndGet() == 2) {
        action.run();
      }
    };
  }

  /** Calls one shard after another, and shows each request to {@code before} first. */
  private Backups backups(TestShards cluster, Consumer<Message> before) {
    Backups.Shards shards =
        new Backups.Shards() {
          @Override
          public Map<Integer, Message> call(Map<Integer, Message> requests) {
            Map<Integer, Message> answers = new HashMap<>();
            requests.forEach(
                (shard, request) -> {
                  before.accept(request);
                  answers.put(shard, cluster.call(shard, request).join());
                });
            return answers;
          }
        };
    String id = cluster.equals(source) ? "old" : "new";
    return new Backups(id, cluster.map(), shards, source.env().clock(), source.env().random());
  }

  @Test
  void aRestoreRefusesAShardWhoseClockWouldDropTheReceipts() throws IOException {
    backups(source, request -> {}).write(file);
    try (TestShards ahead = new TestShards(1, Duration.ofDays(365).toMillis())) {
      assertThatThrownBy(() -> backups(ahead, request -> {}).restore(file))
          .hasMessageContaining("clock is far ahead");
      ahead.wallSkewMillis = 0;
      backups(ahead, request -> {}).restore(file);
      assertThat(ahead.shards.get(0).summary().backup).isNotZero();
    }
  }

  @Test
  void aShardLoadsNoKeyOfAnother() {
    Storage.Entry foreign =
        record(Records.rowKey(Records.claimKey(target.key(1, "x"))), 1, "v", Margins.NONE);
    Load load = new Load(5, List.of(foreign), Load.Stage.ADD, 0, 0);
    assertThat(target.call(0, load).join()).isEqualTo(new Verdict(false));
  }
}
