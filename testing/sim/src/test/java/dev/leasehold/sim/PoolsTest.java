package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.RequestId;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes to single keys that come in one turn share a commit, and little else. */
class PoolsTest {
  private static final int KEYS = 24;

  private final World world = new World(1, null);
  private final Cluster cluster = new Cluster(world, Mix.plain(2, KEYS));
  private final Service owner = cluster.services.get(0);
  private final List<Integer> first = keysOn(0);
  private final List<Integer> second = keysOn(1);
  private final List<Answer> answers = new ArrayList<>();

  @BeforeEach
  void ownEveryKey() {
    for (int key = 0; key < KEYS; key++) {
      cluster.await(owner, request(Kind.PREFER, key), null);
      cluster.await(owner, request(Kind.COMMAND, key), fresh("order"));
    }
    world.runFor(2 * SECOND);
  }

  @AfterEach
  void theHistoryIsSerializable() {
    cluster.history.check(KEYS);
    cluster.close();
  }

  @Test
  void eachShardGetsOneCommit() {
    long before = commits();

    write(first);
    write(second);

    awaitApplied(KEYS, SECOND);
    // The first call may take a turn of its own.
    assertThat(commits() - before).isBetween(2L, 3L);
  }

  @Test
  void aUsedNameFailsOnlyItsOwnCall() {
    CompletableFuture<?> again =
        request(Kind.COMMAND, first.get(0)).call(owner.leasehold(), fresh("order"));
    write(first.subList(1, first.size()));

    awaitApplied(first.size() - 1, SECOND);
    world.runUntil(again::isDone, SECOND);
    assertThatThrownBy(() -> again.getNow(null)).hasCauseInstanceOf(RequestIdReusedException.class);
  }

  @Test
  void aTransferDoesNotTieThePoolToAShardThatIsDown() {
    separateShards(2 * SECOND);

    write(first);
    List<Answer> transfers = new ArrayList<>();
    owner.call(request(Kind.TRANSFER, first.get(0), second.get(0)), null, transfers::add);

    awaitApplied(first.size(), 100 * MILLISECOND);
    assertThat(transfers).isEmpty();
    assertThat(world.runUntil(() -> !transfers.isEmpty(), 5 * SECOND)).isTrue();
    world.runFor(5 * SECOND);
  }

  /** The first shard never hears how the transfer ended, and so keeps its key locked. */
  @Test
  void aLockedKeyHoldsUpItsPoolOnlyBriefly() {
    cluster.network.delay(
        packet -> packet.body().getClass().getSimpleName().equals("Finish"), 10 * SECOND, SECOND);
    cluster.await(owner, request(Kind.TRANSFER, first.get(0), second.get(3)), null);
    separateShards(10 * SECOND);
    world.runFor(3 * SECOND);

    write(first.subList(1, 3));
    owner.call(request(Kind.COMMAND, first.get(0)), null, unused -> {});
    write(first.subList(3, first.size()));

    world.runFor(500 * MILLISECOND);
    assertThat(answers).as("the answers that have not waited for the lock").hasSizeLessThan(2);
    awaitApplied(first.size() - 1, 1500 * MILLISECOND);
    world.runFor(15 * SECOND);
  }

  @Test
  void noneIsMadeWhileTheCoordinatorIsAway() {
    cluster.network.separate(
        cluster.memberMachines(), cluster.servers.coordinatorMachines, 30 * SECOND);
    world.runFor(3 * SECOND);
    long before = commits();

    write(first);

    awaitApplied(first.size(), SECOND);
    assertThat(commits() - before).isEqualTo(first.size());
  }

  private void separateShards(long nanos) {
    cluster.network.separate(
        cluster.servers.storeMachines.stream().filter(on -> !on.name().startsWith("s1.")).toList(),
        cluster.servers.storeMachines.stream().filter(on -> on.name().startsWith("s1.")).toList(),
        nanos);
  }

  private static List<Integer> keysOn(int shard) {
    return IntStream.range(0, KEYS)
        .filter(key -> Request.key(key).slot(2) == shard)
        .boxed()
        .toList();
  }

  private Request request(Kind kind, Integer... keys) {
    return cluster.request(kind, Temper.WILLING, keys);
  }

  /** A time that ends with a 1 has not been rounded. */
  private RequestId fresh(String name) {
    return RequestId.of(name, Instant.ofEpochMilli(owner.machine().peekWallMillis() / 10 * 10 + 1));
  }

  private void write(List<Integer> keys) {
    keys.forEach(key -> owner.call(request(Kind.COMMAND, key), null, answers::add));
  }

  private void awaitApplied(int count, long nanos) {
    world.runUntil(() -> answers.size() == count, nanos);
    assertThat(answers).hasSize(count).allMatch(each -> each.outcome() == Answer.Outcome.APPLIED);
  }

  private long commits() {
    return owner.leasehold().stats().commits();
  }
}
