package dev.leasehold.audit.check;

import static dev.leasehold.audit.check.History.request;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.audit.record.Kind;
import dev.leasehold.audit.record.Outcome;
import dev.leasehold.audit.record.Purse;
import dev.leasehold.audit.record.Request;
import org.junit.jupiter.api.Test;

class PurseCheckTest {
  private static final Purse A0 = Purse.initial(0);
  private static final Purse B0 = Purse.initial(1);
  private static final Request TOUCH = request(1, Kind.COMMAND, 0);
  private static final Purse TOUCHED = touch(A0, 1);
  private static final Request PAY = request(2, Kind.TRANSFER, 0, 1);
  private static final Purse PAYER = A0.next(2, 90, B0.swords());
  private static final Purse PAYEE = B0.next(2, 110, A0.swords());
  private static final Request GET_A = request(8, Kind.GET, 0);
  private static final Request GET_B = request(9, Kind.GET, 1);

  private final History history = new History();

  private static Purse touch(Purse purse, long request) {
    return purse.next(request, purse.gold(), purse.swords());
  }

  @Test
  void readsDuringAWriteMaySeeEitherValue() {
    history.ok(TOUCH, 10, 50, TOUCHED).ok(GET_A, 20, 40, TOUCHED).ok(GET_A, 30, 45, A0);
    assertThat(history.broken()).isEmpty();
  }

  @Test
  void aStaleRead() {
    history.ok(TOUCH, 10, 20, TOUCHED).ok(GET_A, 30, 40, A0);
    assertThat(history.broken()).containsExactly(Rule.NO_ORDER);
  }

  @Test
  void aReadThatGoesBackWhileTheWriteIsOpen() {
    history.ok(TOUCH, 10, 90, TOUCHED).ok(GET_A, 20, 30, TOUCHED).ok(GET_A, 40, 50, A0);
    assertThat(history.broken()).containsExactly(Rule.NO_ORDER);
  }

  @Test
  void aRefusalOnStaleData() {
    history.ok(TOUCH, 10, 20, TOUCHED);
    history.add(request(3, Kind.UPDATE, 0), 30, 40, Outcome.REFUSED, A0);
    assertThat(history.broken()).containsExactly(Rule.NO_ORDER);
  }

  @Test
  void anUpdateThatWasAlreadyAppliedShowsFromThenOn() {
    Request update = request(1, Kind.UPDATE, 0);
    history.add(update, 10, 20, Outcome.ALREADY_APPLIED).ok(GET_A, 50, 60, TOUCHED);
    assertThat(history.broken()).isEmpty();
    assertThat(history.ok(GET_A, 30, 40, A0).broken()).containsExactly(Rule.NO_ORDER);
  }

  @Test
  void anUpdateThatWasAlreadyAppliedIsLost() {
    history.add(request(1, Kind.UPDATE, 0), 10, 20, Outcome.ALREADY_APPLIED).ok(GET_A, 30, 40, A0);
    assertThat(history.broken()).containsExactly(Rule.TORN);
  }

  @Test
  void aLostUpdate() {
    history.ok(TOUCH, 10, 20, TOUCHED).ok(request(3, Kind.UPDATE, 0), 10, 20, touch(A0, 3));
    assertThat(history.broken()).contains(Rule.FORK);
  }

  @Test
  void anUnknownWriteMayApplyLate() {
    history.add(TOUCH, 10, 20, Outcome.UNKNOWN).ok(GET_A, 30, 40, A0).ok(GET_A, 50, 60, TOUCHED);
    assertThat(history.broken()).isEmpty();
  }

  @Test
  void aWriteThatWasNotAppliedShowsUp() {
    history.add(TOUCH, 10, 20, Outcome.NOT_APPLIED).ok(GET_A, 30, 40, TOUCHED);
    assertThat(history.broken()).containsExactly(Rule.PHANTOM);
  }

  @Test
  void aWriteAppliesAfterItsRetryWasRefused() {
    history.add(TOUCH, 10, 20, Outcome.UNKNOWN).add(TOUCH, 30, 40, Outcome.REFUSED, A0);
    assertThat(history.ok(GET_A, 50, 60, TOUCHED).broken()).containsExactly(Rule.PHANTOM);
  }

  @Test
  void aVersionThatNoWriteExplains() {
    history.ok(TOUCH, 10, 20, TOUCHED).add(request(3, Kind.COMMAND, 0), 30, 30, Outcome.SENT);
    history.ok(request(4, Kind.COMMAND, 0), 40, 50, touch(touch(touch(TOUCHED, 1), 3), 4));
    assertThat(history.broken()).containsExactly(Rule.PHANTOM);
  }

  @Test
  void aRetryRunsAgain() {
    history.add(TOUCH, 10, 20, Outcome.UNKNOWN).ok(TOUCH, 30, 40, touch(TOUCHED, 1));
    assertThat(history.broken()).containsExactly(Rule.TWICE);
  }

  @Test
  void aThreadsWriteOvertakesItsEarlierOne() {
    Request first = request(Request.firstNumber(1, 0) + 1, Kind.COMMAND, 0);
    Request second = request(first.number() + 1, Kind.COMMAND, 0);
    Purse early = touch(A0, second.number());
    Purse late = touch(early, first.number());
    history.ok(first, 10, 50, late).ok(second, 20, 50, early);
    assertThat(history.broken()).containsExactly(Rule.OVERTAKEN);
    assertThat(history.ok(first, 30, 50, late).broken()).as("a retry is a new write").isEmpty();
  }

  @Test
  void aRetryGetsAnotherAnswer() {
    history.ok(TOUCH, 10, 20, TOUCHED).add(TOUCH, 30, 40, Outcome.REFUSED, TOUCHED);
    assertThat(history.broken()).containsExactly(Rule.ANSWER_CHANGED);
  }

  @Test
  void aKilledCallersTransferIsHalfDone() {
    history.add(PAY, 10, 10, Outcome.SENT).ok(GET_A, 30, 40, PAYER).ok(GET_B, 30, 40, B0);
    assertThat(history.broken()).containsExactlyInAnyOrder(Rule.TORN, Rule.NOT_CONSERVED);
  }

  @Test
  void aTransferShowsOnOneKeyBeforeTheOther() {
    history.ok(PAY, 10, 90, PAYER, PAYEE).ok(GET_A, 20, 30, PAYER).ok(GET_B, 40, 50, B0);
    assertThat(history.broken()).containsExactly(Rule.NO_ORDER);
  }

  @Test
  void aSnapshotSeesHalfOfATransfer() {
    history.ok(PAY, 10, 90, PAYER, PAYEE).ok(request(3, Kind.SNAPSHOT, 0, 1), 20, 30, PAYER, B0);
    assertThat(history.broken()).containsExactly(Rule.NO_ORDER);
  }

  @Test
  void aGetAllMaySeeHalfOfATransfer() {
    history.ok(PAY, 10, 90, PAYER, PAYEE).ok(request(3, Kind.GET_ALL, 0, 1), 20, 30, PAYER, B0);
    assertThat(history.broken()).isEmpty();
  }

  @Test
  void writeSkew() {
    history.ok(request(3, Kind.MARKET, 0, 1), 10, 20, touch(A0, 3), B0);
    history.ok(request(4, Kind.MARKET, 1, 0), 10, 20, touch(B0, 4), A0);
    assertThat(history.broken()).containsExactly(Rule.NO_ORDER);
  }

  @Test
  void aSwordIsDuplicated() {
    history.ok(PAY, 10, 20, A0.next(2, 90, A0.swords() | B0.swords()), PAYEE);
    assertThat(history.broken()).containsExactly(Rule.NOT_CONSERVED);
  }

  @Test
  void aReusedIdIsAccepted() {
    history.ok(TOUCH, 10, 20, TOUCHED).ok(request(3, Kind.REUSED_ID, 0), 30, 40, TOUCHED);
    assertThat(history.broken()).containsExactly(Rule.WRONG_OUTCOME);
  }

  @Test
  void aCallWaitsPastItsDeadline() {
    history.add(GET_A, 0, 4_000_000, Outcome.NOT_APPLIED);
    assertThat(history.broken()).containsExactly(Rule.LATE);
  }
}
