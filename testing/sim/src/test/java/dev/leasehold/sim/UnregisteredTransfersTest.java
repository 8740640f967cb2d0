package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.RequestId;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.peer.PeerMessage.LoanEnd;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No member has registered the transfer, so its callers borrow both keys. A owns them all. */
class UnregisteredTransfersTest {
  private static final int MEMBERS = 3;
  private static final int KEYS = 5;

  private final World world = new World(1, null);
  private final Cluster cluster =
      new Cluster(world, Mix.plain(MEMBERS, KEYS, MovePolicy.NEVER_MOVE, true));
  private final List<Answer> answers = new ArrayList<>();
  private final Service a;
  private final Service b;

  UnregisteredTransfersTest() {
    for (Service service : List.copyOf(cluster.services)) {
      service.close(() -> cluster.replace(service, true));
    }
    world.runFor(2 * SECOND);
    a = cluster.services.get(0);
    b = cluster.services.get(1);
    for (int key = 0; key < KEYS; key++) {
      cluster.await(a, cluster.request(Kind.PREFER, Temper.WILLING, key), null);
      cluster.await(a, cluster.request(Kind.PUT, Temper.WILLING, key), null);
    }
  }

  @AfterEach
  void theHistoryIsSerializable() {
    cluster.history.check(KEYS);
    cluster.close();
  }

  /** At a commit each, these 300 would take twice the timeout. */
  @ParameterizedTest
  @CsvSource({"1, 1, false", "4, 1, false", "1, 100, false", "4, 100, false", "4, 1, true"})
  void linesOfTransfersOnOneKeyShareCommits(int otherKeys, int threads, boolean oldIds) {
    cluster.slowStore(20 * MILLISECOND, 10 * SECOND);
    for (int i = 0; i < 300; i++) {
      Request transfer = transfer(1 + world.random().nextInt(otherKeys));
      cluster
          .services
          .get(i % MEMBERS)
          .onThread(i % threads)
          .call(transfer, oldIds && i % 4 == 0 ? oldId(transfer) : null, answers::add);
      world.runFor(MILLISECOND);
    }
    world.runUntil(() -> answers.size() == 300, 4 * SECOND);

    assertThat(answers).hasSize(300).allMatch(Answer::settled);
    assertThat(commits()).isLessThan(100);
  }

  @Test
  void aTransferThatRanBehindARejectedCommitIsRunAgainInItsOrder() {
    Request first = transfer(1);
    Request second = transfer(1);
    holdBackCommitsOf(b);
    b.call(first, null, answers::add);
    b.call(second, null, answers::add);
    b.call(transfer(2), null, answers::add);
    world.runFor(10 * MILLISECOND);
    cluster.network.separate(List.of(a.machine()), List.of(b.machine()), 200 * MILLISECOND);
    cluster.await(a, cluster.request(Kind.PUT, Temper.WILLING, 1), null);
    world.runFor(3 * SECOND);

    assertThat(answers).hasSize(3).allMatch(Answer::settled);
    assertThat(cluster.servers.durable.trail(1)).endsWith(first.number(), second.number());
  }

  @Test
  void aRepeatIsNotAnsweredBeforeItsFirstTryIsDurable() {
    Request transfer = transfer(1);
    RequestId id = RequestId.of("trade", Instant.ofEpochMilli(b.machine().peekWallMillis()));
    holdBackCommitsOf(b);
    b.onThread(1).call(transfer, id, answers::add);
    world.runFor(10 * MILLISECOND);
    b.onThread(2).call(transfer, id, answers::add);
    world.runFor(200 * MILLISECOND);
    assertThat(answers).isEmpty();

    world.runFor(SECOND);
    assertThat(answers).hasSize(2).allMatch(Answer::settled);
  }

  @Test
  void aTransferWhoseRequestIsLostSharesTheLoanOfALaterOne() {
    passARequestThatIsLateBy(60 * SECOND);

    assertThat(answers).hasSize(3).allMatch(Answer::settled);
  }

  @Test
  void theLoanForARequestThatWasPassedGoesBackUnused() {
    passARequestThatIsLateBy(SECOND);
    List<LoanEnd> ends = new ArrayList<>();
    cluster.network.watch(
        packet -> {
          if (packet.body() instanceof LoanEnd end) {
            ends.add(end);
          }
        },
        SECOND);
    world.runFor(SECOND);

    assertThat(ends).singleElement().matches(end -> !end.inDoubt() && end.committed() == null);
  }

  /** B asks to wait for a key that a third member has, and tries for it again once it is free. */
  private void passARequestThatIsLateBy(long lateNanos) {
    Service c = cluster.services.get(2);
    holdBackCommitsOf(c);
    c.call(transfer(1), null, answers::add);
    world.runFor(10 * MILLISECOND);
    cluster.network.delay(
        packet -> packet.body() instanceof Forward forward && forward.ask() == Ask.Plain.BORROW,
        lateNanos,
        100 * MILLISECOND);
    b.onThread(1).call(transfer(2), null, answers::add);
    world.runFor(500 * MILLISECOND);
    assertThat(answers).hasSize(1);

    b.onThread(2).call(transfer(3), null, answers::add);
    world.runFor(100 * MILLISECOND);
  }

  private void holdBackCommitsOf(Service member) {
    cluster.network.delay(
        packet -> packet.from().equals(member.machine()) && packet.body() instanceof CommitWrites,
        400 * MILLISECOND,
        300 * MILLISECOND);
  }

  private Request transfer(int otherKey) {
    return cluster.request(Kind.TRANSFER, Temper.WILLING, otherKey, 0);
  }

  /** It may have been tried before, so its code runs aside and its receipt is looked up. */
  private static RequestId oldId(Request request) {
    return RequestId.of(request.number(), Instant.ofEpochMilli(Machine.START_MILLIS));
  }

  private long commits() {
    return cluster.services.stream().mapToLong(each -> each.leasehold().stats().commits()).sum();
  }
}
