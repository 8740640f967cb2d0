package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Member A owns keys 0 and 1, and transfers between them make their writes share commits. */
class SharedCommitTest extends Stage {
  @BeforeEach
  void takeBothKeysAndSlowTheirCommits() {
    cluster.await(a, cluster.request(Kind.PUT, Temper.WILLING, 1), null);
    cluster.await(a, cluster.request(Kind.PREFER, Temper.WILLING, 1), null);
    world.runFor(SECOND);
    cluster.slowStore(100 * MILLISECOND, SECOND);
  }

  @Test
  void aRetryIsNotAnsweredWithAnotherKeysWriteUnderItsId() {
    List<Answer> firstCommit = transfer();
    world.runFor(20 * MILLISECOND);
    List<Answer> secondCommit = transfer();
    start(a, cluster.request(Kind.COMMAND, Temper.WILLING, 1), order("both"));
    assertThat(world.runUntil(() -> !firstCommit.isEmpty(), SECOND)).isTrue();
    world.runFor(20 * MILLISECOND);
    Request credit = purchase();
    start(a, credit, order("both"));
    world.runFor(20 * MILLISECOND);
    List<Answer> retry = start(a, credit, order("both"));
    world.runFor(20 * MILLISECOND);
    assertThat(secondCommit).isEmpty();

    assertThat(world.runUntil(() -> !retry.isEmpty(), SECOND)).isTrue();
    assertThat(retry.get(0).outcome()).isEqualTo(Answer.Outcome.APPLIED);
    assertThat(stored()).containsOnlyOnce(credit.number());
    world.runFor(SECOND);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "TRANSFER"})
  void theWritesBehindARetryAreNotSentAgain(Kind kind) {
    Integer[] keys = kind == Kind.TRANSFER ? new Integer[] {0, 1} : new Integer[] {0};
    Request retried = cluster.request(kind, Temper.WILLING, keys);
    List<Answer> firstTry = start(b, retried, order("retried"));
    awaitStored(retried);
    // Only a key that stays busy keeps the receipt in memory.
    transfer();
    assertThat(world.runUntil(() -> !firstTry.isEmpty(), SECOND)).isTrue();
    Set<Long> forwards = new HashSet<>();
    cluster.network.watch(
        packet -> {
          if (packet.body() instanceof PeerMessage.Forward forward && forward.ask().writes()) {
            forwards.add(forward.call());
          }
        },
        SECOND);
    Request before = cluster.request(kind, Temper.WILLING, keys);
    Request behind = cluster.request(kind, Temper.WILLING, keys);
    start(b, before, null);
    List<Answer> retry = start(b, retried, order("retried"));
    start(b, behind, null);
    world.runFor(SECOND);

    assertThat(retry.get(0).outcome()).isEqualTo(Answer.Outcome.APPLIED);
    assertThat(stored()).containsOnlyOnce(retried.number(), before.number(), behind.number());
    assertThat(forwards).hasSize(3);
  }

  private List<Answer> transfer() {
    return start(a, cluster.request(Kind.TRANSFER, Temper.WILLING, 0, 1), null);
  }
}
