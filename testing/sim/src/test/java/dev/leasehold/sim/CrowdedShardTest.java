package dev.leasehold.sim;

import static dev.leasehold.sim.KnownIssuesTest.expectedToFail;
import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.MovePolicy;
import dev.leasehold.Table;
import dev.leasehold.Transaction;
import dev.leasehold.server.reshape.Move;
import dev.leasehold.server.reshape.PlanMessages.Survey;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Network;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Calls that wait at a healthy shard for one that is down, and a member's other calls there. */
class CrowdedShardTest {
  private static final byte[] SMALL = {1};
  private static final byte[] LARGE = new byte[300 << 10];
  private static final int LOCKS_EACH = 16;
  private static final Transaction<Long, Long> RAID =
      new Transaction<>(
          "raid",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cells, loot) -> {
            for (int i = 0; i < cells.size(); i++) {
              cells.<byte[]>at(i).set(SMALL);
            }
            return loot;
          });

  private final World world = new World(1, null);

  @AutoClose
  private final Cluster cluster = new Cluster(world, Mix.plain(3, 1, MovePolicy.NEVER_MOVE, true));

  private final List<String> dead = keysOf(0);
  private final List<String> healthy = keysOf(1);
  private final String free = healthy.get(healthy.size() - 1);
  private final String otherFree = healthy.get(healthy.size() - 2);

  /** The control of the next two. */
  @Test
  void writesToLockedKeysOfATableThatIsKnownToBeSmallHoldUpNoOthers() {
    learnSize(SMALL);

    assertThat(writesBesideLockedKeys()).isTrue();
  }

  @Test
  void aNewMembersWritesToLockedKeys() {
    expectedToFail("it can take the shard's other keys", writesBesideLockedKeys());
  }

  @Test
  void writesToLockedKeysOfATableWithLargeValues() {
    learnSize(LARGE);

    expectedToFail("their member can take the shard's other keys", writesBesideLockedKeys());
  }

  private boolean writesBesideLockedKeys() {
    lock(2).forEach(key -> start(table(1).put(key, SMALL)));
    world.runFor(500 * MILLISECOND);
    return writesAFreeKey();
  }

  /** The control of the next. */
  @Test
  void readsOfFewerLockedKeysThanTheWidestWindowHoldUpNoWrite() {
    assertThat(writesBesideReadsOfLockedKeys(100)).isTrue();
  }

  @Test
  void readsOfMoreLockedKeysThanTheWidestWindow() {
    expectedToFail("their member can use the shard", writesBesideReadsOfLockedKeys(450));
  }

  private boolean writesBesideReadsOfLockedKeys(int transactions) {
    cluster.maxInFlight = 16_384;
    cluster.memoryBytes = 1 << 30;
    restart(0);
    restart(1);
    learnSize(SMALL);
    List<String> locked = lock(transactions);
    assertThat(succeeds(table(1).put(free, SMALL))).isTrue();
    for (int i = 0; i < 30_000; i++) {
      String key = locked.get(i % locked.size());
      world.after(1 + i * MILLISECOND / 3, () -> start(table(1).get(key)));
    }
    world.runFor(5 * SECOND);
    return writesAFreeKey();
  }

  /** The control of the next two. */
  @Test
  void aStuckMoveHoldsUpNoMemberThatLeavesItsKeysAlone() {
    assertThat(writesBesideAStuckMove(0)).isTrue();
  }

  /** The key with which members probe the shard is in the sealed range too. */
  @Test
  void writesToOneKeyWhoseMoveIsStuck() {
    expectedToFail("their member does not take the shard for lost", writesBesideAStuckMove(1));
  }

  /** Refusals narrow the window to 16 calls, and the refused commits keep those places. */
  @Test
  void writesToManyKeysWhoseMoveIsStuck() {
    expectedToFail("their member can write the keys that stay", writesBesideAStuckMove(100));
  }

  private boolean writesBesideAStuckMove(int count) {
    List<String> own = healthy.subList(0, 400);
    own.forEach(key -> assertThat(succeeds(table(1).put(key, SMALL))).isTrue());
    Move move = sealAndKillTarget();
    Predicate<String> stays = key -> move.next().groupOf(new Key("blob", key)) == move.from();
    List<String> moving = own.stream().filter(stays.negate()).toList();
    for (int i = 0; i < 500; i++) {
      if (count > 0) {
        start(table(1).put(moving.get(i % count), SMALL));
      }
      world.runFor(10 * MILLISECOND);
    }

    List<String> staying = healthy.stream().filter(stays).toList();
    assertThat(succeeds(table(2).put(staying.get(staying.size() - 1), SMALL))).isTrue();
    return succeeds(table(1).put(staying.get(0), SMALL));
  }

  /** Adds a shard, which dies as it is told to serve its part of shard 1. */
  private Move sealAndKillTarget() {
    List<Move> moves = new ArrayList<>();
    boolean[] isKilled = {false};
    cluster.network.watch(
        packet -> {
          if (packet.body() instanceof Survey survey && survey.move() != null) {
            moves.add(survey.move());
          } else if (!isKilled[0]
              && is(packet, "Adopt")
              && packet.from().name().startsWith("s1.")) {
            isKilled[0] = true;
            kill(2);
          }
        },
        30 * SECOND);
    new Operator(cluster).addShards(1);
    assertThat(world.runUntil(() -> isKilled[0], 30 * SECOND)).isTrue();
    return moves.get(moves.size() - 1);
  }

  private boolean writesAFreeKey() {
    boolean written = succeeds(table(1).put(free, SMALL));
    assertThat(succeeds(table(2).put(otherFree, SMALL))).as("another member can").isTrue();
    return written;
  }

  private void learnSize(byte[] value) {
    for (int i = 0; i < 100; i++) {
      assertThat(succeeds(table(1).put(healthy.get(healthy.size() - 3), value))).isTrue();
    }
  }

  private void restart(int member) {
    cluster.services.get(member).crash();
    Service next = cluster.replace(cluster.services.get(member), false);
    assertThat(world.runUntil(next::up, 5 * SECOND)).isTrue();
  }

  /** Shard 0 and member 0 die amid transactions. Returns their keys on shard 1. */
  private List<String> lock(int transactions) {
    Leasehold member = cluster.services.get(0).leasehold();
    Table<byte[]> blobs = member.table("blob", Codecs.bytes());
    for (String key : dead.subList(0, transactions)) {
      assertThat(succeeds(table(0).put(key, SMALL))).isTrue();
      assertThat(succeeds(table(0).prefer(key))).isTrue();
    }
    cluster.network.delay(
        packet -> is(packet, "Finish") || is(packet, "Resolve"), 100 * SECOND, 2 * SECOND);
    for (int i = 0; i < transactions; i++) {
      List<String> keys = new ArrayList<>(List.of(dead.get(i)));
      keys.addAll(healthy.subList(i * LOCKS_EACH, (i + 1) * LOCKS_EACH));
      start(member.transactAsync(RAID, keys.stream().map(blobs::key).toList(), 0L));
      world.runFor(2 * MILLISECOND);
    }
    world.runFor(500 * MILLISECOND);
    kill(0);
    cluster.services.get(0).crash();
    world.runFor(5 * SECOND);
    List<String> locked = healthy.subList(0, transactions * LOCKS_EACH);
    assertThat(succeeds(table(2).get(locked.get(0)))).as("the key is locked").isFalse();
    return locked;
  }

  private void kill(int shard) {
    List<Machine> servers =
        cluster.servers.storeMachines.stream()
            .filter(machine -> machine.name().startsWith("s" + shard + "."))
            .toList();
    List<Machine> rest = new ArrayList<>(cluster.machines());
    rest.removeAll(servers);
    cluster.network.separate(servers, rest, World.FOREVER);
  }

  private static boolean is(Network.Packet packet, String kind) {
    return packet.body().getClass().getSimpleName().equals(kind);
  }

  private AsyncTable<byte[]> table(int member) {
    return cluster.services.get(member).leasehold().table("blob", Codecs.bytes()).async();
  }

  private List<String> keysOf(int shard) {
    return IntStream.range(0, 16_000)
        .mapToObj(i -> "k" + i)
        .filter(name -> cluster.servers.layout.shardMap().groupOf(new Key("blob", name)) == shard)
        .toList();
  }

  private static void start(CompletableFuture<?> unused) {}

  private boolean succeeds(CompletableFuture<?> call) {
    assertThat(world.runUntil(call::isDone, 4 * SECOND)).isTrue();
    return !call.isCompletedExceptionally();
  }
}
