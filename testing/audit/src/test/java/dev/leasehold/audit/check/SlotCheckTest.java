package dev.leasehold.audit.check;

import static dev.leasehold.audit.check.History.compareAndSet;
import static dev.leasehold.audit.check.History.request;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.audit.record.Kind;
import dev.leasehold.audit.record.Outcome;
import dev.leasehold.audit.record.Request;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class SlotCheckTest {
  private static final Request GET = request(9, Kind.SLOT_GET, 0);
  private static final Request PUT_1 = request(1, Kind.PUT, 0);
  private static final Request PUT_2 = request(2, Kind.PUT, 0);
  private static final Request DELETE = request(3, Kind.DELETE, 0);
  private static final Request CREATE_4 = request(4, Kind.PUT_IF_ABSENT, 0);
  private static final Request CREATE_5 = request(5, Kind.PUT_IF_ABSENT, 0);

  private final History history = new History();

  @Test
  void anyCorrectRegisterPasses() {
    for (long seed = 0; seed < 300; seed++) {
      assertThat(correctHistory(new SplittableRandom(seed)).broken()).as("" + seed).isEmpty();
    }
  }

  /** Runs calls one by one on a variable, and then stretches them so that they overlap. */
  private static History correctHistory(RandomGenerator random) {
    History history = new History();
    long value = 0;
    long seen = 0;
    for (long number = 1; number < 200; number++) {
      Kind kind = Kind.values()[random.nextInt(Kind.SLOT_GET.ordinal(), Kind.values().length)];
      Request request =
          kind == Kind.COMPARE_AND_SET ? compareAndSet(number, seen) : request(number, kind, 0);
      long start = 1000 + 10 * number - random.nextInt(40);
      long end = 1000 + 10 * number + random.nextInt(40);
      boolean conditional = kind == Kind.PUT_IF_ABSENT || kind == Kind.COMPARE_AND_SET;
      if (kind == Kind.SLOT_GET) {
        history.ok(request, start, end, value);
        seen = value;
      } else if (conditional && value != request.expected()) {
        history.add(request, start, end, Outcome.REFUSED);
      } else {
        history.add(request, start, end, random.nextInt(20) == 0 ? Outcome.UNKNOWN : Outcome.OK);
        value = kind == Kind.DELETE ? 0 : number;
      }
    }
    return history;
  }

  @Test
  void aStaleRead() {
    history.ok(PUT_1, 10, 20).ok(PUT_2, 30, 40).ok(GET, 50, 60, 1);
    assertThat(history.broken()).containsExactly(Rule.NO_ORDER);
  }

  @Test
  void aRetriedPutAppliesAgain() {
    history.add(PUT_1, 10, 20, Outcome.UNKNOWN).ok(GET, 21, 22, 1).ok(PUT_2, 30, 40);
    history.ok(PUT_1, 50, 60).ok(GET, 70, 80, 1);
    assertThat(history.broken()).containsExactly(Rule.NO_ORDER);
  }

  @Test
  void aRetriedDeleteAppliesAgain() {
    history.ok(DELETE, 10, 20).ok(PUT_1, 30, 40).ok(DELETE, 50, 60).ok(GET, 70, 80, 0);
    assertThat(history.broken()).containsExactly(Rule.NO_ORDER);
  }

  @Test
  void aDeletedValueReturns() {
    history.ok(PUT_1, 10, 20).ok(DELETE, 30, 40).ok(GET, 50, 60, 1);
    assertThat(history.broken()).containsExactly(Rule.NO_ORDER);
  }

  @Test
  void aValueIsLost() {
    assertThat(history.ok(PUT_1, 10, 20).ok(GET, 30, 40, 0).broken())
        .containsExactly(Rule.NO_ORDER);
  }

  @Test
  void aValueIsReadBeforeItIsWritten() {
    assertThat(history.ok(GET, 10, 20, 1).ok(PUT_1, 30, 40).broken()).containsExactly(Rule.PHANTOM);
  }

  @Test
  void twoCreationsWin() {
    history.ok(PUT_1, 1, 2).ok(DELETE, 3, 4).ok(CREATE_4, 10, 20).ok(CREATE_5, 10, 20);
    assertThat(history.broken()).containsExactly(Rule.FORK);
  }

  @Test
  void twoSwapsOfOneValueWin() {
    history.ok(PUT_1, 1, 2).ok(compareAndSet(6, 1), 10, 20).ok(compareAndSet(7, 1), 10, 20);
    assertThat(history.broken()).containsExactly(Rule.FORK);
  }

  @Test
  void aCreationFailsOnAnAbsentKey() {
    history.ok(PUT_1, 1, 2).ok(DELETE, 3, 4).add(CREATE_4, 10, 20, Outcome.REFUSED);
    assertThat(history.broken()).containsExactly(Rule.NO_ORDER);
  }

  @Test
  void aSwapFailsOnTheRightValue() {
    history.ok(PUT_1, 1, 2).add(compareAndSet(6, 1), 10, 20, Outcome.REFUSED).ok(GET, 30, 40, 1);
    assertThat(history.broken()).containsExactly(Rule.NO_ORDER);
  }
}
