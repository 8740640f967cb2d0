package dev.leasehold.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.NotAppliedException;
import dev.leasehold.Table;
import dev.leasehold.Watch;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WatchTest extends ClusterTest {
  @Test
  void aWatchStartsAtThePresentStateAndFollowsWritesAndDeletes() throws InterruptedException {
    try (Watch<Long> watch = b.banks().watch("k")) {
      assertThat(watch.next()).isNull();
      a.banks().put("k", 1L);
      assertThat(watch.next()).isEqualTo(1);
      CompletableFuture<Long> next = watch.nextAsync();
      a.banks().put("k", 1L);
      a.banks().delete("k");
      assertThat(next.join()).isNull();
    }
  }

  @Test
  void aListenerGetsStatesInOrderUpToTheNewestAndTheKeyStays() {
    a.banks().put("k", 0L);
    List<Long> seen = new CopyOnWriteArrayList<>();
    Watch<Long> watch = b.banks().watch("k");
    CompletableFuture<Void> ended =
        watch.forEach(
            gold -> {
              seen.add(gold);
              if (gold == 300) {
                watch.close();
              }
            },
            Runnable::run);

    for (int i = 0; i < 300; i++) {
      a.banks().apply("k", Game.ADD, 1L);
    }

    ended.join();
    assertThat(seen).isSorted().doesNotHaveDuplicates().endsWith(300L);
    assertThat(a.leasehold().stats().moves()).isZero();
  }

  @Test
  void aWatcherThatAsksForNothingCostsItsOwnerNothing() throws InterruptedException {
    a.banks().put("k", 0L);
    try (Watch<Long> watch = b.banks().watch("k")) {
      assertThat(watch.next()).isZero();
      long served = a.leasehold().stats().served();
      for (int i = 0; i < 50; i++) {
        a.banks().apply("k", Game.ADD, 1L);
      }

      assertThat(a.leasehold().stats().served()).isEqualTo(served);
      assertThat(watch.next()).isEqualTo(50);
    }
  }

  @Test
  void aWatchFollowsItsKeyThroughAMoveAndADeath() throws InterruptedException {
    Game c = Game.join(cluster);
    a.banks().put("k", 0L);
    try (Watch<Long> watch = b.banks().watch("k")) {
      assertThat(watch.next()).isZero();
      CompletableFuture<Long> next = watch.nextAsync();
      c.banks().prefer("k");
      c.banks().put("k", 1L);
      assertThat(next.join()).isEqualTo(1);

      next = watch.nextAsync();
      cluster.kill(c.leasehold());
      a.banks().withTimeout(Duration.ofMinutes(1)).put("k", 2L);
      assertThat(next.join()).isEqualTo(2);
    }
  }

  @Test
  void aMemberHoldsTenThousandWatches() {
    Map<String, Long> values = new HashMap<>();
    IntStream.range(0, 10_000).forEach(i -> values.put("k" + i, 0L));
    a.banks().putAll(values);
    List<Watch<Long>> watches = values.keySet().stream().map(b.banks()::watch).toList();
    watches.stream().map(Watch::nextAsync).toList().forEach(CompletableFuture::join);
    List<CompletableFuture<Long>> changes = watches.stream().map(Watch::nextAsync).toList();

    values.replaceAll((key, zero) -> 1L);
    a.banks().putAll(values);

    assertThat(changes).allMatch(change -> change.join() == 1);
  }

  /** Each way to stop waiting. It fails unless the wait ends without a state. */
  enum GivingUp {
    NEXT_TIMES_OUT(watch -> watch.next(Duration.ofMillis(1))),
    NEXT_IS_INTERRUPTED(watch -> interrupted(watch).next()),
    GET_TIMES_OUT(watch -> watch.nextAsync().get(1, MILLISECONDS)),
    GET_IS_INTERRUPTED(watch -> interrupted(watch.nextAsync()).get()),
    OR_TIMEOUT(watch -> watch.nextAsync().orTimeout(1, MILLISECONDS).join()),
    COMPLETE_ON_TIMEOUT(
        watch ->
            assertThat(watch.nextAsync().completeOnTimeout(null, 1, MILLISECONDS).join())
                .isNotNull()),
    CANCEL(watch -> cancelled(watch.nextAsync())),
    LATER_STAGE_TIMES_OUT(
        watch -> watch.nextAsync().thenApply(String::valueOf).orTimeout(1, MILLISECONDS).join()),
    GET_OF_LATER_STAGE_TIMES_OUT(
        watch -> watch.nextAsync().thenApply(String::valueOf).get(1, MILLISECONDS)),
    FOR_EACH_IS_CANCELLED(watch -> cancelled(watch.forEach(gold -> {}, Runnable::run)));

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas hold nothing.
    private final ThrowingConsumer<Watch<Long>> waits;

    GivingUp(ThrowingConsumer<Watch<Long>> waits) {
      this.waits = waits;
    }

    void on(Watch<Long> watch) {
      assertThatThrownBy(() -> waits.accept(watch));
    }

    private static <T> T interrupted(T subject) {
      Thread.currentThread().interrupt();
      return subject;
    }

    private static void cancelled(CompletableFuture<?> future) {
      future.cancel(true);
      future.join();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aWaitThatIsGivenUpUsesUpNoState(GivingUp givingUp) throws Exception {
    a.banks().put("k", 0L);
    try (Watch<Long> watch = b.banks().watch("k")) {
      assertThat(watch.next()).isZero();
      for (long gold = 1; gold <= 3; gold++) {
        givingUp.on(watch);
        a.banks().put("k", gold);
        // Time for the state to arrive while nobody waits. The test holds either way.
        Thread.sleep(50);
        assertThat(watch.next(Duration.ofSeconds(30))).isEqualTo(gold);
      }
      GivingUp.NEXT_TIMES_OUT.on(watch);
    }
  }

  @Test
  void waitsThatRaceWithTheirTimeoutsStillComeToEachState() throws Exception {
    try (Watch<Long> watch = b.banks().watch("k")) {
      assertThat(watch.next()).isNull();
      for (long gold = 0; gold < 200; gold++) {
        CompletableFuture<Void> written = a.banks().async().put("k", gold);
        long seen;
        do {
          seen = watch.nextAsync().completeOnTimeout(-1L, 10 * gold + 10, MICROSECONDS).join();
        } while (seen < 0);
        assertThat(seen).isEqualTo(gold);
        written.join();
      }
    }
  }

  @Test
  void aFutureCanBeAskedAgainAfterATimeoutAndItsStateComesOnce() throws Exception {
    try (Watch<Long> watch = b.banks().watch("k")) {
      assertThat(watch.next()).isNull();
      CompletableFuture<Long> next = watch.nextAsync();
      assertThatThrownBy(() -> next.get(1, MILLISECONDS)).isInstanceOf(TimeoutException.class);
      a.banks().put("k", 1L);
      assertThat(next.get()).isEqualTo(1);
      assertThatThrownBy(() -> watch.next(Duration.ofMillis(100)))
          .isInstanceOf(TimeoutException.class);
    }
  }

  @Test
  void aQuietWatchKeepsNoValue() throws InterruptedException {
    List<WeakReference<byte[]>> read = new CopyOnWriteArrayList<>();
    Codec<String> noting =
        new Codec<>() {
          @Override
          public byte[] encode(String value) {
            return Codecs.string().encode(value);
          }

          @Override
          public String decode(byte[] bytes) {
            read.add(new WeakReference<>(bytes));
            return Codecs.string().decode(bytes);
          }

          @Override
          public String kind() {
            return "own";
          }
        };
    a.leasehold().table("notes", Codecs.raw()).put("k", "long".repeat(5000).getBytes(UTF_8));
    try (Watch<String> watch = b.leasehold().table("notes", noting).watch("k")) {
      assertThat(watch.next()).hasSize(20_000);
      CompletableFuture<String> next = watch.nextAsync();

      for (int i = 0; i < 100 && read.get(0).get() != null; i++) {
        System.gc();
        Thread.sleep(100);
      }

      assertThat(read).isNotEmpty().allMatch(bytes -> bytes.get() == null);
      assertThat(next).isNotDone();
    }
  }

  @Test
  void givingUpOneWaitLeavesAnotherAndHoldsNothing() throws Exception {
    try (Watch<Long> watch = b.banks().watch("k")) {
      assertThat(watch.next()).isNull();
      CompletableFuture<Long> patient = watch.nextAsync();
      List<WeakReference<CompletableFuture<Long>>> givenUp = new ArrayList<>();
      for (int i = 0; i < 1000; i++) {
        CompletableFuture<Long> hasty = watch.nextAsync();
        givenUp.add(new WeakReference<>(hasty));
        if (i < 500) {
          hasty.cancel(true);
        } else {
          assertThatThrownBy(() -> hasty.get(0, MILLISECONDS)).isInstanceOf(TimeoutException.class);
        }
      }
      System.gc();
      assertThat(givenUp.stream().map(WeakReference::get).filter(Objects::nonNull).distinct())
          .hasSize(1);

      a.banks().put("k", 1L);
      assertThat(patient.join()).isEqualTo(1);
    }
  }

  @Test
  void aListenerOutlivesAStateThatDoesNotDecode() throws InterruptedException {
    Table<byte[]> texts = cluster.member().table(b.banks().name(), Codecs.raw());
    texts.put("k", "no number".getBytes(UTF_8));
    BlockingQueue<Object> told = new LinkedBlockingQueue<>();
    BlockingQueue<Long> untold = new LinkedBlockingQueue<>();
    try (Watch<Long> first = b.banks().watch("k");
        Watch<Long> second = b.banks().watch("k")) {
      CompletableFuture<Void> ended = second.forEach(untold::add, Runnable::run);
      var unused = first.forEach(told::add, told::add, Runnable::run);
      assertThat(told.take()).isInstanceOf(CodecException.class);
      a.banks().put("k", 7L);
      assertThat(told.take()).isEqualTo(7L);
      assertThat(untold.take()).isEqualTo(7);
      assertThat(ended).isNotDone();
    }
  }

  @Test
  void closingTheMemberEndsItsWatches() throws InterruptedException {
    Watch<Long> watch = b.banks().watch("k");
    assertThat(watch.next()).isNull();
    CompletableFuture<Long> next = watch.nextAsync();

    b.leasehold().close();

    assertThatThrownBy(next::join).isInstanceOf(CancellationException.class);
    assertThatThrownBy(watch::next).isInstanceOf(CancellationException.class);
    assertThatThrownBy(() -> b.banks().watch("k")).isInstanceOf(NotAppliedException.class);
  }
}
