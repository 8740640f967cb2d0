package dev.leasehold.internal.index;

import java.util.Arrays;

/**
 * Up to {@link #MOST} neighbouring entries of {@link SortedEntries}, packed into one array.
 *
 * <p>A record is its entry's length in two bytes, its sort key's length in two more whose top four
 * bits give the length of its number, the entry, and the number. Records are appended, and the
 * slots keep their order.
 */
final class Leaf {
  static final int MOST = 64;

  private static final int HEADER = 4;
  private static final int OFFSET_BITS = 20;
  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
  private static final int KEY_LENGTH_BITS = 12;

  /** The heap that a leaf takes besides its records, with its slots and its place in a branch. */
  private static final int OWN_BYTES = MOST * Integer.BYTES + 140;

  final int id;
  Branch branch;
  int count;

  /** The last batch of changes in which the stretch of entries that belong here changed. */
  long resizedInBatch;

  /** For each entry, some bits of its name's hash, and where its record starts. */
  private final int[] slots = new int[MOST];

  private byte[] records = {};
  private int used;

  Leaf(int id, Branch branch) {
    this.id = id;
    this.branch = branch;
  }

  int heapBytes() {
    return OWN_BYTES + records.length;
  }

  /** Returns the position of a name's entry, or -1. */
  int find(byte[] name, int nameFrom, int nameTo, int hash) {
    for (int i = 0; i < count; i++) {
      if ((slots[i] & ~OFFSET_MASK) == hash << OFFSET_BITS) {
        int start = startOf(i);
        int from = start + keyLength(start);
        if (Arrays.equals(records, from, start + entryLength(start), name, nameFrom, nameTo)) {
          return i;
        }
      }
    }
    return -1;
  }

  /** Returns the first position that may have a name with this hash, or 0. */
  int likelyPosition(int hash) {
    for (int i = 0; i < count; i++) {
      if ((slots[i] & ~OFFSET_MASK) == hash << OFFSET_BITS) {
        return i;
      }
    }
    return 0;
  }

  int touchSlots() {
    return records.length + slots[0] + slots[16] + slots[32] + slots[48] + slots[MOST - 1];
  }

  int touchRecord(int position) {
    return records[slots[position] & OFFSET_MASK];
  }

  int touchRecords() {
    int sum = 0;
    for (int at = 0; at < used; at += Math.max(64, used / MOST)) {
      sum += records[at];
    }
    return sum;
  }

  /** Returns how many of its entries are below these bytes. */
  int search(byte[] bound) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      int start = startOf(middle);
      if (Arrays.compareUnsigned(records, start, start + entryLength(start), bound, 0, bound.length)
          < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  boolean has(int position, byte[] sortKey, long number) {
    int start = startOf(position);
    return Arrays.equals(records, start, start + keyLength(start), sortKey, 0, sortKey.length)
        && number(position) == number;
  }

  byte[] entry(int position) {
    int start = startOf(position);
    return Arrays.copyOfRange(records, start, start + entryLength(start));
  }

  byte[] name(int position) {
    int start = startOf(position);
    return Arrays.copyOfRange(records, start + keyLength(start), start + entryLength(start));
  }

  int sortKeyLength(int position) {
    return keyLength(startOf(position));
  }

  long number(int position) {
    int start = startOf(position);
    int from = start + entryLength(start);
    long number = 0;
    for (int at = from + numberLength(start) - 1; at >= from; at--) {
      number = number << Byte.SIZE | Byte.toUnsignedInt(records[at]);
    }
    return number;
  }

  /** Adds an entry, for which it must have a slot. */
  void add(byte[] entry, int keyLength, long number, int hash) {
    int numberLength = Long.BYTES - Long.numberOfLeadingZeros(number) / Byte.SIZE;
    int position = search(entry);
    int at = reserve(HEADER + entry.length + numberLength);
    System.arraycopy(slots, position, slots, position + 1, count++ - position);
    slots[position] = hash << OFFSET_BITS | at;
    putShort(at, entry.length);
    putShort(at + 2, numberLength << KEY_LENGTH_BITS | keyLength);
    System.arraycopy(entry, 0, records, at + HEADER, entry.length);
    for (int i = 0; i < numberLength; i++) {
      records[at + HEADER + entry.length + i] = (byte) (number >>> (Byte.SIZE * i));
    }
  }

  void remove(int position) {
    System.arraycopy(slots, position + 1, slots, position, --count - position);
  }

  /** Takes another leaf's entries from a position on. They must all be above its own. */
  void takeFrom(Leaf other, int first) {
    int at = reserve(other.bytesFrom(first));
    for (int i = first; i < other.count; i++) {
      at = copy(other, i, records, at, count++);
    }
    other.count = first;
    if (first > 0) {
      other.pack(0);
    }
  }

  /** Returns where a stretch of this length starts that no record uses. */
  private int reserve(int length) {
    if (used + length > records.length) {
      pack(length);
    }
    used += length;
    return used - length;
  }

  /** Drops the records of removed entries, and leaves room for so many bytes and a third more. */
  private void pack(int room) {
    int needed = bytesFrom(0) + room;
    byte[] packed = new byte[needed + needed / 3];
    int at = 0;
    for (int i = 0; i < count; i++) {
      at = copy(this, i, packed, at, i);
    }
    records = packed;
    used = at;
  }

  /** Copies a record, makes a slot point to it, and returns where it ends. */
  private int copy(Leaf from, int position, byte[] to, int at, int slot) {
    int length = from.recordLength(position);
    System.arraycopy(from.records, from.startOf(position) - HEADER, to, at, length);
    slots[slot] = (from.slots[position] & ~OFFSET_MASK) | at;
    return at + length;
  }

  private int bytesFrom(int first) {
    int bytes = 0;
    for (int i = first; i < count; i++) {
      bytes += recordLength(i);
    }
    return bytes;
  }

  private int recordLength(int position) {
    int start = startOf(position);
    return HEADER + entryLength(start) + numberLength(start);
  }

  /** Returns where an entry starts, just after its record's header. */
  private int startOf(int position) {
    return (slots[position] & OFFSET_MASK) + HEADER;
  }

  private int entryLength(int start) {
    return getShort(start - HEADER);
  }

  private int keyLength(int start) {
    return getShort(start - 2) & ((1 << KEY_LENGTH_BITS) - 1);
  }

  private int numberLength(int start) {
    return getShort(start - 2) >>> KEY_LENGTH_BITS;
  }

  private int getShort(int at) {
    return Byte.toUnsignedInt(records[at]) | Byte.toUnsignedInt(records[at + 1]) << Byte.SIZE;
  }

  private void putShort(int at, int value) {
    records[at] = (byte) value;
    records[at + 1] = (byte) (value >>> Byte.SIZE);
  }
}
