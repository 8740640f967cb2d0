package dev.leasehold.server.coordinator;

import java.nio.ByteBuffer;
import java.util.function.LongPredicate;

/**
 * A small part of a {@link KeyTable}: packed records and an open-addressed index, in one buffer.
 *
 * <p>A record is an owner (zero: free), an epoch, a key's length and the key. Records that a
 * snapshot may be reading are never changed: a newer one is appended instead, and overrides it. So
 * a snapshot needs no copy and no lock.
 */
final class Segment {
  static final int HEADER_BYTES = 2 * Long.BYTES + Short.BYTES;

  /** What a key takes besides its own bytes, with its part of the index. */
  static final int OVERHEAD_BYTES = HEADER_BYTES + 11;

  /** Has no room, so it is never written and can be shared. */
  static final Segment EMPTY = new Segment(ByteBuffer.allocate(Long.BYTES), 0, 1);

  private static final int EPOCH_OFFSET = Long.BYTES;
  private static final int LENGTH_OFFSET = 2 * Long.BYTES;

  /** The records, then the slots: each a key's hash above its record's offset plus one, or zero. */
  private final ByteBuffer buffer;

  private final int recordBytes;
  private final int slots;
  private int usedBytes;
  private int frozenBytes;
  private int size;

  /** Sees a record. The key's bytes are valid only during the call. */
  interface Visitor {
    void visit(ByteBuffer key, long owner, long epoch);
  }

  private Segment(ByteBuffer buffer, int recordBytes, int slots) {
    this.buffer = buffer;
    this.recordBytes = recordBytes;
    this.slots = slots;
  }

  /** Makes room for a quarter more than is asked, which bounds both waste and copying. */
  static Segment withRoom(DirectoryMemory memory, int keys, int bytes) {
    int recordBytes = (bytes + bytes / 4 + 64) & -Long.BYTES;
    int slots = (keys + keys / 4 + 4) * 4 / 3 + 1;
    return new Segment(memory.allocate(recordBytes + slots * Long.BYTES), recordBytes, slots);
  }

  void free(DirectoryMemory memory) {
    if (recordBytes > 0) {
      memory.free(buffer);
    }
  }

  /** Returns the key's slot, or the empty one in which it belongs. */
  int find(int hash, ByteBuffer key) {
    for (int slot = home(hash); ; slot = next(slot)) {
      long entry = entry(slot);
      if (entry == 0 || ((int) (entry >>> 32) == hash && key(buffer, offset(entry)).equals(key))) {
        return slot;
      }
    }
  }

  long owner(int slot) {
    long entry = entry(slot);
    return entry == 0 ? 0 : owner(buffer, offset(entry));
  }

  long epoch(int slot) {
    return epoch(buffer, offset(entry(slot)));
  }

  /** Sets the record of the key that {@link #find} gave this slot, unless there is no room. */
  boolean put(int slot, int hash, ByteBuffer key, long owner, long epoch) {
    int offset = offset(entry(slot));
    if (offset < frozenBytes) {
      boolean added = offset < 0;
      int length = key.remaining();
      if (usedBytes + HEADER_BYTES + length > recordBytes || (added && size >= slots * 3 / 4)) {
        return false;
      }
      offset = usedBytes;
      buffer.putChar(offset + LENGTH_OFFSET, (char) length);
      buffer.put(offset + HEADER_BYTES, key, key.position(), length);
      index(slot, hash, HEADER_BYTES + length);
      size += added ? 1 : 0;
    }
    buffer.putLong(offset, owner).putLong(offset + EPOCH_OFFSET, epoch);
    return true;
  }

  /**
   * Returns a copy with only the keys of live owners, and frees this one.
   *
   * @param keyLength of one more key to leave room for, or zero
   */
  Segment compact(DirectoryMemory memory, LongPredicate live, int keyLength) {
    long[] kept = new long[size];
    int keys = 0;
    int bytes = HEADER_BYTES + keyLength;
    for (int slot = 0; slot < slots; slot++) {
      long entry = entry(slot);
      if (entry != 0 && live.test(owner(buffer, offset(entry)))) {
        kept[keys++] = entry;
        bytes += recordBytes(buffer, offset(entry));
      }
    }
    free(memory);
    Segment copy = keys + keyLength == 0 ? EMPTY : withRoom(memory, keys, bytes);
    for (int i = 0; i < keys; i++) {
      copy.add((int) (kept[i] >>> 32), buffer, offset(kept[i]));
    }
    return copy;
  }

  private void add(int hash, ByteBuffer source, int offset) {
    int slot = home(hash);
    while (entry(slot) != 0) {
      slot = next(slot);
    }
    int length = recordBytes(source, offset);
    buffer.put(usedBytes, source, offset, length);
    index(slot, hash, length);
    size++;
  }

  private void index(int slot, int hash, int bytes) {
    buffer.putLong(recordBytes + slot * Long.BYTES, ((long) hash << 32) | (usedBytes + 1));
    usedBytes += bytes;
  }

  /** Visits each key that has had an owner since it was last freed. */
  void forEach(Visitor visitor) {
    for (int slot = 0; slot < slots; slot++) {
      if (owner(slot) != 0) {
        visitor.visit(key(buffer, offset(entry(slot))), owner(slot), epoch(slot));
      }
    }
  }

  /** Returns the records so far, oldest first. They never change again. */
  ByteBuffer freeze() {
    frozenBytes = usedBytes;
    return buffer.slice(0, usedBytes);
  }

  /** Returns the number of keys, with those that are free but not yet compacted away. */
  int size() {
    return size;
  }

  static long owner(ByteBuffer records, int offset) {
    return records.getLong(offset);
  }

  static long epoch(ByteBuffer records, int offset) {
    return records.getLong(offset + EPOCH_OFFSET);
  }

  static ByteBuffer key(ByteBuffer records, int offset) {
    return records.slice(offset + HEADER_BYTES, records.getChar(offset + LENGTH_OFFSET));
  }

  static int recordBytes(ByteBuffer records, int offset) {
    return HEADER_BYTES + records.getChar(offset + LENGTH_OFFSET);
  }

  private long entry(int slot) {
    return buffer.getLong(recordBytes + slot * Long.BYTES);
  }

  private static int offset(long entry) {
    return (int) entry - 1;
  }

  private int home(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * slots) >>> 32);
  }

  private int next(int slot) {
    return slot + 1 == slots ? 0 : slot + 1;
  }
}
