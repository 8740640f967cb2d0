package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Limits;
import dev.leasehold.MovePolicy;
import dev.leasehold.Stats;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that want the same keys, or many. Key {@code n} starts at member {@code n % 8}. */
class SharedLoansTest {
  private static final int MEMBERS = 8;
  private static final int KEYS = Limits.MAX_TRANSACTION_KEYS;

  private final World world = new World(1, null);
  private final List<Answer> answers = new ArrayList<>();
  private Cluster cluster;

  private void start(MovePolicy policy) {
    cluster = new Cluster(world, Mix.plain(MEMBERS, KEYS, policy));
    for (int key = 0; key < KEYS; key++) {
      cluster.await(member(key), cluster.request(Kind.PUT, Temper.WILLING, key), null);
    }
  }

  @AfterEach
  void theHistoryIsSerializable() {
    cluster.history.check(KEYS);
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"ADAPTIVE", "NEVER_MOVE"})
  void transfersBetweenTwoHotKeysShareCommitsAndLetReadsThrough(MovePolicy policy) {
    start(policy);
    for (int i = 0; i < 4000; i++) {
      int from = world.random().nextInt(2);
      call(i, Kind.TRANSFER, Temper.REFUSING, from, 1 - from);
      if (i % 100 == 0) {
        call(i + 1, Kind.GET, Temper.WILLING, from);
      }
      world.runFor(MILLISECOND / 5);
    }
    world.runFor(100 * MILLISECOND);
    assertThat(answers).hasSize(4040).allMatch(Answer::settled);
    assertThat(total(Stats::commits)).isLessThan(500);
    assertThat(cluster.ownerOf(0) == cluster.ownerOf(1)).isEqualTo(policy == MovePolicy.ADAPTIVE);
  }

  /** One thread's deposits keep their order, so a wait for one player's key holds up the rest. */
  @Test
  void oneThreadsDepositsFromAFewPlayersShareCommitsAndThePlayersStayHome() {
    start(MovePolicy.ADAPTIVE);
    for (int i = 0; i < 4000; i++) {
      call(1, Kind.TRANSFER, Temper.REFUSING, 1 + MEMBERS * world.random().nextInt(8), 0);
      world.runFor(MILLISECOND / 5);
    }
    world.runFor(100 * MILLISECOND);
    assertThat(answers).hasSize(4000).allMatch(Answer::settled);
    assertThat(total(Stats::commits)).isLessThan(700);
    assertThat(cluster.ownerOf(1 + MEMBERS)).isSameAs(member(1));
  }

  @Test
  void aLoanInConstantUseLastsUntilItsKeyIsRead() {
    start(MovePolicy.NEVER_MOVE);
    deposit(100);
    long loans = total(Stats::loans);
    deposit(1000);
    assertThat(total(Stats::loans) - loans).isLessThan(3);

    List<Answer> read = new ArrayList<>();
    member(1).call(cluster.request(Kind.GET, Temper.WILLING, 1), null, read::add);
    deposit(150);
    assertThat(read).singleElement().matches(Answer::settled);
    world.runFor(SECOND);
  }

  /** It waits with a loan, which goes back for its age just as the transfer's turn comes. */
  @Test
  void aTransferThatWaitedForItsThreadsEarlierWriteDoesNotRunOnAnEndedLoan() {
    start(MovePolicy.NEVER_MOVE);
    deposit(100);
    world.runFor(100 * MILLISECOND);
    cluster.network.delay(
        p -> p.to().equals(member(4).machine()) && p.body() instanceof Forward,
        600 * MILLISECOND,
        50 * MILLISECOND);
    call(2, Kind.TRANSFER, Temper.WILLING, 0, 4);
    world.runFor(MILLISECOND);
    call(2, Kind.TRANSFER, Temper.WILLING, 0, 1);
    world.runFor(10 * MILLISECOND);
    member(2)
        .onThread(7)
        .call(cluster.request(Kind.TRANSFER, Temper.WILLING, 0, 1), null, answers::add);
    world.runFor(SECOND);
    assertThat(answers).hasSize(103).allMatch(Answer::settled);

    Answer read = cluster.await(member(1), cluster.request(Kind.GET, Temper.WILLING, 1), null);

    assertThat(Rules.seenIn(read.text()).get(0)).isEqualTo(cluster.servers.durable.trail(1));
  }

  private void deposit(int times) {
    for (int i = 0; i < times; i++) {
      call(2, Kind.TRANSFER, Temper.REFUSING, 1, 0);
      world.runFor(MILLISECOND / 5);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 16, KEYS})
  void aWideTransactionFinishesWhenEveryRoundTripTakes100Milliseconds(int width) {
    start(MovePolicy.ADAPTIVE);
    cluster.network.delay(packet -> true, 50 * MILLISECOND, 600 * SECOND);
    long startNanos = world.now();
    call(MEMBERS - 1, Kind.TRANSACTION, Temper.WILLING, keys(0, width));
    world.runUntil(() -> !answers.isEmpty(), 4 * SECOND);
    assertThat(answers).singleElement().matches(Answer::settled);
    assertThat(world.now() - startNanos).isLessThan(1200 * MILLISECOND);
  }

  @Test
  void wideTransactionsThatOverlapAllFinishWithNoDeadlock() {
    start(MovePolicy.NEVER_MOVE);
    long startNanos = world.now();
    for (int i = 0; i < 3 * MEMBERS; i++) {
      call(i, Kind.TRANSACTION, Temper.WILLING, keys(i, 16));
    }
    world.runUntil(() -> answers.size() == 3 * MEMBERS, 4 * SECOND);
    assertThat(answers).hasSize(3 * MEMBERS).allMatch(Answer::settled);
    assertThat(world.now() - startNanos).isLessThan(400 * MILLISECOND);
  }

  /** The order of each thread's transfers and the order of keys form cycles in such a burst. */
  @Test
  void aBurstOfTransfersAmongContendedKeysNeverStandsStill() {
    start(MovePolicy.NEVER_MOVE);
    for (int i = 0; i < 1000; i++) {
      int from = world.random().nextInt(KEYS);
      int to = (from + world.random().nextInt(1, KEYS)) % KEYS;
      call(i, Kind.TRANSFER, Temper.WILLING, from, to);
    }
    while (answers.size() < 1000) {
      int before = answers.size();
      world.runFor(100 * MILLISECOND);
      assertThat(answers).hasSizeGreaterThan(before);
    }
    assertThat(answers).allMatch(Answer::settled);
  }

  /** With a thread each, nothing keeps them from all waiting at once. */
  @Test
  void contendedKeysAreLentWhileTheirOwnTransfersWaitForLoans() {
    start(MovePolicy.NEVER_MOVE);
    long startNanos = world.now();
    for (int i = 0; i < 800; i++) {
      int from = world.random().nextInt(KEYS);
      int to = (from + world.random().nextInt(1, KEYS)) % KEYS;
      member(i).onThread(i);
      call(i, Kind.TRANSFER, Temper.WILLING, from, to);
    }
    world.runUntil(() -> answers.size() == 800, 4 * SECOND);
    assertThat(answers).hasSize(800).allMatch(Answer::settled);
    assertThat(world.now() - startNanos).isLessThan(350 * MILLISECOND);
  }

  @Test
  void aQuietBorrowerKeepsAKeyThatNobodyWaitsFor() {
    start(MovePolicy.NEVER_MOVE);
    deposit(1);
    world.runFor(SECOND);
    long claims = total(Stats::claims);
    cluster.network.delay(packet -> true, 120 * MILLISECOND, 100 * MILLISECOND);
    call(1, Kind.TRANSFER, Temper.WILLING, 1, 0);
    world.runFor(2 * SECOND);
    assertThat(answers).hasSize(2).allMatch(Answer::settled);
    assertThat(total(Stats::claims)).isEqualTo(claims);
  }

  private static Integer[] keys(int first, int count) {
    return IntStream.range(first, first + count).boxed().toArray(Integer[]::new);
  }

  private Service member(int number) {
    return cluster.services.get(number % MEMBERS);
  }

  private void call(int member, Kind kind, Temper temper, Integer... keys) {
    member(member).call(cluster.request(kind, temper, keys), null, answers::add);
  }

  private long total(ToLongFunction<Stats> counter) {
    return cluster.services.stream().map(each -> each.leasehold().stats()).mapToLong(counter).sum();
  }
}
