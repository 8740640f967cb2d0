package dev.leasehold.server.coordinator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * A small part of a {@link KeyTable}: records packed in one array, and an open-addressed index.
 *
 * <p>A record is an owner (zero: free), an epoch, a key's length and the key. Records that a
 * snapshot may be reading are never changed: a newer one is appended instead, and overrides it. So
 * a snapshot needs no copy and no lock.
 */
final class Segment {
  static final int HEADER_BYTES = 2 * Long.BYTES + Short.BYTES;

  private static final int EPOCH_OFFSET = Long.BYTES;
  private static final int LENGTH_OFFSET = 2 * Long.BYTES;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] records;
  private int usedBytes;
  private int frozenBytes;

  /** Each slot has a key's hash above its record's offset plus one, or is zero. */
  private final long[] slots;

  private int size;

  /** Makes one with no room, which is never written and so can be shared. */
  Segment() {
    records = new byte[0];
    slots = new long[1];
  }

  /** Makes room for a quarter more than is asked, which bounds both waste and copying. */
  private Segment(int keys, int bytes) {
    records = new byte[bytes + bytes / 4 + 64];
    slots = new long[(keys + keys / 4 + 4) * 4 / 3 + 1];
  }

  /** Returns the key's slot, or the empty one in which it belongs. */
  int find(int hash, byte[] key, int from, int length) {
    for (int slot = home(hash); ; slot = next(slot)) {
      long entry = slots[slot];
      if (entry == 0) {
        return slot;
      }
      if ((int) (entry >>> 32) == hash) {
        int start = offset(entry) + HEADER_BYTES;
        int end = start + keyLength(records, offset(entry));
        if (Arrays.equals(records, start, end, key, from, from + length)) {
          return slot;
        }
      }
    }
  }

  long owner(int slot) {
    return slots[slot] == 0 ? 0 : owner(records, offset(slots[slot]));
  }

  long epoch(int slot) {
    return epoch(records, offset(slots[slot]));
  }

  /** Sets the record of the key that {@link #find} gave this slot, unless there is no room. */
  boolean put(int slot, int hash, byte[] key, int from, int length, long owner, long epoch) {
    int offset = offset(slots[slot]);
    if (offset < frozenBytes) {
      boolean added = offset < 0;
      if (usedBytes + HEADER_BYTES + length > records.length
          || (added && size >= slots.length * 3 / 4)) {
        return false;
      }
      offset = usedBytes;
      CHARS.set(records, offset + LENGTH_OFFSET, (char) length);
      System.arraycopy(key, from, records, offset + HEADER_BYTES, length);
      index(slot, hash, HEADER_BYTES + length);
      size += added ? 1 : 0;
    }
    LONGS.set(records, offset, owner);
    LONGS.set(records, offset + EPOCH_OFFSET, epoch);
    return true;
  }

  /**
   * Returns a copy with only the keys of live owners, and room for one more of the given length.
   */
  Segment compact(LongPredicate live, int keyLength) {
    long[] kept = new long[size];
    int keys = 0;
    int bytes = HEADER_BYTES + keyLength;
    for (long entry : slots) {
      if (entry != 0 && live.test(owner(records, offset(entry)))) {
        kept[keys++] = entry;
        bytes += HEADER_BYTES + keyLength(records, offset(entry));
      }
    }
    Segment copy = new Segment(keys, bytes);
    for (int i = 0; i < keys; i++) {
      copy.add((int) (kept[i] >>> 32), records, offset(kept[i]));
    }
    return copy;
  }

  private void add(int hash, byte[] source, int offset) {
    int slot = home(hash);
    while (slots[slot] != 0) {
      slot = next(slot);
    }
    int length = HEADER_BYTES + keyLength(source, offset);
    System.arraycopy(source, offset, records, usedBytes, length);
    index(slot, hash, length);
    size++;
  }

  private void index(int slot, int hash, int recordBytes) {
    slots[slot] = ((long) hash << 32) | (usedBytes + 1);
    usedBytes += recordBytes;
  }

  /** Returns the records so far, oldest first. They never change again. */
  ByteBuf freeze() {
    frozenBytes = usedBytes;
    return Unpooled.wrappedBuffer(records, 0, usedBytes);
  }

  /** Returns the number of keys, with those that are free but not yet compacted away. */
  int size() {
    return size;
  }

  long heapBytes() {
    return records.length + (long) slots.length * Long.BYTES;
  }

  static long owner(byte[] records, int offset) {
    return (long) LONGS.get(records, offset);
  }

  static long epoch(byte[] records, int offset) {
    return (long) LONGS.get(records, offset + EPOCH_OFFSET);
  }

  static int keyLength(byte[] records, int offset) {
    return (char) CHARS.get(records, offset + LENGTH_OFFSET);
  }

  private static int offset(long entry) {
    return (int) entry - 1;
  }

  private int home(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * slots.length) >>> 32);
  }

  private int next(int slot) {
    return slot + 1 == slots.length ? 0 : slot + 1;
  }
}
