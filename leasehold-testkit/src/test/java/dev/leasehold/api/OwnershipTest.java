package dev.leasehold.api;

import static dev.leasehold.api.Game.ADD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.NotAppliedException;
import dev.leasehold.Owner;
import dev.leasehold.RequestId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OwnershipTest extends ClusterTest {
  private static boolean owns(Game game, String key) {
    return game.banks().owner(key).map(Owner::local).orElse(false);
  }

  @Test
  void aKeyFollowsItsPlayerWithinTwentyCalls() {
    for (int i = 0; i < 100; i++) {
      a.banks().apply("k", ADD, 1L);
    }
    for (int i = 0; i < 20; i++) {
      assertThat(b.banks().get("k")).isEqualTo(100);
    }
    assertThat(owns(b, "k")).isTrue();
  }

  @Test
  void theLoginHintMovesAKeyAtOnceAndTheLogoutHintFreesIt() {
    a.banks().put("k", 1L);
    b.banks().prefer("k");
    assertThat(b.banks().async().get("k")).isCompletedWithValue(1L);
    a.banks().release("k");
    assertThat(owns(b, "k")).isTrue();
    b.banks().release("k");
    assertThat(b.leasehold().stats().ownedKeys()).isZero();
    assertThat(a.banks().get("k")).isEqualTo(1);
  }

  @Test
  void closingFinishesCallsAndFreesKeys() {
    List<CompletableFuture<Long>> writes =
        IntStream.range(0, 100).mapToObj(i -> a.banks().async().apply("k", ADD, 1L)).toList();
    a.leasehold().close();
    writes.forEach(CompletableFuture::join);
    assertThat(a.leasehold().isReady()).isFalse();
    assertThatThrownBy(() -> a.banks().get("k"))
        .isInstanceOf(NotAppliedException.class)
        .hasMessageContaining("closed");
    assertThat(b.banks().apply("k", ADD, 1L)).isEqualTo(101);
  }

  @Test
  void aDeadOwnersKeyIsReadFromTheStoreAndThenTakenOver() {
    Game patient = Game.of(cluster.member(builder -> builder.timeout(Duration.ofSeconds(30))));
    a.banks().put("k", 1L);
    cluster.kill(a.leasehold());
    assertThat(patient.banks().get("k")).isEqualTo(1);
    assertThat(patient.leasehold().stats().directReads()).isEqualTo(1);
    assertThat(patient.banks().apply("k", ADD, 1L)).isEqualTo(2);
    assertThat(patient.leasehold().stats().claims()).isEqualTo(1);
  }

  @Test
  void memoryStaysUnderItsCapAndASweepSparesHotKeys() {
    Game small = Game.of(cluster.member(builder -> builder.maxMemoryBytes(200_000)));
    small.blobs().put("hot", new byte[1000]);
    for (int i = 0; i < 1000; i++) {
      small.blobs().put("cold" + i, new byte[1000]);
      assertThat(small.blobs().async().get("hot")).isCompleted();
    }
    assertThat(small.leasehold().stats().ownedBytes()).isLessThan(210_000);
    assertThat(small.blobs().get("cold0")).hasSize(1000);
  }

  @Test
  void aSlowLambdaEndsThoughItsValueIsLargerThanItsOwnersMemory() {
    Game small = Game.of(cluster.member(builder -> builder.maxMemoryBytes(100_000)));
    byte[] value = new byte[200_000];
    small.blobs().put("k", value);
    AtomicInteger runs = new AtomicInteger();
    small
        .blobs()
        .update(
            "k",
            blob -> {
              runs.incrementAndGet();
              LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
              blob[0]++;
              return blob;
            });
    assertThat(runs).hasValue(1);
    assertThat(a.blobs().get("k")[0]).isOne();
  }

  @Test
  void retriedLambdasLeaveTheirKeysFreeToBeEvicted() {
    Game small =
        Game.of(
            cluster.member(
                builder -> builder.maxMemoryBytes(100_000).timeout(Duration.ofMinutes(1))));
    for (int i = 0; i < 50; i++) {
      RequestId id = RequestId.of("order-" + i, Instant.now());
      for (int attempt = 0; attempt < 2; attempt++) {
        small.blobs().update("k" + i, "fill", unused -> new byte[10_000], id);
      }
    }
    assertThat(small.leasehold().stats().ownedBytes()).isLessThan(200_000);
  }

  @Test
  void aRetryThatWritesNothingDoesNotVoidAnotherMembersLambda() {
    RequestId id = RequestId.of("order", Instant.now());
    a.blobs().update("k", "fill", unused -> new byte[200_000], id);
    CompletableFuture<Void> running = new CompletableFuture<>();
    CompletableFuture<Void> retried = new CompletableFuture<>();
    AtomicInteger runs = new AtomicInteger();
    var slow =
        b.blobs()
            .async()
            .update(
                "k",
                blob -> {
                  runs.incrementAndGet();
                  running.complete(null);
                  retried.join();
                  return blob;
                });
    running.join();
    a.blobs().update("k", "fill", unused -> new byte[200_000], id);
    retried.complete(null);
    assertThat(slow.join()).hasSize(200_000);
    assertThat(runs).hasValue(1);
  }

  @Test
  void theReceiptsInAKeysRowCountAsItsMemory() {
    Command<Long, Void, byte[]> report =
        new Command<>(
            "report", 1, Codecs.none(), Codecs.bytes(), (bank, unused) -> new byte[50_000]);
    Game writer = Game.of(cluster.member(builder -> builder.register(report)));
    writer.banks().apply("k", report, null);
    writer.banks().release("k");
    assertThat(writer.leasehold().stats().ownedBytes()).isZero();

    // The stored row keeps the last write's receipt, with its result.
    a.banks().prefer("k");
    assertThat(a.leasehold().stats().ownedBytes()).isGreaterThan(50_000);
    a.banks().release("k");
    assertThat(a.leasehold().stats().ownedBytes()).isZero();
  }

  @Test
  void callsPastTheLimitFailAtOnceAndAreNotApplied() {
    Game narrow =
        Game.of(cluster.member(builder -> builder.maxInFlight(2).timeout(Duration.ofSeconds(30))));
    List<CompletableFuture<Long>> writes;
    try (var unused = cluster.cutOff(narrow.leasehold())) {
      writes =
          IntStream.range(0, 3).mapToObj(i -> narrow.banks().async().apply("k", ADD, 1L)).toList();
      assertThatThrownBy(writes.get(2)::join).hasCauseInstanceOf(NotAppliedException.class);
    }
    writes.subList(0, 2).forEach(CompletableFuture::join);
    assertThat(a.banks().get("k")).isEqualTo(2);
  }
}
