package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.MovePolicy;
import dev.leasehold.Page;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.Watch;
import dev.leasehold.api.Game.Inventory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExpiryTest extends ClusterTest {
  private static final Duration HOUR = Duration.ofHours(1);

  /** Its argument is the hours to live, or 0 for no end. */
  private static final Command<Long, Long, Void> RENEW =
      new Command<>(
          "renew",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cell, hours) -> {
            cell.expireAfter(hours == 0 ? null : Duration.ofHours(hours));
            return null;
          });

  private final Table<Long> brief = a.banks().expiringAfter(HOUR);

  private void pass(long minutes) {
    cluster.advanceTime(Duration.ofMinutes(minutes));
  }

  @Test
  void everyKindOfWriteThroughTheViewGivesItsKeyTheTimeToLive() {
    a.banks().put("payer", 9L);
    brief.put("put", 1L);
    brief.async().put("async", 1L).join();
    brief.putAll(Map.of("all", 1L));
    brief.putIfAbsent("absent", 1L);
    brief.compareAndSet("compared", null, 1L);
    brief.update("updated", none -> 1L);
    brief.failFast().withTimeout(Duration.ofSeconds(9)).apply("applied", Game.ADD, 1L);
    a.leasehold().transact(Game.PAY, a.banks().key("payer"), brief.key("paid"), 1L);
    List<String> keys =
        List.of("payer", "put", "async", "all", "absent", "compared", "updated", "applied", "paid");

    pass(59);
    assertThat(b.banks().getAll(keys)).hasSameSizeAs(keys);
    pass(1);
    assertThat(b.banks().getAll(keys)).containsOnlyKeys("payer");
  }

  @Test
  void theOwnersHeapAndAnothersCopyShowTheValueUntilItsTimeAndNoLonger() {
    Game owner = Game.of(cluster.member(builder -> builder.movePolicy(MovePolicy.NEVER_MOVE)));
    Table<Inventory> inventories = owner.inventories().expiringAfter(HOUR);
    Inventory sword = new Inventory(5, List.of("sword"));
    for (String key : List.of("owned", "copied")) {
      inventories.put(key, sword);
      inventories.prefer(key);
    }
    while (b.leasehold().stats().copyReads() == 0) {
      assertThat(b.inventories().get("copied")).isEqualTo(sword);
    }
    long localReads = owner.leasehold().stats().localReads();
    assertThat(inventories.get("owned")).isEqualTo(sword).isSameAs(inventories.get("owned"));
    assertThat(owner.leasehold().stats().localReads()).isEqualTo(localReads + 2);

    pass(60);
    assertThat(b.inventories().async().get("copied").join()).isNull();
    assertThat(inventories.get("owned")).isNull();
  }

  @Test
  void withoutTheViewAPutMakesAKeyPermanentAndOtherWritesKeepItsTime() {
    List.of("put", "applied", "updated", "compared").forEach(key -> brief.put(key, 1L));
    Inventory sword = new Inventory(5, List.of("sword"));
    a.inventories().expiringAfter(HOUR).putAll(Map.of("put", sword, "compared", sword));
    pass(30);

    b.banks().put("put", 2L);
    b.banks().apply("applied", Game.ADD, 1L);
    assertThat(b.banks().update("updated", gold -> gold + 1)).isEqualTo(2);
    assertThat(b.banks().compareAndSet("compared", 1L, 2L)).isTrue();
    b.inventories().put("put", sword);
    assertThat(b.inventories().compareAndSet("compared", sword, sword.plus(1))).isTrue();

    pass(30);
    assertThat(b.banks().keys("", null, 10).items()).contains("put");
    assertThat(b.banks().getAll(List.of("put", "applied", "updated", "compared")))
        .containsOnlyKeys("put");
    assertThat(b.inventories().getAll(List.of("put", "compared"))).containsOnlyKeys("put");
  }

  @Test
  void aCommandRenewsAKeyOrMakesItPermanentAtItsOwnerOrItsCaller() {
    Leasehold owner = cluster.member(builder -> builder.register(RENEW));
    List.of("there", "here", "for good").forEach(key -> brief.put(key, 1L));
    owner.table("bank", Codecs.int64()).prefer("there");
    pass(30);

    brief.apply("there", RENEW, 2L);
    brief.apply("here", RENEW, 2L);
    brief.apply("nobody", RENEW, 2L);
    b.banks().apply("for good", RENEW, 0L);

    List<String> keys = List.of("there", "here", "for good", "nobody");
    pass(119);
    assertThat(brief.getAll(keys)).containsOnlyKeys("there", "here", "for good");
    pass(1);
    assertThat(brief.getAll(keys)).containsOnlyKeys("for good");
  }

  @Test
  void aWriteFindsADueKeyAbsentAndRemovesItEvenIfItRefuses() {
    List.of("added", "refused", "lambda", "absent").forEach(key -> brief.put(key, 5L));
    pass(60);

    assertThat(b.banks().apply("added", Game.ADD, 1L)).isEqualTo(1);
    assertThat(b.banks().putIfAbsent("absent", 1L)).isTrue();
    assertThatThrownBy(() -> b.banks().apply("refused", Game.ADD, -1L))
        .isInstanceOf(RefusedException.class);
    assertThatThrownBy(
            () ->
                b.banks()
                    .update(
                        "lambda",
                        gold -> {
                          throw new RefusedException("it is " + gold);
                        }))
        .hasMessage("it is null");

    // This member has no view with a time to live, so it lists what the store holds.
    assertThat(b.banks().keys("", null, 10).items()).containsExactlyInAnyOrder("added", "absent");
    pass(600);
    assertThat(b.banks().get("added")).isEqualTo(1);
  }

  @Test
  void aRetryAfterItsKeyHasExpiredGetsItsFirstResultAndBringsNothingBack() {
    RequestId put = RequestId.of("put", Instant.now());
    RequestId add = RequestId.of("add", Instant.now());
    RequestId update = RequestId.of("update", Instant.now());
    brief.put("k", 5L, put);
    brief.apply("k", Game.ADD, 1L, add);
    brief.update("k", "double", gold -> gold * 2, update);
    pass(60);
    assertThat(brief.get("k")).isNull();

    Table<Long> other = b.banks().expiringAfter(HOUR);
    other.put("k", 5L, put);
    assertThat(other.apply("k", Game.ADD, 1L, add)).isEqualTo(6);
    assertThat(other.update("k", "double", gold -> gold * 2, update)).isEqualTo(12);
    assertThat(other.get("k")).isNull();
  }

  @Test
  void aWatchIgnoresARenewalAndEndsAtAbsent() throws InterruptedException {
    brief.put("k", 1L);
    try (Watch<Long> watch = b.banks().watch("k")) {
      assertThat(watch.next()).isEqualTo(1);
      CompletableFuture<Long> next = watch.nextAsync();
      brief.apply("k", RENEW, 2L);
      pass(120);
      assertThat(next.join()).isNull();
      brief.put("k", 2L);
      assertThat(watch.next()).isEqualTo(2);
    }
  }

  @Test
  void aScanLeavesOutDueKeysAndGivesEachOtherOnceWithItsTime() {
    Map<String, Long> due = new HashMap<>();
    Map<String, Long> kept = new HashMap<>();
    IntStream.range(0, 900).forEach(i -> (i % 3 == 0 ? kept : due).put("k" + i, 1L));
    brief.putAll(due);
    Instant before = Instant.now().plus(HOUR.multipliedBy(2)).minusMillis(1);
    a.banks().expiringAfter(HOUR.multipliedBy(2)).putAll(kept);
    Instant after = Instant.now().plus(HOUR.multipliedBy(2));
    pass(60);

    List<String> found = new ArrayList<>();
    String next = null;
    do {
      Page<Page.Item<Long>> page = b.banks().scan("", next, 1000);
      for (Page.Item<Long> item : page.items()) {
        found.add(item.key());
        assertThat(item.value()).isEqualTo(1);
        assertThat(item.expiresAt().orElseThrow()).isBetween(before, after);
      }
      next = page.next();
    } while (next != null);
    assertThat(found).containsExactlyInAnyOrderElementsOf(kept.keySet());
  }

  @Test
  void keysLeaveTheStoreWithNobodyAskingThoughTheSweeperDies() throws InterruptedException {
    IntStream.range(0, 300).forEach(i -> brief.put("k" + i, 1L));
    b.banks().put("kept", 1L);
    var unused = Game.join(cluster).banks().expiringAfter(HOUR);
    cluster.kill(a.leasehold());
    pass(60);

    while (b.banks().keys("", null, 1000).items().size() > 1) {
      Thread.sleep(100);
    }
    assertThat(b.banks().keys("", null, 1000).items()).containsExactly("kept");
  }

  @Test
  void badInputIsRefusedAndChangesNothing() {
    for (Duration bad :
        List.of(Duration.ZERO, HOUR.negated(), Duration.ofSeconds(Long.MAX_VALUE))) {
      assertThatThrownBy(() -> brief.expiringAfter(bad)).hasMessageContaining("1 ms to 100 years");
    }
    b.banks().put("k", 1L);
    assertThatThrownBy(() -> b.banks().apply("k", RENEW, 1L))
        .isInstanceOf(UpdateFailedException.class)
        .hasMessageContaining("expiringAfter");
    assertThatThrownBy(() -> brief.apply("k", RENEW, -1L))
        .hasMessageContaining("1 ms to 100 years");
    byte[] forged = HexFormat.of().parseHex("ffc0a7e25d19b4f6c38e0001" + "00".repeat(9));
    assertThatThrownBy(() -> a.blobs().put("k", forged))
        .hasMessageContaining("mark a time to live");
    Table<byte[]> blobs = a.blobs().expiringAfter(HOUR);
    assertThatThrownBy(() -> blobs.put("k", new byte[Limits.MAX_VALUE_BYTES - 19]))
        .hasMessageContaining("at most");
    assertThat(blobs.get("k")).isNull();

    blobs.put("k", new byte[Limits.MAX_VALUE_BYTES - 20]);
    assertThat(b.blobs().get("k")).hasSize(Limits.MAX_VALUE_BYTES - 20);
    pass(600);
    assertThat(b.banks().get("k")).isEqualTo(1);
  }

  @Test
  void aValueWithNoRoomForItsTimeIsRefusedAtOnce() {
    Table<String> texts =
        a.leasehold().table("text", Codecs.json(String.class)).expiringAfter(HOUR);
    String full = "x".repeat(Limits.MAX_VALUE_BYTES - 10);
    assertThatThrownBy(() -> texts.async().put("k", full))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> texts.async().putIfAbsent("k", full))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> texts.async().compareAndSet("k", "old", full))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aFieldThatABuildDoesNotKnowSurvivesItsWritesToAKeyThatExpires() {
    record Older(long gold) {}
    a.inventories().expiringAfter(HOUR).put("k", new Inventory(1, List.of("sword")));
    Table<Older> older = cluster.member().table("inventory", Codecs.json(Older.class));

    assertThatThrownBy(() -> older.update("k", old -> new Older(old.gold() + 1)))
        .hasMessageContaining("[items]");
    assertThatThrownBy(() -> older.expiringAfter(HOUR).put("k", new Older(2)))
        .hasMessageContaining("[items]");

    assertThat(b.inventories().get("k")).isEqualTo(new Inventory(1, List.of("sword")));
  }
}
