package dev.leasehold.sim.check;

import static dev.leasehold.sim.check.Step.ABSENT;
import static dev.leasehold.sim.check.Step.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SerializerTest {
  private static final long NEVER = Long.MAX_VALUE;

  @Test
  void aReadDuringAWriteMaySeeEitherValue() {
    assertThat(objection(put(1, 1, 9), read(2, 3, ABSENT), read(4, 5, 1))).isEmpty();
  }

  @Test
  void aReadMayNotGoBack() {
    assertThat(objection(put(1, 1, 9), read(2, 3, 1), read(4, 5, ABSENT))).isPresent();
  }

  @Test
  void aReadAfterAnAnswerMustSeeIt() {
    assertThat(objection(put(1, 1, 2), put(2, 3, 4), read(5, 6, 1))).isPresent();
  }

  @Test
  void overlappingWritesMayLandInEitherOrder() {
    assertThat(objection(put(1, 1, 4), put(2, 2, 3), read(5, 6, 2))).isEmpty();
  }

  @Test
  void twoUpdatesMayNotStartFromOneValue() {
    Step first = step(2, 3, 6, new Step.Access(0, 1, NONE, 2));
    Step second = step(3, 4, 5, new Step.Access(0, 1, NONE, 3));
    assertThat(objection(put(1, 1, 2), first, second)).isPresent();
  }

  @Test
  void twoUnansweredDeletesTogetherExplainATransferThatFindsBothKeysAbsent() {
    Step both = step(1, 1, 2, new Step.Access(0, NONE, NONE, 1), new Step.Access(1, NONE, NONE, 1));
    Step first = unanswered(2, new Step.Access(0, NONE, NONE, ABSENT));
    Step second = unanswered(3, new Step.Access(1, NONE, NONE, ABSENT));
    Step transfer =
        step(
            4,
            5,
            6,
            new Step.Access(0, ABSENT, NONE, NONE),
            new Step.Access(1, ABSENT, NONE, NONE));
    assertThat(objection(both, first, second, transfer)).isEmpty();
    assertThat(objection(both, first, transfer)).isPresent();
  }

  @Test
  void writesOfOneThreadMayNotSwapEvenIfTheFirstWasNeverAnswered() {
    Step second = new Step(3, 4, 5, true, List.of(new Step.Access(0, NONE, NONE, 3)), List.of(2));
    Step delete = unanswered(2, new Step.Access(0, NONE, NONE, ABSENT));
    assertThat(objection(put(2, 3, 6), second, read(7, 8, 3))).isEmpty();
    assertThat(objection(put(2, 3, 6), second, read(7, 8, 2))).isPresent();
    assertThat(objection(delete, second, read(7, 8, 3))).isEmpty();
    assertThat(objection(delete, second, read(7, 8, ABSENT))).isPresent();
    assertThat(objection(delete, put(3, 4, 5), read(7, 8, ABSENT))).isEmpty();
  }

  private static Step unanswered(int request, Step.Access access) {
    return new Step(request, 3, NEVER, false, List.of(access), List.of());
  }

  @Test
  void anUnansweredDeleteExplainsOneAbsenceButNotTwo() {
    Step delete =
        new Step(9, 3, NEVER, false, List.of(new Step.Access(0, NONE, NONE, ABSENT)), List.of());
    assertThat(objection(put(1, 1, 2), delete, read(4, 5, 1), read(6, 7, ABSENT))).isEmpty();
    assertThat(
            objection(put(1, 1, 2), delete, read(4, 5, ABSENT), put(2, 6, 7), read(8, 9, ABSENT)))
        .isPresent();
  }

  @Test
  void anUnansweredDeleteOfTwoKeysMayBeNoticedOnlyAfterOneIsWrittenAgain() {
    Step delete = unansweredOnBoth(9, 3, ABSENT, ABSENT);
    Step rewrite = step(2, 4, 5, new Step.Access(1, NONE, NONE, 2));
    Step readBoth =
        step(0, 6, 7, new Step.Access(0, ABSENT, NONE, NONE), new Step.Access(1, 2, NONE, NONE));
    assertThat(objection(put(1, 1, 2), delete, rewrite, readBoth)).isEmpty();
  }

  @Test
  void thatOrderIsFoundAmongManyUnansweredTransfersThatLeftNoTrace() {
    List<Step> steps = new ArrayList<>();
    steps.add(put(1, 1, 2));
    steps.add(unansweredOnBoth(9, 3, ABSENT, ABSENT));
    for (int request = 10; request < 40; request++) {
      steps.add(unansweredOnBoth(request, 6, request, NONE));
    }
    steps.add(step(2, 4, 5, new Step.Access(1, NONE, NONE, 2)));
    steps.add(
        step(0, 6, 7, new Step.Access(0, ABSENT, NONE, NONE), new Step.Access(1, 2, NONE, NONE)));
    assertThat(objection(steps.toArray(Step[]::new))).isEmpty();
  }

  private static Step unansweredOnBoth(int request, long start, int first, int second) {
    List<Step.Access> both =
        List.of(new Step.Access(0, NONE, NONE, first), new Step.Access(1, NONE, NONE, second));
    return new Step(request, start, NEVER, false, both, List.of());
  }

  @Test
  void halfATransferIsRejectedThoughEachKeyIsLinearizable() {
    Step transfer =
        step(1, 1, 9, new Step.Access(0, ABSENT, NONE, 1), new Step.Access(1, ABSENT, NONE, 1));
    Step otherKey = step(0, 4, 5, new Step.Access(1, ABSENT, NONE, NONE));
    assertThat(objection(transfer, read(2, 3, 1), otherKey)).isPresent();
  }

  private static Optional<String> objection(Step... steps) {
    Serializer.Verdict verdict = Serializer.judge(List.of(steps), 2);
    assertThat(verdict.finished()).isTrue();
    return Optional.ofNullable(verdict.objection());
  }

  private static Step put(int request, long start, long end) {
    return step(request, start, end, new Step.Access(0, NONE, NONE, request));
  }

  private static Step read(long start, long end, int saw) {
    return step(0, start, end, new Step.Access(0, saw, NONE, NONE));
  }

  private static Step step(int request, long start, long end, Step.Access... accesses) {
    return new Step(request, start, end, true, List.of(accesses), List.of());
  }
}
