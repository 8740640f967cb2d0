package dev.leasehold.api;

import static dev.leasehold.api.Game.ADD;
import static dev.leasehold.api.Game.PAY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.leasehold.Codecs;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.PartlyAppliedException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** {@code retry()}, after the answer to each kind of write has been lost. */
@Tag("long")
class RetryFromExceptionTest extends ClusterTest {
  private static final Duration SHORT = Duration.ofMillis(500);

  private Table<Long> banks;

  @BeforeEach
  void ownKeysElsewhere() {
    a.banks().prefer("ada");
    a.banks().prefer("bo");
    a.banks().putAll(Map.of("ada", 100L, "bo", 0L));
    banks = b.banks();
    // A write leaves this member knowing the owner, so that the next one is sent at once.
    assertThat(banks.apply("ada", ADD, 0L)).isEqualTo(100);
    assertThat(banks.apply("bo", ADD, 0L)).isZero();
  }

  private OutcomeUnknownException unanswered(ThrowingCallable write) {
    try (var unused = cluster.loseRepliesTo(b.leasehold())) {
      Throwable thrown = catchThrowable(write);
      Throwable failure = thrown instanceof CompletionException ? thrown.getCause() : thrown;
      assertThat(failure).isInstanceOf(OutcomeUnknownException.class);
      return (OutcomeUnknownException) failure;
    }
  }

  @Test
  void aCommandRunsOnceAndGivesItsFirstResult() {
    OutcomeUnknownException unknown = unanswered(() -> banks.apply("ada", ADD, 5L));
    a.banks().apply("ada", ADD, 1L);
    a.banks().release("ada");

    long balance = unknown.retry();

    assertThat(balance).isEqualTo(105);
    assertThat(unknown.<Long>retryAsync().join()).isEqualTo(105);
    assertThat(a.banks().get("ada")).isEqualTo(106);
  }

  @Test
  void anAsynchronousTransferRunsOnce() {
    OutcomeUnknownException unknown =
        unanswered(
            () -> b.leasehold().transactAsync(PAY, banks.key("ada"), banks.key("bo"), 3L).join());

    unknown.retryAsync().join();
    unknown.retry();

    assertThat(a.banks().getAll(List.of("ada", "bo"))).isEqualTo(Map.of("ada", 97L, "bo", 3L));
  }

  @Test
  void anUpdateRunsOnce() {
    AtomicReference<AutoCloseable> fault = new AtomicReference<>();
    OutcomeUnknownException unknown =
        catchThrowableOfType(
            OutcomeUnknownException.class,
            () ->
                banks.update(
                    "ada",
                    gold -> {
                      if (fault.get() == null) {
                        fault.set(cluster.loseRepliesTo(b.leasehold()));
                      }
                      return gold * 2;
                    }));
    assertThat(catchThrowable(fault.get()::close)).isNull();

    assertThat(unknown.<Long>retry()).isEqualTo(200);
    assertThat(a.banks().get("ada")).isEqualTo(200);
  }

  @Test
  void aPlainWriteDoesNotUndoALaterOne() {
    for (ThrowingCallable write :
        List.<ThrowingCallable>of(
            () -> banks.withTimeout(SHORT).put("ada", 1L),
            () -> banks.withTimeout(SHORT).delete("ada"),
            () -> banks.withTimeout(SHORT).erase("ada"))) {
      assertThat(banks.get("ada")).isNotNull();
      OutcomeUnknownException unknown = unanswered(write);
      a.banks().put("ada", 7L);

      assertThat(unknown.retryAsync().handle((result, failure) -> failure).join()).isNull();
      assertThat(a.banks().get("ada")).isEqualTo(7);
    }
  }

  @Test
  void aCompareAndSetSaysThatItHasSetTheKey() {
    a.leasehold().table("levels", Codecs.json(Long.class)).prefer("ada");
    Table<Long> levels = b.leasehold().table("levels", Codecs.json(Long.class));
    levels.put("ada", 1L);
    OutcomeUnknownException unknown = unanswered(() -> levels.compareAndSet("ada", 1L, 2L));

    assertThat(unknown.<Boolean>retry()).isTrue();
  }

  @Test
  void aRefusalIsGivenAgain() {
    OutcomeUnknownException unknown = unanswered(() -> banks.apply("ada", ADD, -101L));
    a.banks().put("ada", 1000L);

    assertThatThrownBy(unknown::retry).isInstanceOf(RefusedException.class);
    assertThat(a.banks().get("ada")).isEqualTo(1000);
  }

  @Test
  void theCancellingOfATimerCanBeRetried() {
    OutcomeUnknownException unknown =
        unanswered(() -> b.leasehold().timers().cancel(banks.name(), "ada", "rent", null));

    assertThat(unknown.<Object>retry()).isNull();
  }

  @Test
  void aRetryThatDoesNotRunLeavesTheOutcomeUnknownUnderACallersIdToo() {
    RequestId order = RequestId.of("order", Instant.now());
    OutcomeUnknownException unknown = unanswered(() -> banks.apply("ada", ADD, 5L, order));
    b.leasehold().close();

    assertThatThrownBy(unknown::retry)
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class, e -> assertThat(e.requestId()).isEqualTo(order));
    assertThat(a.banks().apply("ada", ADD, 5L, order)).isEqualTo(105);
  }

  @Test
  void aPutAllGoesOnWithTheKeysThatAreLeft() {
    Map<String, Long> values = new HashMap<>();
    for (int i = 0; i < 300; i++) {
      values.put("k" + i, (long) i);
    }
    PartlyAppliedException partly;
    try (var unused = cluster.cutOff(b.leasehold())) {
      partly =
          catchThrowableOfType(
              PartlyAppliedException.class, () -> banks.withTimeout(SHORT).putAll(values));
    }

    partly.retry();
    assertThat(a.banks().getAll(values.keySet())).isEqualTo(values);

    a.banks().put("k7", -1L);
    partly.retryAsync().join();
    assertThat(a.banks().get("k7")).isEqualTo(-1);
  }

  @Test
  void aCopyInAnotherProcessSaysWhatToDo() throws IOException, ClassNotFoundException {
    OutcomeUnknownException unknown = unanswered(() -> banks.withTimeout(SHORT).put("ada", 1L));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
      out.writeObject(unknown);
    }
    OutcomeUnknownException copy =
        (OutcomeUnknownException)
            new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();

    assertThat(copy.requestId()).isEqualTo(unknown.requestId());
    assertThatThrownBy(copy::retry)
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("with the request id");
  }
}
