package dev.leasehold.lab.history;

import static dev.leasehold.lab.history.Recorder.NO_KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.lab.history.Violation.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small histories of three keys, written out call by call. Times are in seconds. */
class CheckerTest {
  private static final State A = State.initial(0);
  private static final State B = State.initial(1);
  private static final State C = State.initial(2);

  @TempDir Path folder;
  private Recorder ada;
  private Recorder bo;
  private long originNanos;

  @BeforeEach
  void start() {
    ada = new Recorder(folder, "ada");
    bo = new Recorder(folder, "bo");
    originNanos = System.nanoTime();
  }

  @Test
  void aReadDuringAWriteMaySeeEitherValue() {
    add(1, 0, 5, 1, 4, A.after(1, 5));
    read(0, 2, 3, A);
    read(0, 2, 3, A.after(1, 5));
    assertThat(finish(A.after(1, 5), B, C).report())
        .isEqualTo("Checked 6 operations: no violation.");
  }

  @Test
  void aStaleReadIsToldWithBothCalls() {
    add(1, 0, 5, 1, 2, A.after(1, 5));
    read(0, 3, 4, A);
    Verdict verdict = finish(A.after(1, 5), B, C);
    assertFound(verdict, Kind.NOT_LINEARIZABLE);
    assertThat(verdict.report())
        .containsSubsequence(
            "1 violation",
            "key 0",
            "ada: write 1 adds 5 to key 0 -> 1005 gold",
            "bo: read of key 0 -> 1000 gold");
  }

  @Test
  void skewExcusesOnlyWhatIsWithinIt() {
    add(1, 0, 5, 1, 2, A.after(1, 5));
    read(0, 4, 5, A);
    finish(A.after(1, 5), B, C);
    assertFound(Checker.check(folder, 3, Duration.ofSeconds(3)));
    assertFound(Checker.check(folder, 3, Duration.ofSeconds(1)), Kind.NOT_LINEARIZABLE);
  }

  @Test
  void readsDoNotGoBackDuringAWrite() {
    add(1, 0, 5, 1, 9, A.after(1, 5));
    read(0, 2, 3, A.after(1, 5));
    read(0, 4, 5, A);
    assertFound(finish(A.after(1, 5), B, C), Kind.NOT_LINEARIZABLE);
  }

  @Test
  void aWriteIsNotSeenBeforeItIsSent() {
    read(0, 1, 2, A.after(1, 5));
    add(1, 0, 5, 3, 4, A.after(1, 5));
    assertFound(finish(A.after(1, 5), B, C), Kind.NOT_LINEARIZABLE);
  }

  @Test
  void twoWritesOnOneVersionAreALostUpdate() {
    add(1, 0, 5, 1, 3, A.after(1, 5));
    add(2, 0, 5, 2, 4, A.after(2, 5));
    assertFound(finish(A.after(2, 5), B, C), Kind.FORKED_KEY);
  }

  @Test
  void aReadOfAWriteThatNeverLandsIsCaught() {
    ada.invoke(1, 0, NO_KEY, 5, at(1));
    read(0, 2, 3, A.after(1, 5));
    add(2, 0, 5, 4, 5, A.after(2, 5));
    assertFound(finish(A.after(2, 5), B, C), Kind.FORKED_KEY);
  }

  @Test
  void anAcknowledgedWriteMustBeInTheStore() {
    add(1, 0, 5, 1, 2, A.after(1, 5));
    assertFound(finish(A, B, C), Kind.LOST_WRITE);
  }

  @Test
  void everyKeyNeedsAFinalRead() {
    assertFound(finish(A, B), Kind.NO_FINAL_READ);
  }

  @Test
  void anAbsentKeyAndAnotherKeysValueAreImpossible() {
    read(0, 1, 2, State.ABSENT);
    read(1, 1, 2, C);
    assertFound(finish(A, B, C), Kind.IMPOSSIBLE_VALUE, Kind.IMPOSSIBLE_VALUE);
  }

  @Test
  void unknownWritesMayLandLateInAnyOrderOrNever() {
    for (int operation = 1; operation <= 40; operation++) {
      ada.invoke(operation, 0, NO_KEY, operation, at(1));
    }
    read(0, 5, 6, A);
    Verdict verdict = finish(A.after(30, 30).after(2, 2).after(17, 17), B, C);
    assertFound(verdict);
    assertThat(verdict.unidentifiedWrites()).isZero();
  }

  @Test
  void tooManyUnknownWritesAreCountedAndTheVerdictSaysSo() {
    State state = A;
    for (int operation = 1; operation <= 100; operation++) {
      ada.invoke(operation, 0, NO_KEY, 1, at(1));
      state = state.after(operation, 1);
    }
    Verdict verdict = finish(state, B, C);
    assertFound(verdict);
    assertThat(verdict.report()).contains("only by count: 100");
  }

  @Test
  void anUnknownWriteLandsAtMostOnce() {
    ada.invoke(1, 0, NO_KEY, 5, at(1));
    ada.invoke(2, 0, NO_KEY, 5, at(1));
    assertFound(finish(A.after(1, 5).after(1, 5), B, C), Kind.IMPOSSIBLE_VALUE);
  }

  @Test
  void aResendThatRunsAgainIsNotTakenForAnotherWrite() {
    add(1, 0, 5, 1, 2, A.after(1, 5));
    ada.invoke(2, 0, NO_KEY, 5, at(1));
    assertFound(finish(A.after(1, 5).after(1, 5), B, C), Kind.APPLIED_TWICE);
  }

  @Test
  void aWriteThatWasNotAppliedNeverLands() {
    ada.notApplied(ada.invoke(1, 0, NO_KEY, 5, at(1)));
    assertFound(finish(A.after(1, 5), B, C), Kind.APPLIED_AFTER_NO);
  }

  @Test
  void aWriteThatWasNotAppliedIsNotSeenBeforeItsRetry() {
    ada.notApplied(ada.invoke(1, 0, NO_KEY, 5, at(1)));
    read(0, 2, 3, A.after(1, 5));
    add(1, 0, 5, 4, 5, A.after(1, 5));
    assertFound(finish(A.after(1, 5), B, C), Kind.NOT_LINEARIZABLE);
  }

  @Test
  void aLateCopyOfARefusedWriteNeverLands() {
    ada.invoke(1, 0, NO_KEY, -1500, at(1));
    bo.refused(bo.invoke(1, 0, NO_KEY, -1500, at(2)), at(3), A);
    add(2, 0, 600, 4, 5, A.after(2, 600));
    assertFound(finish(A.after(2, 600).after(1, -1500), B, C), Kind.APPLIED_AFTER_NO);
  }

  @Test
  void refusalsAndWithdrawalsFollowTheBalance() {
    ada.refused(ada.invoke(1, 0, NO_KEY, -1000, at(1)), at(2), A);
    add(2, 1, -1001, 1, 2, B.after(2, -1001));
    assertFound(finish(A, B.after(2, -1001), C), Kind.WRONG_DECISION, Kind.WRONG_DECISION);
  }

  @Test
  void aRefusalOnAStaleBalanceIsCaught() {
    add(1, 0, 600, 1, 2, A.after(1, 600));
    bo.refused(bo.invoke(2, 0, 1, 1500, at(3)), at(4), A);
    assertFound(finish(A.after(1, 600), B, C), Kind.NOT_LINEARIZABLE);
  }

  @Test
  void aRetryThroughAnotherProcessGetsTheFirstResult() {
    bo.invoke(1, 0, NO_KEY, 5, at(1));
    add(2, 0, 7, 2, 3, A.after(1, 5).after(2, 7));
    add(1, 0, 5, 4, 5, A.after(1, 5));
    assertFound(finish(A.after(1, 5).after(2, 7), B, C));
  }

  @Test
  void aRetryIsNotRefusedAfterItsFirstTrySucceeded() {
    add(1, 0, -600, 1, 2, A.after(1, -600));
    bo.refused(bo.invoke(1, 0, NO_KEY, -600, at(3)), at(4), A.after(1, -600));
    assertFound(finish(A.after(1, -600), B, C), Kind.RETRY_DIFFERS);
  }

  @Test
  void aRetryDoesNotRunAgain() {
    add(1, 0, 5, 1, 2, A.after(1, 5));
    add(1, 0, 5, 3, 4, A.after(1, 5).after(1, 5));
    assertFound(finish(A.after(1, 5).after(1, 5), B, C), Kind.APPLIED_TWICE);
  }

  @Test
  void halfATransferLosesGold() {
    ada.invoke(1, 0, 1, 5, at(1));
    read(0, 2, 3, A.after(1, -5));
    assertFound(finish(A.after(1, -5), B, C), Kind.TORN_TRANSFER, Kind.GOLD_NOT_CONSERVED);
  }

  @Test
  void anUnknownTransferMayLandBetweenTwoFinalReads() {
    ada.invoke(1, 0, 1, 5, at(1));
    assertFound(finish(A, B.after(1, 5), C));
  }

  @Test
  void aTransferIsNotSeenInOneKeyBeforeTheOther() {
    move(1, 0, 1, 1, 9, A.after(1, -5), B.after(1, 5));
    read(0, 2, 3, A.after(1, -5));
    read(1, 4, 5, B);
    assertFound(finish(A.after(1, -5), B.after(1, 5), C), Kind.NOT_SERIALIZABLE);
  }

  @Test
  void realTimeHoldsAlongAChainOfTransfers() {
    move(1, 0, 1, 1, 9, A.after(1, -5), B.after(1, 5));
    move(2, 1, 2, 1, 9, B.after(1, 5).after(2, -5), C.after(2, 5));
    read(2, 2, 3, C.after(2, 5));
    read(0, 4, 5, A);
    assertFound(
        finish(A.after(1, -5), B.after(1, 5).after(2, -5), C.after(2, 5)), Kind.NOT_SERIALIZABLE);
  }

  @Test
  void twoTransfersHaveTheSameOrderInBothKeys() {
    State a = A.after(1, -5).after(2, 5);
    State b = B.after(2, -5).after(1, 5);
    move(1, 0, 1, 1, 9, A.after(1, -5), b);
    move(2, 1, 0, 1, 9, B.after(2, -5), a);
    assertFound(finish(a, b, C), Kind.NOT_SERIALIZABLE);
  }

  @Test
  void recordsThatCannotBeCheckedAreAnErrorAndNoPass() throws IOException {
    finish(A, B, C);
    assertThatThrownBy(() -> Checker.check(folder, 2, Duration.ZERO))
        .hasMessageContaining("name key 2");
    Path empty = Files.createDirectory(folder.resolve("empty"));
    assertThatThrownBy(() -> Checker.check(empty, 3, Duration.ZERO))
        .hasMessageContaining("no records");
    Files.writeString(folder.resolve("cy.1.reads"), "cut short");
    assertThatThrownBy(() -> Checker.check(folder, 3, Duration.ZERO))
        .hasMessageContaining("not a whole record file");
  }

  private void add(long operation, int key, long amount, int start, int end, State after) {
    ada.applied(ada.invoke(operation, key, NO_KEY, amount, at(start)), at(end), after, null);
  }

  private void move(long operation, int key, int toKey, int start, int end, State from, State to) {
    ada.applied(ada.invoke(operation, key, toKey, 5, at(start)), at(end), from, to);
  }

  private void read(int key, int start, int end, State seen) {
    bo.read(key, at(start), at(end), seen);
  }

  private Verdict finish(State... stored) {
    for (int key = 0; key < stored.length; key++) {
      bo.finalRead(key, at(100 + 2 * key), at(101 + 2 * key), stored[key]);
    }
    return Checker.check(folder, 3, Duration.ZERO);
  }

  private long at(int seconds) {
    return originNanos + TimeUnit.SECONDS.toNanos(seconds);
  }

  private static void assertFound(Verdict verdict, Kind... kinds) {
    assertThat(verdict.examples())
        .as(verdict.report())
        .extracting(Violation::kind)
        .containsExactly(kinds);
    assertThat(verdict.violations()).isEqualTo(kinds.length);
  }
}
