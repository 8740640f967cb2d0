package dev.leasehold.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.reshape.Move;
import dev.leasehold.server.reshape.PlanMessages.Survey;
import dev.leasehold.server.store.BackupMessages.Copy;
import dev.leasehold.server.store.BackupMessages.Cut;
import dev.leasehold.server.store.BackupMessages.Hold;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup that succeeds is whole, however long it takes and whatever moves meanwhile. */
class WholeBackupTest {
  private static final RequestId ID =
      RequestId.of(1, Instant.ofEpochMilli(TestShards.START_MILLIS));
  private static final Receipt RECEIPT =
      new Receipt(ID, 5, Receipt.Outcome.APPLIED, "secret".getBytes(UTF_8));

  private final TestShards cluster = new TestShards(3);
  private final Key a = cluster.claimed(0, "a");
  private final Key b = cluster.claimed(1, "b");
  private final Key c = cluster.claimed(2, "c");
  private IntUnaryOperator lines = shard -> shard;

  @TempDir Path folder;
  @TempDir Path scratch;

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void theShardsKeepTheirViewsWhileTheCopyTakesMinutes() throws IOException {
    cluster.commit(1, a, b, c).join();
    // All three shards are asked in each round, which so takes 54 s.
    Consumer<Message> slowLink = request -> cluster.pass(copies(request) ? 18_000 : 0);
    long startNanos = cluster.env().clock().nanos();
    assertThat(backUp(cluster.map(), slowLink)).isEqualTo(3);
    assertThat(cluster.env().clock().nanos() - startNanos).isGreaterThan(100_000_000_000L);
  }

  @Test
  void aBackupGoesOnUnderNewLeaders() throws IOException {
    cluster.commit(1, a, b, c).join();
    Runnable elections =
        () -> {
          cluster.shards.forEach(shard -> shard.changeLeader(false));
          assertThat(cluster.commit(2, a, b, c).join()).isTrue();
          // The old leaders restart, and so lose their views.
          for (int shard = 0; shard < 3; shard++) {
            restart(shard, 0);
          }
        };
    assertThat(backUp(cluster.map(), once(WholeBackupTest::copies, elections))).isEqualTo(3);
    assertThat(restored(a, b, c)).containsOnly("v1");
  }

  @Test
  void aLeaderThatHasLostItsViewAnswersFromAFollowers() throws IOException {
    cluster.commit(1, a, b, c).join();
    Runnable restart =
        () -> {
          cluster.commit(2, a, b, c).join();
          cluster.shards.get(1).changeLeader(false);
          restart(1, 0);
          cluster.shards.get(1).changeLeader(false);
        };
    assertThat(backUp(cluster.map(), once(WholeBackupTest::copies, restart))).isEqualTo(3);
    assertThat(restored(a, b, c)).containsOnly("v1");
  }

  @Test
  void aBackupFailsOnceAllReplicasOfAShardHaveRestarted() {
    Runnable restarts =
        () -> {
          restart(1, 1);
          cluster.shards.get(1).changeLeader(false);
          restart(1, 0);
        };
    assertThatThrownBy(() -> backUp(cluster.map(), once(WholeBackupTest::copies, restarts)))
        .hasMessageContaining("Shard 1 restarted");
  }

  @Test
  void aShardWhoseCommitsAreSlowReadsOneStretchAtATime() throws IOException {
    TestShards.Shard slow = cluster.shards.get(0);
    Runnable slowRound =
        () -> {
          slow.pause();
          cluster.commit(2, a);
          cluster.pass(900);
          slow.resume();
        };
    cluster.commit(1, a, b, c).join();
    assertThat(backUp(cluster.map(), once(WholeBackupTest::copies, slowRound))).isEqualTo(3);

    Map<Boolean, Integer> mostParts = new HashMap<>();
    for (TestShards.Packet packet : cluster.delivered) {
      if (packet.body() instanceof BackupMessages.Copied copied) {
        mostParts.merge(slow.replicas().contains(packet.from()), copied.parts().size(), Math::max);
      }
    }
    assertThat(mostParts.get(true)).isEqualTo(1);
    assertThat(mostParts.get(false)).isGreaterThan(1);
  }

  @Test
  void aViewGoesAMinuteAfterItsCommandWasLastHeard() {
    assertThatThrownBy(
            () -> backUp(cluster.map(), once(WholeBackupTest::copies, () -> cluster.pass(61_000))))
        .hasMessageContaining("heard nothing from this command");
    assertThat(folder).isEmptyDirectory();
  }

  /** Pages and stretches end at all kinds of record. */
  @Test
  void everyRowMeetsItsPatchAndTheFileIsCompressed() throws IOException {
    Key[] keys = new Key[40_000];
    Arrays.setAll(keys, i -> new Key("table", "a-player-whose-name-is-long-" + i));
    Row first = new Row(1, 0, new byte[700], "v1".getBytes(UTF_8));
    for (int from = 0; from < keys.length; from += 100) {
      Key[] some = Arrays.copyOfRange(keys, from, from + 100);
      List<Commit.Write> writes =
          Stream.of(some)
              .map(key -> new Commit.Write(key, 1, first, List.of()).claiming())
              .toList();
      assertThat(cluster.commit(new Commit(8, from + 1, 0, writes)).join()).isTrue();
      assertThat(cluster.commit(cluster.patchOf(2, "-", Arrays.copyOf(some, 83))).join()).isTrue();
    }
    assertThat(backUp(cluster.map(), request -> {})).isEqualTo(keys.length);

    Map<Key, String> values = new HashMap<>();
    BackupFile.read(
        folder.resolve("backup"),
        page -> {
          for (Storage.Entry record : page) {
            assertThat(Records.isPatch(record.key())).isFalse();
            if (Records.isRow(record.key())) {
              byte[] value = Records.RowRecord.of(record.value()).row().value();
              values.put(Records.keyOf(record.key()), new String(value, UTF_8));
            }
          }
        });
    assertThat(IntStream.range(0, keys.length))
        .allMatch(i -> (i % 100 < 83 ? "v-1" : "v1").equals(values.get(keys[i])));
    assertThat(Files.size(folder.resolve("backup"))).isLessThan(30L * keys.length);
  }

  private void restart(int shard, int replica) {
    try {
      Path snapshot = Files.createDirectory(scratch.resolve(shard + "-" + replica));
      ShardRole role = cluster.shards.get(shard).roles.get(replica);
      role.snapshot().writeTo(snapshot);
      role.restore(snapshot);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<String> restored(Key... keys) throws IOException {
    try (TestShards target = new TestShards(1)) {
      target.backups("new").restore(folder.resolve("backup"));
      return Stream.of(keys).map(target::value).toList();
    }
  }

  @Test
  void shardsWhoseLinesAreSwappedAfterAMoveAreNotTakenForEmpty() {
    cluster.commit(1, a, b, c).join();
    giveAllToShardOne();
    lines = shard -> shard == 0 ? 0 : 3 - shard;
    assertThatThrownBy(() -> backUp(cluster.map(), request -> {}))
        .hasMessageContaining("hold another shard");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aShardThatWasNeverAddedIsNotCalled() throws IOException {
    cluster.commit(1, a, b, c).join();
    List<List<Address>> listed = new ArrayList<>(cluster.map().groups());
    listed.add(List.of(new Address("unadded", 1)));
    assertThat(backUp(RangeMap.founding(listed, 3), request -> {})).isEqualTo(3);
  }

  @Test
  void aFileMayHaveDroppedAShardOnceItHasNoKeys() throws IOException {
    cluster.commit(1, a, b, c).join();
    List<List<Address>> listed = new ArrayList<>(cluster.map().groups());
    listed.set(0, List.of());
    RangeMap file = RangeMap.founding(listed, 3);
    assertThatThrownBy(() -> backUp(file, request -> {})).hasMessageContaining("lacks some");

    giveAllToShardOne();

    assertThat(backUp(file, request -> {})).isEqualTo(3);
  }

  @Test
  void aShardThatIsAddedDuringTheHoldIsNotLeftOut() {
    List<List<Address>> grown = new ArrayList<>(cluster.map().groups());
    grown.add(List.of(new Address("added", 1)));
    List<Message> seen = new ArrayList<>();
    Consumer<Message> addAfterTheCuts =
        request -> {
          if (seen.stream().filter(Cut.class::isInstance).count() == 3) {
            cluster.call(0, new Survey(0, cluster.map().with(1, grown), null)).join();
          }
          seen.add(request);
        };
    assertThatThrownBy(() -> backUp(cluster.map(), addAfterTheCuts))
        .hasMessageContaining("this cluster file lacks some");
    assertThat(seen).filteredOn(Hold.class::isInstance).hasSize(6);
  }

  @Test
  void anErasedResultStaysOutWhenItsKeyMovesDuringTheCopy() throws IOException {
    cluster.commit(cluster.commitOf(row(1), List.of(RECEIPT), a)).join();
    erase(a);
    backUp(cluster.map(), once(WholeBackupTest::copies, this::giveAllToShardOne));
    assertThat(cluster.shards.get(0).count(Records.KEYS, Kinds.END)).isZero();
    assertThat(TestShards.textOf(folder.resolve("backup"))).doesNotContain("secret");
  }

  @Test
  void aResultStaysWithItsValueWhenItIsErasedOnlyAfterTheCut() throws IOException {
    cluster.commit(cluster.commitOf(row(1), List.of(RECEIPT), a)).join();
    backUp(cluster.map(), once(WholeBackupTest::copies, () -> erase(a)));
    assertThat(TestShards.textOf(folder.resolve("backup"))).contains("secret");
  }

  private static boolean copies(Message request) {
    return request instanceof Copy;
  }

  private static Consumer<Message> once(Predicate<Message> when, Runnable action) {
    AtomicBoolean done = new AtomicBoolean();
    return request -> {
      if (when.test(request) && !done.getAndSet(true)) {
        action.run();
      }
    };
  }

  private void giveAllToShardOne() {
    RangeMap before = cluster.map();
    Move move = Move.of(before, 0, 1, before.share(0));
    cluster.order(move).join();
    cluster.pass(2000);
    cluster.call(2, new Survey(2, move.next(), null)).join();
  }

  private void erase(Key key) {
    Commit.Write write = new Commit.Write(key, 1, row(2), List.of(), Margins.NONE, true);
    assertThat(cluster.commit(new Commit(8, 1, 0, List.of(write))).join()).isTrue();
  }

  private static Row row(long version) {
    return new Row(version, ID.issuedAtMillis(), new byte[0], new byte[1]);
  }

  private long backUp(RangeMap listed, Consumer<Message> before) throws IOException {
    Backups.Shards shards =
        requests -> {
          Map<Integer, Message> answers = new HashMap<>();
          requests.forEach(
              (shard, request) -> {
                before.accept(request);
                answers.put(shard, cluster.call(lines.applyAsInt(shard), request).join());
              });
          return answers;
        };
    return new Backups("old", listed, shards, cluster.env().clock(), cluster.env().random())
        .write(folder.resolve("backup"));
  }
}
