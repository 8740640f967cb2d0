package dev.leasehold.api;

import static dev.leasehold.api.Game.ADD;
import static dev.leasehold.api.Game.PAY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.Cell;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.RequestOutcome;
import dev.leasehold.Table;
import dev.leasehold.TableKey;
import dev.leasehold.Transaction;
import dev.leasehold.Transfer;
import dev.leasehold.UpdateFailedException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What a caller is told must be what happened. */
class OutcomesTest extends ClusterTest {
  private static RequestId id(String name) {
    return RequestId.of(name, Instant.now());
  }

  @Test
  void outcomeOfTellsEachEndWithoutRunningTheRequest() {
    RequestId applied = id("applied");
    RequestId refused = id("refused");
    RequestId failed = id("failed");
    RequestId unsent = id("unsent");
    a.banks().apply("k", ADD, 5L, applied);
    assertThatThrownBy(() -> a.banks().apply("k", ADD, -9L, refused))
        .isInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> a.banks().update("k", "divide", n -> n / (n - 5), failed))
        .isInstanceOf(UpdateFailedException.class);

    TableKey<Long> key = b.banks().key("k");
    assertThat(b.leasehold().outcomeOf(applied, key)).isEqualTo(RequestOutcome.APPLIED);
    assertThat(b.leasehold().outcomeOf(refused, key)).isEqualTo(RequestOutcome.REFUSED);
    assertThat(b.leasehold().outcomeOfAsync(failed, key).join()).isEqualTo(RequestOutcome.FAILED);
    assertThat(b.leasehold().outcomeOf(unsent, key)).isEqualTo(RequestOutcome.NOT_SO_FAR);
    RequestId old = RequestId.of("old", Instant.now().minus(Duration.ofHours(25)));
    assertThat(b.leasehold().outcomeOf(old, key)).isEqualTo(RequestOutcome.UNKNOWN);
    assertThat(b.banks().apply("k", ADD, 1L, unsent)).isEqualTo(6);
  }

  @Test
  void outcomeOfSettlesAnUnknownTransfer() {
    a.banks().prefer("from");
    a.banks().prefer("to");
    a.banks().put("from", 10L);
    a.banks().put("to", 0L);
    assertThat(b.banks().getAll(List.of("from", "to"))).hasSize(2);
    TableKey<Long> from = b.banks().key("from");
    TableKey<Long> to = b.banks().key("to");
    OutcomeUnknownException unknown;
    try (var unused = cluster.loseRepliesTo(b.leasehold())) {
      unknown =
          catchThrowableOfType(
              OutcomeUnknownException.class, () -> b.leasehold().transact(PAY, from, to, 3L));
    }
    assertThat(b.leasehold().outcomeOf(unknown.requestId(), from, to))
        .isEqualTo(RequestOutcome.APPLIED);
    assertThat(b.banks().get("to")).isEqualTo(3);
  }

  @Test
  void aReusedIdTellsThatTheFirstRequestWasRefused() {
    RequestId order = id("order");
    assertThatThrownBy(() -> a.banks().apply("k", ADD, -1L, order))
        .isInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> b.banks().put("k", 1L, order))
        .isInstanceOfSatisfying(
            RequestIdReusedException.class,
            e -> assertThat(e.firstOutcome()).isEqualTo(RequestOutcome.REFUSED));
    assertThat(a.banks().get("k")).isNull();
  }

  @Test
  void aResultThatTheCallerCannotDecodeIsReportedAsApplied() {
    Codec<Long> unreadable =
        new Codec<>() {
          @Override
          public byte[] encode(Long value) {
            return new byte[0];
          }

          @Override
          public Long decode(byte[] bytes) {
            throw new CodecException("another build's result", null);
          }
        };
    a.banks().put("k", 0L);
    Command<Long, Long, Long> add = new Command<>("add", 1, Codecs.int64(), unreadable, ADD.body());
    Table<Long> banks = Game.of(cluster.member(builder -> builder.register(add))).banks();
    assertThatThrownBy(() -> banks.apply("k", add, 1L))
        .isInstanceOf(AlreadyAppliedException.class)
        .hasCauseInstanceOf(CodecException.class);
    assertThatThrownBy(banks.async().apply("k", add, 1L)::join)
        .hasCauseInstanceOf(AlreadyAppliedException.class);
    assertThat(a.banks().get("k")).isEqualTo(2);
  }

  @Test
  void theProcedureThatIsPassedRunsWhateverElseHasItsName() {
    Transfer<Long, Long, Long, Void> transfer =
        new Transfer<>("add", 1, Codecs.int64(), Codecs.none(), PAY.body());
    Transaction<Long, Long> transaction =
        new Transaction<>(
            "add", 1, Codecs.int64(), Codecs.int64(), (cells, n) -> multiply(cells.at(0), n));
    Command<Long, Long, Long> command =
        new Command<>("pay", 1, Codecs.int64(), Codecs.int64(), OutcomesTest::multiply);
    // The first has registered the namesakes itself; the other meets them only at the owner.
    for (Game game : List.of(a, Game.of(cluster.member()))) {
      a.banks().prefer("x");
      a.banks().put("x", 10L);
      a.banks().put("y", 0L);
      TableKey<Long> x = game.banks().key("x");
      game.leasehold().transact(transfer, x, game.banks().key("y"), 3L);
      assertThat(game.leasehold().transact(transaction, List.of(x), 2L)).isEqualTo(14);
      assertThat(game.banks().apply("x", command, 2L)).isEqualTo(28);
      assertThat(game.banks().get("y")).isEqualTo(3);
    }
    Command<Long, Long, Long> otherBody =
        new Command<>("add", 1, Codecs.int64(), Codecs.int64(), OutcomesTest::multiply);
    assertThat(a.banks().apply("x", otherBody, 2L)).isEqualTo(56);
  }

  private static long multiply(Cell<Long> cell, long factor) {
    cell.set(cell.get() * factor);
    return cell.get();
  }

  @Test
  void waitingInsideAnUpdateFailsWhereverTheKeyIs() {
    a.banks().put("here", 1L);
    b.banks().put("there", 1L);
    a.blobs().put("large", new byte[200 << 10]);
    for (String key : List.of("here", "there")) {
      List<Consumer<Table<Long>>> waits =
          List.of(
              banks -> banks.get(key),
              banks -> banks.getAll(List.of(key)),
              banks -> banks.async().get(key).join(),
              banks -> banks.async().getAll(List.of(key)).thenApply(found -> found).join(),
              banks -> banks.put(key, 2L));
      for (Consumer<Table<Long>> wait : waits) {
        for (Game through : List.of(a, b)) {
          for (String updated : List.of("small", "large")) {
            assertThatThrownBy(
                    () ->
                        a.blobs()
                            .update(
                                updated,
                                old -> {
                                  wait.accept(through.banks());
                                  return old;
                                }))
                .isInstanceOf(UpdateFailedException.class)
                .hasCauseInstanceOf(IllegalStateException.class);
          }
        }
      }
    }
  }

  @Test
  void aFutureThatAnUpdateStartedCanBeAwaitedAfterIt() {
    b.banks().put("there", 1L);
    AtomicReference<CompletableFuture<Long>> started = new AtomicReference<>();
    a.banks()
        .update(
            "k",
            old -> {
              started.set(a.banks().async().get("there"));
              return 1L;
            });
    assertThat(started.get().join()).isOne();
  }
}
