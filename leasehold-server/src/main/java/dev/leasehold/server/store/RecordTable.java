package dev.leasehold.server.store;

import dev.leasehold.server.store.Storage.Entry;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A hash table from bytes to bytes that only grows. It is some arrays with no references in them,
 * so a million records that each live for seconds cost the garbage collector nothing. A value is
 * overwritten in place when the new one fits.
 *
 * <p>No array is larger than a region of the heap, unless one record is. The collector would need
 * neighbouring free regions for it, and would move it only while it stops the whole process.
 */
final class RecordTable {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final int OFFSET_BITS = 22;
  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
  private static final long PLACE_MASK = 0xFFFF_FFFFL;
  private static final int MOST_SLABS = 1 << (Integer.SIZE - OFFSET_BITS);
  private static final int FIRST_SLAB_BYTES = 1024;

  /** Leaves room for an array's header, so that a slab fills one region of a 2 or 3 GiB heap. */
  private static final int FULL_SLAB_BYTES = (1 << 20) - 64;

  /**
   * For records that outgrow a region. Several share one, since each would waste nearly another.
   */
  private static final int HUGE_SLAB_BYTES = (1 << OFFSET_BITS) - 64;

  private static final int CACHE_LINE_BYTES = 64;

  /** The processor sees for itself that a longer record is being read in sequence. */
  private static final int MOST_TOUCHED_BYTES = 1024;

  private static final int TOUCHED_TOGETHER = 128;

  // A record is these three numbers, then its key, then room for its value.
  private static final int KEY_LENGTH = 0;
  private static final int VALUE_ROOM = 4;
  private static final int VALUE_LENGTH = 8;
  private static final int KEY = 12;

  private final long seed;
  private final byte[][] slabs = new byte[MOST_SLABS][];
  private int slabCount = 1;

  /** Each slot is zero, or holds a hash that is not zero, a slab's number and an offset in it. */
  private PagedLongs slots;

  /**
   * The last records that were put anew, which have no slots yet. A new key's slot is seldom in the
   * processor's cache, and many are loaded in the time of one.
   */
  private final long[] unsettled = new long[32];

  private int unsettledCount;
  private int size;
  private int usedInLastSlab;
  private long slabBytes = FIRST_SLAB_BYTES;

  @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from dropping the loads.
  private int touched;

  /** The seed varies the hash, so that nobody can choose keys that collide. */
  RecordTable(long seed, int expectedRecords) {
    this.seed = seed;
    this.slabs[0] = new byte[FIRST_SLAB_BYTES];
    this.slots = new PagedLongs(Integer.highestOneBit(Math.max(expectedRecords, 8)) * 4);
  }

  /** Returns an empty table that can take as many records as this one without a pause to grow. */
  RecordTable successor() {
    return new RecordTable(seed, size());
  }

  int size() {
    settle();
    return size;
  }

  boolean isEmpty() {
    return size() == 0;
  }

  /** Returns the memory in use, which the caller must keep below a gigabyte. */
  long bytes() {
    return slabBytes + (long) slots.length * Long.BYTES;
  }

  byte @Nullable [] get(byte[] key) {
    int hash = hash(key);
    settleFor(hash);
    long slot = slots.get(find(key, hash));
    return slot == 0 ? null : value(slot);
  }

  void put(byte[] key, byte[] value) {
    int hash = hash(key);
    settleFor(hash);
    int index = find(key, hash);
    long slot = slots.get(index);
    if (slot == 0 || field(slot, VALUE_ROOM) < value.length) {
      // A row's ledger makes it a little longer or shorter with each commit.
      slot = (long) hash << Integer.SIZE | allocate(key, value.length + value.length / 16);
      occupy(index, slot);
    }
    setValue(slot, key, value);
  }

  /**
   * Puts a record where none has been, and returns that place. If its key is put in no other way,
   * the record never changes, and a thread that is handed the place may read it.
   */
  int putAnew(byte[] key, byte[] value) {
    long slot = (long) hash(key) << Integer.SIZE | allocate(key, value.length + Integer.BYTES);
    setValue(slot, key, value);
    unsettled[unsettledCount++] = slot;
    if (unsettledCount == unsettled.length) {
      settle();
    }
    return (int) slot;
  }

  /** Gives each record its slot. No read changes the table after that, so threads may share it. */
  void settle() {
    if (unsettledCount == 0) {
      return;
    }
    int sum = 0;
    for (int i = 0; i < unsettledCount; i++) {
      sum += (int) slots.get(highHalf(unsettled[i]) & (slots.length - 1));
    }
    touched = sum;
    for (int i = 0; i < unsettledCount; i++) {
      long slot = unsettled[i];
      int index = nextWith(highHalf(slot), highHalf(slot));
      occupy(slots.get(index) == 0 ? index : find(key(slot), highHalf(slot)), slot);
    }
    unsettledCount = 0;
  }

  private void settleFor(int hash) {
    for (int i = 0; i < unsettledCount; i++) {
      if (highHalf(unsettled[i]) == hash) {
        settle();
      }
    }
  }

  private void occupy(int index, long slot) {
    size += slots.get(index) == 0 ? 1 : 0;
    slots.set(index, slot);
    if (size > slots.length / 4 * 3) {
      grow();
    }
  }

  private void setValue(long slot, byte[] key, byte[] value) {
    INT.set(slab(slot), offset(slot) + VALUE_LENGTH, value.length);
    System.arraycopy(value, 0, slab(slot), offset(slot) + KEY + key.length, value.length);
  }

  /** Stores a number with a record that has been put anew. */
  void link(int place, int number) {
    INT.set(slab(place), endOfValue(place), number);
  }

  int linkAt(int place) {
    return (int) INT.get(slab(place), endOfValue(place));
  }

  private int endOfValue(int place) {
    return offset(place) + KEY + field(place, KEY_LENGTH) + field(place, VALUE_LENGTH);
  }

  boolean startsWith(int place, byte[] prefix) {
    int start = offset(place) + KEY;
    return field(place, KEY_LENGTH) >= prefix.length
        && Arrays.equals(slab(place), start, start + prefix.length, prefix, 0, prefix.length);
  }

  byte[] keyAt(int place) {
    return key(place);
  }

  byte[] valueAt(int place) {
    return value(place);
  }

  /** Compares the key at a place with another. */
  int compareAt(int place, byte[] key) {
    int start = offset(place) + KEY;
    int end = start + field(place, KEY_LENGTH);
    return Arrays.compareUnsigned(slab(place), start, end, key, 0, key.length);
  }

  /** Returns places in the order of their keys, and those of one key with the oldest first. */
  int[] inOrder(IntStream places) {
    long[] order = places.mapToLong(Integer::toUnsignedLong).toArray();
    sort(order, 0, order.length, 0);
    return Arrays.stream(order).mapToInt(place -> (int) place).toArray();
  }

  /**
   * Brings what a get or put of these keys will use into the processor's cache. A look-up waits for
   * memory two or three times in a row. Here each of those waits is one short loop over all keys,
   * so the processor has many loads under way at once.
   *
   * @return a number that means nothing. Unless it is stored, the compiler drops the loads.
   */
  int touch(List<byte[]> keys) {
    long[] found = new long[keys.size()];
    int sum = 0;
    for (int i = 0; i < found.length; i++) {
      found[i] = hash(keys.get(i));
    }
    for (long hash : found) {
      sum += (int) slots.get((int) hash & (slots.length - 1));
    }
    for (int i = 0; i < found.length; i++) {
      found[i] = slots.get(nextWith((int) found[i], (int) found[i]));
    }
    return sum + touchRecords(found, 0, found.length);
  }

  private int touchRecords(long[] some, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += slab(some[i])[offset(some[i])];
    }
    for (int i = from; i < to; i++) {
      sum += some[i] == 0 ? 0 : touchRest(some[i]);
    }
    return sum;
  }

  private int touchRest(long slot) {
    byte[] slab = slab(slot);
    int bytes = KEY + field(slot, KEY_LENGTH) + field(slot, VALUE_LENGTH);
    int sum = 0;
    int start = offset(slot);
    for (int at = start + Math.min(bytes, MOST_TOUCHED_BYTES) - 1;
        at > start;
        at -= CACHE_LINE_BYTES) {
      sum += slab[at];
    }
    return sum;
  }

  /**
   * Returns the records in the order of their keys, in which a database takes them much faster. The
   * table must not change while they are read.
   */
  Stream<Entry> entries() {
    long[] order = new long[size()];
    for (int i = 0, found = 0; found < size; i++) {
      if (slots.get(i) != 0) {
        order[found++] = slots.get(i) & PLACE_MASK;
      }
    }
    // In the order of their places, so that keys which begin alike are read from memory in
    // sequence.
    Arrays.sort(order);
    sort(order, 0, order.length, 0);
    return IntStream.range(0, order.length)
        .mapToObj(
            i -> {
              if (i % TOUCHED_TOGETHER == 0) {
                touched = touchRecords(order, i, Math.min(order.length, i + TOUCHED_TOGETHER));
              }
              return new Entry(key(order[i]), value(order[i]));
            });
  }

  /**
   * Sorts records' places, whose keys agree in so many bytes, by putting the next four bytes of
   * each key in the high half of its item. So it makes no object, and reads each key seldom.
   */
  private void sort(long[] order, int from, int to, int agreed) {
    int depth = sharedLength(order, from, to, agreed);
    boolean longer = false;
    for (int i = from; i < to; i++) {
      long slot = order[i];
      int length = field(slot, KEY_LENGTH);
      byte[] slab = slab(slot);
      int start = offset(slot) + KEY;
      int digits = 0;
      for (int at = depth; at < depth + Integer.BYTES; at++) {
        digits = digits << Byte.SIZE | (at < length ? slab[start + at] & 0xFF : 0);
      }
      order[i] = (long) (digits ^ Integer.MIN_VALUE) << Integer.SIZE | (slot & PLACE_MASK);
      longer |= length > depth + Integer.BYTES;
    }
    Arrays.sort(order, from, to);
    for (int start = from, end = from; longer && start < to; start = end) {
      while (end < to && highHalf(order[end]) == highHalf(order[start])) {
        end++;
      }
      if (end - start > 1) {
        sort(order, start, end, depth + Integer.BYTES);
      }
    }
  }

  /** Returns how many bytes all of these keys start with. Those of a period share about 35. */
  private int sharedLength(long[] order, int from, int to, int agreed) {
    byte[] first = from < to ? key(order[from]) : new byte[0];
    int shared = first.length;
    // From the end, since a key that differs early is likeliest there, and ends the search.
    for (int i = to - 1; i > from && shared > agreed; i--) {
      int start = offset(order[i]) + KEY;
      shared = Math.min(shared, field(order[i], KEY_LENGTH));
      int differs =
          shared <= agreed
              ? -1
              : Arrays.mismatch(
                  first, agreed, shared, slab(order[i]), start + agreed, start + shared);
      shared = differs < 0 ? shared : agreed + differs;
    }
    return Math.max(agreed, shared);
  }

  private int find(byte[] key, int hash) {
    int index = nextWith(hash, hash);
    while (slots.get(index) != 0 && !hasKey(slots.get(index), key)) {
      index = nextWith(hash, index + 1);
    }
    return index;
  }

  /** Returns the index of the next slot that is empty or has this hash. */
  private int nextWith(int hash, int from) {
    int mask = slots.length - 1;
    int index = from & mask;
    while (slots.get(index) != 0 && highHalf(slots.get(index)) != hash) {
      index = (index + 1) & mask;
    }
    return index;
  }

  private boolean hasKey(long slot, byte[] key) {
    int start = offset(slot) + KEY;
    return Arrays.equals(slab(slot), start, start + field(slot, KEY_LENGTH), key, 0, key.length);
  }

  private long allocate(byte[] key, int valueRoom) {
    int length = KEY + key.length + valueRoom;
    byte[] slab = slabs[slabCount - 1];
    if (length > slab.length - usedInLastSlab) {
      if (slabCount == MOST_SLABS) {
        throw new IllegalStateException("A record table has grown to " + bytes() + " bytes");
      }
      int usual =
          length > FULL_SLAB_BYTES ? HUGE_SLAB_BYTES : Math.min(2 * slab.length, FULL_SLAB_BYTES);
      slab = new byte[Math.max(length, usual)];
      slabs[slabCount++] = slab;
      slabBytes += slab.length;
      usedInLastSlab = 0;
    }
    int offset = usedInLastSlab;
    usedInLastSlab += length;
    INT.set(slab, offset + KEY_LENGTH, key.length);
    INT.set(slab, offset + VALUE_ROOM, valueRoom);
    System.arraycopy(key, 0, slab, offset + KEY, key.length);
    return (slabCount - 1L) << OFFSET_BITS | offset;
  }

  private void grow() {
    PagedLongs larger = new PagedLongs(slots.length * 2);
    int mask = larger.length - 1;
    for (int i = 0; i < slots.length; i++) {
      long slot = slots.get(i);
      if (slot != 0) {
        int index = highHalf(slot) & mask;
        while (larger.get(index) != 0) {
          index = (index + 1) & mask;
        }
        larger.set(index, slot);
      }
    }
    slots = larger;
  }

  int hash(byte[] key) {
    return (int) hash(seed, key) | Integer.MIN_VALUE;
  }

  static long hash(long seed, byte[] key) {
    long hash = mix(seed, key.length);
    if (key.length < Long.BYTES) {
      for (byte next : key) {
        hash = mix(hash, next);
      }
    } else {
      int last = key.length - Long.BYTES;
      for (int at = 0; at < last; at += Long.BYTES) {
        hash = mix(hash, (long) LONG.get(key, at));
      }
      hash = mix(hash, (long) LONG.get(key, last));
    }
    return mix(hash, seed);
  }

  private static long mix(long hash, long next) {
    long factor = 0x9E3779B97F4A7C15L;
    return ((hash ^ next) * factor) ^ Math.multiplyHigh(hash ^ next, factor);
  }

  private byte[] key(long slot) {
    int start = offset(slot) + KEY;
    return Arrays.copyOfRange(slab(slot), start, start + field(slot, KEY_LENGTH));
  }

  private byte[] value(long slot) {
    int start = offset(slot) + KEY + field(slot, KEY_LENGTH);
    return Arrays.copyOfRange(slab(slot), start, start + field(slot, VALUE_LENGTH));
  }

  private int field(long slot, int field) {
    return (int) INT.get(slab(slot), offset(slot) + field);
  }

  private byte[] slab(long slot) {
    return slabs[(int) slot >>> OFFSET_BITS];
  }

  private static int offset(long slot) {
    return (int) slot & OFFSET_MASK;
  }

  private static int highHalf(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }
}
