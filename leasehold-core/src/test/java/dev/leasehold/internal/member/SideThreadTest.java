package dev.leasehold.internal.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.peer.Puts;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SideThreadTest {
  private final TestEnv env = new TestEnv();
  private final Context context = env.newContext();
  private final SideThread sideThread = new SideThread(context);
  private final List<Integer> ended = new ArrayList<>();
  private String function = "reward";
  private long allowedNanos;
  private int payments;

  /** If the newest went first, the oldest would expire in line, and keep their values there. */
  @Test
  void urgentRunsGoFirstAndInTheirOrder() {
    run(1, false);
    run(2, false);
    run(3, true);
    run(4, true);

    runTasks();

    assertThat(ended).containsExactly(1, 3, 4, 2);
  }

  @Test
  void aRunThatHangsFailsItsOwnRetryAndNoOtherKeysRequest() {
    Runnable late = startAndStall("ada");
    passTime(Tuning.HUNG_NANOS + Timing.SECOND_NANOS);

    assertThat(outcomeOn("bob")).containsExactly(Receipt.Outcome.APPLIED);
    assertThat(outcomeOn("ada")).containsExactly(Receipt.Outcome.FAILED);

    late.run();
    assertThat(outcomeOn("ada")).containsExactly(Receipt.Outcome.APPLIED);
  }

  @Test
  void aCopyThatIsNoRetryWaitsForItsSlowRunAndHoldsUpNoOther() {
    Runnable late = startAndStall("ada");
    List<Receipt.Outcome> copy = new ArrayList<>();
    reward("ada", false, effect -> copy.add(effect.outcome()));
    passTime(Tuning.HUNG_NANOS + Timing.SECOND_NANOS);

    assertThat(outcomeOn("bob")).containsExactly(Receipt.Outcome.APPLIED);
    assertThat(copy).isEmpty();

    late.run();
    runTasks();
    assertThat(copy).containsExactly(Receipt.Outcome.APPLIED);
  }

  @Test
  void theRetryOfAStalledPutWaitsForIt() {
    function = Puts.putting(Value.ABSENT).living(List.of(1L)).function();
    Runnable late = startAndStall("ada");
    passTime(Tuning.HUNG_NANOS + Timing.SECOND_NANOS);

    List<Receipt.Outcome> retry = outcomeOn("ada");
    assertThat(retry).isEmpty();

    late.run();
    runTasks();
    assertThat(retry).containsExactly(Receipt.Outcome.APPLIED);
  }

  @ParameterizedTest
  @CsvSource({"10, 0", "0, 10"})
  void aRetryFailsOnlyOnceTheRunHasTakenWhatEitherMay(int firstSeconds, int retrySeconds) {
    allowedNanos = firstSeconds * Timing.SECOND_NANOS;
    Runnable unused = startAndStall("ada");
    allowedNanos = retrySeconds * Timing.SECOND_NANOS;
    List<Receipt.Outcome> retry = outcomeOn("ada");

    passTime(9 * Timing.SECOND_NANOS);
    runTasks();
    assertThat(retry).isEmpty();

    passTime(2 * Timing.SECOND_NANOS);
    runTasks();
    assertThat(retry).containsExactly(Receipt.Outcome.FAILED);
  }

  @Test
  void pausesOfTheProcessAreNoHang() {
    Runnable late = startAndStall("ada");
    for (int i = 0; i < 3; i++) {
      env.nanos += 10 * Tuning.HUNG_NANOS;
      context.timers.run(env.nanos);
    }

    List<Receipt.Outcome> retry = outcomeOn("ada");
    assertThat(retry).isEmpty();

    late.run();
    runTasks();
    assertThat(retry).containsExactly(Receipt.Outcome.APPLIED);
  }

  @Test
  void twoStuckRunsBarOnlyTheCallsThatHaveAllThatTheyShare() {
    stall(payment("thief", "guild", 1));
    assertThat(sideThread.bars(payment("thief", "guild", 1))).isFalse();
    Runnable second = stall(payment("thief", "guild", 1));

    assertThat(sideThread.bars(payment("thief", "guild", 1))).isTrue();
    assertThat(sideThread.bars(payment("ada", "guild", 1))).isFalse();
    assertThat(sideThread.bars(payment("thief", "bob", 1))).isFalse();
    assertThat(sideThread.bars(payment("thief", "guild", 2))).isFalse();

    second.run();
    assertThat(sideThread.bars(payment("thief", "guild", 1))).isFalse();
  }

  @Test
  void aKeyThatIsAllThatTwoStuckRunsShareIsBarredWithAnyOther() {
    stall(payment("thief", "ada", 1));
    stall(payment("bob", "thief", 2));

    assertThat(sideThread.bars(payment("thief", "eve", 3))).isTrue();
    assertThat(sideThread.bars(payment("ada", "bob", 1))).isFalse();
  }

  @Test
  void aFunctionThatKeepsEightThreadsIsBarredAndOthersStillRun() {
    for (int i = 0; i < 8; i++) {
      stall(payment("from" + i, "to" + i, 1));
    }
    assertThat(sideThread.bars(payment("ada", "bob", 2))).isTrue();
    assertThat(sideThread.isExhausted()).isFalse();

    passTime(Tuning.HUNG_NANOS);

    assertThat(sideThread.isExhausted()).isTrue();
    assertThat(outcomeOn("ada")).containsExactly(Receipt.Outcome.APPLIED);
  }

  @Test
  void itRunsAgainAfterAPauseThatDoublesWithEachFurtherHang() {
    for (int i = 0; i < 8; i++) {
      stall(payment("from" + i, "to" + i, 1));
    }
    for (int seconds = 30; seconds <= 120; seconds *= 2) {
      passTime((seconds - 2) * Timing.SECOND_NANOS);
      assertThat(sideThread.bars(payment("ada", "bob", 2))).isTrue();
      passTime(2 * Timing.SECOND_NANOS);
      assertThat(sideThread.bars(payment("ada", "bob", 2))).isFalse();
      stall(payment("from" + seconds, "to" + seconds, 1));
    }
    assertThat(sideThread.isExhausted()).isTrue();
  }

  private Invocation payment(String from, String to, int gold) {
    return new Invocation(
        "pay",
        List.of(new Key("t", from), new Key("t", to)),
        Value.of(new byte[] {(byte) gold}),
        new RequestId("", 1, ++payments, 1));
  }

  /** Starts a run, waits until it is left behind, and returns its end. */
  private Runnable stall(Invocation call) {
    sideThread.run(
        new SideThread.Run(
            call,
            false,
            0,
            List.of(),
            () -> Effect.failed("", List.of()),
            () -> true,
            effect -> {}),
        false);
    passTime(Timing.SECOND_NANOS);
    return env.tasks.remove();
  }

  /** Starts a run under the shared id, and returns its end, which the engine has not heard. */
  private Runnable startAndStall(String key) {
    reward(key, true, effect -> {});
    return env.tasks.remove();
  }

  private List<Receipt.Outcome> outcomeOn(String key) {
    List<Receipt.Outcome> outcome = new ArrayList<>();
    reward(key, true, effect -> outcome.add(effect.outcome()));
    runTasks();
    return outcome;
  }

  private void reward(String key, boolean isRetry, Consumer<Effect> then) {
    sideThread.run(
        new SideThread.Run(
            new Invocation(
                function,
                List.of(new Key("t", key)),
                Value.ABSENT,
                new RequestId("daily-reward", 0, 0, 1)),
            isRetry,
            allowedNanos,
            List.of(),
            () -> new Effect(Receipt.Outcome.APPLIED, List.of(), Value.ABSENT, null),
            () -> true,
            then),
        false);
  }

  private void passTime(long nanos) {
    for (long until = env.nanos + nanos; env.nanos < until; ) {
      env.nanos += Timing.MILLISECOND_NANOS;
      context.timers.run(env.nanos);
    }
  }

  private void runTasks() {
    while (!env.tasks.isEmpty()) {
      env.tasks.remove().run();
    }
  }

  private void run(int number, boolean urgent) {
    sideThread.run(
        new SideThread.Run(
            new Invocation(
                "f",
                List.of(new Key("t", "k" + number)),
                Value.ABSENT,
                new RequestId("", 1, number, 1)),
            false,
            0,
            List.of(),
            () -> Effect.failed("", List.of()),
            () -> true,
            effect -> ended.add(number)),
        urgent);
  }
}
