package dev.leasehold.internal.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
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
  private long allowedNanos;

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
            new Key("t", key),
            new RequestId("daily-reward", 0, 0, 1),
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
            new Key("t", "k" + number),
            new RequestId("", 1, number, 1),
            false,
            0,
            List.of(),
            () -> Effect.failed("", List.of()),
            () -> true,
            effect -> ended.add(number)),
        urgent);
  }
}
