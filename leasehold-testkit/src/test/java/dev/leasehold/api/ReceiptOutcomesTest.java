package dev.leasehold.api;

import static dev.leasehold.api.Game.ADD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.History;
import dev.leasehold.Limits;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.RequestOutcome;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.store.Receipt;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A receipt tells what its own request did, and answers for no other. */
class ReceiptOutcomesTest extends ClusterTest {
  private static final Duration DAY = Duration.ofDays(1);

  private static final Command<byte[], byte[], byte[]> ECHO =
      new Command<>("echo", 1, Codecs.bytes(), Codecs.bytes(), (blob, bytes) -> bytes);

  private static final Command<Long, Void, Void> PROMISE =
      new Command<>(
          "promise",
          1,
          Codecs.none(),
          Codecs.none(),
          (bank, unused) -> {
            bank.schedule("payout", bank.now().plus(DAY), ADD, 5L);
            return null;
          });

  @Test
  void anOldIdDoesNotGetTheOutcomeOfALaterRequestUnderItsName() {
    RequestId old = RequestId.of("order", Instant.now().minus(Duration.ofHours(25)));
    a.banks().prefer("k");
    a.banks().apply("k", ADD, 5L, RequestId.of("order", Instant.now()));
    // The first owner has the later receipt in its heap, and the second finds it in the store.
    for (Game game : List.of(a, b)) {
      game.banks().prefer("k");
      assertThatThrownBy(() -> game.banks().apply("k", ADD, 5L, old))
          .isInstanceOfSatisfying(
              OutcomeUnknownException.class, e -> assertThat(e.isTooOld()).isTrue());
      assertThat(game.leasehold().outcomeOf(old, game.banks().key("k")))
          .isEqualTo(RequestOutcome.UNKNOWN);
    }
    assertThat(a.banks().get("k")).isEqualTo(5);
  }

  @Test
  void anEarlierTimeWithinTheRetentionIsStillAReuse() {
    a.banks().prefer("k");
    for (int i = 0; i < 20; i++) {
      var first = a.banks().async().apply("k", ADD, 1L, RequestId.of(i, Instant.now()));
      RequestId earlier = RequestId.of(i, Instant.now().minusSeconds(20));
      assertThatThrownBy(() -> a.banks().apply("k", ADD, 1L, earlier))
          .isInstanceOf(RequestIdReusedException.class);
      assertThat(first.join()).isEqualTo(i + 1);
    }
  }

  @Test
  void aResultThatLooksLikeAFailedSwapsIsAppliedAndRecorded() {
    byte[] upload = Receipt.mismatch();
    Game owner = Game.of(cluster.member(builder -> builder.register(ECHO)));
    owner.blobs().history().keepFor(DAY);
    owner.blobs().changes().keepFor(DAY);
    for (Game at : List.of(owner, a, b)) {
      at.blobs().prefer("k");
      RequestId update = RequestId.of("update " + at.hashCode(), Instant.now());
      RequestId command = RequestId.of("command " + at.hashCode(), Instant.now());
      RequestId swap = RequestId.of("swap " + at.hashCode(), Instant.now());
      for (Game caller : List.of(a, b)) {
        assertThat(caller.blobs().update("k", "replace", old -> upload, update)).isEqualTo(upload);
        assertThat(caller.blobs().apply("k", ECHO, upload, command)).isEqualTo(upload);
        assertThat(caller.blobs().putIfAbsent("k", upload, swap)).isFalse();
      }
      assertThat(List.of(update, command, swap))
          .map(id -> a.leasehold().outcomeOf(id, a.blobs().key("k")))
          .containsExactly(RequestOutcome.APPLIED, RequestOutcome.APPLIED, RequestOutcome.REFUSED);
    }
    List<History.Kind> changes = new ArrayList<>();
    a.blobs().changes().forEach(change -> changes.add(change.kind()));
    assertThat(changes).hasSize(6);
    assertThat(a.blobs().history().list("k", null, 10).entries()).hasSize(6);
  }

  @Test
  void aLongReasonReachesTheCallerAndItsRetryWhole() {
    String reason = "x".repeat(1999) + "🗡".repeat(50_000);
    RequestId id = RequestId.of("order", Instant.now());
    for (Game game : List.of(a, b)) {
      game.banks().prefer("k");
      assertThatThrownBy(() -> b.banks().update("k", "replace", refusing(reason), id))
          .isInstanceOf(RefusedException.class)
          .matches(e -> e.getMessage().equals(reason), "has the whole reason");
    }
  }

  @Test
  void aReasonThatIsLargerThanAResultFailsItsWrite() {
    String reason = "x".repeat(Limits.MAX_VALUE_BYTES + 1);
    assertThatThrownBy(() -> a.banks().update("k", refusing(reason)))
        .isInstanceOf(UpdateFailedException.class)
        .hasMessageContaining("A refusal may hold at most");
  }

  private static UnaryOperator<Long> refusing(String reason) {
    return gold -> {
      throw new RefusedException(reason);
    };
  }

  @Test
  void aCancelWhoseAnswerWasLostIsAppliedOnce() {
    a.banks().history().keepFor(DAY);
    a.banks().prefer("k");
    b.banks().apply("k", PROMISE, null);
    RequestId id;
    try (var unused = cluster.loseRepliesTo(b.leasehold())) {
      id =
          catchThrowableOfType(
                  OutcomeUnknownException.class,
                  () -> b.leasehold().timers().cancel("bank", "k", "payout"))
              .requestId();
    }
    assertThat(a.leasehold().timers().of("bank", "k", null, 10).items()).isEmpty();
    assertThat(a.leasehold().outcomeOf(id, a.banks().key("k"))).isEqualTo(RequestOutcome.APPLIED);
    assertThat(a.banks().history().list("k", null, 10).entries()).hasSize(2);

    a.banks().apply("k", PROMISE, null);
    a.leasehold().timers().cancel("bank", "k", "payout", id);
    assertThat(a.leasehold().timers().of("bank", "k", null, 10).items()).hasSize(1);
  }
}
