package dev.leasehold.server.index;

import dev.leasehold.internal.index.SortedEntries;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a new base from the old one and an overlay that no longer changes, a slice at a time.
 * After a restart it first reads both back into memory, and then goes on in the same way.
 */
final class Merge {
  /** A slice reads at most so many blocks, and takes about half a millisecond. */
  private static final int SLICE_BLOCKS = 24;

  private static final int REPLAYED_BLOCKS = 6;
  private static final int SLICE_ENTRIES = 4000;

  final Overlay overlay;
  final Base target;
  private final Base source;

  /** The runs to read back, in order: the source's directory, and the overlay's journals. */
  private final List<Run> replayed;

  private int run;
  private int nextBlock;
  private @Nullable Block block;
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

  /** Returns the blocks that the next slice reads. */
  List<Shelf.Place> needs() {
    Run read = hasReplayed() ? source.entries : replayed.get(run);
    int end = nextBlock + (hasReplayed() ? SLICE_BLOCKS : REPLAYED_BLOCKS);
    return IntStream.range(nextBlock, Math.min(end, read.blocks())).mapToObj(read::place).toList();
  }

  /** Does a slice, and returns whether the target is whole. */
  boolean step() {
    int end = nextBlock + needs().size();
    if (!hasReplayed()) {
      replay(end);
      return false;
    }
    if (newer == null) {
      newer = overlay.entries.at(0);
      takeNewer(newer);
    }
    for (int left = SLICE_ENTRIES; left > 0; left--) {
      if (block == null && nextBlock < source.entries.blocks()) {
        if (nextBlock == end) {
          return false;
        }
        block = source.entries.read(nextBlock++);
        block.next();
      }
      if (newerEntry != null && (block == null || block.compareTo(newerEntry) > 0)) {
        target.append(newerEntry, 0, newerEntry.length, newer.sortKeyLength(), newer.number());
        takeNewer(newer.step(1));
      } else if (block != null) {
        block = copy(block);
      } else {
        target.entries.flush();
        return true;
      }
    }
    return false;
  }

  private void replay(int end) {
    Run read = replayed.get(run);
    for (; nextBlock < end; nextBlock++) {
      if (run == 0) {
        source.replay(read.read(nextBlock));
      } else {
        overlay.replay(read.read(nextBlock));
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

  /** Copies an entry of the source unless it is hidden, and returns its block if that has more. */
  private @Nullable Block copy(Block from) {
    if (!overlay.hides(from)) {
      target.append(
          from.bytes,
          from.start,
          from.end - from.start,
          from.nameStart - from.start,
          from.expiresMillis);
    }
    return from.next() ? from : null;
  }
}
