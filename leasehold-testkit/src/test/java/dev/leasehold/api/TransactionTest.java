package dev.leasehold.api;

import static dev.leasehold.api.Game.DEPOSIT;
import static dev.leasehold.api.Game.PAY;
import static dev.leasehold.api.Game.TOTAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Limits;
import dev.leasehold.RefusedException;
import dev.leasehold.TableKey;
import dev.leasehold.Transaction;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.api.Game.Inventory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransactionTest extends ClusterTest {
  private static List<TableKey<Long>> banks(Game game, int count) {
    return IntStream.range(0, count).mapToObj(i -> game.banks().key("bank" + i)).toList();
  }

  @Test
  void aDepositHappensWholeOrNotAtAll() {
    a.inventories().put("ada", new Inventory(10, List.of()));
    b.banks().put("north", 0L);
    assertThat(
            a.leasehold().transact(DEPOSIT, a.inventories().key("ada"), a.banks().key("north"), 7L))
        .isEqualTo(7);
    assertThatThrownBy(
            () ->
                b.leasehold()
                    .transact(DEPOSIT, b.inventories().key("ada"), b.banks().key("north"), 7L))
        .isInstanceOf(RefusedException.class)
        .hasMessage("no gold");
    assertThat(b.inventories().get("ada").gold()).isEqualTo(3);
    assertThat(a.banks().get("north")).isEqualTo(7);
  }

  @Test
  void crossingPaymentsKeepTheTotalThatEveryAuditSees() {
    List<Game> games = List.of(a, b, Game.of(cluster.member()));
    for (int i = 0; i < 6; i++) {
      games.get(i % 3).banks().put("bank" + i, 1000L);
    }
    Random random = new Random(1);
    for (int round = 0; round < 20; round++) {
      List<CompletableFuture<Void>> payments = new ArrayList<>();
      List<CompletableFuture<Long>> audits = new ArrayList<>();
      for (Game game : games) {
        List<TableKey<Long>> keys = banks(game, 6);
        audits.add(game.leasehold().transactAsync(TOTAL, keys, null));
        for (int i = 0; i < 5; i++) {
          int from = random.nextInt(6);
          payments.add(
              game.leasehold()
                  .transactAsync(
                      PAY, keys.get(from), keys.get((from + 1 + random.nextInt(5)) % 6), 1L));
        }
      }
      payments.forEach(CompletableFuture::join);
      assertThat(audits.stream().map(CompletableFuture::join)).containsOnly(6000L);
    }
  }

  @Test
  void aContendedKeyLeavesAnOwnerThatLacksTheTransaction() {
    Game old = Game.of(cluster.member());
    old.banks().put("north", 0L);
    IntStream.range(0, 8).forEach(i -> a.banks().put("player" + i, 1000L));
    // Eight players pay in turn, so that new calls arrive while others wait for the bank.
    CompletableFuture.allOf(
            IntStream.range(0, 8)
                .mapToObj(
                    i -> {
                      CompletableFuture<Void> payments = CompletableFuture.completedFuture(null);
                      for (int round = 0; round < 50; round++) {
                        payments =
                            payments.thenCompose(
                                unused ->
                                    a.leasehold()
                                        .transactAsync(
                                            PAY,
                                            a.banks().key("player" + i),
                                            a.banks().key("north"),
                                            1L));
                      }
                      return payments;
                    })
                .toArray(CompletableFuture[]::new))
        .join();
    assertThat(a.banks().owner("north").orElseThrow().local()).isTrue();
    assertThat(a.banks().get("north")).isEqualTo(400);
  }

  @Test
  void theSameKeyOnBothSidesIsRefused() {
    assertThatThrownBy(
            () -> a.leasehold().transact(PAY, a.banks().key("k"), a.banks().key("k"), 1L))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("twice");
  }

  @Test
  void theMostKeysWorkAndMoreAreRefused() {
    int most = Limits.MAX_TRANSACTION_KEYS;
    IntStream.range(0, most).forEach(i -> (i % 2 == 0 ? a : b).banks().put("bank" + i, 1L));
    assertThat(a.leasehold().transact(TOTAL, banks(a, most), null)).isEqualTo(most);
    assertThatThrownBy(() -> a.leasehold().transact(TOTAL, banks(a, most + 1), null))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aTransactionPastTheByteLimitChangesNothing() {
    Transaction<Void, Void> fill =
        new Transaction<>(
            "fill",
            1,
            Codecs.none(),
            Codecs.none(),
            (cells, unused) -> {
              IntStream.range(0, cells.size())
                  .forEach(i -> cells.at(i).set(new byte[Limits.MAX_VALUE_BYTES]));
              return null;
            });
    List<TableKey<byte[]>> keys =
        IntStream.range(0, 5).mapToObj(i -> a.blobs().key("blob" + i)).toList();
    assertThatThrownBy(() -> a.leasehold().transact(fill, keys, null))
        .isInstanceOf(UpdateFailedException.class)
        .hasMessageContaining("at most");
    assertThat(b.blobs().get("blob0")).isNull();
  }
}
