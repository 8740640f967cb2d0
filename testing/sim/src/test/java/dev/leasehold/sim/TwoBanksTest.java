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
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lab's {@code twobanks} under a slow store, held to the lab's bars. */
class TwoBanksTest {
  private static final int CALLS_A_SECOND = 2000;

  private int answered;
  private int maxInFlight;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void transfersThatWaitForASlowStoreAreNotTakenForAnOverload(int seed) {
    assertThat(run(seed, 100)).isGreaterThan(10 * CALLS_A_SECOND * 95 / 100);
  }

  /** The owner then holds more calls than twice its own limit, since each member has that limit. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void norAreTheyOnAStoreThatIsFarSlower(int seed) {
    assertThat(run(seed, 600)).isGreaterThan(10 * CALLS_A_SECOND * 95 / 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void norAreTheyIfMembersHaveTheirUsualRoomForCalls(int seed) {
    maxInFlight = 32_768;
    assertThat(run(seed, 600)).isGreaterThan(10 * CALLS_A_SECOND * 95 / 100);
  }

  /**
   * Returns how many calls were answered. One transfer in 20 has a caller's id, whose look-up holds
   * up the rest of its thread.
   */
  private int run(int seed, int delayMillis) {
    World world = new World(seed, null);
    try (Cluster cluster = new Cluster(world, Mix.plain(4, 2, MovePolicy.ADAPTIVE, true))) {
      if (maxInFlight > 0) {
        cluster.maxInFlight = maxInFlight;
        for (Service member : List.copyOf(cluster.services)) {
          member.crash();
          assertThat(world.runUntil(cluster.replace(member, false)::up, 5 * SECOND)).isTrue();
        }
      }
      for (int key = 0; key < 2; key++) {
        cluster.await(
            cluster.services.get(key), cluster.request(Kind.PUT, Temper.WILLING, key), null);
      }
      offer(cluster, 3);
      cluster.slowStore(delayMillis * MILLISECOND, 10 * SECOND);
      answered = 0;
      offer(cluster, 10);
      world.runFor(4 * SECOND);
    }
    return answered;
  }

  /** The transfers commit refusals, so that the values do not grow. */
  private void offer(Cluster cluster, int seconds) {
    World world = cluster.world;
    for (int i = 0; i < seconds * CALLS_A_SECOND; i++) {
      Service member = world.pick(cluster.services);
      Request transfer = cluster.request(Kind.TRANSFER, Temper.REFUSING, i % 2, 1 - i % 2);
      Instant now = Instant.ofEpochMilli(member.machine().peekWallMillis());
      var unused =
          transfer
              .call(
                  member.leasehold(),
                  world.chance(0.05) ? RequestId.of(transfer.number(), now) : null)
              .whenComplete(
                  (result, failure) ->
                      answered +=
                          failure instanceof RefusedException
                                  || failure.getCause() instanceof RefusedException
                              ? 1
                              : 0);
      world.runFor(SECOND / CALLS_A_SECOND);
    }
  }
}
