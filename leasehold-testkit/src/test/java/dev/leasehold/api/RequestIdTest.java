package dev.leasehold.api;

import static dev.leasehold.api.Game.ADD;
import static dev.leasehold.api.Game.PAY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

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
import dev.leasehold.Transfer;
import dev.leasehold.UpdateFailedException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class RequestIdTest extends ClusterTest {
  private final RequestId order = RequestId.of("order-17", Instant.now());

  @Test
  void aRetryGetsTheFirstResultAfterAMoveAndADelete() {
    assertThat(a.banks().apply("k", ADD, 5L, order)).isEqualTo(5);
    a.banks().delete("k");
    a.leasehold().close();
    assertThat(b.banks().apply("k", ADD, 5L, order)).isEqualTo(5);
    assertThat(b.banks().get("k")).isNull();
  }

  @Test
  void aRefusalIsFinal() {
    assertThatThrownBy(() -> a.banks().apply("k", ADD, -5L, order))
        .isInstanceOf(RefusedException.class);
    a.banks().put("k", 100L);
    assertThatThrownBy(() -> b.banks().apply("k", ADD, -5L, order))
        .isInstanceOf(RefusedException.class)
        .hasMessage("no gold");
    assertThat(a.banks().get("k")).isEqualTo(100);
  }

  @Test
  void updatesAndTransfersApplyOnce() {
    RequestId payment = RequestId.of(18, Instant.now().minusSeconds(3600));
    for (Game game : List.of(a, b, a)) {
      assertThat(game.banks().update("k", "change", n -> n == null ? 10 : n + 10, order))
          .isEqualTo(10);
      game.leasehold().transact(PAY, game.banks().key("k"), game.banks().key("other"), 3L, payment);
    }
    assertThat(b.banks().getAll(List.of("k", "other")))
        .containsExactly(Map.entry("k", 7L), Map.entry("other", 3L));
  }

  @Test
  void anIdThatIsReusedWithOtherArgumentsIsAnError() {
    a.banks().apply("k", ADD, 5L, order);
    assertThatThrownBy(() -> b.banks().apply("k", ADD, 6L, order))
        .isInstanceOfSatisfying(
            RequestIdReusedException.class,
            e -> assertThat(e.firstOutcome()).isEqualTo(RequestOutcome.APPLIED))
        .hasMessageContaining("other arguments");
    assertThat(a.banks().get("k")).isEqualTo(5);
    assertThat(a.banks().apply("another key", ADD, 6L, order)).isEqualTo(6);
  }

  @Test
  void aRetryWhoseTimeWasRoundedGetsTheFirstOutcome() {
    Instant second = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    RequestId placed = RequestId.of(17, second.plusNanos(673_999_902));
    for (long millis : new long[] {674, 670, 700, 600, 0, 1000}) {
      RequestId stored = RequestId.of(17, second.plusMillis(millis));
      for (List<RequestId> tries : List.of(List.of(placed, stored), List.of(stored, placed))) {
        String key = tries.toString();
        assertThat(a.banks().apply(key, ADD, 5L, tries.get(0))).isEqualTo(5);
        assertThat(a.banks().apply(key, ADD, 5L, tries.get(1))).isEqualTo(5);
        b.banks().prefer(key);
        assertThat(b.banks().apply(key, ADD, 5L, tries.get(1))).isEqualTo(5);
        assertThat(b.leasehold().outcomeOf(tries.get(1), b.banks().key(key)))
            .isEqualTo(RequestOutcome.APPLIED);
        assertThat(b.banks().get(key)).isEqualTo(5);
      }
    }
  }

  @Test
  void aNameRunsOnceOnAnyOfItsKeysWhateverTheTime() {
    Instant placed =
        Instant.now().truncatedTo(ChronoUnit.SECONDS).minusSeconds(600).plusMillis(123);
    a.banks().put("k", 10L);
    a.leasehold()
        .transact(PAY, a.banks().key("k"), a.banks().key("other"), 3L, RequestId.of(17, placed));
    a.banks().delete("other");
    a.leasehold().close();
    for (Instant time : List.of(placed.plusMillis(2), placed.minusSeconds(3600), Instant.now())) {
      RequestId again = RequestId.of(17, time);
      List<ThrowingCallable> retries =
          List.of(
              () ->
                  b.leasehold()
                      .transact(PAY, b.banks().key("k"), b.banks().key("other"), 3L, again),
              () ->
                  b.leasehold()
                      .transact(PAY, b.banks().key("new"), b.banks().key("other"), 0L, again),
              () -> b.banks().update("other", "change", n -> 1L, again));
      for (ThrowingCallable retry : retries) {
        assertThatThrownBy(retry)
            .isInstanceOfSatisfying(
                RequestIdReusedException.class,
                e -> assertThat(e.firstOutcome()).isEqualTo(RequestOutcome.APPLIED));
      }
      assertThat(b.leasehold().outcomeOf(again, b.banks().key("k")))
          .isEqualTo(RequestOutcome.APPLIED);
    }
    assertThat(b.banks().getAll(List.of("k", "other"))).containsExactly(Map.entry("k", 7L));
  }

  @Test
  void aValueThatDoesNotDecodeUsesUpNoId() {
    Table<byte[]> raw = cluster.member().table("bank", Codecs.raw());
    for (Game game : List.of(a, b)) {
      Table<Long> banks = game.banks();
      List<Consumer<RequestId>> orders =
          List.of(
              id -> banks.apply("k", ADD, 5L, id),
              id -> banks.update("k", "change", gold -> gold + 5, id),
              id -> game.leasehold().transact(PAY, banks.key("mint"), banks.key("k"), 5L, id));
      for (Consumer<RequestId> buy : orders) {
        RequestId id = RequestId.of(UUID.randomUUID().toString(), Instant.now());
        banks.put("mint", 5L);
        raw.put("k", "broken".getBytes(UTF_8));
        a.banks().prefer("k");
        assertThatThrownBy(() -> buy.accept(id))
            .isInstanceOf(UpdateFailedException.class)
            .hasCauseInstanceOf(CodecException.class);
        assertThat(game.leasehold().outcomeOf(id, banks.key("k")))
            .isEqualTo(RequestOutcome.NOT_SO_FAR);

        banks.put("k", 1L);
        buy.accept(id);
        buy.accept(id);
        assertThat(banks.get("k")).isEqualTo(6);

        raw.put("k", "broken again".getBytes(UTF_8));
        assertThatCode(() -> buy.accept(id)).doesNotThrowAnyException();
      }
    }
  }

  @Test
  void aFailureThatLeavesNoReceiptIsUnknownWhileAnotherCopyMayRun() throws InterruptedException {
    CountDownLatch tried = new CountDownLatch(1);
    Command<Long, Void, Void> inDoubt =
        new Command<>(
            "in doubt",
            1,
            Codecs.none(),
            Codecs.none(),
            (bank, unused) -> {
              tried.countDown();
              throw new CodecException("only a newer build can keep this", null);
            });
    Game owner = Game.of(cluster.member(builder -> builder.register(inDoubt)));
    Game caller = Game.of(cluster.member(builder -> builder.timeout(Duration.ofSeconds(30))));
    owner.banks().put("k", 0L);
    owner.banks().prefer("k");
    assertThat(caller.banks().apply("k", ADD, 0L)).isZero();
    CompletableFuture<Void> call;
    try (var unused = cluster.loseRepliesTo(caller.leasehold())) {
      call = caller.banks().async().apply("k", inDoubt, null, order);
      tried.await();
      cluster.kill(owner.leasehold());
    }
    assertThatThrownBy(call::join)
        .hasCauseInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("only a newer build");
  }

  @Test
  void aLookUpVoidsNoUpdateThatWasComputedWithIt() {
    a.banks().put("k", 0L);
    a.banks().prefer("k");
    AtomicInteger runs = new AtomicInteger();
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      RequestId old = RequestId.of(i, Instant.now().minusSeconds(3600));
      writes.add(
          b.banks()
              .async()
              .update("k", "change", n -> n + Math.min(1, runs.incrementAndGet()), old));
    }
    CompletableFuture<Void> all = CompletableFuture.allOf(writes.toArray(CompletableFuture[]::new));
    long others = 0;
    for (; !all.isDone(); others++) {
      a.banks().apply("k", ADD, 1L);
    }
    all.join();
    assertThat(a.banks().get("k")).isEqualTo(200 + others);
    // A reservation may run out on a slow machine. Voided chains take well over 1,000 runs.
    assertThat(runs.get()).isLessThan(1000);
  }

  @Test
  void anIdPastTheRetentionDoesNotRun() {
    RequestId old = RequestId.of("order-1", Instant.now().minus(Duration.ofHours(25)));
    assertThatThrownBy(() -> a.banks().apply("k", ADD, 5L, old))
        .isInstanceOf(OutcomeUnknownException.class);
    assertThat(a.banks().get("k")).isNull();
  }

  @Test
  void anUnknownOutcomeIsSettledByARetryThroughAnotherMember() {
    a.banks().put("k", 0L);
    assertThat(b.banks().get("k")).isZero();
    OutcomeUnknownException unknown;
    try (var unused = cluster.loseRepliesTo(b.leasehold())) {
      unknown =
          catchThrowableOfType(OutcomeUnknownException.class, () -> b.banks().apply("k", ADD, 5L));
    }
    assertThat(a.banks().apply("k", ADD, 5L, unknown.requestId())).isEqualTo(5);
    assertThat(a.banks().get("k")).isEqualTo(5);
  }

  @Test
  void aWriteThatNeedsALookUpGetsItsTurnOnAKeyThatIsAlwaysLent() {
    a.banks().put("north", 0L);
    a.banks().prefer("north");
    AtomicBoolean lending = new AtomicBoolean(true);
    // Nobody has registered it, so each run borrows the bank.
    Transfer<Long, Long, Void, Void> inspect =
        new Transfer<>("inspect", 1, Codecs.none(), Codecs.none(), (first, second, unused) -> null);
    List<CompletableFuture<Void>> borrowers =
        IntStream.range(0, 8)
            .mapToObj(
                i ->
                    CompletableFuture.runAsync(
                        () -> {
                          while (lending.get()) {
                            b.leasehold()
                                .transact(
                                    inspect,
                                    b.banks().key("player" + i),
                                    b.banks().key("north"),
                                    null);
                          }
                        },
                        task -> new Thread(task).start()))
            .toList();
    try {
      for (int i = 1; i <= 200; i++) {
        assertThat(
                a.banks()
                    .apply("north", ADD, 1L, RequestId.of(i, Instant.now().minusSeconds(3600))))
            .isEqualTo(i);
      }
    } finally {
      lending.set(false);
    }
    borrowers.forEach(CompletableFuture::join);
  }

  @Test
  void anIdSurvivesAsText() {
    for (RequestId id :
        List.of(order, RequestId.of("a@b/c", Instant.EPOCH), new RequestId("", 3, 4, 5))) {
      assertThat(RequestId.parse(id.toString())).isEqualTo(id);
    }
    assertThatThrownBy(() -> RequestId.parse("order-17"))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aCodecThatCannotEncodeForAMomentUsesUpNoId() {
    AtomicBoolean broken = new AtomicBoolean();
    Codec<String[]> sealed =
        new Codec<>() {
          @Override
          public byte[] encode(String[] value) {
            if (broken.get()) {
              throw new IllegalStateException("the cipher's key is not loaded");
            }
            return Codecs.string().encode(value[0]);
          }

          @Override
          public String[] decode(byte[] bytes) {
            return new String[] {Codecs.string().decode(bytes)};
          }

          @Override
          public String kind() {
            return "own";
          }
        };
    Table<String[]> bags = a.leasehold().table("sealed", sealed);
    bags.put("old", new String[] {"axe"});

    for (String key : List.of("new", "old")) {
      broken.set(true);
      assertThatThrownBy(() -> bags.update(key, "change", bag -> new String[] {"sword"}, order))
          .hasMessageContaining("is not loaded");
      broken.set(false);
      assertThat(bags.update(key, "change", bag -> new String[] {"sword"}, order))
          .containsExactly("sword");
    }
  }
}
