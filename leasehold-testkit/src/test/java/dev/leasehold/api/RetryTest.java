package dev.leasehold.api;

import static dev.leasehold.api.Game.ADD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Limits;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.RequestOutcome;
import dev.leasehold.Table;
import dev.leasehold.UnverifiedRetryException;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.testkit.Fault;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** What a retry is told, when its arguments are encoded otherwise or its result is not kept. */
class RetryTest extends ClusterTest {
  private static byte[] count(byte[] value) {
    value[0]++;
    return value;
  }

  private final RequestId order = RequestId.of("order", Instant.now());

  record Basket(Map<String, Integer> counts, Set<String> coupons) {
    static Basket of(String... items) {
      Map<String, Integer> counts = new LinkedHashMap<>();
      List.of(items).forEach(item -> counts.put(item, item.length()));
      return new Basket(counts, new LinkedHashSet<>(List.of(items)));
    }
  }

  @Test
  void equalArgumentsInAnotherOrderAreTheSameRequest() {
    Command<Long, Basket, Long> buy =
        new Command<>(
            "buy",
            1,
            Codecs.json(Basket.class),
            Codecs.int64(),
            (gold, basket) -> ADD.body().run(gold, 1L));
    assertThat(a.banks().apply("k", buy, Basket.of("sword", "bow", "axe"), order)).isOne();
    assertThat(b.banks().apply("k", buy, Basket.of("bow", "axe", "sword"), order)).isOne();
    assertThat(b.banks().apply("k", buy, Basket.of("axe", "bow", "sword"), order)).isOne();
    assertThatThrownBy(() -> b.banks().apply("k", buy, Basket.of("bow", "axe"), order))
        .isInstanceOf(RequestIdReusedException.class);
    assertThat(a.banks().get("k")).isOne();
  }

  @Test
  void anotherUpdateUnderTheSameIdIsNoRetry() {
    a.banks().put("ada", 100L);
    assertThat(a.banks().update("ada", "pay 30", gold -> gold - 30, order)).isEqualTo(70);

    for (Table<Long> banks : List.of(a.banks(), b.banks())) {
      assertThatThrownBy(() -> banks.update("ada", "refund 5", gold -> gold + 5, order))
          .isInstanceOfSatisfying(
              RequestIdReusedException.class,
              e -> assertThat(e.firstOutcome()).isEqualTo(RequestOutcome.APPLIED));
    }
    assertThatThrownBy(
            () -> b.banks().async().update("ada", "pay 3", gold -> gold - 3, order).join())
        .hasCauseInstanceOf(RequestIdReusedException.class);
    assertThat(a.banks().get("ada")).isEqualTo(70);
  }

  @Test
  void anUpdateIsRetriedByItsTextWhateverItsCode() {
    a.banks().put("ada", 100L);
    a.banks().update("ada", "pay 30", gold -> gold - 30, order);
    a.banks().release("ada");

    assertThat(b.banks().update("ada", "pay 30", gold -> Math.subtractExact(gold, 30), order))
        .isEqualTo(70);
    assertThat(b.banks().get("ada")).isEqualTo(70);
  }

  @Test
  void anUpdateUnderAnIdMustSayWhatItDoes() {
    assertThatThrownBy(() -> a.banks().update("ada", "", gold -> 1L, order))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("An update's change");
  }

  @Test
  void soAreEqualValuesOfAPutOrACompareAndSet() {
    Table<Basket> first = a.leasehold().table("baskets", Codecs.json(Basket.class));
    Table<Basket> second = b.leasehold().table("baskets", Codecs.json(Basket.class));
    first.put("k", Basket.of("a", "b"), order);
    second.put("k", Basket.of("b", "a"), order);
    RequestId swap = RequestId.of("swap", Instant.now());
    assertThat(first.compareAndSet("k", Basket.of("a", "b"), Basket.of("c", "d"), swap)).isTrue();
    assertThat(second.compareAndSet("k", Basket.of("b", "a"), Basket.of("d", "c"), swap)).isTrue();
  }

  @Test
  void aLargeUpdateReturnsItsResultWhileTheKeyHasItAndIsThenReportedAsApplied() {
    a.blobs().put("k", new byte[Limits.MAX_REMEMBERED_UPDATE_BYTES + 1]);
    byte[] first = a.blobs().update("k", "change", RetryTest::count, order);
    a.blobs().release("k");
    assertThat(b.blobs().update("k", "change", RetryTest::count, order)).isEqualTo(first);
    b.blobs().update("k", RetryTest::count);
    b.blobs().release("k");
    assertThatThrownBy(() -> a.blobs().update("k", "change", RetryTest::count, order))
        .isInstanceOf(AlreadyAppliedException.class);
    assertThat(a.blobs().get("k")[0]).isEqualTo((byte) 2);
  }

  @Test
  void aSmallUpdateAlwaysReturnsItsFirstResult() {
    a.blobs().put("k", new byte[Limits.MAX_REMEMBERED_UPDATE_BYTES]);
    byte[] first = a.blobs().update("k", "change", RetryTest::count, order);
    a.blobs().delete("k");
    a.blobs().release("k");
    assertThat(b.blobs().update("k", "change", RetryTest::count, order)).isEqualTo(first);
  }

  @Test
  void aTimeToLiveDoesNotMakeAResultLarge() {
    byte[] small = new byte[Limits.MAX_REMEMBERED_UPDATE_BYTES];
    a.blobs().expiringAfter(Duration.ofHours(1)).update("k", "change", old -> small, order);
    a.blobs().delete("k");
    a.blobs().release("k");
    assertThat(
            b.blobs().expiringAfter(Duration.ofHours(1)).update("k", "change", old -> small, order))
        .isEqualTo(small);
  }

  @Test
  void aValueWhoseTimeToLiveHasChangedIsStillTheUpdatesResult() {
    byte[] large = new byte[Limits.MAX_REMEMBERED_UPDATE_BYTES + 1];
    a.blobs().expiringAfter(Duration.ofHours(1)).update("k", "change", old -> large, order);
    for (Table<byte[]> view : List.of(a.blobs().expiringAfter(Duration.ofHours(2)), a.blobs())) {
      view.put("k", large);
      a.blobs().release("k");
      assertThat(
              b.blobs()
                  .expiringAfter(Duration.ofHours(1))
                  .update("k", "change", old -> large, order))
          .isEqualTo(large);
    }
  }

  @Test
  void aCommandsResultIsKeptWholeThoughItsCodecMakesNoCopy() {
    Codec<byte[]> same =
        new Codec<>() {
          @Override
          public byte[] encode(byte[] value) {
            return value;
          }

          @Override
          public byte[] decode(byte[] bytes) {
            return bytes;
          }

          @Override
          public String kind() {
            return "own";
          }
        };
    byte[] large = new byte[Limits.MAX_REMEMBERED_UPDATE_BYTES + 1];
    Command<byte[], Void, byte[]> fill =
        new Command<>(
            "fill",
            1,
            Codecs.none(),
            same,
            (cell, unused) -> {
              cell.set(large);
              return large;
            });
    Table<byte[]> raw = cluster.member(builder -> builder.register(fill)).table("raw", same);
    raw.apply("k", fill, null, order);
    raw.delete("k");
    raw.release("k");
    assertThat(b.leasehold().table("raw", same).apply("k", fill, null, order)).isEqualTo(large);
  }

  @Test
  void anUpdateThatOnlyTheLibraryResentReturnsItsResultThoughTheKeyHasChanged() {
    byte[] large = new byte[Limits.MAX_REMEMBERED_UPDATE_BYTES + 1];
    assertThat(updateWithItsAnswerLost(large, order, () -> a.blobs().put("k", large))[0]).isOne();
    assertThat(updateWithItsAnswerLost(large, null, () -> a.blobs().erase("k"))[0]).isOne();
  }

  private byte[] updateWithItsAnswerLost(byte[] value, RequestId id, Runnable meanwhile) {
    a.blobs().put("k", value);
    a.blobs().prefer("k");
    CompletableFuture<Fault> fault = new CompletableFuture<>();
    UnaryOperator<byte[]> update =
        old -> {
          if (!fault.isDone()) {
            fault.complete(cluster.loseRepliesTo(b.leasehold()));
          }
          return count(old);
        };
    CompletableFuture<byte[]> result =
        b.blobs().withTimeout(Duration.ofMinutes(1)).async().update("k", "change", update, id);
    while (a.blobs().get("k")[0] == 0) {
      Thread.onSpinWait();
    }
    meanwhile.run();
    a.blobs().release("k");
    fault.join().close();
    return result.join();
  }

  @Test
  void anotherTimeToLiveIsNeitherASuccessNorAnotherRequest() {
    a.banks().expiringAfter(Duration.ofHours(1)).put("k", 1L, order);
    for (Game game : List.of(a, b)) {
      Table<Long> banks = game.banks();
      banks.expiringAfter(Duration.ofHours(1)).put("k", 1L, order);
      for (Table<Long> view : List.of(banks, banks.expiringAfter(Duration.ofHours(2)))) {
        assertThatThrownBy(() -> view.put("k", 1L, order))
            .isInstanceOf(UnverifiedRetryException.class)
            .hasMessageContaining("took effect");
        assertThatThrownBy(() -> view.put("k", 2L, order))
            .isInstanceOf(RequestIdReusedException.class);
      }
      a.banks().release("k");
    }
  }

  @Test
  void soIsAnUpdates() {
    a.banks().expiringAfter(Duration.ofHours(1)).update("k", "change", old -> 1L, order);
    for (Game game : List.of(a, b)) {
      Table<Long> banks = game.banks();
      assertThat(banks.expiringAfter(Duration.ofHours(1)).update("k", "change", old -> 1L, order))
          .isOne();
      for (Table<Long> view : List.of(banks, banks.expiringAfter(Duration.ofHours(2)))) {
        assertThatThrownBy(() -> view.update("k", "change", old -> 1L, order))
            .isInstanceOf(UnverifiedRetryException.class);
      }
      assertThatThrownBy(() -> banks.put("k", 1L, order))
          .isInstanceOf(RequestIdReusedException.class);
      a.banks().release("k");
    }
  }

  @Test
  void aCallThatCannotBeComparedIsNotGivenTheFirstOnesRefusal() {
    RequestId late = RequestId.of("late", Instant.now());
    a.banks().put("k", 1L);
    assertThatThrownBy(() -> a.banks().apply("k", ADD, -9L, order))
        .isInstanceOf(RefusedException.class);
    assertThat(a.banks().putIfAbsent("k", 2L, late)).isFalse();
    a.banks().delete("k");

    Table<Long> brief = b.banks().expiringAfter(Duration.ofHours(1));
    List<ThrowingCallable> uncompared =
        List.of(() -> brief.apply("k", ADD, -9L, order), () -> brief.putIfAbsent("k", 2L, late));
    for (ThrowingCallable call : uncompared) {
      assertThatThrownBy(call)
          .isInstanceOf(UpdateFailedException.class)
          .hasMessageContaining("may or may not be the same request");
    }
    assertThatThrownBy(() -> b.banks().apply("k", ADD, -9L, order)).hasMessage("no gold");
    assertThat(b.banks().putIfAbsent("k", 2L, late)).isFalse();
  }

  @Test
  void aCodecThatThrowsAnErrorAtTheFirstArgumentOnlyLeavesTheCallUnverified() {
    AtomicLong broken = new AtomicLong();
    Codec<Long> codec =
        new Codec<>() {
          @Override
          public byte[] encode(Long gold) {
            return Codecs.int64().encode(gold);
          }

          @Override
          public Long decode(byte[] bytes) {
            long gold = Codecs.int64().decode(bytes);
            if (gold == broken.get()) {
              throw new NoClassDefFoundError("game/Coupon");
            }
            return gold;
          }

          @Override
          public String kind() {
            return "own";
          }
        };
    Command<Long, Long, Long> add = new Command<>("own", 1, codec, Codecs.int64(), ADD.body());
    a.banks().apply("k", add, 5L, order);
    broken.set(5);

    assertThatThrownBy(() -> b.banks().apply("k", add, 6L, order))
        .isInstanceOf(UnverifiedRetryException.class);
  }

  record Sum(long gold) {}

  record NotedSum(long gold, String note) {}

  private <A> Long deposit(Game game, Class<A> type, A sum) {
    Command<Long, A, Long> deposit =
        new Command<>("deposit", 1, Codecs.json(type), Codecs.int64(), (bank, unused) -> 7L);
    return game.banks().apply("k", deposit, sum, order);
  }

  @Test
  void anOldBuildComparesItsArgumentWithTheOneInTheStore() {
    deposit(a, NotedSum.class, new NotedSum(5, null));
    a.banks().release("k");
    assertThat(deposit(b, Sum.class, new Sum(5))).isEqualTo(7);
    assertThatThrownBy(() -> deposit(b, Sum.class, new Sum(500)))
        .isInstanceOf(RequestIdReusedException.class);
  }

  @Test
  void afterAnEraseAConditionalWriteStillSaysWhetherItWrote() {
    RequestId late = RequestId.of("late", Instant.now());
    RequestId put = RequestId.of("put", Instant.now());
    assertThat(a.banks().putIfAbsent("k", 1L, order)).isTrue();
    assertThat(b.banks().putIfAbsent("k", 2L, late)).isFalse();
    a.banks().put("k", 3L, put);
    a.banks().erase("k");
    for (Game game : List.of(a, b)) {
      assertThatThrownBy(() -> game.banks().putIfAbsent("k", 1L, order))
          .isInstanceOf(UnverifiedRetryException.class);
      assertThat(game.banks().putIfAbsent("k", 2L, late)).isFalse();
      assertThatThrownBy(() -> game.banks().put("k", 3L, put))
          .isInstanceOf(UnverifiedRetryException.class);
      assertThat(game.leasehold().outcomeOf(late, game.banks().key("k")))
          .isEqualTo(RequestOutcome.REFUSED);
      assertThat(game.banks().get("k")).isNull();
      a.banks().release("k");
    }
  }

  @Test
  void afterAnEraseNoOtherWriteUnderAUsedIdReturnsAsIfItHadRun() {
    a.banks().put("k", 1L, order);
    a.banks().erase("k");
    a.banks().put("k", 2L);
    for (Game game : List.of(a, b)) {
      Table<Long> banks = game.banks();
      List<ThrowingCallable> others =
          List.of(
              () -> banks.put("k", 3L, order),
              () -> banks.putIfAbsent("k", 3L, order),
              () -> banks.compareAndSet("k", 2L, 3L, order),
              () -> banks.delete("k", order),
              () -> banks.erase("k", order));
      for (ThrowingCallable other : others) {
        assertThatThrownBy(other)
            .isInstanceOf(UnverifiedRetryException.class)
            .hasMessageContaining("erased");
      }
      assertThat(banks.get("k")).isEqualTo(2);
      a.banks().release("k");
    }
  }

  @Test
  void afterAnEraseNoRetryRunsOrShowsData() {
    RequestId refused = RequestId.of("refused", Instant.now());
    RequestId erase = RequestId.of("erase", Instant.now());
    a.banks().apply("k", ADD, 5L, order);
    assertThatThrownBy(() -> a.banks().apply("k", ADD, -9L, refused)).hasMessage("no gold");
    b.banks().async().erase("k", erase).join();
    assertThat(a.banks().get("k")).isNull();

    a.banks().put("k", 100L);
    for (Game game : List.of(a, b)) {
      assertThatThrownBy(() -> game.banks().apply("k", ADD, 5L, order))
          .isInstanceOf(UnverifiedRetryException.class);
      assertThatThrownBy(() -> game.banks().apply("k", ADD, -9L, refused))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("erased");
      game.banks().erase("k", erase);
      assertThat(game.leasehold().outcomeOf(order, game.banks().key("k")))
          .isEqualTo(RequestOutcome.APPLIED);
      a.banks().release("k");
    }
    assertThat(b.banks().get("k")).isEqualTo(100);
  }
}
