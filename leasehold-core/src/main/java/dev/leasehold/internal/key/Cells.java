package dev.leasehold.internal.key;

import dev.leasehold.internal.codec.HeapSize;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Hands out <i>cells</i> of a few large byte arrays, the <i>chunks</i>, in which the garbage
 * collector has nothing to trace. A freed cell is a <i>hole</i>, which the next cell of its size
 * fills. When too many holes stay unfilled, the emptiest chunk's cells are moved and it is dropped.
 *
 * <p>A cell's address is never 0. It is for one thread, but any may call {@link #chunk} and {@link
 * #offset}.
 */
final class Cells {
  /** The most that one cell holds. */
  static final int MAX_BYTES = 60 << 10;

  /**
   * One of G1's regions, as it sizes them for this heap. An array that fills a region is allocated
   * as old and is never copied.
   */
  static final int REGION_BYTES =
      (int)
          Math.min(
              32 << 20,
              2
                  * Long.highestOneBit(
                      Math.max(1 << 20, Runtime.getRuntime().maxMemory() >> 11) - 1));

  private static final VarHandle SHORT =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** Sizes and places are counted in units of this many bytes. */
  private static final int UNIT = 16;

  /** A cell starts with its size in units, negated if it is a hole. */
  private static final int HEADER_BYTES = 2;

  /** Where a hole keeps its neighbours in the list of holes of its size. */
  private static final int NEXT = 4;

  private static final int PREVIOUS = 8;

  /** A chunk is this much short of a power of two, which leaves room for the array's header. */
  private static final int SHORT_BY = 64;

  private static final int SMALLEST_CHUNK_BYTES = 1024;

  /** Holes may take this share of what is in use, and a new chunk twice as much. */
  private static final int HOLE_SHARE = 16;

  /** Hears that a cell has been copied. The old one may be overwritten once this returns. */
  interface Mover {
    void moved(int from, int to);
  }

  private final int largestChunkBytes;
  private final int offsetBits;

  /** The first is always null. */
  private volatile byte[] @Nullable [] chunks = new byte[2][];

  /** For each chunk, how many units have been cut into cells, and how many of those are unused. */
  private int[] ends = new int[2];

  private int[] unused = new int[2];

  /** For each size in units, the first hole, or 0. */
  private int[] holes = new int[0];

  /** The chunk that new cells are cut from, or 0. */
  private int newest;

  /** The chunk that is being emptied, or 0, and how many of its units have been. */
  private int emptying;

  private int emptied;
  private long totalUnits;
  private long unusedUnits;

  /** {@code largestChunkBytes} is a power of two, and at least four times any cell. */
  Cells(int largestChunkBytes) {
    this.largestChunkBytes = largestChunkBytes;
    offsetBits = Integer.numberOfTrailingZeros(largestChunkBytes / UNIT);
  }

  /** Returns a cell's array. For a cell that has been freed it may be any array, or null. */
  byte @Nullable [] chunk(int address) {
    return chunks[address >>> offsetBits];
  }

  /** Returns where in its array a cell's content starts. */
  int offset(int address) {
    return start(address) + HEADER_BYTES;
  }

  private int start(int address) {
    return (address & ((1 << offsetBits) - 1)) * UNIT;
  }

  /** Returns a cell with room for so many bytes, or 0 if the addresses have run out, at 64 GiB. */
  int allocate(int bytes) {
    int units = (HEADER_BYTES + bytes + UNIT - 1) / UNIT;
    // Large cells come in fewer sizes, so that their holes find takers.
    int step = Math.max(1, Integer.highestOneBit(units) / 32);
    return take((units + step - 1) & -step);
  }

  private int take(int units) {
    if (units >= holes.length) {
      holes = Arrays.copyOf(holes, units + 1);
    }
    int address = holes[units];
    if (address != 0) {
      unlink(address, units);
      countUnused(address >>> offsetBits, -units);
    } else if (units <= uncutUnits() || addChunk()) {
      address = newest << offsetBits | ends[newest];
      ends[newest] += units;
    } else {
      return 0;
    }
    SHORT.set(chunk(address), start(address), (short) units);
    return address;
  }

  void free(int address) {
    int units = header(address);
    int next = holes[units];
    SHORT.set(chunk(address), start(address), (short) -units);
    setLink(address, NEXT, next);
    setLink(address, PREVIOUS, 0);
    setLink(next, PREVIOUS, address);
    holes[units] = address;
    countUnused(address >>> offsetBits, units);
  }

  private void unlink(int hole, int units) {
    int next = (int) INT.get(chunk(hole), start(hole) + NEXT);
    int previous = (int) INT.get(chunk(hole), start(hole) + PREVIOUS);
    setLink(next, PREVIOUS, previous);
    setLink(previous, NEXT, next);
    if (previous == 0) {
      holes[units] = next;
    }
  }

  private void setLink(int hole, int link, int to) {
    if (hole != 0) {
      INT.set(chunk(hole), start(hole) + link, to);
    }
  }

  private int header(int address) {
    return (short) SHORT.get(chunk(address), start(address));
  }

  private void countUnused(int chunk, int units) {
    unused[chunk] += units;
    unusedUnits += units;
  }

  private boolean addChunk() {
    int index = 1;
    while (index < chunks.length && chunks[index] != null) {
      index++;
    }
    if (index >>> (Integer.SIZE - offsetBits) != 0) {
      return false;
    }
    if (index == chunks.length) {
      ends = Arrays.copyOf(ends, 2 * index);
      unused = Arrays.copyOf(unused, 2 * index);
      chunks = Arrays.copyOf(chunks, 2 * index);
    }
    chunks[index] = new byte[Integer.highestOneBit(nextChunkBytes()) - SHORT_BY];
    totalUnits += units(index);
    ends[index] = 0;
    newest = index;
    return true;
  }

  /** Chunks grow with what is kept, so that a small table stays small. */
  private int nextChunkBytes() {
    long leastBytes = Math.max(SMALLEST_CHUNK_BYTES, 4 * UNIT * holes.length);
    return (int) Math.min(largestChunkBytes, Math.max(leastBytes, 2 * usedBytes() / HOLE_SHARE));
  }

  private int units(int chunk) {
    byte[] bytes = chunks[chunk];
    return bytes == null ? 0 : bytes.length / UNIT;
  }

  private int uncutUnits() {
    return units(newest) - ends[newest];
  }

  /** The end of a full chunk that no cell fitted into counts as used. */
  private long usedBytes() {
    return (totalUnits - unusedUnits - uncutUnits()) * UNIT;
  }

  /** Returns the heap that it takes now. */
  long heapBytes() {
    return totalUnits * UNIT + HeapSize.ofBytes(Integer.BYTES * (holes.length + 7 * ends.length));
  }

  /** Returns by how much it may grow with no more in its cells. Below 0, it wants compacting. */
  long leewayBytes() {
    return usedBytes() + usedBytes() / HOLE_SHARE + nextChunkBytes() - totalUnits * UNIT;
  }

  /** Moves up to about so many bytes if that is called for, and returns whether more is. */
  boolean compact(int mostBytes, Mover mover) {
    for (int left = mostBytes / UNIT; emptying != 0 || leewayBytes() < 0; ) {
      if (left <= 0) {
        return true;
      }
      if (emptying == 0) {
        chooseChunkToEmpty();
      }
      if (emptied == ends[emptying]) {
        dropEmptied();
        continue;
      }
      int from = emptying << offsetBits | emptied;
      int header = header(from);
      if (header < 0) {
        unlink(from, -header);
      } else if (!move(from, header, mover)) {
        break;
      }
      emptied += Math.abs(header);
      left -= Math.abs(header);
    }
    return false;
  }

  private void chooseChunkToEmpty() {
    emptied = 0;
    emptying = newest;
    if (uncutUnits() * UNIT <= nextChunkBytes()) {
      double most = 0;
      for (int chunk = 1; chunk < ends.length; chunk++) {
        double share = unused[chunk] / (units(chunk) + 1.0);
        if (share > most) {
          most = share;
          emptying = chunk;
        }
      }
    }
    if (emptying == newest) {
      countUnused(newest, uncutUnits());
      newest = 0;
    }
  }

  /** The cell may land in a hole further on in its own chunk, and is then moved again. */
  private boolean move(int from, int units, Mover mover) {
    int to = take(units);
    if (to != 0) {
      System.arraycopy(chunk(from), start(from), chunk(to), start(to), units * UNIT);
      mover.moved(from, to);
      countUnused(emptying, units);
    }
    return to != 0;
  }

  private void dropEmptied() {
    countUnused(emptying, -unused[emptying]);
    totalUnits -= units(emptying);
    chunks[emptying] = null;
    emptying = 0;
  }
}
