package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.RefusedException;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One thread makes 500 transfers a second, between keys of two other members. */
class BacklogTest {
  @Test
  void transfersThatBeginAfterAnOutageDoNotExpireBehindThoseFromBefore() {
    try (Cluster cluster =
        new Cluster(new World(1, null), Mix.plain(3, 2, MovePolicy.NEVER_MOVE, true))) {
      for (int key = 0; key < 2; key++) {
        cluster.await(
            cluster.services.get(key), cluster.request(Kind.PREFER, Temper.WILLING, key), null);
      }
      cluster.maxInFlight = 16_384;
      cluster.services.get(2).crash();
      Service caller = cluster.replace(cluster.services.get(2), false);
      assertThat(cluster.world.runUntil(caller::up, 5 * SECOND)).isTrue();
      // A loan takes longer than the gap between two transfers.
      cluster.network.delay(
          p -> p.body() instanceof PeerMessage.Forward forward && forward.ask().borrows(),
          15 * MILLISECOND,
          60 * SECOND);
      offer(cluster, caller, 1);
      cluster.network.separate(cluster.memberMachines(), cluster.servers.storeMachines, 6 * SECOND);
      offer(cluster, caller, 7);

      List<CompletableFuture<Boolean>> later = offer(cluster, caller, 4);

      cluster.world.runFor(4 * SECOND);
      assertThat(later.stream().filter(committed -> !committed.join()).count()).isZero();
    }
  }

  /** The transfers commit refusals, so that the values do not grow. */
  private static List<CompletableFuture<Boolean>> offer(
      Cluster cluster, Service caller, int seconds) {
    List<CompletableFuture<Boolean>> calls = new ArrayList<>();
    for (int i = 0; i < 500 * seconds; i++) {
      calls.add(
          cluster
              .request(Kind.TRANSFER, Temper.REFUSING, 0, 1)
              .call(caller.leasehold(), null)
              .handle(
                  (result, failure) ->
                      failure instanceof RefusedException
                          || failure.getCause() instanceof RefusedException));
      cluster.world.runFor(2 * MILLISECOND);
    }
    return calls;
  }
}
