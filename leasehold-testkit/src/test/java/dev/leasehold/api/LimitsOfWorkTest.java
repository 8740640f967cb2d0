package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdException;
import dev.leasehold.NotAppliedException;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import dev.leasehold.UpdateFailedException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Legal calls that are too many, too large or never end. */
@Tag("long")
class LimitsOfWorkTest extends ClusterTest {
  private static final Duration PATIENT = Duration.ofMinutes(2);

  @Test
  void aViewHasItsOwnTimeout() {
    Game slow = Game.of(cluster.member(builder -> builder.timeout(Duration.ofMinutes(5))));
    Leasehold quick = slow.leasehold().withTimeout(Duration.ofMillis(100));
    CompletableFuture<Void> patient;
    try (var unused = cluster.cutOff(slow.leasehold())) {
      patient = slow.banks().async().put("other", 1L);
      assertThatThrownBy(() -> slow.banks().withTimeout(Duration.ofMillis(100)).get("k"))
          .isInstanceOf(NotAppliedException.class);
      assertThatThrownBy(
              quick.transactAsync(Game.PAY, slow.banks().key("a"), slow.banks().key("b"), 0L)::join)
          .hasCauseInstanceOf(LeaseholdException.class);
      assertThat(patient).isNotDone();
    }
    patient.join();
    assertThatIllegalArgumentException().isThrownBy(() -> slow.banks().withTimeout(Duration.ZERO));
  }

  @Test
  void aPutOrACompareAndSetOfJsonIsOneForward() {
    a.inventories().put("k", new Game.Inventory(1, List.of()));
    b.inventories().put("k", new Game.Inventory(2, List.of()));
    long forwards = b.leasehold().stats().forwards();

    b.inventories().put("k", new Game.Inventory(3, List.of()));
    boolean set =
        b.inventories()
            .compareAndSet(
                "k", new Game.Inventory(3, List.of()), new Game.Inventory(4, List.of("sword")));

    assertThat(set).isTrue();
    assertThat(b.leasehold().stats().forwards() - forwards).isEqualTo(2);
    assertThat(a.inventories().get("k").items()).containsExactly("sword");
  }

  @Test
  void aBurstOnLargeValuesStaysNearTheMemoryCap() {
    int cap = 8 << 20;
    Command<byte[], Void, Void> bump =
        new Command<>(
            "bump",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, unused) -> {
              byte[] value = cell.get();
              value[0]++;
              cell.set(value);
              return null;
            });
    Game small =
        Game.of(
            cluster.member(builder -> builder.register(bump).maxMemoryBytes(cap).timeout(PATIENT)));
    List<String> keys = IntStream.range(0, 1000).mapToObj(i -> "k" + i).toList();
    keys.forEach(key -> small.blobs().put(key, new byte[100_000]));
    AtomicLong peak = new AtomicLong();

    keys.stream()
        .map(
            key ->
                small
                    .blobs()
                    .async()
                    .apply(key, bump, null)
                    .thenRun(
                        () ->
                            peak.accumulateAndGet(
                                small.leasehold().stats().ownedBytes(), Math::max)))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(peak.get()).isLessThan(3L * cap);
    assertThat(b.blobs().withTimeout(PATIENT).getAll(keys).values())
        .hasSize(1000)
        .allMatch(value -> value[0] == 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBurstOfLargeTransfersStaysNearTheMemoryCap(boolean fromAnother) {
    int cap = 8 << 20;
    AtomicLong peak = new AtomicLong();
    AtomicReference<Leasehold> runner = new AtomicReference<>();
    Transfer<byte[], byte[], Void, Void> swap =
        new Transfer<>(
            "swap",
            1,
            Codecs.none(),
            Codecs.none(),
            (first, second, unused) -> {
              peak.accumulateAndGet(runner.get().stats().ownedBytes(), Math::max);
              byte[] kept = first.get();
              first.set(second.get());
              second.set(kept);
              return null;
            });
    Game small =
        Game.of(
            cluster.member(builder -> builder.register(swap).maxMemoryBytes(cap).timeout(PATIENT)));
    runner.set(small.leasehold());
    Game loader = fromAnother ? Game.of(a.leasehold().withTimeout(PATIENT)) : small;
    IntStream.range(0, 1000).forEach(i -> loader.blobs().put("k" + i, new byte[100_000 + i]));
    // The member learns that the results are small, and so lets every call start.
    for (int i = 0; i < 20; i++) {
      small.leasehold().transact(swap, small.blobs().key("k0"), small.blobs().key("k1"), null);
    }

    long claims = small.leasehold().stats().claims();
    IntStream.range(0, 500)
        .mapToObj(
            i ->
                small
                    .leasehold()
                    .transactAsync(
                        swap, small.blobs().key("k" + i), small.blobs().key("k" + (i + 500)), null))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(peak.get()).isLessThan(4L * cap);
    // No key is loaded ahead of its turn, only to be evicted and loaded again.
    assertThat(small.leasehold().stats().claims() - claims).isLessThan(1400);
    assertThat(b.blobs().withTimeout(PATIENT).get("k499")).hasSize(100_999);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeResultsAreNotMadeFasterThanTheyAreTaken(boolean atAnother) {
    AtomicInteger runs = new AtomicInteger();
    Command<Long, Void, byte[]> dump =
        new Command<>(
            "dump",
            1,
            Codecs.none(),
            Codecs.bytes(),
            (cell, unused) -> {
              runs.incrementAndGet();
              return new byte[1 << 20];
            });
    Queue<Runnable> stuck = new ConcurrentLinkedQueue<>();
    Game caller =
        Game.of(
            cluster.member(
                builder ->
                    builder.register(dump).maxMemoryBytes(8 << 20).callbackExecutor(stuck::add)));
    Game owner = atAnother ? Game.of(cluster.member(builder -> builder.register(dump))) : caller;
    IntStream.range(0, 200).forEach(i -> owner.banks().put("k" + i, 0L));

    for (int i = 0; i < 200; i++) {
      var unused = caller.banks().async().apply("k" + i, dump, null);
    }
    while (stuck.size() < 200) {
      LockSupport.parkNanos(1_000_000);
    }

    // 32 MiB may wait for callbacks, and 4 MiB may be on its way.
    assertThat(runs.get()).isBetween(1, 40);
    stuck.forEach(Runnable::run);
  }

  @Test
  void resultsThatTurnOutLargeAreNotMadeFasterThanTheyCommit() {
    AtomicLong runs = new AtomicLong();
    AtomicLong mostUncommitted = new AtomicLong();
    AtomicReference<Leasehold> runner = new AtomicReference<>();
    Command<Long, Long, byte[]> dump =
        new Command<>(
            "dump",
            1,
            Codecs.int64(),
            Codecs.bytes(),
            (cell, size) -> {
              mostUncommitted.accumulateAndGet(
                  runs.incrementAndGet() - runner.get().stats().writes(), Math::max);
              return new byte[size.intValue()];
            });
    Game small =
        Game.of(
            cluster.member(
                builder -> builder.register(dump).maxMemoryBytes(8 << 20).timeout(PATIENT)));
    runner.set(small.leasehold());
    IntStream.range(0, 20).forEach(i -> small.banks().apply("first" + i, dump, 1L));

    IntStream.range(0, 200)
        .mapToObj(i -> small.banks().async().apply("k" + i, dump, 1L << 20).thenRun(() -> {}))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(mostUncommitted.get()).isLessThan(20);
  }

  @Test
  void callsWhoseCallbacksAreStuckCountAgainstTheLimit() {
    Queue<Runnable> stuck = new ConcurrentLinkedQueue<>();
    Game narrow =
        Game.of(cluster.member(builder -> builder.maxInFlight(3).callbackExecutor(stuck::add)));
    for (int i = 0; i < 3; i++) {
      var unused = narrow.banks().async().put("k", 1L);
    }
    while (stuck.size() < 3) {
      LockSupport.parkNanos(1_000_000);
    }

    assertThatThrownBy(() -> narrow.banks().put("k", 2L)).isInstanceOf(NotAppliedException.class);

    stuck.forEach(Runnable::run);
    narrow.banks().put("k", 2L);
  }

  @Test
  void aCommandThatNeverReturnsCostsNoMemberAndFails() {
    CompletableFuture<Void> never = new CompletableFuture<>();
    Command<Long, Void, Void> hang =
        new Command<>("hang", 1, Codecs.none(), Codecs.none(), (cell, unused) -> never.join());
    List<Game> games =
        Stream.generate(() -> Game.of(cluster.member(builder -> builder.register(hang))))
            .limit(3)
            .toList();
    games.get(0).banks().put("k", 1L);
    RequestId id = RequestId.of("order", Instant.now());
    try {
      Throwable outcome = null;
      for (int i = 0; i < 20 && !(outcome instanceof UpdateFailedException); i++) {
        Table<Long> banks = games.get(1 + i % 2).banks();
        outcome = catchThrowable(() -> banks.apply("k", hang, null, id));
      }

      assertThat(outcome)
          .isInstanceOf(UpdateFailedException.class)
          .hasMessageContaining("does not return");
      assertThat(games)
          .extracting(game -> game.leasehold().isLive())
          .containsExactly(true, true, true);
      assertThat(a.banks().apply("k", Game.ADD, 1L)).isEqualTo(2);
    } finally {
      never.complete(null);
    }
  }
}
