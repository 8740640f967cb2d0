package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Network.Packet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request for a loan, or its answer, is lost while no connection is seen to fail. */
class LostLoanTest extends Stage {
  @BeforeEach
  void giveTheOtherKeysToB() {
    for (int key = 1; key < KEYS; key++) {
      cluster.await(b, cluster.request(Kind.PUT, Temper.WILLING, key), null);
      cluster.await(b, cluster.request(Kind.PREFER, Temper.WILLING, key), null);
    }
    cluster.await(a, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
  }

  @Test
  void aLostRequestIsMadeAgain() {
    cluster.network.delay(LostLoanTest::isRequest, 60 * SECOND, 500 * MILLISECOND);
    apply(Kind.TRANSFER, 0, 1);
  }

  @Test
  void soAreThoseOfAWideTransaction() {
    cluster.network.delay(LostLoanTest::isRequest, 60 * SECOND, 500 * MILLISECOND);
    apply(Kind.TRANSACTION, 0, 1, 2);
  }

  @Test
  void aKeyWhoseLoanWasLostIsLentAnew() {
    cluster.network.delay(LostLoanTest::isLoan, 60 * SECOND, 500 * MILLISECOND);
    apply(Kind.TRANSFER, 0, 1);
  }

  @Test
  void theLoanForARequestThatWasOnlyLateGoesBackWithNoFence() {
    List<Long> epochs = epochs();
    cluster.network.delay(
        p -> isRequest(p) && !p.to().equals(c.machine()), 1500 * MILLISECOND, 500 * MILLISECOND);
    apply(Kind.TRANSFER, 0, 1);
    world.runFor(6 * SECOND);

    assertThat(epochs()).isEqualTo(epochs);
  }

  private void apply(Kind kind, Integer... keys) {
    Answer answer = cluster.await(c, cluster.request(kind, Temper.WILLING, keys), null);
    assertThat(answer.outcome()).isEqualTo(Answer.Outcome.APPLIED);
  }

  private List<Long> epochs() {
    return Stream.of(0, 1).map(key -> cluster.servers.ownership.epochOf(Request.key(key))).toList();
  }

  private static boolean isRequest(Packet packet) {
    return packet.body() instanceof PeerMessage.Forward forward && forward.ask().borrows();
  }

  private static boolean isLoan(Packet packet) {
    return packet.body() instanceof PeerMessage.Response response
        && response.result() instanceof Result.Lent;
  }
}
