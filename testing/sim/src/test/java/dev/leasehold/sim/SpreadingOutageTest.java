package dev.leasehold.sim;

import static dev.leasehold.sim.KnownIssuesTest.expectedToFail;
import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.MovePolicy;
import dev.leasehold.RefusedException;
import dev.leasehold.Table;
import dev.leasehold.internal.history.Settings;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of two shards is cut off from everything, while one member owns all keys. */
class SpreadingOutageTest {
  private static final int KEYS = 40;

  private final World world = new World(1, null);
  private final Cluster cluster = new Cluster(world, Mix.plain(3, KEYS, MovePolicy.ADAPTIVE, true));
  private final Service owner = cluster.services.get(0);
  private final List<Integer> dead = keysOf(0);
  private final List<Integer> healthy = keysOf(1);
  private Service caller = owner;
  private boolean isKilled;

  @BeforeEach
  void ownAllKeys() {
    for (int key = 0; key < KEYS; key++) {
      cluster.await(owner, cluster.request(Kind.PUT, Temper.WILLING, key), null);
      cluster.await(owner, cluster.request(Kind.PREFER, Temper.WILLING, key), null);
    }
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void aMarketOnTheHealthyShardSharesNoCommitWithAnother() {
    cluster.slowStore(5 * MILLISECOND, World.FOREVER);
    List<CompletableFuture<Boolean>> unrelated = new ArrayList<>();
    for (int i = 0; i < 3200; i++) {
      if (i == 3000) {
        killShardAmidCommit();
      }
      caller = cluster.services.get(i / 2 % 3);
      var unused = transfer(healthy.get(3 + i % 2), dead.get(0));
      unrelated.add(transfer(healthy.get(1 + i % 2), healthy.get(0)));
      world.runFor(MILLISECOND);
    }

    assertThat(isKilled).isTrue();
    assertThat(unrelated.stream().filter(call -> !succeeds(call)).count()).isZero();
  }

  @Test
  void callsOnALockedKeyDoNotMakeItsShardSeemDown() {
    killShardAmidCommit();
    var unused = transfer(healthy.get(0), dead.get(0));
    world.runFor(5 * SECOND);
    for (int i = 0; i < 2; i++) {
      assertThat(succeeds(command(healthy.get(0)))).as("the key is locked").isFalse();
    }

    assertThat(succeeds(command(healthy.get(1)))).isTrue();
  }

  /** The healthy shard gives a commit up after 2 s, which is no sign that it is slow. */
  @Test
  void aKeyThatIsLentToAStuckCommitComesBackThoughAnotherHasBeenGivenUp() {
    Service borrower = cluster.services.get(1);
    cluster.await(borrower, cluster.request(Kind.PREFER, Temper.WILLING, dead.get(1)), null);
    killShard();
    var givenUp = transfer(dead.get(0), healthy.get(0));
    world.runFor(2200 * MILLISECOND);
    caller = cluster.services.get(2);
    var stuck = transfer(healthy.get(1), dead.get(1));
    world.runFor(100 * MILLISECOND);
    caller = owner;

    assertThat(succeeds(command(healthy.get(1)))).isTrue();
    assertThat(List.of(givenUp, stuck)).noneMatch(this::succeeds);
  }

  @Test
  void aTransferThatWasWaitingWhenItsShardWentDownMakesWayForItsThreadsNextWrite() {
    Service other = cluster.services.get(1);
    cluster.await(other, cluster.request(Kind.PREFER, Temper.WILLING, dead.get(1)), null);
    cluster.await(owner, cluster.request(Kind.RELEASE, Temper.WILLING, dead.get(0)), null);
    killShard();
    var sent = transfer(healthy.get(0), dead.get(0));
    world.runFor(550 * MILLISECOND);
    var unsent = transfer(healthy.get(0), dead.get(1));
    world.runFor(10 * MILLISECOND);

    assertThat(succeeds(command(healthy.get(0)))).isTrue();
    assertThat(List.of(sent, unsent)).noneMatch(this::succeeds);
  }

  @Test
  void aPlayerWhoseTransferSharedACommitWithTheDeadShards() {
    int bank = healthy.get(0);
    int player = healthy.get(1);
    cluster.slowStore(20 * MILLISECOND, SECOND);
    killShardAmidCommit();
    var first = List.of(command(bank), command(dead.get(0)));
    world.runFor(MILLISECOND);
    var shared = List.of(transfer(bank, dead.get(0)), transfer(bank, player));
    assertThat(first).allMatch(this::succeeds);
    world.runFor(10 * SECOND);
    assertThat(shared).allMatch(CompletableFuture::isDone);

    expectedToFail(
        "a key with no transaction on the dead shard is free", succeeds(command(player)));
  }

  @Test
  void aWriteBehindItsThreadsTransferToAShardThatHasJustDied() {
    cluster.await(owner, cluster.request(Kind.RELEASE, Temper.WILLING, dead.get(0)), null);
    killShard();
    var stuck = transfer(healthy.get(0), dead.get(0));

    boolean written = succeeds(command(healthy.get(0)));

    assertThat(succeeds(stuck)).isFalse();
    assertThat(succeeds(command(healthy.get(0)))).as("the key was never locked").isTrue();
    expectedToFail("a write that needs only the healthy shard succeeds", written);
  }

  @Test
  void aTransferWhoseShardReturnsWithinItsTimeout() {
    Runnable revive = killShard();
    for (int key : dead.subList(1, 3)) {
      assertThat(succeeds(command(key))).isFalse();
    }
    var waiting = transfer(healthy.get(0), dead.get(0));
    var unfollowed = transfer(healthy.get(1), dead.get(3));
    world.runFor(10 * MILLISECOND);
    var next = command(healthy.get(0));
    world.runFor(10 * MILLISECOND);
    revive.run();

    assertThat(List.of(next, unfollowed)).allMatch(this::succeeds);
    expectedToFail("it succeeds though its thread has written again", succeeds(waiting));
  }

  @Test
  void anErasureOnTheHealthyShardOnceHistoryHasBeenUsed() {
    HistorySetting on = Settings.next(HistorySetting.none("other"), 3_600_000, 0);
    owner.withStore(store -> store.setHistory(on, unused -> {}));
    world.runFor(SECOND);
    assertThat(succeeds(call(Kind.ERASE, healthy.get(0)))).isTrue();
    killShard();

    expectedToFail("it needs no other shard", succeeds(call(Kind.ERASE, healthy.get(0))));
  }

  record Hero(long gold) {}

  @Test
  void aNewMembersWritesToJsonTablesWhoseEntriesAreOnTheDeadShard() {
    List<String> tables = IntStream.range(0, 8).mapToObj(i -> "heroes" + i).toList();
    assertThat(tables).allMatch(table -> opensAndWrites(owner, table));
    // It could still serve the entries from its heap.
    owner.crash();
    world.runFor(5 * SECOND);
    killShard();

    Service newcomer = cluster.services.get(1);
    expectedToFail(
        "it can write keys of the healthy shard",
        tables.stream().allMatch(table -> opensAndWrites(newcomer, table)));
  }

  /** The world stands still while {@code table} waits for the entry, so that wait is kept short. */
  private boolean opensAndWrites(Service member, String table) {
    Leasehold hasty = member.leasehold().withTimeout(Duration.ofMillis(100));
    Table<Hero> heroes = hasty.table(table, Codecs.json(Hero.class));
    world.runFor(SECOND);
    String name =
        IntStream.range(0, KEYS)
            .mapToObj(i -> "hero" + i)
            .filter(each -> cluster.servers.layout.shardMap().groupOf(new Key(table, each)) == 1)
            .findFirst()
            .orElseThrow();
    var put = heroes.withTimeout(Duration.ofSeconds(3)).async().put(name, new Hero(1));
    return succeeds(put.handle((none, failure) -> failure == null));
  }

  @Test
  void anOwnersReadOnceTheCoordinatorIsBackWithoutTheStore() {
    cutOff(cluster.servers.storeMachines);
    world.runFor(5 * SECOND);
    assertThat(succeeds(call(Kind.GET, healthy.get(0)))).isTrue();
    List<Runnable> cuts =
        cluster.servers.coordinatorMachines.stream().map(each -> cutOff(List.of(each))).toList();
    world.runFor(10 * SECOND);
    cuts.forEach(Runnable::run);
    world.runFor(10 * SECOND);

    expectedToFail("owners serve reads again", succeeds(call(Kind.GET, healthy.get(0))));
  }

  private List<Integer> keysOf(int shard) {
    return IntStream.range(0, KEYS)
        .filter(key -> cluster.servers.layout.shardMap().groupOf(Request.key(key)) == shard)
        .boxed()
        .toList();
  }

  /** Waits until the healthy shard has locked keys for a commit that the other one decides. */
  private void killShardAmidCommit() {
    cluster.network.watch(
        packet -> {
          if (!isKilled
              && packet.from().name().startsWith("s1.")
              && packet.body().getClass().getSimpleName().equals("FirmVote")) {
            isKilled = true;
            killShard();
          }
        },
        SECOND);
  }

  /** Returns what brings it back. */
  private Runnable killShard() {
    return cutOff(
        cluster.servers.storeMachines.stream()
            .filter(machine -> machine.name().startsWith("s0."))
            .toList());
  }

  private Runnable cutOff(List<Machine> machines) {
    List<Machine> rest = new ArrayList<>(cluster.machines());
    rest.removeAll(machines);
    return cluster.network.separate(machines, rest);
  }

  /** Of two quiet keys it runs at the second, whose shard decides the commit. */
  private CompletableFuture<Boolean> transfer(int from, int to) {
    return call(Kind.TRANSFER, from, to);
  }

  private CompletableFuture<Boolean> command(int key) {
    return call(Kind.COMMAND, key);
  }

  /** Writes commit refusals, so that the values do not grow. */
  private CompletableFuture<Boolean> call(Kind kind, Integer... keys) {
    return cluster
        .request(kind, Temper.REFUSING, keys)
        .call(caller.leasehold(), null)
        .handle(
            (result, failure) ->
                failure == null
                    || failure instanceof RefusedException
                    || failure.getCause() instanceof RefusedException);
  }

  private boolean succeeds(CompletableFuture<Boolean> call) {
    assertThat(world.runUntil(call::isDone, 4 * SECOND)).isTrue();
    return call.join();
  }
}
