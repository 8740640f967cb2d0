package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.MovePolicy;
import dev.leasehold.NotAppliedException;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * One of two shards is out of reach. A member has room for 8,000 jobs on 2,000 keys, and for 4 MB
 * of each kind.
 */
class DeadShardTest {
  private static final byte[] SMALL = {1};
  private static final byte[] LARGE = new byte[300 << 10];
  private static final long OUTAGE_NANOS = 60 * SECOND;
  private static final Transfer<byte[], byte[], Long, Long> TRADE =
      new Transfer<>(
          "trade",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (from, to, price) -> {
            to.set(from.get());
            return price;
          });

  private final World world = new World(1, null);
  private final Cluster cluster = new Cluster(world, Mix.plain(2, 1, MovePolicy.NEVER_MOVE, true));
  private final AsyncTable<byte[]> owner = table(0);
  private final AsyncTable<byte[]> other = table(1);
  private final List<String> dead = keysOf(0);
  private final List<String> healthy = keysOf(1);

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void itsCommitsLeaveRoomForThoseOfOtherShards() {
    own(healthy.get(0), LARGE);
    dead.subList(0, 16).forEach(key -> own(key, SMALL));
    killShard();
    dead.subList(0, 16)
        .forEach(key -> assertThat(ended(owner.put(key, LARGE))).isCompletedExceptionally());

    succeeds(owner.put(healthy.get(0), LARGE));
    succeeds(other.put(healthy.get(0), LARGE));

    world.runFor(OUTAGE_NANOS);
    dead.subList(0, 16).forEach(key -> succeeds(owner.put(key, SMALL)));
  }

  @Test
  void writesThatHaveTimedOutLeaveRoomForOtherMembersCalls() {
    own(healthy.get(0), SMALL);
    dead.subList(0, 11).forEach(key -> own(key, SMALL));
    succeeds(other.put(dead.get(10), SMALL));
    killShard();
    for (int i = 0; i < 10_000; i++) {
      var unused = owner.put(dead.get(i % 10), SMALL);
      world.runFor(MILLISECOND);
    }
    world.runFor(4 * SECOND);

    succeeds(other.put(healthy.get(0), SMALL));
    succeeds(other.get(dead.get(10)));
  }

  @Test
  void keysThatCannotBeLoadedLeaveRoomToTakeOthers() {
    killShard();
    for (String key : dead.subList(0, 2200)) {
      var unused = owner.put(key, SMALL);
      world.runFor(SECOND / 320);
    }

    CompletableFuture<?> put = owner.put(healthy.get(0), SMALL);

    world.runFor(100 * MILLISECOND);
    assertThat(put).isCompleted();
  }

  @Test
  void largeCallsThatWaitForItHoldUpNoOthers() {
    own(healthy.get(0), LARGE);
    succeeds(other.get(healthy.get(0)));
    killShard();
    for (String key : dead.subList(0, 20)) {
      var unused = other.get(key);
    }
    world.runFor(100 * MILLISECOND);

    CompletableFuture<?> read = other.get(healthy.get(0));

    world.runFor(100 * MILLISECOND);
    assertThat(read).isCompleted();
  }

  @Test
  void largeTransactionsThatWaitForItHoldUpNoOthers() {
    own(healthy.get(0), LARGE);
    own(healthy.get(1), LARGE);
    succeeds(trade(healthy.get(0), healthy.get(1)));
    killShard();
    for (int i = 0; i < 20; i += 2) {
      var unused = trade(dead.get(i), dead.get(i + 1));
    }
    world.runFor(100 * MILLISECOND);

    CompletableFuture<?> trade = trade(healthy.get(0), healthy.get(1));

    world.runFor(200 * MILLISECOND);
    assertThat(trade).isCompleted();
  }

  @Test
  void aTradeThatWaitsForItMakesWayForItsThreadsNextWrite() {
    own(healthy.get(0), SMALL);
    own(dead.get(0), SMALL);
    killShard();
    for (String key : dead.subList(1, 3)) {
      assertThat(ended(owner.put(key, SMALL))).isCompletedExceptionally();
    }
    CompletableFuture<?> trade = trade(dead.get(0), healthy.get(0));
    world.runFor(100 * MILLISECOND);
    assertThat(trade).isNotDone();

    CompletableFuture<?> put = owner.put(healthy.get(0), SMALL);

    world.runFor(100 * MILLISECOND);
    assertThat(put).isCompleted();
    assertThatThrownBy(trade::join).hasCauseInstanceOf(NotAppliedException.class);
  }

  @Test
  void smallWritesThatWaitForItHoldUpNoOthers() {
    AsyncTable<byte[]> saves = withRoomForCalls();
    succeeds(saves.put(healthy.get(0), SMALL));
    killShard();

    for (String key : dead.subList(0, 1000)) {
      var unused = saves.put(key, new byte[10_000]);
      CompletableFuture<?> put = saves.put(healthy.get(0), SMALL);
      assertThat(world.runUntil(put::isDone, 100 * MILLISECOND)).isTrue();
      assertThat(put).isCompleted();
    }
  }

  @Test
  void itsCallsDoNotFillMaxInFlight() {
    own(healthy.get(0), SMALL);
    killShard();

    for (String key : dead.subList(0, cluster.maxInFlight)) {
      var unused = owner.put(key, SMALL);
      world.runFor(MILLISECOND);
    }

    succeeds(owner.put(healthy.get(0), SMALL));
  }

  @Test
  void tradesBetweenItAndAnotherShardHoldUpNoneWithinThatOne() {
    healthy.subList(0, 52).forEach(key -> own(key, LARGE));
    killShard();

    for (int i = 0; i < 800; i++) {
      cluster.services.get(0).callFromThread(1 + i);
      var unused = trade(healthy.get(2 + i % 50), dead.get(i % 50));
      world.runFor(10 * MILLISECOND);
    }
    CompletableFuture<?> trade = trade(healthy.get(0), healthy.get(1));
    world.runFor(200 * MILLISECOND);

    assertThat(trade).isCompleted();
  }

  @Test
  void smallWritesThatItsMemoryCannotTakeFailAtOnce() {
    AsyncTable<byte[]> saves = withRoomForCalls();
    killShard();
    int refused = 0;
    for (int i = 0; i < 2000; i++) {
      refused += saves.put(dead.get(i), new byte[10_000]).isDone() ? 1 : 0;
      world.runFor(MILLISECOND);
    }

    assertThat(refused).isGreaterThan(200);
    healthy.subList(0, 200).stream()
        .map(key -> saves.put(key, new byte[10_000]))
        .toList()
        .forEach(this::succeeds);

    world.runFor(OUTAGE_NANOS);
    dead.subList(0, 1000).stream()
        .map(key -> saves.put(key, new byte[10_000]))
        .toList()
        .forEach(this::succeeds);
  }

  @Test
  void aGetAllThatWaitsOutAPauseIsNotRefusedByItsOwnLine() {
    List<String> keys = dead.subList(0, 1500);
    keys.forEach(key -> succeeds(owner.put(key, new byte[12_000])));
    AsyncTable<byte[]> reader = withRoomForCalls();
    succeeds(reader.getAll(keys.subList(0, 50)));
    cluster.slowStore(1600 * MILLISECOND, 3 * SECOND);

    var all =
        cluster
            .services
            .get(1)
            .leasehold()
            .table("blob", Codecs.bytes())
            .withTimeout(Duration.ofSeconds(60))
            .async();
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      reads.add(all.getAll(keys.subList(500 * i, 500 * (i + 1))));
      world.runFor(750 * MILLISECOND);
    }
    world.runFor(10 * SECOND);

    reads.forEach(this::succeeds);
  }

  @Test
  void scansThatWaitForItHoldUpNoLargeWrite() {
    own(healthy.get(0), LARGE);
    killShard();
    for (int i = 0; i < 100; i++) {
      var unused = owner.keys("g" + i, null, 10);
    }
    world.runFor(100 * MILLISECOND);

    CompletableFuture<?> put = owner.put(healthy.get(0), LARGE);

    world.runFor(100 * MILLISECOND);
    assertThat(put).isCompleted();
  }

  /** Each stays in its commit, with its value, until the shard is back. */
  @Test
  void aMembersOwnWritesDoNotPileUpWithoutEnd() {
    own(dead.get(0), SMALL);
    killShard();
    for (int i = 0; i < 40; i++) {
      var unused = owner.put(dead.get(0), LARGE);
      world.runFor(500 * MILLISECOND);
    }

    assertThat(ended(owner.put(dead.get(0), LARGE)).handle((done, failure) -> failure).join())
        .isInstanceOf(NotAppliedException.class);
  }

  @Test
  void watchesThatWaitForItLeaveRoomForCallersReads() {
    own(healthy.get(0), SMALL);
    // Until a table's values are known to be small, its reads wait with the large calls.
    for (int i = 0; i < 100; i++) {
      succeeds(other.get(healthy.get(0)));
    }
    killShard();
    Table<byte[]> watched = cluster.services.get(1).leasehold().table("blob", Codecs.bytes());
    for (int i = 0; i < 20_000; i++) {
      var unused = watched.watch(dead.get(i % dead.size())).nextAsync();
      world.runFor(MILLISECOND / 3);
    }
    world.runFor(10 * SECOND);

    for (int i = 0; i < 100; i++) {
      succeeds(other.get(healthy.get(1 + i)));
      world.runFor(40 * MILLISECOND);
    }
  }

  private AsyncTable<byte[]> withRoomForCalls() {
    cluster.maxInFlight = 16_384;
    cluster.services.get(1).crash();
    Service saver = cluster.replace(cluster.services.get(1), false);
    assertThat(world.runUntil(saver::up, 5 * SECOND)).isTrue();
    return table(1);
  }

  private CompletableFuture<Long> trade(String from, String to) {
    Leasehold member = cluster.services.get(0).leasehold();
    Table<byte[]> blobs = member.table("blob", Codecs.bytes());
    return member.transactAsync(TRADE, blobs.key(from), blobs.key(to), 0L);
  }

  private AsyncTable<byte[]> table(int member) {
    return cluster.services.get(member).leasehold().table("blob", Codecs.bytes()).async();
  }

  private List<String> keysOf(int shard) {
    return IntStream.range(0, 5000)
        .mapToObj(i -> "k" + i)
        .filter(name -> cluster.servers.layout.shardMap().groupOf(new Key("blob", name)) == shard)
        .toList();
  }

  private void own(String key, byte[] value) {
    succeeds(owner.put(key, value));
    succeeds(owner.prefer(key));
  }

  private void killShard() {
    cluster.network.separate(
        cluster.memberMachines(),
        cluster.servers.storeMachines.stream()
            .filter(machine -> machine.name().startsWith("s0."))
            .toList(),
        OUTAGE_NANOS);
  }

  private void succeeds(CompletableFuture<?> call) {
    assertThat(ended(call)).isCompleted();
  }

  private <T> CompletableFuture<T> ended(CompletableFuture<T> call) {
    assertThat(world.runUntil(call::isDone, 4 * SECOND)).isTrue();
    return call;
  }
}
