package dev.leasehold.internal.index;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Brings into the processor's cache what some searches of {@link SortedEntries} are about to read.
 * One search waits for memory about twenty times in a row. Here each step is taken for all of them
 * in one short loop, so their waits overlap. It changes nothing.
 */
final class Scout {
  /** What more searches read would not stay in the cache. */
  static final int MOST = 32;

  private final Borders<Branch> root;
  private final Homes homes;
  private final List<@Nullable Leaf> byId;

  private final Branch[] branches = new Branch[MOST];
  private final Leaf[] leaves = new Leaf[MOST];
  private final int[] numbers = new int[MOST];

  /** The sum of all that was read, which keeps the compiler from leaving the reads out. */
  @SuppressWarnings("UnusedVariable")
  private int read;

  Scout(Borders<Branch> root, Homes homes, List<@Nullable Leaf> byId) {
    this.root = root;
    this.homes = homes;
    this.byId = byId;
  }

  /** Prepares for finding the leaves of the names with these hashes. */
  void slots(int[] hashes, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += homes.touch(hashes[i]);
    }
    read += sum;
  }

  /** Prepares for finding their entries too. */
  void names(int[] hashes, int count) {
    slots(hashes, count);
    int found = 0;
    for (int i = 0; i < count; i++) {
      int id = homes.leafOf(hashes[i], 0);
      if (id != 0) {
        leaves[found] = Objects.requireNonNull(byId.get(id));
        numbers[found++] = hashes[i];
      }
    }
    int sum = touchLeaves(found);
    for (int i = 0; i < found; i++) {
      numbers[i] = leaves[i].likelyPosition(numbers[i]);
    }
    for (int i = 0; i < found; i++) {
      sum += leaves[i].touchRecord(numbers[i]);
    }
    read += sum;
  }

  /** Prepares for adding these entries, and returns their leaves until the next call. */
  Leaf[] places(byte[][] entries, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      branches[i] = root.get(root.search(entries[i]));
    }
    for (int i = 0; i < count; i++) {
      sum += branches[i].touch();
    }
    for (int i = 0; i < count; i++) {
      numbers[i] = branches[i].search(entries[i]);
    }
    for (int i = 0; i < count; i++) {
      leaves[i] = branches[i].get(numbers[i]);
    }
    sum += touchLeaves(count);
    for (int i = 0; i < count; i++) {
      sum += leaves[i].touchRecords();
    }
    read += sum;
    return leaves;
  }

  private int touchLeaves(int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += leaves[i].count;
    }
    for (int i = 0; i < count; i++) {
      sum += leaves[i].touchSlots();
    }
    return sum;
  }
}
