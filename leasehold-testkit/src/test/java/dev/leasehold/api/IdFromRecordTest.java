package dev.leasehold.api;

import static dev.leasehold.api.Game.ADD;
import static dev.leasehold.api.Game.PAY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.History;
import dev.leasehold.Leasehold;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.RequestOutcome;
import dev.leasehold.Table;
import dev.leasehold.UnverifiedRetryException;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.testkit.Fault;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The library's id from one key's record names a new request on another key. Either key of a
 * transfer may be the one that has its receipt, so each case is tried both ways round.
 */
@Tag("long")
class IdFromRecordTest extends ClusterTest {
  /** Where the transfer's receipt is when its id is used again. */
  enum Kept {
    BY_THE_OWNER,
    IN_THE_STORED_ROW,
    IN_THE_ARCHIVE
  }

  @BeforeEach
  void openAccounts() {
    a.banks().history().keepFor(Duration.ofDays(1));
    a.banks().put("ada", 100L);
    a.banks().put("bo", 0L);
    a.banks().prefer("ada");
    a.banks().prefer("bo");
  }

  @ParameterizedTest
  @CsvSource({
    "ada, bo, BY_THE_OWNER",
    "bo, ada, BY_THE_OWNER",
    "ada, bo, IN_THE_STORED_ROW",
    "bo, ada, IN_THE_STORED_ROW",
    "ada, bo, IN_THE_ARCHIVE",
    "bo, ada, IN_THE_ARCHIVE"
  })
  void itRunsOnceOnAPartner(String recorded, String partner, Kept kept) {
    payWithoutAnswer();
    RequestId id = newestIdOf(recorded);
    leave(kept);
    assertThat(b.leasehold().outcomeOf(id, b.banks().key(partner)))
        .isEqualTo(RequestOutcome.UNKNOWN);

    assertThat(b.banks().apply(partner, ADD, 5L, id)).isEqualTo(55);
    assertThat(a.banks().apply(partner, ADD, 5L, id)).isEqualTo(55);
    a.banks().release(partner);
    assertThat(b.banks().apply(partner, ADD, 5L, id)).isEqualTo(55);

    assertThatThrownBy(() -> b.banks().apply(partner, ADD, 6L, id))
        .isInstanceOf(RequestIdReusedException.class);
    assertThat(b.leasehold().outcomeOf(id, b.banks().key(partner)))
        .isEqualTo(RequestOutcome.APPLIED);
    assertThat(a.banks().get(partner)).isEqualTo(55);
  }

  @ParameterizedTest
  @CsvSource({"ada, bo", "bo, ada"})
  void itRunsNoSecondTimeOnceTheTransferIsSettled(String recorded, String partner) {
    Leasehold shop = joinKnowingTheOwner().leasehold();
    Table<Long> banks = Game.of(shop).banks();
    CompletableFuture<Void> transfer;
    RequestId id;
    try (Fault unused = cluster.loseRepliesTo(shop)) {
      transfer =
          shop.withTimeout(Duration.ofMinutes(1))
              .transactAsync(PAY, banks.key("ada"), banks.key("bo"), 50L);
      await(() -> a.banks().get("bo") == 50);
      id = newestIdOf(recorded);
      assertThat(a.banks().update(partner, "add 5", gold -> gold + 5, id)).isEqualTo(55);
    }
    transfer.join();
    banks.apply(partner, ADD, 1L);

    assertThat(a.banks().update(partner, "add 5", gold -> gold + 5, id)).isEqualTo(55);
    assertThat(a.banks().get(partner)).isEqualTo(56);
  }

  @ParameterizedTest
  @CsvSource({
    "ada, bo, BY_THE_OWNER",
    "bo, ada, BY_THE_OWNER",
    "ada, bo, IN_THE_STORED_ROW",
    "bo, ada, IN_THE_STORED_ROW",
    "ada, bo, IN_THE_ARCHIVE",
    "bo, ada, IN_THE_ARCHIVE"
  })
  void theTransfersOwnRetryStillHearsItsOutcome(String recorded, String partner, Kept kept) {
    RequestId unknown = payWithoutAnswer("bo", "ada");
    RequestId id = newestIdOf(recorded);
    assertThatThrownBy(() -> a.banks().apply(partner, ADD, -999L, id))
        .isInstanceOf(RefusedException.class);
    leave(kept);

    Table<Long> banks = b.banks();
    assertThat(b.leasehold().outcomeOf(unknown, banks.key("bo"), banks.key("ada")))
        .isEqualTo(RequestOutcome.APPLIED);
    assertThat(b.leasehold().outcomeOf(unknown, banks.key("ada"), banks.key("bo")))
        .isEqualTo(RequestOutcome.APPLIED);
    b.leasehold().transact(PAY, banks.key("bo"), banks.key("ada"), -50L, unknown);
    assertThat(banks.get("bo")).isEqualTo(50);
  }

  @Test
  void itRunsOnThePartnerOfATransferThatOnlyItsRetryApplied() {
    RequestId unknown = new RequestId("", 99, 1, System.currentTimeMillis());
    Table<Long> banks = b.banks();
    b.leasehold().transact(PAY, banks.key("ada"), banks.key("bo"), 50L, unknown);
    RequestId id = newestIdOf("ada");

    for (Game game : List.of(b, a)) {
      assertThat(game.banks().apply("bo", ADD, 5L, id)).isEqualTo(55);
      game.leasehold().transact(PAY, game.banks().key("ada"), game.banks().key("bo"), 50L, unknown);
      assertThatThrownBy(() -> banks.apply("bo", ADD, 5L, unknown))
          .isInstanceOf(RequestIdReusedException.class);
      a.banks().release("bo");
    }
    assertThat(banks.get("bo")).isEqualTo(55);
  }

  @Test
  void aCodecsPassingFailureDoesNotUseItUp() {
    AtomicBoolean away = new AtomicBoolean(true);
    Table<Long> taxes =
        a.leasehold()
            .table(
                "tax",
                new Codec<Long>() {
                  @Override
                  public byte[] encode(Long gold) {
                    if (away.get()) {
                      throw new IllegalStateException("the key service is away");
                    }
                    return Codecs.int64().encode(gold);
                  }

                  @Override
                  public Long decode(byte[] bytes) {
                    return Codecs.int64().decode(bytes);
                  }

                  @Override
                  public String kind() {
                    return "own";
                  }
                });
    RequestId id = newestIdOf("ada");
    assertThatThrownBy(() -> taxes.apply("north", ADD, 10L, id))
        .isInstanceOf(UpdateFailedException.class);
    away.set(false);

    assertThat(taxes.apply("north", ADD, 10L, id)).isEqualTo(10);
  }

  @Test
  void afterAnErasureAnotherPutUnderItIsNoSuccess() {
    RequestId id = newestIdOf("ada");
    a.banks().put("guild", 1L, id);
    a.banks().erase("guild");

    assertThatThrownBy(() -> a.banks().put("guild", 2L, id))
        .isInstanceOf(UnverifiedRetryException.class);
  }

  @Test
  void anUnknownOutcomeGivesItBackAsItWas() {
    RequestId id = newestIdOf("ada");
    Game shop = joinKnowingTheOwner();
    Table<Long> hurried = shop.banks().withTimeout(Duration.ofSeconds(1));
    try (Fault unused = cluster.loseRepliesTo(shop.leasehold())) {
      OutcomeUnknownException unknown =
          catchThrowableOfType(OutcomeUnknownException.class, () -> hurried.put("bo", 5L, id));
      assertThat(unknown.requestId()).hasToString(id.toString());
    }
  }

  private RequestId payWithoutAnswer() {
    return payWithoutAnswer("ada", "bo");
  }

  /** Leaves each account with 50, and the receipt unsettled. */
  private RequestId payWithoutAnswer(String first, String second) {
    Game shop = joinKnowingTheOwner();
    long amount = first.equals("ada") ? 50 : -50;
    try (Fault unused = cluster.loseRepliesTo(shop.leasehold())) {
      OutcomeUnknownException unknown =
          catchThrowableOfType(
              OutcomeUnknownException.class,
              () ->
                  shop.leasehold()
                      .withTimeout(Duration.ofSeconds(1))
                      .transact(PAY, shop.banks().key(first), shop.banks().key(second), amount));
      await(() -> a.banks().get("bo") == 50);
      return unknown.requestId();
    }
  }

  private void leave(Kept kept) {
    if (kept == Kept.IN_THE_ARCHIVE) {
      crowdRows();
    }
    if (kept != Kept.BY_THE_OWNER) {
      a.banks().release("ada");
      a.banks().release("bo");
    }
  }

  /** A row with over eight receipts archives those that are two seconds old. */
  private void crowdRows() {
    long fromMillis = System.currentTimeMillis() + 2100;
    await(() -> System.currentTimeMillis() > fromMillis);
    Game crowd = joinKnowingTheOwner();
    try (Fault unused = cluster.loseRepliesTo(crowd.leasehold())) {
      for (String key : List.of("ada", "bo")) {
        int before = writesOf(key).size();
        for (int i = 0; i < 10; i++) {
          var unusedAnswer = crowd.banks().async().apply(key, ADD, 0L);
        }
        await(() -> writesOf(key).size() == before + 10);
      }
    }
  }

  private Game joinKnowingTheOwner() {
    Game game = Game.join(cluster);
    game.banks().apply("ada", ADD, 0L);
    game.banks().apply("bo", ADD, 0L);
    return game;
  }

  private List<History.Entry<Long>> writesOf(String key) {
    return a.banks().history().list(key, null, 100).entries();
  }

  private static void await(BooleanSupplier condition) {
    long limitNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).isLessThan(limitNanos);
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
  }

  private RequestId newestIdOf(String key) {
    return writesOf(key).get(0).request().orElseThrow();
  }
}
