package dev.leasehold.api;

import static dev.leasehold.api.Game.ADD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.RequestOutcome;
import dev.leasehold.UnverifiedRetryException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A call is told a first result only if it is that request, and reads it as it was written. */
@Tag("long")
class RetryIdentityTest extends ClusterTest {
  private static final Duration SHORT = Duration.ofMillis(500);

  record Sum(long gold) {}

  record NotedSum(long gold, String note) {}

  record Item(String name) {}

  private final RequestId order = RequestId.of("order", Instant.now());

  @BeforeEach
  void ownTheKeyElsewhere() {
    a.banks().prefer("ada");
    a.banks().put("ada", 100L);
    assertThat(b.banks().apply("ada", ADD, 0L)).isEqualTo(100);
  }

  /** Makes a call with no id, which lands, and whose answer is lost. */
  private <A> OutcomeUnknownException unanswered(Command<Long, A, ?> command, A argument) {
    Game caller =
        Game.of(
            cluster.member(builder -> builder.register(command).timeout(Duration.ofSeconds(2))));
    caller.banks().prefer("ada");
    OutcomeUnknownException unknown;
    try (var unused = cluster.loseRepliesTo(caller.leasehold())) {
      unknown =
          catchThrowableOfType(
              OutcomeUnknownException.class, () -> caller.banks().apply("ada", command, argument));
    }
    assertThat(a.banks().apply("ada", ADD, 0L)).isNotEqualTo(100);
    return unknown;
  }

  private OutcomeUnknownException unansweredDeposit() {
    return unanswered(ADD, 10L);
  }

  private List<ThrowingCallable> otherCalls(RequestId id) {
    return List.of(
        () -> a.banks().apply("ada", ADD, 500L, id),
        () -> a.banks().put("ada", 7L, id),
        () -> a.banks().update("ada", "double", gold -> 2 * gold, id),
        () -> a.banks().delete("ada", id),
        () -> a.banks().erase("ada", id),
        () -> a.leasehold().timers().cancel("bank", "ada", "rent", id));
  }

  @Test
  void noOtherCallPassesUnderTheIdOfACallThatHadNone() {
    RequestId id = RequestId.parse(unansweredDeposit().requestId().toString());

    for (ThrowingCallable other : otherCalls(id)) {
      assertThatThrownBy(other).isInstanceOf(RequestIdReusedException.class);
    }
    assertThatThrownBy(() -> a.banks().expiringAfter(Duration.ofDays(1)).apply("ada", ADD, 10L, id))
        .isInstanceOf(UnverifiedRetryException.class);
    assertThat(a.banks().apply("ada", ADD, 10L, id)).isEqualTo(110);
    assertThat(a.leasehold().outcomeOf(id, a.banks().key("ada"))).isEqualTo(RequestOutcome.APPLIED);
    assertThat(a.banks().get("ada")).isEqualTo(110);
  }

  @Test
  void norOnceTheKeyHasBeenErased() {
    RequestId id = unansweredDeposit().requestId();
    a.banks().erase("ada");

    for (ThrowingCallable other : otherCalls(id)) {
      assertThatThrownBy(other).isInstanceOf(UnverifiedRetryException.class);
    }
    assertThatThrownBy(() -> a.banks().apply("ada", ADD, 10L, id))
        .isInstanceOf(AlreadyAppliedException.class);
  }

  @Test
  void norUnderAnIdWhoseTextHasBeenCutShort() {
    String text = unansweredDeposit().requestId().toString();
    RequestId id = RequestId.parse(text.substring(0, text.indexOf("-call-") + 14));

    for (ThrowingCallable other : otherCalls(id)) {
      assertThatThrownBy(other).isInstanceOf(UnverifiedRetryException.class);
    }
    assertThat(a.banks().get("ada")).isEqualTo(110);
  }

  @Test
  void anUpdateIsComparedOnlyIfItHadAText() {
    RequestId named = unanswered(() -> b.banks().update("ada", "add 1", gold -> gold + 1, null));
    RequestId unnamed = unanswered(() -> b.banks().update("ada", gold -> gold + 1));

    assertThat(a.banks().update("ada", "add 1", gold -> gold + 1, named)).isEqualTo(101);
    for (String text : List.of("add 1", "update")) {
      assertThatThrownBy(() -> a.banks().update("ada", text, gold -> gold + 1, unnamed))
          .isInstanceOf(UnverifiedRetryException.class);
    }
    assertThat(a.banks().get("ada")).isEqualTo(102);
  }

  private RequestId unanswered(ThrowingCallable write) {
    b.banks().prefer("ada");
    b.banks().apply("ada", ADD, 0L);
    try (var unused = cluster.loseRepliesTo(b.leasehold())) {
      return catchThrowableOfType(OutcomeUnknownException.class, write).requestId();
    }
  }

  /** The JDK asks for the message of each exception that passes a stage of a future. */
  @Test
  void theMessageRunsNoCodecAndItsIdLetsNoOtherCallPass() {
    AtomicInteger decoded = new AtomicInteger();
    Codec<Long> counting =
        new Codec<>() {
          @Override
          public byte[] encode(Long value) {
            return Codecs.int64().encode(value);
          }

          @Override
          public Long decode(byte[] bytes) {
            decoded.incrementAndGet();
            return Codecs.int64().decode(bytes);
          }

          @Override
          public String kind() {
            return "counting";
          }
        };
    OutcomeUnknownException unknown = unanswered(pay(1, counting, Codecs.int64(), 7L), 30L);
    decoded.set(0);

    String message = unknown.getMessage();

    assertThat(decoded).hasValue(0);
    RequestId shown = RequestId.parse(message.substring(message.lastIndexOf(' ') + 1));
    assertThat(shown).isEqualTo(unknown.requestId());
    assertThat(a.leasehold().outcomeOf(shown, a.banks().key("ada")))
        .isEqualTo(RequestOutcome.APPLIED);
    for (ThrowingCallable other : otherCalls(shown)) {
      assertThatThrownBy(other).isInstanceOf(UnverifiedRetryException.class);
    }
  }

  @Test
  void aSerializedExceptionHasTheWholeId() throws IOException, ClassNotFoundException {
    OutcomeUnknownException unknown = unansweredDeposit();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
      out.writeObject(unknown);
    }
    OutcomeUnknownException copy =
        (OutcomeUnknownException)
            new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();

    assertThat(copy.requestId()).hasToString(unknown.requestId().toString());
    assertThat(a.banks().apply("ada", ADD, 10L, copy.requestId())).isEqualTo(110);
  }

  @Test
  void retryIsNotToldTheResultOfAnotherCallThatRanUnderItsId() {
    OutcomeUnknownException unknown;
    try (var unused = cluster.cutOff(b.leasehold())) {
      unknown =
          catchThrowableOfType(
              OutcomeUnknownException.class,
              () -> b.banks().withTimeout(SHORT).apply("ada", ADD, 10L));
    }
    assertThat(a.banks().apply("ada", ADD, 500L, unknown.requestId())).isEqualTo(600);

    assertThatThrownBy(() -> EveryChangeTest.retryUntilKnown(unknown))
        .isInstanceOf(RequestIdReusedException.class);
  }

  private static <A, R> Command<Long, A, R> pay(
      int version, Codec<A> argument, Codec<R> codec, R result) {
    return new Command<>(
        "pay",
        version,
        argument,
        codec,
        (bank, unused) -> {
          ADD.body().run(bank, -30L);
          return result;
        });
  }

  private static <R> Command<Long, Long, R> pay(int version, Codec<R> codec, R result) {
    return pay(version, Codecs.int64(), codec, result);
  }

  @Test
  void aRetryUnderSuchAnIdOutlastsAnAddedField() {
    RequestId id =
        unanswered(pay(1, Codecs.json(Sum.class), Codecs.int64(), 7L), new Sum(5)).requestId();
    Command<Long, NotedSum, Long> noted = pay(1, Codecs.json(NotedSum.class), Codecs.int64(), 8L);

    assertThat(a.banks().apply("ada", noted, new NotedSum(5, null), id)).isEqualTo(7);
    assertThatThrownBy(() -> a.banks().apply("ada", noted, new NotedSum(6, null), id))
        .isInstanceOfAny(UnverifiedRetryException.class, RequestIdReusedException.class);
  }

  private static Codec<Long> scaledBy(long factor) {
    return new Codec<>() {
      @Override
      public byte[] encode(Long value) {
        return Codecs.int64().encode(value * factor);
      }

      @Override
      public Long decode(byte[] bytes) {
        return Codecs.int64().decode(bytes) / factor;
      }

      @Override
      public String kind() {
        return "scaled";
      }
    };
  }

  private static List<Command<Long, Long, ?>> withEachResult(int version) {
    return List.of(
        pay(version, Codecs.string(), "sword#17"),
        pay(version, Codecs.int64(), 70L),
        pay(version, Codecs.none(), null),
        pay(version, Codecs.json(Item.class), new Item("shield")),
        pay(version, Codecs.json(Sum.class), new Sum(5)),
        pay(version, Codecs.json(Long.class), 5L),
        pay(version, Codecs.json(String.class), "five"),
        pay(version, scaledBy(version), 70L));
  }

  @Test
  void aFirstResultIsNeverReadByAnotherCodec() {
    List<Command<Long, Long, ?>> old = withEachResult(1);
    List<Command<Long, Long, ?>> changed = withEachResult(2);
    for (int i = 0; i < old.size(); i++) {
      String key = "k" + i;
      a.banks().put(key, 100L);
      Object first = a.banks().apply(key, old.get(i), 30L, order);
      assertThat(b.banks().apply(key, old.get(i), 30L, order)).isEqualTo(first);

      for (int j = 0; j < changed.size(); j++) {
        Command<Long, Long, ?> retried = changed.get(j);
        if (i == j && j < changed.size() - 1) {
          assertThat(b.banks().apply(key, retried, 30L, order)).isEqualTo(first);
        } else {
          assertThatThrownBy(() -> b.banks().apply(key, retried, 30L, order), "%s as %s", i, j)
              .isInstanceOf(AlreadyAppliedException.class);
        }
      }
      assertThat(a.banks().get(key)).isEqualTo(70);
    }
  }

  @Test
  void norUnderTheIdOfACallThatHadNone() {
    RequestId id = unanswered(pay(1, Codecs.string(), "sword#17"), 30L).requestId();

    assertThatThrownBy(() -> a.banks().apply("ada", pay(2, Codecs.int64(), 70L), 30L, id))
        .isInstanceOf(AlreadyAppliedException.class);
    assertThat(a.banks().apply("ada", pay(2, Codecs.string(), ""), 30L, id)).isEqualTo("sword#17");
  }

  @Test
  void aFirstRefusalNeedsNoCodec() {
    a.banks().put("poor", 1L);
    for (Command<Long, Long, ?> pay :
        List.of(pay(1, Codecs.string(), ""), pay(2, Codecs.int64(), 0L))) {
      assertThatThrownBy(() -> a.banks().apply("poor", pay, 30L, order))
          .isInstanceOf(RefusedException.class);
      a.banks().put("poor", 100L);
    }
  }

  @Test
  void aFirstCallWhoseAnswerIsLostAndWhoseKeyIsErasedEndsAsUnknown() {
    CompletableFuture<Long> first;
    try (var unused = cluster.loseRepliesTo(b.leasehold())) {
      first = b.banks().withTimeout(Duration.ofMinutes(1)).async().apply("ada", ADD, 10L, order);
      while (a.banks().get("ada") == 100) {
        Thread.onSpinWait();
      }
      a.banks().erase("ada");
    }

    assertThat(catchThrowableOfType(CompletionException.class, first::join).getCause())
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class,
            unknown ->
                assertThatThrownBy(() -> EveryChangeTest.retryUntilKnown(unknown))
                    .isInstanceOf(UnverifiedRetryException.class));
  }
}
