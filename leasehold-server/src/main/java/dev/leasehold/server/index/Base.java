package dev.leasehold.server.index;

import dev.leasehold.internal.index.SortedEntries;
import dev.leasehold.store.IndexQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An index's entries as of its last merge, in order. Only the blocks' borders are in memory. */
final class Base {
  private static final int MOST_REACH = 64;

  /** A block has over so many entries of the usual size. */
  private static final int ENTRIES_IN_BLOCK = 100;

  /** Some entries are hidden, so this many more are looked up than a page still lacks. */
  private static final int SPARE_ENTRIES = 4;

  final Run entries;

  /** For each block, as much of its first entry as sets that above the block before. */
  final Run directory;

  private final List<byte[]> borders = new ArrayList<>();

  /**
   * The blocks in which a query has found every entry hidden. Sold lots gather at the cheap end of
   * an auction, and this keeps all but the first query from stepping over them.
   */
  private final BitSet spent = new BitSet();

  /** How many more blocks a page may read. It grows while queries are finding spent ones. */
  private int reach;

  // Where the entry is that was appended last.
  private byte[] last = {};
  private int lastStart;
  private int lastEnd;

  Base(Run entries, Run directory) {
    this.entries = entries;
    this.directory = directory;
  }

  /** Adds an entry, which is above all so far. Its array must not change. */
  void append(byte[] from, int start, int length, int keyLength, long expiresMillis) {
    if (entries.isAtBorder()) {
      int shared = Arrays.mismatch(from, start, start + length, last, lastStart, lastEnd);
      borders.add(Arrays.copyOfRange(from, start, start + shared + 1));
      directory.append(from, start, shared + 1, 0, 0);
    }
    last = from;
    lastStart = start;
    lastEnd = start + length;
    entries.append(from, start, length, keyLength, expiresMillis);
  }

  /** Returns about how many entries it has. */
  long size() {
    return (long) entries.blocks() * ENTRIES_IN_BLOCK;
  }

  /** Takes up a block of the directory. */
  void replay(Block block) {
    for (int i = 0; i < block.count(); i++) {
      borders.add(block.entry(i));
    }
  }

  void drop() {
    entries.drop();
    directory.drop();
  }

  /** Returns the blocks that a page may read, in its order. */
  List<Integer> blocksFor(IndexQuery query) {
    List<Integer> blocks = new ArrayList<>();
    int most = 2 + query.limit() / ENTRIES_IN_BLOCK + reach;
    int found =
        Collections.binarySearch(
            borders, query.backwards() ? query.to() : query.from(), Arrays::compareUnsigned);
    int first =
        query.backwards()
            ? (found < 0 ? -found - 2 : found - 1)
            : Math.max(0, found < 0 ? -found - 2 : found);
    for (int at = unspent(first, query);
        at >= 0 && blocks.size() < most;
        at = following(at, query)) {
      blocks.add(at);
    }
    return blocks;
  }

  private int following(int block, IndexQuery query) {
    return unspent(block + (query.backwards() ? -1 : 1), query);
  }

  /** Returns the first block from this one on that may have an entry for a query, or -1. */
  private int unspent(int block, IndexQuery query) {
    if (query.backwards()) {
      int at = spent.previousClearBit(block);
      return at < 0 || at + 1 == borders.size() || isBelow(query.from(), borders.get(at + 1))
          ? at
          : -1;
    }
    int at = spent.nextClearBit(block);
    return at < borders.size() && isBelow(borders.get(at), query.to()) ? at : -1;
  }

  private static boolean isBelow(byte[] one, byte[] other) {
    return Arrays.compareUnsigned(one, other) < 0;
  }

  /**
   * Reads a page, or returns null if a block cannot be had.
   *
   * @param source gives a block's bytes, or null
   * @param overlays they hide the entries of their keys. An entry that is hidden stays so.
   * @param shown tests the names of the others, unless it is null
   */
  IndexQuery.@Nullable Page page(
      IndexQuery query,
      Function<Shelf.Place, byte @Nullable []> source,
      List<SortedEntries> overlays,
      @Nullable Predicate<byte[]> shown) {
    List<Integer> blocks = blocksFor(query);
    List<IndexQuery.Entry> found = new ArrayList<>(query.limit());
    int laterReach = reach / 2;
    byte[] reached = null;
    for (int number : blocks) {
      byte[] bytes = source.apply(entries.place(number));
      if (bytes == null) {
        return null;
      }
      Block block = new Block(bytes);
      int first = block.below(query.from());
      int end = block.below(query.to());
      boolean isSpent = first == 0 && end == block.count();
      boolean[] hidden = new boolean[block.count()];
      for (int passed = 0, marked = 0; passed < end - first; passed++) {
        int position = query.backwards() ? end - 1 - passed : first + passed;
        if (passed == marked) {
          int more = Math.min(end - first - passed, query.limit() - found.size() + SPARE_ENTRIES);
          int lowest = query.backwards() ? position + 1 - more : position;
          block.markHidden(overlays, lowest, lowest + more, hidden);
          marked += more;
        }
        if (!hidden[position]) {
          isSpent = false;
          if (found.size() == query.limit()) {
            reach = laterReach;
            return page(found, found.get(found.size() - 1).bytes());
          } else if (shown == null || shown.test(block.name(position))) {
            found.add(new IndexQuery.Entry(block.entry(position), block.expiresMillis(position)));
          }
        }
      }
      if (isSpent) {
        spent.set(number);
        laterReach = Math.min(MOST_REACH, 2 * reach + 2);
      }
      reached = first < end ? block.entry(query.backwards() ? first : end - 1) : reached;
    }
    reach = laterReach;
    boolean hasMore = !blocks.isEmpty() && following(blocks.get(blocks.size() - 1), query) >= 0;
    return page(found, hasMore ? reached : null);
  }

  private static IndexQuery.Page page(List<IndexQuery.Entry> found, byte @Nullable [] next) {
    return new IndexQuery.Page(IndexQuery.State.READY, found, next);
  }
}
