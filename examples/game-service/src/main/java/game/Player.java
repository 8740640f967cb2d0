package game;

import dev.leasehold.RefusedException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What a player has. It is immutable, so its owner shares it between readers with no copying. */
record Player(long gold, List<String> items) {
  static final Player NEW = new Player(1000, List.of());

  Player earn(long amount) {
    return with(Math.addExact(gold, amount), items);
  }

  Player spend(long amount) {
    if (amount > gold) {
      throw new RefusedException("NOT_ENOUGH_GOLD", "not enough gold");
    }
    return with(gold - amount, items);
  }

  Player gain(String item) {
    return with(gold, Stream.concat(items.stream(), Stream.of(item)).toList());
  }

  Player lose(String item) {
    List<String> left = new ArrayList<>(items);
    if (!left.remove(item)) {
      throw new RefusedException("the seller does not have " + item);
    }
    return with(gold, List.copyOf(left));
  }

  private Player with(long newGold, List<String> newItems) {
    return new Player(newGold, newItems);
  }
}
