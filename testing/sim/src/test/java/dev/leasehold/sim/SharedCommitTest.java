package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

  private List<Answer> transfer() {
    return start(a, cluster.request(Kind.TRANSFER, Temper.WILLING, 0, 1), null);
  }
}
