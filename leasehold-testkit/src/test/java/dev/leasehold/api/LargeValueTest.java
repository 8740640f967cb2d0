package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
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
import org.junit.jupiter.params.provider.ValueSource;

class LargeValueTest extends ClusterTest {
  private static final int LARGE = 1 << 20;

  /** A member that owns a large value, which grows by a byte whenever its code has paused. */
  private final class Grower {
    final Game game;
    final UnaryOperator<byte[]> grow;
    final Command<byte[], Long, Long> command;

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
      game =
          Game.of(
              cluster.member(builder -> builder.register(command).timeout(Duration.ofMinutes(1))));
      game.blobs().put("k", new byte[LARGE]);
    }

    CompletableFuture<?> start(boolean asCommand) {
      AsyncTable<byte[]> blobs = game.blobs().async();
      return asCommand ? blobs.apply("k", command, 1L) : blobs.update("k", grow);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void smallCallsGoOnWhileCodeRunsOnALargeValue(boolean asCommand) {
    CompletableFuture<Void> running = new CompletableFuture<>();
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    Grower owner =
        new Grower(
            () -> {
              running.complete(null);
              unblocked.join();
            });
    owner.game.banks().put("small", 1L);

    CompletableFuture<?> large = owner.start(asCommand);
    running.join();
    assertThat(b.banks().update("small", n -> n + 1)).isEqualTo(2);
    assertThat(b.blobs().get("k")).hasSize(LARGE);
    unblocked.complete(null);
    large.join();
    assertThat(b.blobs().get("k")).hasSize(LARGE + 1);
  }

  /** Each run outlasts both a reservation and a job's patience with its hold. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void slowWritesToOneLargeValueDoNotVoidEachOther(boolean asCommand) {
    AtomicInteger runs = new AtomicInteger();
    Grower owner =
        new Grower(
            () ->
                new CompletableFuture<Integer>()
                    .completeOnTimeout(runs.incrementAndGet(), 250, TimeUnit.MILLISECONDS)
                    .join());

    List<? extends CompletableFuture<?>> writes =
        Stream.generate(() -> owner.start(asCommand)).limit(5).toList();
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
