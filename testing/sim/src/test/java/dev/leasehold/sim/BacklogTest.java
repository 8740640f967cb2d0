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

/** The store is away for 6 s, while each caller makes 500 transfers a second between two keys. */
class BacklogTest {
  @Test
  void transfersThatBeginAfterAnOutageDoNotExpireBehindThoseFromBefore() {
    try (Cluster cluster =
        new Cluster(new World(1, null), Mix.plain(3, 2, MovePolicy.NEVER_MOVE, true))) {
      for (int key = 0; key < 2; key++) {
        cluster.await(
            cluster.services.get(key), cluster.request(Kind.PREFER, Temper.WILLING, key), null);
      }
      List<Service> caller = List.of(withRoomForCalls(cluster, cluster.services.get(2)));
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

  @Test
  void thoseThatTimedOutMakeNoMemberRefuseTheNext() {
    try (Cluster cluster =
        new Cluster(new World(1, null), Mix.plain(4, 2, MovePolicy.ADAPTIVE, true))) {
      List<Service> callers =
          List.copyOf(cluster.services).stream()
              .map(member -> withRoomForCalls(cluster, member))
              .toList();
      offer(cluster, callers, 1);
      cluster.network.separate(cluster.memberMachines(), cluster.servers.storeMachines, 6 * SECOND);
      offer(cluster, callers, 6);

      List<CompletableFuture<Boolean>> later = offer(cluster, callers, 1);

      cluster.world.runFor(4 * SECOND);
      assertThat(later.stream().filter(committed -> !committed.join()).count()).isZero();
    }
  }

  private static Service withRoomForCalls(Cluster cluster, Service member) {
    cluster.maxInFlight = 16_384;
    member.crash();
    Service next = cluster.replace(member, false);
    assertThat(cluster.world.runUntil(next::up, 5 * SECOND)).isTrue();
    return next;
  }

  /** The transfers commit refusals, so that the values do not grow. */
  private static List<CompletableFuture<Boolean>> offer(
      Cluster cluster, List<Service> callers, int seconds) {
    List<CompletableFuture<Boolean>> calls = new ArrayList<>();
    for (int i = 0; i < 500 * seconds * callers.size(); i++) {
      calls.add(
          cluster
              .request(Kind.TRANSFER, Temper.REFUSING, 0, 1)
              .call(callers.get(i % callers.size()).leasehold(), null)
              .handle(
                  (result, failure) ->
                      failure instanceof RefusedException
                          || failure.getCause() instanceof RefusedException));
      cluster.world.runFor(2 * MILLISECOND / callers.size());
    }
    return calls;
  }
}
