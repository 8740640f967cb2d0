package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules;
import dev.leasehold.sim.game.Rules.Temper;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A shows key 0 while it commits a transfer with key 1, which B lends. A transfer that B makes has
 * its loan lent ahead, and for one of C's A must ask.
 */
class LoanPromiseTest extends Stage {
  @BeforeEach
  void giveKey1ToB() {
    cluster.await(b, cluster.request(Kind.PREFER, Temper.WILLING, 1), null);
    cluster.await(b, cluster.request(Kind.PUT, Temper.WILLING, 1), null);
    for (int i = 0; i < 20; i++) {
      cluster.await(b, transfer(), null);
      cluster.await(c, transfer(), null);
    }
    world.runFor(10 * MILLISECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLeadIsReadAtOnceWhileItsCommitIsOut(boolean lentAhead) {
    int[] before = read(a);
    holdBackVerdicts(SECOND);
    Request transfer = transfer();
    start(lentAhead ? b : c, transfer, null);
    awaitStored(transfer);
    long localReads = a.leasehold().stats().localReads();

    assertThat(read(a)).isEqualTo(before);
    assertThat(a.leasehold().stats().localReads()).isEqualTo(localReads + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLoanThatCameLateLeavesLessTimeBeforeItsLenderFencesIt(boolean lentAhead) {
    holdBackVerdicts(SECOND);
    delay(b, PeerMessage.class, 90 * MILLISECOND, 20 * MILLISECOND);
    cluster.network.delay(
        p -> p.from().equals(a.machine()) && p.to().equals(b.machine()) && !isForward(p.body()),
        SECOND,
        SECOND);
    Request transfer = transfer();
    start(lentAhead ? b : c, transfer, null);
    world.runFor(10 * MILLISECOND);

    takeKey1ThenReadBothKeys(b);
    assertThat(stored()).endsWith(transfer.number());
  }

  @Test
  void aRecallWaitsForThePromise() {
    commitUnheard();
    long epoch = recall(b, 1);
    world.runFor(5 * MILLISECOND);

    takeKey1ThenReadBothKeys(b);
    assertThat(cluster.servers.ownership.epochOf(Request.key(1))).isGreaterThan(epoch);
  }

  @Test
  void aLenderThatClosesKeepsItsLeaseUntilThePromiseEnds() {
    commitUnheard();
    b.close(() -> {});

    takeKey1ThenReadBothKeys(c);
  }

  @Test
  void aLenderWhoseLeaseIsEndingPromisesNothing() {
    cutOff(b, cluster.servers.coordinatorMachines, 10 * SECOND);
    world.runFor(2 * SECOND);
    cutOff(b, List.of(c.machine()), 10 * SECOND);
    List<Answer> taken = new ArrayList<>();
    c.call(cluster.request(Kind.PREFER, Temper.WILLING, 1), null, taken::add);
    cluster.network.delay(
        p -> p.to().equals(a.machine()) && p.body() instanceof Verdict,
        35 * MILLISECOND,
        10 * SECOND);
    transferUntil(taken);
    assertThat(world.runUntil(() -> !taken.isEmpty(), 3 * SECOND)).isTrue();

    takeKey1ThenReadBothKeys(c);
  }

  private void transferUntil(List<Answer> stop) {
    if (stop.isEmpty()) {
      b.call(transfer(), null, answer -> transferUntil(stop));
    }
  }

  private void commitUnheard() {
    holdBackVerdicts(SECOND);
    Request transfer = transfer();
    start(c, transfer, null);
    awaitStored(transfer);
  }

  /** Every transfer extends both keys, so key 0 must show the last one that key 1 does. */
  private void takeKey1ThenReadBothKeys(Service taker) {
    cluster.await(taker, cluster.request(Kind.PREFER, Temper.WILLING, 1), null);
    Answer answer = cluster.await(taker, cluster.request(Kind.GET, Temper.WILLING, 1), null);
    int[] lent = Rules.seenIn(answer.text()).get(0);

    assertThat(read(a)).contains(lent[lent.length - 1]);
  }

  private static boolean isForward(Object message) {
    return message instanceof PeerMessage.Forward;
  }

  private Request transfer() {
    return cluster.request(Kind.TRANSFER, Temper.WILLING, 1, 0);
  }
}
