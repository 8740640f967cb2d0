package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.fence.FenceMessages.Resume;
import dev.leasehold.server.reshape.Move;
import dev.leasehold.server.store.TestShards.Packet;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import dev.leasehold.store.Timer;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy that takes many rounds, while its keys change and its leaders do. */
class LongMoveTest {
  private static final int VALUE_BYTES = 60_000;
  private static final long SWEEP_MILLIS = 3000;

  /** Reads of timers from this storage end only once {@link #slowReads} does. */
  private Storage slow;

  private final CompletableFuture<Void> slowReads = new CompletableFuture<>();
  private final TestShards cluster = new TestShards(2, 0, this::maybeSlow);
  private final RangeMap before = cluster.map();
  private final Move move = Move.of(before, 0, 1, before.share(0));
  private final List<Key> keys =
      IntStream.range(0, 1000).mapToObj(i -> cluster.claimed(0, i + "-")).toList();
  private final Map<Key, Long> versions = new HashMap<>();
  private final List<Packet> late = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(1);

  @BeforeEach
  void fill() {
    keys.forEach(key -> put(key, new byte[VALUE_BYTES]));
    keys.forEach(this::patch);
  }

  private void startMove() {
    cluster.delivered.clear();
    cluster.stop(body -> isA("Shipment", body));
    cluster.order(move).join();
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aNewLeaderGoesOnAndTheTargetEndsWithTheSameRecords(int seed) {
    random = new SplittableRandom(seed);
    startMove();
    ship(6);
    for (int changes = 0; changes < 3; changes++) {
      cluster.shards.get(random.nextInt(3) / 2).changeLeader(random.nextBoolean());
      cluster.order(move).join();
      ship(1 + random.nextInt(2));
      // The pages of the leader before arrive in the next one's session.
      late.forEach(cluster::deliver);
    }
    finish();
    assertThat(count("Begin")).isOne();
  }

  @Test
  void aNewLeaderSendsLittleAgain() {
    startMove();
    ship(10);
    long shipments = count("Shipment");
    changeLeader();
    finish();
    assertThat(count("Reopen")).isPositive();
    assertThat(count("Shipment") - shipments).isLessThan(shipments + 2);
  }

  @Test
  void aLeaderThatHasMissedChangesStartsAgain(@TempDir Path folder) throws IOException {
    startMove();
    ship(6);
    cluster.shards.get(0).changeLeaderBySnapshot(folder);
    finish();
    assertThat(count("Reopen")).isZero();
  }

  @Test
  void soDoesOneWhoseShardMayHaveLostWrites() {
    startMove();
    ship(6);
    cluster.shards.get(0).trustDisk(5);
    cluster.call(0, new Resume(5, 0, TestShards.START_MILLIS, List.of())).join();
    finish();
    assertThat(count("Reopen")).isZero();
  }

  @Test
  void aTargetThatHasLostItsPagesGetsThemAgain() {
    startMove();
    ship(6);
    cluster.shards.get(1).loseAllDisks();
    changeLeader();
    finish();
    assertThat(count("Reopen")).isPositive();
  }

  @Test
  void erasedTimersStayGoneThoughOnlyTheNextLeaderHadSweptThem() {
    // With so many, the copy reads them early.
    Key key = keyWithTimers(20_000);
    startMove();
    ship(3);
    assertThat(timersAtTarget()).isPositive();
    eraseWithSlowSweep(key, 0);
    ship(6);
    changeLeader();
    endSweepAndFinish();
    assertThat(timersAtTarget()).isZero();
  }

  @Test
  void erasedTimersStayGoneThoughALeaderInBetweenHadNotSweptThem() {
    Key key = keyWithTimers(100);
    startMove();
    eraseWithSlowSweep(key, 1);
    ship(6);
    assertThat(timersAtTarget()).isZero();
    changeLeader();
    cluster.resume();
    cluster.pass(1000);
    cluster.stop(body -> isA("Shipment", body));
    changeLeader();
    endSweepAndFinish();
    assertThat(timersAtTarget()).isZero();
  }

  private void endSweepAndFinish() {
    slowReads.complete(null);
    cluster.pass(SWEEP_MILLIS);
    finish();
  }

  private Key keyWithTimers(int count) {
    Key key = cluster.claimed(0, "timed");
    Timer[] timers =
        IntStream.range(0, count)
            .mapToObj(i -> ShardTimersTest.timer(key, "t" + i, 1000))
            .toArray(Timer[]::new);
    commit(ShardTimersTest.putting(key, 1, timers));
    return key;
  }

  private void eraseWithSlowSweep(Key key, int replica) {
    slow = cluster.shards.get(0).storages.get(replica);
    commit(ShardTimersTest.commit(key, 2, true));
    cluster.pass(SWEEP_MILLIS);
  }

  private int timersAtTarget() {
    return cluster.shards.get(1).count(TimerLayout.NAMES, TimerLayout.END);
  }

  private Storage maybeSlow(Storage inner) {
    InvocationHandler handler =
        (self, method, arguments) -> {
          Object result = method.invoke(inner, arguments);
          return slow == (Storage) self && method.getName().equals("readSorted")
              ? slowReads.thenCompose(ended -> (CompletableFuture<?>) result)
              : result;
        };
    return (Storage)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Storage.class}, handler);
  }

  private void changeLeader() {
    cluster.shards.get(0).changeLeader(false);
    cluster.order(move).join();
  }

  /** Lets so many shipments arrive, each in a round of its own, with writes in between. */
  private void ship(int count) {
    for (int i = 0; i < count; i++) {
      for (int writes = 0; writes < 40; writes++) {
        change(keys.get(random.nextInt(keys.size())));
      }
      cluster.pass(2100);
      List<Packet> waiting = List.copyOf(cluster.stopped);
      cluster.stopped.clear();
      assertThat(waiting).as("the copy is still under way").isNotEmpty();
      late.add(waiting.get(waiting.size() - 1));
      waiting.forEach(cluster::deliver);
      cluster.settle();
    }
  }

  /** A patch is a record of its own, which the key's deletion takes away. */
  private void change(Key key) {
    boolean hasValue = cluster.read(key).join().row().value() != null;
    if (hasValue && random.nextBoolean()) {
      put(key, null);
    } else if (hasValue && random.nextBoolean()) {
      patch(key);
    } else {
      put(key, new byte[10]);
    }
  }

  private void put(Key key, byte[] value) {
    Row row = new Row(versions.merge(key, 1L, Long::sum), 0, new byte[0], value);
    commit(cluster.commitOf(row, List.of(), key));
  }

  private void patch(Key key) {
    commit(cluster.patchOf(versions.merge(key, 1L, Long::sum), "" + random.nextInt(), key));
  }

  private void commit(Commit commit) {
    assertThat(cluster.commit(commit).join()).isTrue();
  }

  private void finish() {
    Map<String, Integer> expected = recordsOf(0);
    cluster.resume();
    for (int tries = 0; tries < 20 && count("Adopt") == 0; tries++) {
      cluster.order(move).join();
      cluster.pass(500);
    }
    assertThat(count("Adopt")).isPositive();
    assertThat(recordsOf(1)).isEqualTo(expected);
  }

  private Map<String, Integer> recordsOf(int shard) {
    Map<String, Integer> hashes = new HashMap<>();
    return cluster
        .shards
        .get(shard)
        .storages
        .get(0)
        .read(
            cursor -> {
              for (cursor.seek(Records.KEYS); cursor.key() != null; cursor.next()) {
                hashes.put(HexFormat.of().formatHex(cursor.key()), Arrays.hashCode(cursor.value()));
              }
              return hashes;
            })
        .join();
  }

  /** Counts the different requests of a type that have arrived. */
  private long count(String name) {
    return cluster.delivered.stream()
        .map(Packet::body)
        .filter(body -> isA(name, body))
        .map(body -> body.toString().replaceAll("\\[B@\\w+", ""))
        .distinct()
        .count();
  }

  private static boolean isA(String name, Message body) {
    return body.getClass().getSimpleName().equals(name);
  }
}
