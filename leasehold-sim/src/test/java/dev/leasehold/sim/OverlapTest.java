package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Network.Packet;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three crowds of players pay into key 0, so fast that its commits overlap. Others read it. */
class OverlapTest {
  private static final int CROWD = 40;
  private static final int CROWDS = 3;
  private static final int KEYS = 1 + CROWDS * CROWD;

  private final World world = new World(1, null);
  private final Cluster cluster = new Cluster(world, Mix.plain(1 + CROWDS, KEYS));
  private final Service bank = cluster.services.get(0);
  private final List<Answer> answers = new ArrayList<>();
  private final List<Long> sentVersions = new ArrayList<>();

  @BeforeEach
  void spreadKeys() {
    for (int key = 0; key < KEYS; key++) {
      cluster.await(homeOf(key), cluster.request(Kind.PUT, Temper.WILLING, key), null);
    }
    cluster.services.forEach(each -> read(each, 0));
    cluster.network.watch(
        packet -> {
          if (packet.body() instanceof CommitWrites sent) {
            sentVersions.add(sent.commit().writes().get(0).row().version());
          }
        },
        60 * SECOND);
  }

  @AfterEach
  void theHistoryIsSerializable() {
    for (int key = 0; key < KEYS; key++) {
      read(homeOf(1), key);
    }
    assertThat(cluster.history.check(KEYS)).isTrue();
    cluster.close();
  }

  @Test
  void aCommitIsSentBeforeTheLastIsAnswered() {
    cluster.network.delay(this::isVerdict, 20 * MILLISECOND, SECOND);
    pay();
    assertThat(sentVersions).hasSize(CROWDS);
    assertThat(answers).isEmpty();
    assertAllPaidWithoutAFence();
  }

  @Test
  void commitsThatOvertakeTheFirstAreSentAgain() {
    delayFirst(packet -> packet.body() instanceof CommitWrites, 30 * MILLISECOND);
    pay();
    assertAllPaidWithoutAFence();
    assertThat(sentVersions).startsWith(2L, 3L, 4L, 3L, 4L);
  }

  @Test
  void aLaterVerdictStandsInForOneThatIsLost() {
    delayFirst(this::isVerdict, 60 * SECOND);
    pay();
    assertAllPaidWithoutAFence();
  }

  @Test
  void anOwnerThatDiesWithItsCommitsOutLeavesEachTransferWholeAndOnce() {
    delayFirst(packet -> packet.body() instanceof CommitWrites, 30 * MILLISECOND);
    pay();
    bank.crash();
    world.runFor(5 * SECOND);
    assertThat(answers).hasSize(KEYS - 1);
  }

  private void pay() {
    for (int key = 1; key < KEYS; key++) {
      homeOf(key).call(cluster.request(Kind.TRANSFER, Temper.WILLING, key, 0), null, answers::add);
      if (key % CROWD == 0) {
        world.runFor(2 * MILLISECOND);
        homeOf(key).call(cluster.request(Kind.GET, Temper.WILLING, 0), null, answer -> {});
      }
    }
  }

  private void assertAllPaidWithoutAFence() {
    long claims = bank.leasehold().stats().claims();
    world.runFor(90 * MILLISECOND);
    assertThat(answers).hasSize(KEYS - 1).allMatch(a -> a.outcome() == Answer.Outcome.APPLIED);
    assertThat(bank.leasehold().stats().claims()).isEqualTo(claims);
  }

  private void delayFirst(Predicate<Packet> kind, long nanos) {
    boolean[] delayed = {false};
    cluster.network.delay(
        packet -> {
          boolean first = !delayed[0] && kind.test(packet);
          delayed[0] |= first;
          return first;
        },
        nanos,
        SECOND);
  }

  private boolean isVerdict(Packet packet) {
    return packet.body() instanceof Verdict && packet.to().equals(bank.machine());
  }

  private Service homeOf(int key) {
    return cluster.services.get((key + CROWD - 1) / CROWD);
  }

  private void read(Service through, int key) {
    cluster.await(through, cluster.request(Kind.GET, Temper.WILLING, key), null);
  }
}
