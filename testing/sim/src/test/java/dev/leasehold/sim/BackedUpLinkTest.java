package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.sim.game.Answer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A forward is late, while the pings that pass it are answered. */
class BackedUpLinkTest extends Stage {
  @Test
  void aLateForwardIsSentAgainOnlyOnceItsLinkIsClear() {
    write(b);
    write(a);
    long before = b.leasehold().stats().forwards();
    delay(b, Forward.class, 10_000 * MILLISECOND, 100 * MILLISECOND);
    b.backUpLinks(2000 * MILLISECOND);

    List<Answer> answers = start(b, purchase(), null);
    world.runFor(1900 * MILLISECOND);
    assertThat(b.leasehold().stats().forwards() - before).isOne();

    world.runFor(600 * MILLISECOND);
    assertThat(answers).extracting(Answer::outcome).containsExactly(Answer.Outcome.APPLIED);
  }
}
