package dev.leasehold.audit.member;

import dev.leasehold.Cell;
import dev.leasehold.Cells;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.RefusedException;
import dev.leasehold.Transaction;
import dev.leasehold.Transfer;
import dev.leasehold.audit.record.Purse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The game's rules. Each function returns, or refuses with, the purses as it left them. */
final class Game {
  private static final Codec<Order> ORDER = Codecs.json(Order.class);

  static final Command<Saved, Order, String> TOUCH =
      new Command<>(
          "touch",
          1,
          ORDER,
          Codecs.string(),
          (cell, order) -> {
            Saved saved = touch(cell.get(), order);
            cell.set(saved);
            return saved.purse().toString();
          });

  static final Transfer<Saved, Saved, Order, String> PAY =
      new Transfer<>(
          "pay",
          1,
          ORDER,
          Codecs.string(),
          (from, to, order) -> trade(List.of(from, to), order, 2));

  static final Transfer<Saved, Saved, Order, String> THROW =
      new Transfer<>(
          "throw",
          1,
          ORDER,
          Codecs.string(),
          (from, to, order) -> {
            from.set(order.save(0, order.open(0, from.get()).next(order.number(), 0, 0)));
            to.set(null);
            throw new ArithmeticException("a bug in the game");
          });

  static final Transaction<Order, String> MARKET =
      new Transaction<>(
          "market",
          1,
          ORDER,
          Codecs.string(),
          (cells, order) -> trade(list(cells), order, cells.size() - 1));

  static final Transaction<Order, String> SNAPSHOT =
      new Transaction<>(
          "snapshot",
          1,
          ORDER,
          Codecs.string(),
          (cells, order) -> Purse.show(read(list(cells), order)));

  /** A purse as it is stored. */
  record Saved(String front, Purse purse, String back) {}

  /** The argument of every function. Its methods take a place in its list of keys. */
  record Order(long number, int world, int[] keys) {
    Saved save(int place, Purse purse) {
      Ballast ballast = Ballast.of(world, keys[place], purse.stamp());
      return new Saved(ballast.front(), purse, ballast.back());
    }

    Purse open(int place, @Nullable Saved saved) {
      if (saved == null) {
        return Purse.initial(keys[place]);
      }
      new Ballast(saved.front(), saved.back()).check(world, keys[place], saved.purse().stamp());
      return saved.purse();
    }
  }

  private Game() {}

  /** Whether it refuses depends on the version, so a refusal that runs again ends differently. */
  static Saved touch(@Nullable Saved stored, Order order) {
    Purse purse = order.open(0, stored);
    if ((purse.version() + order.number()) % 16 == 0) {
      throw new RefusedException(purse.toString());
    }
    return order.save(0, purse.next(order.number(), purse.gold(), purse.swords()));
  }

  /** The first trader pays the last, and every trader hands a sword to the next. */
  private static String trade(List<Cell<Saved>> cells, Order order, int traders) {
    List<Purse> before = read(cells, order);
    long price = 1 + order.number() % 20;
    if (before.get(0).gold() < price) {
      throw new RefusedException(Purse.show(before));
    }
    for (int i = 0; i < traders; i++) {
      Purse purse = before.get(i);
      long given = Long.lowestOneBit(purse.swords());
      long taken = Long.lowestOneBit(before.get((i + traders - 1) % traders).swords());
      long gold = purse.gold() - (i == 0 ? price : 0) + (i == traders - 1 ? price : 0);
      Purse after = purse.next(order.number(), gold, purse.swords() - given + taken);
      cells.get(i).set(order.save(i, after));
    }
    return Purse.show(read(cells, order));
  }

  private static List<Purse> read(List<Cell<Saved>> cells, Order order) {
    List<Purse> purses = new ArrayList<>();
    for (int i = 0; i < cells.size(); i++) {
      purses.add(order.open(i, cells.get(i).get()));
    }
    return purses;
  }

  private static List<Cell<Saved>> list(Cells cells) {
    List<Cell<Saved>> list = new ArrayList<>();
    for (int i = 0; i < cells.size(); i++) {
      list.add(cells.at(i));
    }
    return list;
  }
}
