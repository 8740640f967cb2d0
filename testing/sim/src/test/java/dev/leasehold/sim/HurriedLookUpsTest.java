package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Leasehold;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Each call ends before the store has answered the look-up of its id. */
class HurriedLookUpsTest extends Stage {
  @Test
  void aStoreThatAnswersThemAllIsNotTakenForStuck() {
    cluster.await(b, purchase(), order("archived"));
    world.runFor(SECOND);
    cluster.slowStore(200 * MILLISECOND, 10 * SECOND);
    Leasehold hurried = b.leasehold().withTimeout(Duration.ofMillis(150));

    for (int call = 0; call < 40; call++) {
      assertThat(finished(purchase().call(hurried, order("hurried " + call))))
          .isCompletedExceptionally();
    }

    assertThat(a.leasehold().stats().moves()).isZero();
  }
}
