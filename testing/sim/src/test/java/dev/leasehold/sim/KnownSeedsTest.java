package dev.leasehold.sim;

import static dev.leasehold.sim.KnownIssuesTest.expectedToFail;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.sim.game.Trails;
import java.util.EnumSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Seeds that show open bugs, and are expected to fail. A change to what members or servers send can
 * make a seed take another course and pass, though its bug is still there.
 */
class KnownSeedsTest {
  @AfterEach
  void storeTrailsAsUsual() {
    Trails.writeJson(false);
  }

  @Test
  void aBusyKeyWhoseCommitsPauseWhileShardsChange() {
    replay(521000054, "its writes are not refused", "is overloaded with no fault");
  }

  @Test
  void aThreadThatStallsJustBeforeASoundFunction() {
    replay(521000758, "the request's retry does not fail", "on [t1/k1] does not return");
  }

  private static void replay(long seed, String promise, String symptom) {
    Simulation.Result result =
        Simulation.run(seed, null, EnumSet.of(Extra.EXPIRY, Extra.INDEXES), null);

    expectedToFail(promise, result.failure() == null);
    assertThat(result.report()).contains(symptom);
  }
}
