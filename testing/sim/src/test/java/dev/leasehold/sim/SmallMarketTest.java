package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers among five keys, each made by two members at once under one caller's id. */
class SmallMarketTest {
  private static final int KEYS = 5;
  private static final int MEMBERS = 4;
  private static final int CALLS_A_SECOND = 250;

  private boolean withOtherCalls;
  private int failed;
  private int unanswered;

  /** While the keys are apart, this store allows about a tenth of the calls. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void keysGatherThoughMostOfTheirTransfersTimeOut(int seed) {
    recovers(seed, MovePolicy.ADAPTIVE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void theyGatherThoughEachCallWouldMoveAnyOtherKey(int seed) {
    withOtherCalls = true;
    recovers(seed, MovePolicy.ALWAYS_MOVE);
  }

  /** Once the keys have met, each member sends all the calls that had waited. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aMembersBurstTakesNoKeyAwayAgain(int seed) {
    try (Cluster cluster = scattered(seed, MovePolicy.ADAPTIVE, 150)) {
      Set<Service> owners = new HashSet<>();
      cluster.network.watch(
          unused -> {
            List<Service> now =
                IntStream.range(0, KEYS).mapToObj(cluster::ownerOf).distinct().toList();
            if (now.size() == 1 || !owners.isEmpty()) {
              owners.addAll(now);
            }
          },
          15 * SECOND);
      offer(cluster, 15);

      assertThat(owners).hasSize(1);
    }
  }

  private void recovers(int seed, MovePolicy policy) {
    try (Cluster cluster = scattered(seed, policy, 40)) {
      offer(cluster, 10);
      failed = 0;
      offer(cluster, 5);

      assertThat(cluster.world.runUntil(() -> unanswered == 0, 4 * SECOND)).isTrue();
      assertThat(failed).isZero();
    }
  }

  private static Cluster scattered(int seed, MovePolicy policy, int storeMillis) {
    Cluster cluster = new Cluster(new World(seed, null), Mix.plain(MEMBERS, KEYS, policy, true));
    for (int key = 0; key < KEYS; key++) {
      Service owner = cluster.services.get(key % MEMBERS);
      cluster.await(owner, cluster.request(Kind.PUT, Temper.WILLING, key), null);
      cluster.await(owner, cluster.request(Kind.PREFER, Temper.WILLING, key), null);
    }
    cluster.slowStore(storeMillis * MILLISECOND, World.FOREVER);
    return cluster;
  }

  /** The transfers commit refusals, so that the values do not grow. */
  private void offer(Cluster cluster, int seconds) {
    World world = cluster.world;
    for (int calls = 0; calls < seconds * CALLS_A_SECOND; calls += 2) {
      int from = world.random().nextInt(KEYS);
      int to = (from + world.random().nextInt(1, KEYS)) % KEYS;
      int first = world.random().nextInt(MEMBERS);
      int second = (first + world.random().nextInt(1, MEMBERS)) % MEMBERS;
      Request transfer = cluster.request(Kind.TRANSFER, Temper.REFUSING, from, to);
      long nowMillis = cluster.services.get(first).machine().peekWallMillis();
      RequestId id = RequestId.of(transfer.number(), Instant.ofEpochMilli(nowMillis));
      call(cluster.services.get(first), transfer, id);
      call(cluster.services.get(second), transfer, id);
      if (withOtherCalls) {
        call(
            world.pick(cluster.services),
            cluster.request(Kind.COMMAND, Temper.REFUSING, from),
            null);
        var unused =
            cluster
                .request(Kind.GET, Temper.WILLING, to)
                .call(world.pick(cluster.services).leasehold(), null);
      }
      world.runFor(2 * SECOND / CALLS_A_SECOND);
    }
  }

  private void call(Service member, Request transfer, RequestId id) {
    unanswered++;
    var unused =
        transfer
            .call(member.leasehold(), id)
            .whenComplete(
                (result, failure) -> {
                  unanswered--;
                  if (!(failure instanceof RefusedException
                      || failure.getCause() instanceof RefusedException)) {
                    failed++;
                  }
                });
  }
}
