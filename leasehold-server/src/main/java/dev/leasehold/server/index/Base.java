package dev.leasehold.server.index;

import dev.leasehold.store.IndexQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An index's entries as of its last merge, in order. Only the blocks' borders are in memory. */
final class Base {
  private static final int MOST_REACH = 64;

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

  /** Takes up a block of the directory. */
  void replay(Block block) {
    while (block.next()) {
      borders.add(block.entry());
    }
  }

  void drop() {
    entries.drop();
    directory.drop();
  }

  /** Returns the blocks that a page may read, in its order. */
  List<Integer> blocksFor(IndexQuery query) {
    List<Integer> blocks = new ArrayList<>();
    // A block has over a hundred entries of the usual size.
    int most = 2 + query.limit() / 100 + reach;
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
   * Reads a page.
   *
   * @param hidden tests a block's present entry. Once it holds of an entry it always does.
   * @param shown tests the names of the others, unless it is null
   */
  IndexQuery.Page page(
      IndexQuery query, Predicate<Block> hidden, @Nullable Predicate<byte[]> shown) {
    List<Integer> blocks = blocksFor(query);
    List<IndexQuery.Entry> found = new ArrayList<>();
    int earlierReach = reach;
    reach /= 2;
    byte[] reached = null;
    for (int number : blocks) {
      Block block = entries.read(number);
      List<Integer> covered = new ArrayList<>();
      boolean isSpent = addCovered(block, query, covered);
      for (int position : covered) {
        block.goTo(position);
        if (!hidden.test(block)) {
          isSpent = false;
          if (found.size() == query.limit()) {
            return page(found, found.get(found.size() - 1).bytes());
          } else if (shown == null || shown.test(block.name())) {
            found.add(new IndexQuery.Entry(block.entry(), block.expiresMillis));
          }
        }
      }
      if (isSpent) {
        spent.set(number);
        reach = Math.min(MOST_REACH, 2 * earlierReach + 2);
      }
      reached = covered.isEmpty() ? reached : block.entry();
    }
    boolean hasMore = !blocks.isEmpty() && following(blocks.get(blocks.size() - 1), query) >= 0;
    return page(found, hasMore ? reached : null);
  }

  /** Adds the positions of a block's entries that a query covers, and says if that is all. */
  private static boolean addCovered(Block block, IndexQuery query, List<Integer> covered) {
    boolean isAll = true;
    for (int position = 0; block.next(); position = block.position()) {
      if (block.compareTo(query.from()) >= 0 && block.compareTo(query.to()) < 0) {
        covered.add(position);
      } else {
        isAll = false;
      }
    }
    if (query.backwards()) {
      Collections.reverse(covered);
    }
    return isAll;
  }

  private static IndexQuery.Page page(List<IndexQuery.Entry> found, byte @Nullable [] next) {
    return new IndexQuery.Page(IndexQuery.State.READY, found, next);
  }
}
