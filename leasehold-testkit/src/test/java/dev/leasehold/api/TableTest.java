package dev.leasehold.api;

import static dev.leasehold.api.Game.ADD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.leasehold.AsyncTable;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Limits;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RefusedException;
import dev.leasehold.Table;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.api.Game.Inventory;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("ReferenceEquality") // Sharing one instance is what a test here looks for.
class TableTest extends ClusterTest {
  @Test
  void getAllTakesMoreKeysThanMayBeInFlight() {
    Game narrow = Game.of(cluster.member(builder -> builder.maxInFlight(8)));
    List<String> keys = IntStream.range(0, 301).mapToObj(i -> "k" + i).toList();
    keys.stream()
        .map(key -> a.banks().async().put(key, 7L))
        .toList()
        .forEach(put -> assertThat(put).succeedsWithin(Duration.ofMinutes(1)));

    assertThat(narrow.banks().getAll(keys).keySet()).containsExactlyElementsOf(keys);
    assertThat(narrow.banks().async().getAll(keys).join().keySet()).containsExactlyElementsOf(keys);
  }

  private Game caller(boolean atOwner) {
    a.banks().prefer("k");
    a.inventories().prefer("k");
    a.blobs().prefer("k");
    return atOwner ? a : b;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyCallWorks(boolean atOwner) {
    Table<Long> banks = caller(atOwner).banks();
    assertThat(banks.get("k")).isNull();
    assertThat(banks.putIfAbsent("k", 1L)).isTrue();
    assertThat(banks.putIfAbsent("k", 2L)).isFalse();
    assertThat(banks.compareAndSet("k", 2L, 3L)).isFalse();
    assertThat(banks.compareAndSet("k", 1L, 4L)).isTrue();
    assertThat(banks.update("k", n -> n + 1)).isEqualTo(5);
    assertThat(banks.apply("k", ADD, 10L)).isEqualTo(15);
    banks.put("other", 7L);
    assertThat(banks.getAll(List.of("k", "absent", "other", "k")))
        .containsExactly(Map.entry("k", 15L), Map.entry("other", 7L));
    banks.delete("k");
    assertThat(a.banks().get("k")).isNull();
    assertThat(b.banks().get("k")).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyCallWorksAsAFuture(boolean atOwner) {
    AsyncTable<Long> banks = caller(atOwner).banks().async();
    assertThat(banks.putIfAbsent("k", 1L).join()).isTrue();
    assertThat(banks.compareAndSet("k", 1L, 4L).join()).isTrue();
    assertThat(banks.update("k", n -> n + 1).join()).isEqualTo(5);
    assertThat(banks.apply("k", ADD, 10L).join()).isEqualTo(15);
    assertThat(banks.apply("k", ADD, -99L))
        .failsWithin(Duration.ofMinutes(1))
        .withThrowableThat()
        .withCauseInstanceOf(RefusedException.class);
    banks.put("other", 7L).join();
    assertThat(banks.getAll(List.of("k", "absent")).join()).containsExactly(Map.entry("k", 15L));
    banks.delete("k").join();
    assertThat(banks.get("k").join()).isNull();
    assertThat(banks.owner("k").join().orElseThrow().local()).isEqualTo(atOwner);
  }

  @Test
  void aCallbackMayBlock() {
    Table<Long> banks = caller(false).banks();
    CompletableFuture<Long> chained =
        banks.async().apply("k", ADD, 1L).thenApply(unused -> banks.apply("k", ADD, 1L));
    assertThat(chained.join()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUpdateThatThrowsChangesNothing(boolean atOwner) {
    Table<byte[]> blobs = caller(atOwner).blobs();
    blobs.put("k", new byte[] {1});
    Error thrown = new StackOverflowError();
    assertThatThrownBy(
            () ->
                blobs.update(
                    "k",
                    bytes -> {
                      bytes[0] = 2;
                      throw thrown;
                    }))
        .isInstanceOf(UpdateFailedException.class)
        .hasCause(thrown);
    blobs.get("k")[0] = 3;
    assertThat(a.blobs().get("k")).containsExactly(1);
  }

  @Test
  void aCallerCannotChangeWhatTheCacheHolds() {
    List<String> items = new ArrayList<>(List.of("sword"));
    a.inventories().put("k", new Inventory(1, items));
    items.add("copy");
    assertThatThrownBy(() -> a.inventories().get("k").items().add("copy"))
        .isInstanceOf(UnsupportedOperationException.class);
    assertThat(a.inventories().get("k").items()).containsExactly("sword");
  }

  @Test
  void aReadAtTheOwnerAllocatesNothing() {
    Table<Inventory> inventories = a.inventories();
    inventories.put("k", new Inventory(1, List.of("sword")));
    Inventory first = inventories.get("k");
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    int same = 0;
    for (int i = 0; i < 100_000; i++) {
      same += inventories.get("k") == first ? 1 : 0;
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100_000);
    assertThat(same).isEqualTo(100_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLargestValueWorksAndALargerOneFailsAlone(boolean atOwner) {
    Table<byte[]> blobs = caller(atOwner).blobs();
    byte[] largest = new byte[Limits.MAX_VALUE_BYTES];
    new Random(1).nextBytes(largest);
    blobs.put("k", largest);
    assertThatThrownBy(() -> blobs.put("k", new byte[largest.length + 1]))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> blobs.update("k", old -> new byte[largest.length + 1]))
        .isInstanceOf(UpdateFailedException.class);
    assertThat(Arrays.equals(blobs.update("k", old -> old), largest)).isTrue();
    assertThat(Arrays.equals(b.blobs().get("k"), largest)).isTrue();
  }

  @Test
  void badKeysAreRefused() {
    for (String key : List.of("", "x".repeat(Limits.MAX_KEY_BYTES + 1), "half \ud83d")) {
      assertThatThrownBy(() -> a.banks().get(key)).isInstanceOf(IllegalArgumentException.class);
      assertThatThrownBy(() -> a.banks().async().put(key, 1L))
          .isInstanceOf(IllegalArgumentException.class);
    }
    a.banks().put("nul \0 and \ud83d\udde1", 1L);
    assertThat(b.banks().get("nul \0 and \ud83d\udde1")).isEqualTo(1);
  }

  @Test
  void anUndecodableValueFailsOnlyItsOwnCallsAndCanBeDeleted() {
    cluster.member().table("inventory", Codecs.raw()).put("k", "not JSON".getBytes(UTF_8));
    assertThatThrownBy(() -> a.inventories().get("k")).isInstanceOf(CodecException.class);
    assertThatThrownBy(() -> a.inventories().update("k", old -> old))
        .isInstanceOf(UpdateFailedException.class);
    a.inventories().delete("k");
    assertThat(a.inventories().get("k")).isNull();
  }

  @Test
  void anOldBuildKeepsAFieldThatANewOneWrote() {
    record Newer(long gold, List<String> items, String title) {}
    Table<Newer> newer = cluster.member().table("inventory", Codecs.json(Newer.class));
    newer.put("k", new Newer(1, List.of(), "Admiral"));
    Inventory alike = new Inventory(1, List.of());
    assertThatThrownBy(() -> a.inventories().update("k", old -> old.plus(1)))
        .hasCauseInstanceOf(CodecException.class);
    assertThatThrownBy(() -> a.inventories().put("k", alike))
        .hasCauseInstanceOf(CodecException.class);
    assertThatThrownBy(() -> a.inventories().compareAndSet("k", alike, alike.plus(1)))
        .hasCauseInstanceOf(CodecException.class);
    assertThat(newer.get("k")).isEqualTo(new Newer(1, List.of(), "Admiral"));
  }

  @Test
  void aBlockingCallInsideAnUpdateFailsThatUpdate() {
    assertThatThrownBy(() -> a.banks().update("k", old -> a.banks().apply("other", ADD, 1L)))
        .isInstanceOf(UpdateFailedException.class)
        .hasMessageContaining("blocking call");
  }

  @Test
  void futuresEndWhileAnUpdateBlocksTheEngine() {
    CompletableFuture<Long> unblocked = new CompletableFuture<>();
    CompletableFuture<Long> blocking = a.banks().async().update("k", old -> unblocked.join());
    Throwable ending = catchThrowable(blocking::join).getCause();
    unblocked.complete(1L);
    long after = a.banks().apply("k", ADD, 5L);

    // If the engine gets no CPU at the deadline, another thread ends the call, and knows less.
    if (ending instanceof OutcomeUnknownException) {
      assertThat(after).isIn(5L, 6L);
    } else {
      assertThat(ending).isInstanceOf(NotAppliedException.class);
      assertThat(after).isEqualTo(5);
    }
  }

  @Test
  void lambdasAndCommandsOnOneKeyEachApplyOnce() {
    List<CompletableFuture<Long>> results =
        IntStream.range(0, 2000)
            .mapToObj(
                i -> {
                  AsyncTable<Long> banks = (i % 2 == 0 ? a : b).banks().async();
                  return i % 3 == 0
                      ? banks.update("k", n -> n == null ? 1 : n + 1)
                      : banks.apply("k", ADD, 1L);
                })
            .toList();
    assertThat(results.stream().map(CompletableFuture::join)).doesNotHaveDuplicates();
    assertThat(a.banks().get("k")).isEqualTo(2000);
  }

  @Test
  void aCommandThatTheOwnerLacksRunsOnceAndLeavesTheKey() {
    Game old = Game.of(cluster.member());
    old.banks().put("k", 1L);
    assertThat(a.banks().apply("k", ADD, 1L)).isEqualTo(2);
    assertThat(old.banks().apply("k", ADD, 1L)).isEqualTo(3);
    assertThat(old.banks().owner("k").orElseThrow().local()).isTrue();
  }
}
