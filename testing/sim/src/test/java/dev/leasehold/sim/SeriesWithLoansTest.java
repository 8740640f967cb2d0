package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Answer.Outcome;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One member's players pay into another's bank, and each call brings its player on loan. */
class SeriesWithLoansTest {
  private static final int BANK = 0;
  private static final int PLAYERS = 20;

  private final World world = new World(1, null);
  private final Cluster cluster =
      new Cluster(world, Mix.plain(3, PLAYERS + 1, MovePolicy.NEVER_MOVE, false));
  private final Service owner = cluster.services.get(0);
  private final Service home = cluster.services.get(1);
  private final List<Request> requests = new ArrayList<>();
  private final List<List<Answer>> answers = new ArrayList<>();
  private int writesBefore;
  private long inSeriesBefore;

  @BeforeEach
  void placeTheKeys() {
    for (int key = 0; key <= PLAYERS; key++) {
      cluster.await(
          key == BANK ? owner : home, cluster.request(Kind.PREFER, Temper.WILLING, key), null);
    }
    for (int player = 1; player <= PLAYERS; player++) {
      cluster.await(home, cluster.request(Kind.TRANSFER, Temper.WILLING, player, BANK), null);
    }
    world.runFor(2 * SECOND);
    writesBefore = cluster.servers.durable.trail(BANK).length;
    inSeriesBefore = cluster.network.answersInSeries();
  }

  @AfterEach
  void theHistoryIsSerializable() {
    cluster.history.check(PLAYERS + 1);
    cluster.close();
  }

  private void pay(int player, Temper temper) {
    List<Answer> heard = new ArrayList<>();
    Request payment = cluster.request(Kind.TRANSFER, temper, player, BANK);
    requests.add(payment);
    answers.add(heard);
    home.call(payment, null, heard::add);
  }

  private void allPay() {
    for (int player = 1; player <= PLAYERS; player++) {
      pay(player, Temper.WILLING);
    }
  }

  private long inSeries() {
    return cluster.network.answersInSeries() - inSeriesBefore;
  }

  /** Checks each outcome, the bank's order, and that every player is back and can be written. */
  private void eachHasItsOwnOutcome() {
    List<Integer> applied = new ArrayList<>();
    for (int i = 0; i < requests.size(); i++) {
      Outcome outcome =
          switch (requests.get(i).temper()) {
            case REFUSING -> Outcome.REFUSED;
            case THROWING -> Outcome.FAILED;
            default -> Outcome.APPLIED;
          };
      assertThat(answers.get(i)).extracting(Answer::outcome).containsExactly(outcome);
      if (outcome == Outcome.APPLIED) {
        applied.add(requests.get(i).number());
      }
    }
    assertThat(Arrays.stream(cluster.servers.durable.trail(BANK)).skip(writesBefore))
        .containsExactlyElementsOf(applied);
    List<Answer> writes = new ArrayList<>();
    for (int player = 1; player <= PLAYERS; player++) {
      home.call(cluster.request(Kind.COMMAND, Temper.WILLING, player), null, writes::add);
    }
    world.runFor(SECOND / 2);
    assertThat(writes).hasSize(PLAYERS).allMatch(answer -> answer.outcome() == Outcome.APPLIED);
  }

  @Test
  void paymentsThatComeTogetherAreAnsweredTogether() {
    allPay();
    world.runFor(SECOND / 2);

    eachHasItsOwnOutcome();
    assertThat(inSeries()).isGreaterThanOrEqualTo(PLAYERS - 3);
  }

  @Test
  void oneThatRefusesOrThrowsAffectsNoOther() {
    for (int player = 1; player <= PLAYERS; player++) {
      pay(player, player == 5 ? Temper.REFUSING : player == 11 ? Temper.THROWING : Temper.WILLING);
    }
    world.runFor(SECOND / 2);

    eachHasItsOwnOutcome();
    assertThat(inSeries()).isGreaterThanOrEqualTo(PLAYERS - 4);
  }

  @Test
  void aPlayersNextPaymentSharesTheLoanThatASeriesHas() {
    long loans = home.leasehold().stats().loans();
    allPay();
    allPay();
    world.runFor(SECOND / 2);

    assertThat(home.leasehold().stats().loans() - loans).isEqualTo(PLAYERS);
    eachHasItsOwnOutcome();
  }

  @Test
  void aFunctionThatLosesTheTurnKeepsItsLoan() {
    owner.hangFunction(PLAYERS / 2, 300 * MILLISECOND);
    allPay();
    world.runFor(3 * SECOND);

    eachHasItsOwnOutcome();
  }

  @Test
  void paymentsWhoseVerdictIsLateTakeEffectOnce() {
    cluster.network.delay(
        packet -> packet.to().equals(owner.machine()) && packet.body() instanceof Verdict,
        1500 * MILLISECOND,
        1500 * MILLISECOND);
    allPay();
    world.runFor(4 * SECOND);

    eachHasItsOwnOutcome();
  }
}
