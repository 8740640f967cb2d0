package dev.leasehold.server.index;

import dev.leasehold.internal.index.SortedEntries;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.Arrays;
import java.util.List;

/** The entries of one block of a {@link Run}, by their positions. */
final class Block {
  /** The three numbers and the bytes of an entry seldom take less. */
  private static final int LIKELY_ENTRY_BYTES = 24;

  private final byte[] bytes;
  private int count;

  // For each entry: where it starts, where its key's name does, where both end, and its expiry.
  private int[] starts = {};
  private int[] nameStarts = {};
  private int[] ends = {};
  private long[] expiries = {};

  Block(byte[] bytes) {
    this.bytes = bytes;
    for (Buffer in = new Buffer(bytes); in.isReadable(); count++) {
      if (count == starts.length) {
        grow(2 * count + 1 + bytes.length / LIKELY_ENTRY_BYTES);
      }
      int length = (int) Wire.getNumber(in);
      int keyLength = (int) Wire.getNumber(in);
      expiries[count] = Wire.getNumber(in);
      starts[count] = in.readerIndex();
      nameStarts[count] = starts[count] + keyLength;
      ends[count] = starts[count] + length;
      in.skipBytes(length);
    }
  }

  private void grow(int room) {
    starts = Arrays.copyOf(starts, room);
    nameStarts = Arrays.copyOf(nameStarts, room);
    ends = Arrays.copyOf(ends, room);
    expiries = Arrays.copyOf(expiries, room);
  }

  int count() {
    return count;
  }

  /** Returns how many of its entries are below these bytes, if they are in order. */
  int below(byte[] bound) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (compare(middle, bound) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  int compare(int position, byte[] other) {
    return Arrays.compareUnsigned(bytes, starts[position], ends[position], other, 0, other.length);
  }

  /** Marks those of some entries whose keys any of these overlays has the last word on. */
  void markHidden(List<SortedEntries> overlays, int first, int end, boolean[] hidden) {
    for (SortedEntries overlay : overlays) {
      for (int at = first; at < end; at += SortedEntries.AT_ONCE) {
        overlay.mark(
            bytes, nameStarts, ends, at, Math.min(end, at + SortedEntries.AT_ONCE), hidden);
      }
    }
  }

  void copy(int position, Base to) {
    int start = starts[position];
    to.append(
        bytes, start, ends[position] - start, nameStarts[position] - start, expiries[position]);
  }

  byte[] entry(int position) {
    return Arrays.copyOfRange(bytes, starts[position], ends[position]);
  }

  byte[] sortKey(int position) {
    return Arrays.copyOfRange(bytes, starts[position], nameStarts[position]);
  }

  byte[] name(int position) {
    return Arrays.copyOfRange(bytes, nameStarts[position], ends[position]);
  }

  long expiresMillis(int position) {
    return expiries[position];
  }
}
