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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers among five keys, each made by two members at once under one caller's id. */
class SmallMarketTest {
  private static final int KEYS = 5;
  private static final int MEMBERS = 4;
  private static final int CALLS_A_SECOND = 250;

  private int failed;
  private int unanswered;

  /** While the keys are apart, this store allows about a tenth of the calls. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void keysGatherThoughMostOfTheirTransfersTimeOut(int seed) {
    World world = new World(seed, null);
    try (Cluster cluster =
        new Cluster(world, Mix.plain(MEMBERS, KEYS, MovePolicy.ADAPTIVE, true))) {
      for (int key = 0; key < KEYS; key++) {
        Service owner = cluster.services.get(key % MEMBERS);
        cluster.await(owner, cluster.request(Kind.PUT, Temper.WILLING, key), null);
        cluster.await(owner, cluster.request(Kind.PREFER, Temper.WILLING, key), null);
      }
      cluster.slowStore(40 * MILLISECOND, World.FOREVER);
      offer(cluster, 10);
      failed = 0;
      offer(cluster, 5);

      assertThat(world.runUntil(() -> unanswered == 0, 4 * SECOND)).isTrue();
      assertThat(failed).isZero();
    }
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
