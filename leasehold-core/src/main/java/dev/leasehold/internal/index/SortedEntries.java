package dev.leasehold.internal.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one index in memory: at most one for each name, in the order of their bytes, each
 * with a number. A removed entry leaves nothing that a reader must pass.
 *
 * <p>It is a tree of three levels: one root, its {@link Branch}es and their {@link Leaf}s. {@link
 * Homes} leads from a name straight to its leaf, so nobody needs to know a name's former sort key.
 * An entry takes about 35 bytes besides its own, and no object. It is not thread-safe.
 */
public final class SortedEntries {
  /** So many names are looked up together, which takes far less time than one by one. */
  public static final int AT_ONCE = Scout.MOST;

  /** A name's new entry, or its removal if there is no sort key. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Change(byte[] name, byte @Nullable [] sortKey, long number) {}

  /** Neighbours are merged once they would fill no more than this of one leaf. */
  private static final int MERGED = Leaf.MOST * 3 / 4;

  private final long seed;
  private final Borders<Branch> root = new Borders<>();
  private final Homes homes = new Homes();

  /** By their ids. */
  private final List<@Nullable Leaf> leaves = new ArrayList<>();

  private final Scout scout = new Scout(root, homes, leaves);
  private final int[] hashes = new int[AT_ONCE];
  private final Deque<Integer> freeIds = new ArrayDeque<>();
  private long leafBytes;
  private long size;
  private long batch;

  /** The seed keeps anyone from choosing names that collide. */
  public SortedEntries(long seed) {
    this.seed = seed;
    leaves.add(null);
    Branch first = new Branch();
    root.add(0, new byte[0], first);
    first.add(0, new byte[0], newLeaf(first));
  }

  public long size() {
    return size;
  }

  public long heapBytes() {
    return leafBytes + homes.heapBytes();
  }

  /** Returns a name's place, or null if it has no entry. */
  public @Nullable Cursor find(byte[] name) {
    return find(name, 0, name.length, hash(name, 0, name.length));
  }

  /** Whether the name in this stretch of an array has an entry. */
  public boolean has(byte[] bytes, int from, int to) {
    return size > 0 && find(bytes, from, to, hash(bytes, from, to)) != null;
  }

  /**
   * Marks those of some names that have an entry. Name {@code i} is a stretch of the array, and at
   * most {@link #AT_ONCE} may be asked for.
   */
  public void mark(byte[] bytes, int[] starts, int[] ends, int first, int end, boolean[] marks) {
    if (size > 0) {
      for (int i = first; i < end; i++) {
        hashes[i - first] = hash(bytes, starts[i], ends[i]);
      }
      scout.names(hashes, end - first);
      for (int i = first; i < end; i++) {
        marks[i] |= find(bytes, starts[i], ends[i], hashes[i - first]) != null;
      }
    }
  }

  private @Nullable Cursor find(byte[] name, int from, int to, int hash) {
    for (int tried = 0, id; (id = homes.leafOf(hash, tried)) != 0; tried++) {
      Leaf leaf = Objects.requireNonNull(leaves.get(id));
      int position = leaf.find(name, from, to, hash);
      if (position >= 0) {
        return new Cursor(leaf, position);
      }
    }
    return null;
  }

  /** Makes at most {@link #AT_ONCE} changes in order, and passes on those that had an effect. */
  public void putAll(List<Change> changes, Consumer<Change> effective) {
    byte[][] added = new byte[changes.size()][];
    int adds = 0;
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      hashes[i] = hash(change.name, 0, change.name.length);
      if (change.sortKey != null) {
        added[adds++] = EntryMaker.join(change.sortKey, change.name);
      }
    }
    scout.names(hashes, changes.size());
    Leaf[] places = scout.places(added, adds);
    batch++;
    for (int i = 0, next = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      byte[] sortKey = change.sortKey;
      next += sortKey == null ? 0 : 1;
      Cursor old = find(change.name, 0, change.name.length, hashes[i]);
      if (old == null
          ? sortKey == null
          : sortKey != null && old.leaf.has(old.position, sortKey, change.number)) {
        continue;
      }
      if (old != null) {
        remove(old.leaf, old.position, hashes[i]);
      }
      if (sortKey != null) {
        add(added[next - 1], places[next - 1], sortKey.length, change.number, hashes[i]);
      }
      effective.accept(change);
    }
  }

  /** Takes the leaf that was the entry's when this batch began. */
  private void add(byte[] entry, Leaf former, int keyLength, long number, int hash) {
    Leaf leaf = former.resizedInBatch == batch ? leafFor(entry) : former;
    if (leaf.count == Leaf.MOST) {
      split(leaf);
      leaf = leafFor(entry);
    }
    leafBytes -= leaf.heapBytes();
    leaf.add(entry, keyLength, number, hash);
    leafBytes += leaf.heapBytes();
    leaf.branch.count++;
    homes.add(hash, leaf.id);
    size++;
  }

  private Leaf leafFor(byte[] bytes) {
    Branch branch = root.get(root.search(bytes));
    return branch.get(branch.search(bytes));
  }

  private void split(Leaf full) {
    Branch branch = full.branch;
    Leaf upper = newLeaf(branch);
    move(full, Leaf.MOST / 2, upper);
    byte[] lowest = upper.entry(0);
    byte[] border = Arrays.copyOf(lowest, Arrays.mismatch(lowest, full.entry(full.count - 1)) + 1);
    branch.add(branch.positionOf(full) + 1, border, upper);
    if (branch.size() > Branch.MOST) {
      Branch next = new Branch();
      move(branch, Branch.MOST / 2, next);
      root.add(root.positionOf(branch) + 1, next.low(0), next);
    }
  }

  private void remove(Leaf leaf, int position, int hash) {
    leaf.remove(position);
    leaf.branch.count--;
    homes.remove(hash, leaf.id);
    size--;
    if (leaf.count < Leaf.MOST / 4) {
      merge(leaf);
    }
  }

  /** Afterwards no leaf is empty, unless it is the only one. */
  private void merge(Leaf small) {
    if (small.branch.size() == 1) {
      if (root.size() == 1) {
        return;
      }
      int first = Math.max(0, root.positionOf(small.branch) - 1);
      move(root.get(first + 1), 0, root.get(first));
      root.remove(first + 1);
    }
    Branch branch = small.branch;
    int first = Math.max(0, branch.positionOf(small) - 1);
    Leaf upper = branch.get(first + 1);
    if (small.count == 0 || branch.get(first).count + upper.count <= MERGED) {
      move(upper, 0, branch.get(first));
      branch.remove(first + 1);
      leaves.set(upper.id, null);
      freeIds.push(upper.id);
      leafBytes -= upper.heapBytes();
    }
  }

  /** Appends the entries from a position on to another leaf of the same branch. */
  private void move(Leaf from, int first, Leaf to) {
    int[] moved = new int[from.count - first];
    for (int i = 0; i < moved.length; i++) {
      byte[] name = from.name(first + i);
      moved[i] = hash(name, 0, name.length);
    }
    scout.slots(moved, moved.length);
    for (int hash : moved) {
      homes.move(hash, from.id, to.id);
    }
    from.resizedInBatch = batch;
    to.resizedInBatch = batch;
    leafBytes -= from.heapBytes() + to.heapBytes();
    to.takeFrom(from, first);
    leafBytes += from.heapBytes() + to.heapBytes();
  }

  /** Appends the leaves from a position on to another branch. */
  private static void move(Branch from, int first, Branch to) {
    for (int i = first; i < from.size(); i++) {
      Leaf leaf = from.get(i);
      to.add(to.size(), from.low(i), leaf);
      leaf.branch = to;
      to.count += leaf.count;
      from.count -= leaf.count;
    }
    while (from.size() > first) {
      from.remove(from.size() - 1);
    }
  }

  private Leaf newLeaf(Branch branch) {
    if (freeIds.isEmpty()) {
      freeIds.push(leaves.size());
      leaves.add(null);
    }
    Leaf leaf = new Leaf(freeIds.pop(), branch);
    leaves.set(leaf.id, leaf);
    leafBytes += leaf.heapBytes();
    return leaf;
  }

  private int hash(byte[] bytes, int from, int to) {
    long hash = seed;
    for (int at = from; at < to; at++) {
      hash = (hash ^ Byte.toUnsignedInt(bytes[at])) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 29;
    }
    return (int) ((hash * 0xBF58476D1CE4E5B9L) >>> Integer.SIZE);
  }

  /** Returns the place of the first entry that is not below these bytes. */
  public Cursor ceiling(byte[] bound) {
    Leaf leaf = leafFor(bound);
    return new Cursor(leaf, leaf.search(bound) - 1).step(1);
  }

  /** Returns the place of the last entry that is below these bytes. */
  public Cursor lower(byte[] bound) {
    Leaf leaf = leafFor(bound);
    return new Cursor(leaf, leaf.search(bound)).step(-1);
  }

  /** Returns the place of the entry that has so many before it. */
  public Cursor at(long before) {
    long left = before;
    int b = 0;
    for (; b < root.size() - 1 && left >= root.get(b).count; b++) {
      left -= root.get(b).count;
    }
    Branch branch = root.get(b);
    int l = 0;
    for (; l < branch.size() - 1 && left >= branch.get(l).count; l++) {
      left -= branch.get(l).count;
    }
    return new Cursor(branch.get(l), (int) Math.min(left, Leaf.MOST));
  }

  /** A place among the entries, or beyond one of their ends. It is good until the next change. */
  public final class Cursor {
    private Leaf leaf;
    private int position;

    private Cursor(Leaf leaf, int position) {
      this.leaf = leaf;
      this.position = position;
    }

    public boolean hasEntry() {
      return position >= 0 && position < leaf.count;
    }

    /** Returns the sort key, followed by the name. */
    public byte[] entry() {
      return leaf.entry(position);
    }

    public byte[] name() {
      return leaf.name(position);
    }

    public int sortKeyLength() {
      return leaf.sortKeyLength(position);
    }

    public long number() {
      return leaf.number(position);
    }

    /** Returns how many entries are before this one. */
    public long before() {
      long before = position;
      for (int i = leaf.branch.positionOf(leaf) - 1; i >= 0; i--) {
        before += leaf.branch.get(i).count;
      }
      for (int i = root.positionOf(leaf.branch) - 1; i >= 0; i--) {
        before += root.get(i).count;
      }
      return before;
    }

    /** Goes to the next entry, or by -1 to the one before. */
    public Cursor step(int direction) {
      position += direction;
      if (!hasEntry()) {
        Leaf next = neighbour(direction);
        if (next != null) {
          leaf = next;
          position = direction > 0 ? 0 : next.count - 1;
        }
      }
      return this;
    }

    private @Nullable Leaf neighbour(int direction) {
      int l = leaf.branch.positionOf(leaf) + direction;
      if (l >= 0 && l < leaf.branch.size()) {
        return leaf.branch.get(l);
      }
      int b = root.positionOf(leaf.branch) + direction;
      if (b < 0 || b == root.size()) {
        return null;
      }
      return root.get(b).get(direction > 0 ? 0 : root.get(b).size() - 1);
    }
  }
}
