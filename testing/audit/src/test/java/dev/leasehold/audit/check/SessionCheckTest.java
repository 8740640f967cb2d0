package dev.leasehold.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.audit.record.Visit;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Session 1 is opened at 0 ms, and lives for 700 ms after each write. */
class SessionCheckTest {
  private static final Visit OPEN = visit(1, 0, 0, 0);

  private static Visit visit(long number, long startMillis, long opener, long renewer) {
    return new Visit(0, number, startMillis * 1000, (startMillis + 1) * 1000, opener, renewer);
  }

  private static Set<Rule> broken(Visit... visits) {
    Verdict verdict = new Verdict();
    SessionCheck.check(List.of(visits), verdict);
    return verdict.broken();
  }

  @Test
  void aSessionIsRenewedEndsAndIsOpenedAgain() {
    assertThat(
            broken(
                OPEN,
                visit(2, 600, 1, 1),
                visit(0, 1200, 1, 2),
                visit(0, 1400, 0, 0),
                visit(3, 1500, 0, 0),
                visit(0, 1600, 3, 3)))
        .isEmpty();
  }

  @Test
  void aLostRenewal() {
    assertThat(broken(OPEN, visit(2, 600, 1, 1), visit(0, 800, 0, 0)))
        .containsExactly(Rule.EXPIRED_EARLY);
  }

  @Test
  void aValueThatOutlivesItsTime() {
    assertThat(broken(OPEN, visit(0, 800, 1, 1))).containsExactly(Rule.EXPIRED_LATE);
  }

  @Test
  void aValueThatReturns() {
    assertThat(broken(OPEN, visit(0, 699, 0, 0), visit(0, 702, 1, 1)))
        .containsExactly(Rule.RETURNED);
  }
}
