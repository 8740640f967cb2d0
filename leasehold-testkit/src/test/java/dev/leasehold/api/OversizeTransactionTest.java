package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.RequestOutcome;
import dev.leasehold.Table;
import dev.leasehold.TableKey;
import dev.leasehold.Transaction;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction that passes its limit of bytes fails, and that is the outcome of its id. */
class OversizeTransactionTest {
  /** Takes gold from its first key, and returns its second. */
  private static final Transaction<Void, byte[]> CHARGE =
      new Transaction<>(
          "charge",
          1,
          Codecs.none(),
          Codecs.bytes(),
          (cells, unused) -> {
            cells.<Long>at(0).set(cells.<Long>at(0).get() - 30);
            return cells.<byte[]>at(1).get();
          });

  @AutoClose private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final RequestId order = RequestId.of("order", Instant.now());

  /** With two blobs only the result passes the limit, and with five the values do. */
  @ParameterizedTest
  @CsvSource({"2,true", "2,false", "5,true", "5,false"})
  void aRetryFailsTooThoughTheKeysHaveShrunk(int blobs, boolean registered) {
    Game first = join(registered);
    Game second = join(registered);
    first.banks().put("ada", 100L);
    for (int i = 0; i < blobs; i++) {
      first.blobs().put("blob" + i, new byte[Limits.MAX_VALUE_BYTES]);
    }
    requireFailure(first, blobs);
    assertThat(second.leasehold().outcomeOf(order, keys(second, blobs).toArray(TableKey<?>[]::new)))
        .isEqualTo(RequestOutcome.FAILED);

    second.blobs().delete("blob0");
    second.blobs().delete("blob1");
    requireFailure(second, blobs);
    requireFailure(first, blobs);
    assertThat(second.banks().get("ada")).isEqualTo(100);
  }

  @Test
  void aRefusalCountsForEachKeyThatKeepsIt() {
    Transaction<Void, Void> refuse =
        new Transaction<>(
            "refuse",
            1,
            Codecs.none(),
            Codecs.none(),
            (cells, unused) -> {
              throw new RefusedException("x".repeat(1_100_000));
            });
    Game game = Game.of(cluster.member(builder -> builder.register(refuse)));
    List<TableKey<?>> keys = keys(game, Limits.MAX_TRANSACTION_KEYS - 1);
    Leasehold patient = game.leasehold().withTimeout(Duration.ofSeconds(30));

    assertThatThrownBy(() -> patient.transact(refuse, keys, null, order))
        .isInstanceOf(UpdateFailedException.class)
        .hasMessageContaining("at most 262144 bytes");
    assertThatThrownBy(() -> patient.transact(refuse, keys.subList(0, 8), null))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void expiredValuesThatHistoryMustKeepDoNotOutgrowItsCommit() {
    Transaction<Void, Void> reset =
        new Transaction<>(
            "reset",
            1,
            Codecs.none(),
            Codecs.none(),
            (cells, unused) -> {
              for (int i = 0; i < cells.size(); i++) {
                cells.<byte[]>at(i).set(new byte[] {1});
              }
              return null;
            });
    Leasehold member =
        cluster.member(builder -> builder.register(reset).timeout(Duration.ofSeconds(30)));
    Table<byte[]> saves = member.table("saves", Codecs.bytes());
    saves.history().keepFor(Duration.ofDays(1));
    List<TableKey<byte[]>> keys = new ArrayList<>();
    // Only a member that gives a time to live sweeps.
    try (Leasehold writer = cluster.member(builder -> builder.timeout(Duration.ofSeconds(30)))) {
      for (int i = 0; i < 24; i++) {
        writer
            .table("saves", Codecs.bytes())
            .expiringAfter(Duration.ofHours(1))
            .put("k" + i, new byte[3 << 20]);
        keys.add(saves.key("k" + i));
      }
    }
    cluster.advanceTime(Duration.ofHours(2));

    member.transact(reset, keys, null);

    assertThat(saves.get("k23")).containsExactly(1);
    assertThat(saves.history().list("k23", null, 2).entries().get(1).before().bytes())
        .hasSize(3 << 20);
  }

  /** To wait for all keys would keep them from others, and longer than a loan may last. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itFailsWithoutRunningOnceItsValuesPassTheLimit(boolean named) {
    AtomicInteger runs = new AtomicInteger();
    Transaction<Void, Void> count =
        new Transaction<>(
            "count",
            1,
            Codecs.none(),
            Codecs.none(),
            (cells, unused) -> {
              runs.incrementAndGet();
              return null;
            });
    Game game = join(false);
    for (int i = 0; i < 8; i++) {
      game.blobs().put("blob" + i, new byte[Limits.MAX_VALUE_BYTES]);
    }
    assertThatThrownBy(
            () -> game.leasehold().transact(count, keys(game, 8), null, named ? order : null))
        .isInstanceOf(UpdateFailedException.class)
        .hasMessageContaining("at most");
    assertThat(runs).hasValue(0);
    assertThat(game.blobs().get("blob7")).hasSize(Limits.MAX_VALUE_BYTES);
  }

  /** The argument alone is far more than such a member lets its waiting calls hold. */
  @Test
  void aLargeArgumentLeavesRoomForItsOwnLoans() {
    Transaction<byte[], Void> store =
        new Transaction<>(
            "store",
            1,
            Codecs.bytes(),
            Codecs.none(),
            (cells, blob) -> {
              cells.<byte[]>at(1).set(blob);
              return null;
            });
    Game game =
        Game.of(
            cluster.member(
                builder ->
                    builder.register(store).maxInFlight(50).timeout(Duration.ofSeconds(30))));

    for (int i = 0; i < 12; i++) {
      game.blobs().put("blob" + i, new byte[100_000]);
      game.blobs().prefer("blob" + i);
    }

    game.leasehold().transact(store, keys(game, 12), new byte[1 << 20]);

    assertThat(game.blobs().get("blob0")).hasSize(1 << 20);
  }

  private void requireFailure(Game game, int blobs) {
    assertThatThrownBy(() -> game.leasehold().transact(CHARGE, keys(game, blobs), null, order))
        .isInstanceOf(UpdateFailedException.class)
        .hasMessageContaining("at most");
  }

  private Game join(boolean registered) {
    Leasehold member =
        registered ? cluster.member(builder -> builder.register(CHARGE)) : cluster.member();
    return Game.of(member.withTimeout(Duration.ofMinutes(1)));
  }

  private static List<TableKey<?>> keys(Game game, int blobs) {
    List<TableKey<?>> keys = new ArrayList<>(List.of(game.banks().key("ada")));
    for (int i = 0; i < blobs; i++) {
      keys.add(game.blobs().key("blob" + i));
    }
    return keys;
  }
}
