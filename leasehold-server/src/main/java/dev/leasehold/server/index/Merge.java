package dev.leasehold.server.index;

import dev.leasehold.internal.index.SortedEntries;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a new base from the old one and an overlay that no longer changes, a slice at a time.
 * After a restart it first reads both back into memory, and then goes on in the same way.
 */
final class Merge {
  /** Writes and queries wait for a slice, which takes about a tenth of a millisecond. */
  private static final int SLICE_ENTRIES = 500;

  private static final int FETCHED_BLOCKS = 48;
  private static final int REPLAYED_BLOCKS = 6;

  final Overlay overlay;
  final Base target;
  private final Base source;

  /** The runs to read back, in order: the source's directory, and the overlay's journals. */
  private final List<Run> replayed;

  private int run;
  private int nextBlock;
  private final Queue<byte[]> fetched = new ArrayDeque<>();

  // The source's block that is being copied, which of its entries are hidden, and the next one.
  private @Nullable Block block;
  private boolean[] hidden = {};
  private int position;

  /** How many entries the next slice must pass besides its usual ones. */
  private long owed;

  private SortedEntries.@Nullable Cursor newer;
  private byte @Nullable [] newerEntry;

  Merge(Base source, Overlay overlay, Base target, List<Run> replayed) {
    this.source = source;
    this.overlay = overlay;
    this.target = target;
    this.replayed = replayed;
  }

  /** Whether the source and the overlay can be read. */
  boolean hasReplayed() {
    return run == replayed.size();
  }

  /**
   * Hears of a write to the next overlay, which has room for so many. Slices grow with those, so
   * that the merge ends before that is half full, however few turns there are.
   */
  void wrote(long room) {
    owed += 1 + 2 * (source.size() + overlay.entries().size()) / room;
  }

  /** Returns the blocks that the next slice reads. */
  List<Shelf.Place> needs() {
    Run read = hasReplayed() ? source.entries : replayed.get(run);
    int more = hasReplayed() ? FETCHED_BLOCKS : REPLAYED_BLOCKS;
    int end = fetched.size() > FETCHED_BLOCKS / 2 ? 0 : Math.min(nextBlock + more, read.blocks());
    return IntStream.range(nextBlock, end).mapToObj(read::place).toList();
  }

  /** Does a slice, and returns whether the target is whole. */
  boolean step() {
    int end = nextBlock + needs().size();
    if (!hasReplayed()) {
      replay(end);
      owed = 0;
      return false;
    }
    for (; nextBlock < end; nextBlock++) {
      fetched.add(source.entries.bytesOf(nextBlock));
    }
    if (newer == null) {
      newer = overlay.entries().at(0);
      takeNewer(newer);
    }
    for (owed += SLICE_ENTRIES; owed > 0; owed--) {
      if (block == null && !fetched.isEmpty()) {
        open(new Block(fetched.remove()));
      } else if (block == null && nextBlock < source.entries.blocks()) {
        return false;
      }
      if (newerEntry != null && (block == null || block.compare(position, newerEntry) > 0)) {
        target.append(newerEntry, 0, newerEntry.length, newer.sortKeyLength(), newer.number());
        takeNewer(newer.step(1));
      } else if (block != null) {
        if (!hidden[position]) {
          block.copy(position, target);
        }
        block = ++position < block.count() ? block : null;
      } else {
        target.entries.flush();
        return true;
      }
    }
    return false;
  }

  private void open(Block next) {
    block = next;
    position = 0;
    hidden = new boolean[next.count()];
    next.markHidden(List.of(overlay.entries()), 0, next.count(), hidden);
  }

  private void replay(int end) {
    Run read = replayed.get(run);
    for (; nextBlock < end; nextBlock++) {
      if (run == 0) {
        source.replay(new Block(read.bytesOf(nextBlock)));
      } else {
        overlay.replay(new Block(read.bytesOf(nextBlock)));
      }
    }
    if (nextBlock == read.blocks()) {
      run++;
      nextBlock = 0;
    }
  }

  /** The keys that have no entry come last, and the new base needs none of them. */
  private void takeNewer(SortedEntries.Cursor at) {
    byte[] entry = at.hasEntry() ? at.entry() : null;
    newerEntry = entry == null || entry[0] == Overlay.NONE[0] ? null : entry;
  }
}
