package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.NotAppliedException;
import dev.leasehold.Watch;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
