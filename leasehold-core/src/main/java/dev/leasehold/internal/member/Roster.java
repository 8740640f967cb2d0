package dev.leasehold.internal.member;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A set with constant-time removal, no hashing and a repeatable order, for what a tick looks at.
 */
public final class Roster<T extends Roster.Item> {
  /** Something that is in at most one roster. */
  public abstract static class Item {
    private int slot = -1;
  }

  private final List<T> items = new ArrayList<>();

  /** Adds an item, unless it is there. */
  public void add(T item) {
    Item added = item;
    if (added.slot < 0) {
      added.slot = items.size();
      items.add(item);
    }
  }

  /** Removes an item, if it is there. */
  public void remove(Item item) {
    if (item.slot >= 0) {
      T last = items.remove(items.size() - 1);
      Item moved = last;
      if (moved != item) {
        moved.slot = item.slot;
        items.set(item.slot, last);
      }
      item.slot = -1;
    }
  }

  /** Visits the present items. The visitor may add and remove; a removed item is not visited. */
  public void forEach(Consumer<T> visitor) {
    for (T item : new ArrayList<>(items)) {
      Item visited = item;
      if (visited.slot >= 0) {
        visitor.accept(item);
      }
    }
  }

  public int size() {
    return items.size();
  }
}
