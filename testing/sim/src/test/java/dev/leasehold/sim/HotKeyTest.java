package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Limits;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Keys that many calls want at once. Key {@code n} belongs to member {@code n % MEMBERS}. */
class HotKeyTest {
  private static final int MEMBERS = 60;
  private static final int KEYS = 200;

  private World world;
  private Cluster cluster;

  @BeforeEach
  void spreadKeys() {
    spreadKeys(1);
  }

  private void spreadKeys(int seed) {
    world = new World(seed, null);
    cluster = new Cluster(world, Mix.plain(MEMBERS, KEYS));
    for (int key = 0; key < KEYS; key++) {
      await(key % MEMBERS, Kind.PUT, key);
    }
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  /** The lambdas' share differs threefold between seeds, so it is judged over several. */
  @Test
  void theHottestKeyOfASlowFleetServesEveryKindOfWrite() {
    List<Answer> lambdas = new ArrayList<>();
    for (int seed = 1; seed <= 8; seed++) {
      cluster.close();
      spreadKeys(seed);
      Map<Kind, List<Answer>> onHottest = overloadHottestKey();

      assertThat(settledShare(onHottest.get(Kind.COMMAND))).isGreaterThan(0.95);
      assertThat(settledShare(onHottest.get(Kind.TRANSFER))).isGreaterThan(0.75);
      assertThat(settledShare(onHottest.get(Kind.TRANSACTION))).isGreaterThan(0.3);
      assertThat(settledShare(onHottest.get(Kind.LAMBDA))).isGreaterThan(0.1);
      lambdas.addAll(onHottest.get(Kind.LAMBDA));
    }
    assertThat(settledShare(lambdas)).isGreaterThan(0.35);
  }

  /** A quarter of the keys that are drawn are key 0, and far more is asked than it can lend. */
  private Map<Kind, List<Answer>> overloadHottestKey() {
    delayPeers(60);
    Map<Kind, List<Answer>> onHottest = new EnumMap<>(Kind.class);
    List<Kind> deck =
        List.of(
            Kind.COMMAND,
            Kind.COMMAND,
            Kind.COMMAND,
            Kind.TRANSFER,
            Kind.TRANSFER,
            Kind.LAMBDA,
            Kind.TRANSACTION);
    for (int i = 0; i < 2000; i++) {
      Kind kind = world.pick(deck);
      int width = kind == Kind.TRANSFER ? 2 : kind == Kind.TRANSACTION ? 3 + skewed(14, 6) : 1;
      Integer[] keys =
          IntStream.generate(() -> skewed(KEYS, 4))
              .distinct()
              .limit(width)
              .boxed()
              .toArray(Integer[]::new);
      List<Answer> answers =
          List.of(keys).contains(0)
              ? onHottest.computeIfAbsent(kind, unused -> new ArrayList<>())
              : new ArrayList<>();
      world
          .pick(cluster.services)
          .onThread(i)
          .call(cluster.request(kind, Temper.REFUSING, keys), null, answers::add);
      world.runFor(15 * MILLISECOND);
    }
    world.runFor(4 * SECOND);
    return onHottest;
  }

  @Test
  void theWidestTransactionGetsThroughBetweenDistantMembers() {
    delayPeers(10);
    Integer[] keys =
        IntStream.range(0, Limits.MAX_TRANSACTION_KEYS).boxed().toArray(Integer[]::new);
    assertThat(await(MEMBERS - 1, Kind.TRANSACTION, keys).outcome())
        .isEqualTo(Answer.Outcome.APPLIED);
  }

  @Test
  void aLambdaWhoseReservationIsLostAsksAgain() {
    cluster.network.delay(
        p -> p.body() instanceof PeerMessage.Response r && r.result() instanceof Result.Reserved,
        60 * SECOND,
        100 * MILLISECOND);
    assertThat(await(1, Kind.LAMBDA, 0).outcome()).isEqualTo(Answer.Outcome.APPLIED);
  }

  /** A loan takes about 5 ms here, so one loan for each transfer could not keep up. */
  @Test
  void aBusyPlayersTradesWithQuietOnesShareCommits() {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      start(0, answers, 0, 1 + i % (KEYS - 1));
      world.runFor(2 * MILLISECOND);
    }
    world.runFor(100 * MILLISECOND);
    assertThat(answers).hasSize(2000).allMatch(Answer::settled);
  }

  @Test
  void busyPlayersThatAllTakeABankForQuietGoToItOnceItRefusesLoans() {
    List<Answer> answers = new ArrayList<>();
    for (int round = 0; round < 200; round++) {
      for (int member = 1; member < MEMBERS; member++) {
        start(member, answers, member, member + MEMBERS);
      }
      world.runFor(10 * MILLISECOND);
    }
    for (int round = 0; round < 20; round++) {
      for (int member = 1; member < MEMBERS; member++) {
        start(member, answers, member, 0);
      }
      world.runFor(50 * MILLISECOND);
    }
    world.runFor(4 * SECOND);
    assertThat(answers).allMatch(Answer::settled);
  }

  private void start(int member, List<Answer> answers, Integer... keys) {
    cluster
        .services
        .get(member)
        .call(cluster.request(Kind.TRANSFER, Temper.REFUSING, keys), null, answers::add);
  }

  private void delayPeers(int millis) {
    cluster.network.delay(p -> p.body() instanceof PeerMessage, millis * MILLISECOND, 600 * SECOND);
  }

  private Answer await(int member, Kind kind, Integer... keys) {
    return cluster.await(
        cluster.services.get(member), cluster.request(kind, Temper.WILLING, keys), null);
  }

  private int skewed(int bound, int power) {
    return (int) (bound * Math.pow(world.random().nextDouble(), power));
  }

  private static double settledShare(List<Answer> answers) {
    return answers.stream().filter(Answer::settled).count() / (double) answers.size();
  }
}
