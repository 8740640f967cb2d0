package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules;
import dev.leasehold.sim.game.Rules.Temper;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transfers that run on A's key 0, and borrow key 1 when nobody owns it. B has it at first. */
class VacantLoansTest extends Stage {
  @BeforeEach
  void giveKey1ToB() {
    world.runFor(SECOND);
    cluster.await(b, cluster.request(Kind.PREFER, Temper.WILLING, 1), null);
    cluster.await(b, cluster.request(Kind.PUT, Temper.WILLING, 1), null);
    cluster.await(b, transfer(), null);
    world.runFor(SECOND);
  }

  @Test
  void theTransferNeedsNoGrantAndItsCallerTakesTheKeyBehindIt() {
    release();
    // Another grant, so that the key is vacant at an epoch which the store has not seen.
    cluster.await(c, cluster.request(Kind.PREFER, Temper.WILLING, 2), null);
    List<Class<?>> sent = new ArrayList<>();
    cluster.network.watch(packet -> sent.add(packet.body().getClass()), SECOND);
    Request transfer = transfer();

    assertThat(cluster.await(b, transfer, null).outcome()).isEqualTo(Answer.Outcome.APPLIED);

    assertThat(sent)
        .containsOnlyOnce(CommitWrites.class)
        .doesNotContain(Acquire.class, ClaimKey.class);
    world.runFor(SECOND);
    assertThat(cluster.servers.durable.trail(1)).endsWith(transfer.number());
    assertThat(cluster.ownerOf(1)).isSameAs(b);
  }

  @Test
  void itsLenderAsksForNoGrantUntilTheLoanHasEnded() {
    release();
    long claims = a.leasehold().stats().claims();
    delay(a, CommitWrites.class, 30 * MILLISECOND, 20 * MILLISECOND);
    List<Answer> answers = start(b, transfer(), null);
    world.runFor(15 * MILLISECOND);

    cluster.await(b, cluster.request(Kind.PREFER, Temper.WILLING, 1), null);
    world.runFor(SECOND);

    assertThat(answers).singleElement().matches(Answer::settled);
    assertThat(a.leasehold().stats().claims()).isEqualTo(claims);
    assertThat(cluster.ownerOf(1)).isSameAs(b);
  }

  @Test
  void aCommitThatANewOwnersClaimHasPassedIsRunAgain() {
    release();
    delay(a, CommitWrites.class, 80 * MILLISECOND, 20 * MILLISECOND);
    Request late = transfer();
    List<Answer> answers = start(b, late, null);
    world.runFor(20 * MILLISECOND);
    cluster.await(c, cluster.request(Kind.PREFER, Temper.WILLING, 1), null);
    Request passing = cluster.request(Kind.COMMAND, Temper.WILLING, 1);
    cluster.await(c, passing, null);
    world.runFor(2 * SECOND);

    assertThat(answers).singleElement().matches(Answer::settled);
    assertThat(cluster.servers.durable.trail(1)).endsWith(passing.number(), late.number());
  }

  @Test
  void theLeadIsNotShownMeanwhileSinceAnyoneMayClaimTheKey() {
    release();
    holdBackVerdicts(400 * MILLISECOND);
    Request transfer = transfer();
    start(b, transfer, null);
    awaitStored(transfer);

    cluster.await(c, cluster.request(Kind.PREFER, Temper.WILLING, 1), null);
    Answer seen = cluster.await(c, cluster.request(Kind.GET, Temper.WILLING, 1), null);

    assertThat(Rules.seenIn(seen.text()).get(0)).endsWith(transfer.number());
    assertThat(read(a)).endsWith(transfer.number());
  }

  /** Its grant was the directory's last, so the key is vacant at the very epoch that was lent. */
  @Test
  void aKeyThatIsLentAgainOnceItIsVacantIsNotWrittenTwiceInOneCommit() {
    holdBackVerdicts(400 * MILLISECOND);
    start(a, purchase(), null);
    world.runFor(10 * MILLISECOND);
    Request owned = transfer();
    start(b, owned, null);
    world.runFor(10 * MILLISECOND);
    recall(b, 1);
    world.runFor(320 * MILLISECOND);
    Request vacant = transfer();
    start(b.onThread(1), vacant, null);
    world.runFor(2 * SECOND);

    assertThat(stored()).containsOnlyOnce(owned.number(), vacant.number());
    assertThat(cluster.servers.durable.trail(1)).containsOnlyOnce(owned.number(), vacant.number());
  }

  private void release() {
    cluster.await(b, cluster.request(Kind.RELEASE, Temper.WILLING, 1), null);
    world.runFor(SECOND);
  }

  private Request transfer() {
    return cluster.request(Kind.TRANSFER, Temper.WILLING, 1, 0);
  }
}
