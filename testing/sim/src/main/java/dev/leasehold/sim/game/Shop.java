package dev.leasehold.sim.game;

import dev.leasehold.Cell;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.RefusedException;
import dev.leasehold.Table;
import dev.leasehold.Topic;
import dev.leasehold.Transfer;
import java.util.List;
import java.util.Objects;

/** Keys that count their sales and emit each count, so their values say which events exist. */
public final class Shop {
  public static final int KEYS = 4;
  public static final Topic<Long> SALES = new Topic<>("sales", Codecs.int64());

  /** Its argument says whether it refuses, which it does after it has emitted. */
  public static final Command<Long, Boolean, Boolean> SELL =
      new Command<>(
          "sell", 1, Codecs.bool(), Codecs.bool(), (cell, refuses) -> sell(List.of(cell), refuses));

  public static final Transfer<Long, Long, Boolean, Boolean> BARTER =
      new Transfer<>(
          "barter",
          1,
          Codecs.bool(),
          Codecs.bool(),
          (first, second, refuses) -> sell(List.of(first, second), refuses));

  private Shop() {}

  public static Table<Long> open(Leasehold member) {
    return member.table("shop", Codecs.int64());
  }

  private static boolean sell(List<Cell<Long>> cells, boolean refuses) {
    for (Cell<Long> cell : cells) {
      long count = Objects.requireNonNullElse(cell.get(), 0L) + 1;
      cell.set(count);
      cell.emit(SALES, count);
    }
    if (refuses) {
      throw new RefusedException("sold out");
    }
    return true;
  }
}
