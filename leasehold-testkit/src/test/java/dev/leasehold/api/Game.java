package dev.leasehold.api;

import dev.leasehold.Cell;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.RefusedException;
import dev.leasehold.Table;
import dev.leasehold.Transaction;
import dev.leasehold.Transfer;
import dev.leasehold.testkit.EmbeddedCluster;
import java.util.List;
import java.util.Objects;

/** One member of a small game, for the tests of the public API. */
record Game(Leasehold leasehold, Table<Long> banks, Table<byte[]> blobs) {
  record Inventory(long gold, List<String> items) {
    Inventory plus(long amount) {
      if (gold + amount < 0) {
        throw new RefusedException("no gold");
      }
      return new Inventory(gold + amount, items);
    }
  }

  static final Command<Long, Long, Long> ADD =
      new Command<>("add", 1, Codecs.int64(), Codecs.int64(), (bank, amount) -> add(bank, amount));

  static final Transfer<Inventory, Long, Long, Long> DEPOSIT =
      new Transfer<>(
          "deposit",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (player, bank, amount) -> {
            long balance = add(bank, amount);
            player.set(player.get().plus(-amount));
            return balance;
          });

  static final Transfer<Long, Long, Long, Void> PAY =
      new Transfer<>(
          "pay",
          1,
          Codecs.int64(),
          Codecs.none(),
          (from, to, amount) -> {
            add(from, -amount);
            add(to, amount);
            return null;
          });

  static final Transaction<Void, Long> TOTAL =
      new Transaction<>(
          "total",
          1,
          Codecs.none(),
          Codecs.int64(),
          (cells, unused) -> {
            long total = 0;
            for (int i = 0; i < cells.size(); i++) {
              total += cells.<Long>at(i).get();
            }
            return total;
          });

  static Game join(EmbeddedCluster cluster) {
    return of(cluster.member(builder -> builder.register(ADD, DEPOSIT, PAY, TOTAL)));
  }

  static Game of(Leasehold leasehold) {
    return new Game(
        leasehold,
        leasehold.table("bank", Codecs.int64()),
        leasehold.table("blob", Codecs.bytes()));
  }

  /** It opens on first use, since its entry is a key that shows in the member's counters. */
  Table<Inventory> inventories() {
    return leasehold.table("inventory", Codecs.json(Inventory.class));
  }

  private static long add(Cell<Long> bank, long amount) {
    long balance = Objects.requireNonNullElse(bank.get(), 0L) + amount;
    if (balance < 0) {
      throw new RefusedException("no gold");
    }
    bank.set(balance);
    return balance;
  }
}
