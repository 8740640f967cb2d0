package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.call.Router;
import dev.leasehold.sim.game.Answer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member makes nine writes a second, and the store's answers come too late for most. */
class StarvedMemberTest extends Stage {
  private long refusedOfEighty(long hangNanos) {
    holdBackVerdicts(9 * SECOND);
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 80; i++) {
      a.call(purchase(), null, answers::add);
      a.hangEngine(hangNanos);
      world.runFor(110 * MILLISECOND);
    }
    world.runFor(20 * SECOND);
    assertThat(answers).hasSize(80);
    return answers.stream().filter(each -> each.text().contains(Router.OVERLOADED)).count();
  }

  @Test
  void itRefusesCallsIfItsEngineIsLateAndServesAgainAfterwards() {
    assertThat(refusedOfEighty(105 * MILLISECOND)).isGreaterThan(10);
    write(a);
  }

  @Test
  void itRefusesNoneIfItsEngineIsOnTime() {
    assertThat(refusedOfEighty(0)).isZero();
  }
}
