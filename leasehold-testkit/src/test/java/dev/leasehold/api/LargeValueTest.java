package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Transfer;
import dev.leasehold.UpdateFailedException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LargeValueTest extends ClusterTest {
  private static final int LARGE = 1 << 20;

  private enum Form {
    COMMAND,
    LAMBDA,
    TRANSFER
  }

  /** A member that owns a large value, which grows by a byte whenever its code has paused. */
  private final class Grower {
    final Game game;
    final UnaryOperator<byte[]> grow;
    final Command<byte[], Long, Long> command;
    final Transfer<Long, byte[], Long, Long> transfer;

    Grower(Runnable pause) {
      grow =
          old -> {
            pause.run();
            return Arrays.copyOf(old, old.length + 1);
          };
      command =
          new Command<>(
              "grow",
              1,
              Codecs.int64(),
              Codecs.int64(),
              (cell, number) -> {
                cell.set(grow.apply(cell.get()));
                return number;
              });
      transfer =
          new Transfer<>(
              "pay-to-grow",
              1,
              Codecs.int64(),
              Codecs.int64(),
              (purse, blob, price) -> {
                purse.set(purse.get() - price);
                blob.set(grow.apply(blob.get()));
                return price;
              });
      game =
          Game.of(
              cluster.member(
                  builder -> builder.register(command, transfer).timeout(Duration.ofMinutes(1))));
      game.blobs().put("k", new byte[LARGE]);
      game.banks().put("purse", 100L);
    }

    CompletableFuture<?> start(Form form) {
      AsyncTable<byte[]> blobs = game.blobs().async();
      return switch (form) {
        case COMMAND -> blobs.apply("k", command, 1L);
        case LAMBDA -> blobs.update("k", grow);
        case TRANSFER ->
            game.leasehold()
                .transactAsync(transfer, game.banks().key("purse"), game.blobs().key("k"), 1L);
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void smallCallsGoOnWhileCodeRunsOnALargeValue(Form form) {
    CompletableFuture<Void> running = new CompletableFuture<>();
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    Grower owner =
        new Grower(
            () -> {
              running.complete(null);
              unblocked.join();
            });
    owner.game.banks().put("small", 1L);

    CompletableFuture<?> large = owner.start(form);
    running.join();
    assertThat(b.banks().update("small", n -> n + 1)).isEqualTo(2);
    assertThat(b.blobs().get("k")).hasSize(LARGE);
    unblocked.complete(null);
    large.join();
    assertThat(b.blobs().get("k")).hasSize(LARGE + 1);
  }

  /** Each run outlasts both a reservation and a job's patience with its hold. */
  @ParameterizedTest
  @EnumSource
  void slowWritesToOneLargeValueDoNotVoidEachOther(Form form) {
    AtomicInteger runs = new AtomicInteger();
    Grower owner =
        new Grower(
            () ->
                new CompletableFuture<Integer>()
                    .completeOnTimeout(runs.incrementAndGet(), 250, TimeUnit.MILLISECONDS)
                    .join());

    List<? extends CompletableFuture<?>> writes =
        Stream.generate(() -> owner.start(form)).limit(5).toList();
    writes.forEach(CompletableFuture::join);
    assertThat(b.blobs().get("k")).hasSize(LARGE + 5);
    assertThat(runs).hasValue(5);
  }

  @Test
  void aBlockingCallInsideAnUpdateOfALargeValueFailsThatUpdate() {
    a.blobs().put("k", new byte[LARGE]);
    assertThatThrownBy(
            () ->
                a.blobs()
                    .update(
                        "k",
                        old -> {
                          a.banks().put("other", 1L);
                          return old;
                        }))
        .isInstanceOf(UpdateFailedException.class)
        .hasMessageContaining("blocking call");
    assertThat(a.banks().get("other")).isNull();
  }
}
