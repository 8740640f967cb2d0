package dev.leasehold.server.coordinator;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.server.disk.Blocks;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * Maps keys to an owner's id and an epoch, in a few thousand arrays with no object for each key, so
 * that the garbage collector has nothing to trace. It grows, shrinks and is swept one small {@link
 * Segment} at a time.
 *
 * <p>{@link #seek} selects the key that the other calls are about.
 */
final class KeyTable {
  static final int SEGMENTS = 4096;

  /** Snapshots are synced in steps, since one large flush would stall the log's own syncs. */
  private static final int SYNC_BYTES = 4 << 20;

  private final Segment[] segments = new Segment[SEGMENTS];
  private final Buffer scratch = new Buffer(256);
  private final DirectoryMemory memory;
  private final long seed;
  private final LongPredicate live;
  private long size;
  private int sweepCursor;

  private ByteBuffer key = ByteBuffer.allocate(0);
  private int hash;
  private int segment;
  private int slot;

  /**
   * Makes an empty table.
   *
   * @param seed random, so that nobody can choose keys that collide
   * @param live whether an owner's keys still count; never true for zero, or again once false
   */
  KeyTable(DirectoryMemory memory, long seed, LongPredicate live) {
    this.memory = memory;
    this.seed = seed;
    this.live = live;
    Arrays.fill(segments, Segment.EMPTY);
  }

  /** Selects a key, and returns its last owner, who may have expired, or zero. */
  long seek(Key sought) {
    Encodings.putKey(scratch.clear(), sought);
    return seek(scratch.nioBuffer());
  }

  /** Selects a key by its encoding. */
  long seek(ByteBuffer bytes) {
    long mixed = seed;
    for (int i = bytes.position(); i < bytes.limit(); i++) {
      mixed = Long.rotateLeft((mixed ^ bytes.get(i)) * 0x9E3779B97F4A7C15L, 29);
    }
    mixed *= 0xBF58476D1CE4E5B9L;
    key = bytes;

    hash = (int) (mixed >>> 20);
    segment = (int) (mixed >>> 52);
    slot = segments[segment].find(hash, key);
    return segments[segment].owner(slot);
  }

  /** Returns the epoch of the selected key, which must have an owner. */
  long epoch() {
    return segments[segment].epoch(slot);
  }

  /** Returns what the selected key takes while it has an owner. */
  int bytes() {
    return Segment.OVERHEAD_BYTES + key.remaining();
  }

  /** Sets the selected key. An owner of zero frees it. */
  void put(long owner, long epoch) {
    size -= segments[segment].size();
    while (!segments[segment].put(slot, hash, key, owner, epoch)) {
      segments[segment] = segments[segment].compact(memory, live, key.remaining());
      slot = segments[segment].find(hash, key);
    }
    size += segments[segment].size();
  }

  /** Drops the free keys among the next {@code keys} or so, going round the table. */
  void sweep(int keys) {
    for (int visited = 0, swept = 0; visited < SEGMENTS && swept < keys; visited++) {
      Segment old = segments[sweepCursor];
      if (old.size() > 0) {
        segments[sweepCursor] = old.compact(memory, live, 0);
        size += segments[sweepCursor].size() - old.size();
        swept += old.size();
      }
      sweepCursor = (sweepCursor + 1) % SEGMENTS;
    }
  }

  /** Returns the number of keys, with those that are free but not yet swept. */
  long size() {
    return size;
  }

  /** Visits the keys of one of the {@link #SEGMENTS}. A key never changes its segment. */
  void forEachIn(int part, Segment.Visitor visitor) {
    segments[part].forEach(visitor);
  }

  /** Empties the table, and gives its memory back. */
  void clear() {
    Arrays.stream(segments).forEach(part -> part.free(memory));
    Arrays.fill(segments, Segment.EMPTY);
    size = 0;
  }

  /** Captures the table as it is now, without copying it. */
  Frozen freeze() {
    ArrayDeque<ByteBuffer> parts = new ArrayDeque<>();
    for (Segment part : segments) {
      if (part.size() > 0) {
        parts.add(part.freeze());
      }
    }
    return new Frozen(seed, parts);
  }

  /** A captured table, which any one thread may write once. */
  record Frozen(long seed, ArrayDeque<ByteBuffer> parts) {
    void writeTo(Blocks file) throws IOException {
      file.write(new Buffer(256).writeLong(seed).writeInt(parts.size()));
      long unsyncedBytes = 0;
      for (ByteBuffer part = parts.poll(); part != null; part = parts.poll()) {
        file.write(part);
        unsyncedBytes += part.remaining();
        if (unsyncedBytes >= SYNC_BYTES) {
          file.sync();
          unsyncedBytes = 0;
        }
      }
    }
  }

  /** Reads what {@link Frozen} wrote. With the same seed, it fills one segment after another. */
  static KeyTable read(Blocks file, DirectoryMemory memory, LongPredicate live) throws IOException {
    Buffer head = file.require();
    KeyTable table = new KeyTable(memory, head.readLong(), live);
    for (int left = head.readInt(); left > 0; left--) {
      table.load(file.require().nioBuffer());
    }
    return table;
  }

  private void load(ByteBuffer records) {
    int keys = 0;
    for (int offset = 0; offset < records.limit(); offset += Segment.recordBytes(records, offset)) {
      keys++;
    }
    for (int offset = 0; offset < records.limit(); offset += Segment.recordBytes(records, offset)) {
      seek(Segment.key(records, offset));
      if (segments[segment].size() == 0) {
        segments[segment] = Segment.withRoom(memory, keys, records.limit());
        slot = segments[segment].find(hash, key);
      }
      put(Segment.owner(records, offset), Segment.epoch(records, offset));
    }
  }
}
