package dev.leasehold.internal.index;

/**
 * Which leaves hold the names with a given hash. It has one slot for each name, and keeps no name
 * itself. It is in parts, so that growing is no long pause.
 */
final class Homes {
  private static final int PART_BITS = 6;
  private static final int FIRST_SLOTS = 4;

  /** A slot is a hash and a leaf's id, or 0 if it is free. No leaf has the id 0. */
  private final long[][] parts = new long[1 << PART_BITS][FIRST_SLOTS];

  private final int[] sizes = new int[parts.length];

  /** How many slots it has beyond its first. */
  private long slots;

  long heapBytes() {
    return slots * Long.BYTES;
  }

  /** Reads the first slot that {@link #leafOf} would. */
  int touch(int hash) {
    long[] part = parts[partOf(hash)];
    return (int) part[firstIn(part, hash)];
  }

  /** Returns a leaf that has a name with this hash, after skipping so many, or 0. */
  int leafOf(int hash, int skipped) {
    long[] part = parts[partOf(hash)];
    int left = skipped;
    for (int at = firstIn(part, hash); part[at] != 0; at = nextIn(part, at)) {
      if (hashIn(part[at]) == hash && left-- == 0) {
        return (int) part[at];
      }
    }
    return 0;
  }

  void add(int hash, int leaf) {
    int number = partOf(hash);
    long[] part = parts[number];
    if (++sizes[number] > part.length * 3L / 4) {
      parts[number] = new long[part.length + part.length / 2];
      slots += part.length / 2;
      for (long slot : part) {
        if (slot != 0) {
          place(parts[number], slot);
        }
      }
    }
    place(parts[number], slotOf(hash, leaf));
  }

  void move(int hash, int from, int to) {
    long[] part = parts[partOf(hash)];
    part[find(part, slotOf(hash, from))] = slotOf(hash, to);
  }

  /** Closes the gap with later slots that would no longer be found. */
  void remove(int hash, int leaf) {
    long[] part = parts[partOf(hash)];
    int gap = find(part, slotOf(hash, leaf));
    for (int at = nextIn(part, gap); part[at] != 0; at = nextIn(part, at)) {
      int first = firstIn(part, hashIn(part[at]));
      if (Math.floorMod(at - first, part.length) >= Math.floorMod(at - gap, part.length)) {
        part[gap] = part[at];
        gap = at;
      }
    }
    part[gap] = 0;
    sizes[partOf(hash)]--;
  }

  private static void place(long[] part, long slot) {
    int at = firstIn(part, hashIn(slot));
    while (part[at] != 0) {
      at = nextIn(part, at);
    }
    part[at] = slot;
  }

  private static int find(long[] part, long slot) {
    int at = firstIn(part, hashIn(slot));
    while (part[at] != slot) {
      at = nextIn(part, at);
    }
    return at;
  }

  private static int partOf(int hash) {
    return hash & ((1 << PART_BITS) - 1);
  }

  private static int firstIn(long[] part, int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * part.length) >>> Integer.SIZE);
  }

  private static int nextIn(long[] part, int at) {
    return at + 1 == part.length ? 0 : at + 1;
  }

  private static long slotOf(int hash, int leaf) {
    return (long) hash << Integer.SIZE | leaf;
  }

  private static int hashIn(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }
}
