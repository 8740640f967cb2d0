package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.lease.DirectoryMessages;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Answer.Outcome;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A member that keeps its lease, but has lost a link, keeps nothing from the others. */
class StrandedKeyTest extends Stage {
  @BeforeEach
  void letEveryMemberRenew() {
    world.runFor(2 * SECOND);
  }

  @Test
  void aKeyWhoseLookUpsAreStuckLeavesItsOwner() {
    cluster.await(a, purchase(), order("first"));
    // The next tenure does not know what is in the archive.
    for (int i = 0; i < 20; i++) {
      cluster.await(a, purchase(), order("earlier" + i));
    }
    cluster.await(a, cluster.request(Kind.RELEASE, Temper.WILLING, 0), null);
    cluster.await(a, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    cutOff(a, cluster.servers.storeMachines, 60 * SECOND);

    assertThat(retry(b, purchase(), order("next")).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void aKeyWhoseCommitIsStuckGoesToACallerThatLacksTheProcedure() {
    cluster.await(a, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    c.crash();
    Service old = cluster.replace(c, true);
    assertThat(world.runUntil(old::up, 5 * SECOND)).isTrue();
    write(old);
    write(old);
    cutOff(a, cluster.servers.storeMachines, 60 * SECOND);

    assertThat(retry(old, purchase(), order("next")).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "LAMBDA", "PREFER"})
  void aKeyWhoseReleaseCannotReachTheDirectoryGoesToItsNextCaller(Kind kind) {
    cluster.await(a, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    delay(a, DirectoryMessages.Release.class, 60 * SECOND, 60 * SECOND);
    delay(a, DirectoryMessages.Acquire.class, 60 * SECOND, 60 * SECOND);
    cluster.await(a, cluster.request(Kind.RELEASE, Temper.WILLING, 0), null);

    Answer answer = cluster.await(b, cluster.request(kind, Temper.WILLING, 0), null);

    assertThat(answer.outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(cluster.ownerOf(0)).isSameAs(b);
    world.runFor(70 * SECOND);
    write(c);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "LAMBDA", "PREFER"})
  void aKeyWhoseGrantWasLostWithTheLinkGoesToItsNextCaller(Kind kind) {
    cluster.await(a, cluster.request(Kind.RELEASE, Temper.WILLING, 0), null);
    world.runFor(SECOND);
    cluster.network.delay(
        p -> p.to().equals(a.machine()) && p.body() instanceof DirectoryMessages.Placed,
        60 * SECOND,
        60 * SECOND);
    start(a, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    world.runFor(50 * MILLISECOND);
    delay(a, DirectoryMessages.Release.class, 60 * SECOND, 60 * SECOND);
    delay(a, DirectoryMessages.Acquire.class, 60 * SECOND, 60 * SECOND);
    world.runFor(20 * SECOND);

    Answer answer = cluster.await(b, cluster.request(kind, Temper.WILLING, 0), null);

    assertThat(answer.outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(cluster.ownerOf(0)).isSameAs(b);
    world.runFor(70 * SECOND);
    write(c);
  }

  @Test
  void aMemberThatCannotReachTheDirectoryKeepsNoCallsForAnothersKey() {
    cluster.await(a, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    write(b);
    cluster.await(c, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    cluster.await(c, cluster.request(Kind.RELEASE, Temper.WILLING, 0), null);
    world.runFor(SECOND);
    delay(a, DirectoryMessages.Acquire.class, 60 * SECOND, 60 * SECOND);
    start(a, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    world.runFor(100 * MILLISECOND);
    cluster.await(c, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);

    assertThat(cluster.await(b, purchase(), null).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void aSweeperThatIsCutOffFromTheStoreLosesItsTurn() {
    c.sweep(0);
    world.runFor(3 * SECOND);
    cutOff(c, cluster.servers.storeMachines, 100 * SECOND);
    Request brief = purchase();
    cluster.await(
        a,
        new Request(
            brief.number(),
            brief.kind(),
            brief.keys(),
            brief.effects(),
            brief.temper(),
            null,
            List.of(1000L)),
        null);
    world.runFor(100 * MILLISECOND);
    assertThat(stored()).isNotNull();

    assertThat(world.runUntil(() -> stored() == null, 30 * SECOND)).isTrue();
  }
}
