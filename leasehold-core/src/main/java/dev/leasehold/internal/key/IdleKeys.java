package dev.leasehold.internal.key;

import dev.leasehold.Codec;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.HeapSize;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The stowed keys of one table and one lease: a {@link IdleRecord} for each in {@link Cells}, under
 * a hash index of longs. However many there are, they cost the garbage collector nothing.
 *
 * <p>Any thread may call {@link #read}, or {@link #contains} for a guess, with no lock, and all
 * else is the engine's. A record never changes while the index leads to it, but its cell may be
 * reused as soon as the index does not. So the engine first changes the index, then counts the
 * change, and only then frees the cell. A reader copies the record between two looks at that count,
 * and trusts the copy only if both agree. Readers never write to a cell.
 */
final class IdleKeys {
  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
  private static final VarHandle SEGMENT = MethodHandles.arrayElementVarHandle(Segment[].class);

  /** The index is in parts, so that resizing one is quick and a change disturbs few readers. */
  private static final int SEGMENTS = 64;

  private static final int FEWEST_SLOTS = 4;

  // A slot is 0, or from its high bits down: an address, a tag from the name's hash, a tick, and a
  // count of reads. The low bits of the tag are the slot at which a search for the name starts.
  private static final int TAGS = 1 << 20;
  private static final int TAG_SHIFT = 12;
  private static final int TICK_SHIFT = 7;
  private static final int MAX_USES = (1 << TICK_SHIFT) - 1;

  /** A key is read often if this many reads in a row fall within one tick, of about 2 s. */
  static final int OFTEN = 16;

  private static final int TICK_NANOS_SHIFT = 31;
  private static final int NO_TICK = 30;

  /** In place of a tick: the engine has been told that the key is read often. */
  private static final int TOLD = 31;

  /** Names can be made to share a hash code. Any more than this are refused. */
  private static final int MOST_ALIKE = 8;

  private static final int READ_ATTEMPTS = 4;

  private static final class Segment {
    /** Open addressing with linear probing. It always has an empty slot. */
    volatile long[] slots = new long[FEWEST_SLOTS];

    /** How often a record has left this segment, or has moved. */
    volatile long changes;

    int size;

    /** Ends the reads that may have seen the index as it was, before any cell is overwritten. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the engine writes it.
    void changed() {
      changes++;
      VarHandle.storeStoreFence();
    }

    boolean isUnchanged(long since) {
      VarHandle.acquireFence();
      return changes == since;
    }
  }

  /** A later lease says nothing about these values. */
  final Lease lease;

  private final Consumer<String> readOften;
  private final Cells cells;
  private final Cells.Mover mover = this::moved;
  private final @Nullable Segment[] segments = new Segment[SEGMENTS];
  private long indexBytes = HeapSize.ofObject(SEGMENTS, 256);
  private long size;

  /** {@code readOften} is called on a reader's thread, about once for a key while it is stowed. */
  IdleKeys(Lease lease, int largestChunkBytes, Consumer<String> readOften) {
    this.lease = lease;
    this.readOften = readOften;
    cells = new Cells(largestChunkBytes);
  }

  /** Returns a key's value, newly decoded, or {@link Entry#HIDDEN}. */
  @Nullable Object read(String table, String name, Clock clock, Codec<?> codec) {
    int hash = hash(name);
    Segment segment = (Segment) SEGMENT.getAcquire(segments, hash / TAGS);
    for (int left = READ_ATTEMPTS; segment != null && left > 0; left--) {
      long changes = segment.changes;
      long[] slots = segment.slots;
      int at = find(slots, hash, name);
      long slot = at < 0 ? 0 : (long) SLOT.getAcquire(slots, at);
      // A removal may have shifted another key into that place, and not have been counted yet.
      boolean found = matches(slot, hash, name);
      Value value = found ? IdleRecord.value(cells, address(slot)) : null;
      if (!segment.isUnchanged(changes)) {
        continue;
      }
      if (value == null || value.isDue(clock)) {
        break;
      }
      // The clocks are read after the value, since a pause that ends the lease also stops any
      // timer.
      long nanos = clock.nanos();
      if (!lease.holds(nanos, clock.wallMillis())) {
        break;
      }
      count(slots, at, slot, name, nanos);
      return value.decode(codec, Source.ofKey(table, name));
    }
    return Entry.HIDDEN;
  }

  /** Counts a read in its slot. One that loses a race is not counted. */
  private void count(long[] slots, int at, long slot, String name, long nanos) {
    int uses = (int) slot & MAX_USES;
    int tick = (int) (slot >>> TICK_SHIFT) & TOLD;
    if (tick == TOLD && uses == MAX_USES) {
      return;
    }
    uses += uses == MAX_USES ? 1 - OFTEN : 1;
    boolean often = false;
    if (tick != TOLD && uses % OFTEN == 0) {
      int now = Math.floorMod(nanos >> TICK_NANOS_SHIFT, NO_TICK);
      often = tick == now;
      tick = often ? TOLD : now;
    }
    if (SLOT.compareAndSet(slots, at, slot, slot(address(slot), tag(slot), tick, uses)) && often) {
      readOften.accept(name);
    }
  }

  /** Returns the place of a name's slot, or -1. */
  private int find(long[] slots, int hash, String name) {
    int mask = slots.length - 1;
    for (int at = hash & mask, left = mask; left >= 0; at = (at + 1) & mask, left--) {
      long slot = (long) SLOT.getAcquire(slots, at);
      if (slot == 0) {
        break;
      }
      if (matches(slot, hash, name)) {
        return at;
      }
    }
    return -1;
  }

  private boolean matches(long slot, int hash, String name) {
    return tag(slot) == hash % TAGS && IdleRecord.isNamed(cells, address(slot), name);
  }

  boolean contains(String name) {
    int hash = hash(name);
    Segment segment = segments[hash / TAGS];
    return segment != null && find(segment.slots, hash, name) >= 0;
  }

  /** Stows a key that is not here, given its {@link IdleRecord}, unless it has no room for it. */
  boolean add(String name, Buffer record, int uses) {
    int hash = hash(name);
    Segment segment = segments[hash / TAGS];
    if (segment == null) {
      segment = new Segment();
      indexBytes += HeapSize.ofObject(1, 12) + HeapSize.ofBytes(Long.BYTES * FEWEST_SLOTS);
      SEGMENT.setRelease(segments, hash / TAGS, segment);
    }
    if (segment.size >= segment.slots.length * 7 / 10) {
      if (segment.slots.length == TAGS) {
        return false;
      }
      resize(segment, 2 * segment.slots.length);
    }
    long[] slots = segment.slots;
    int at = hash & (slots.length - 1);
    int alike = 0;
    for (; slots[at] != 0; at = (at + 1) & (slots.length - 1)) {
      alike += tag(slots[at]) == hash % TAGS ? 1 : 0;
    }
    int address = alike < MOST_ALIKE ? cells.allocate(record.readableBytes()) : 0;
    if (address == 0) {
      return false;
    }
    System.arraycopy(
        record.array(), 0, cells.chunk(address), cells.offset(address), record.readableBytes());
    SLOT.setRelease(slots, at, slot(address, hash % TAGS, NO_TICK, uses));
    segment.size++;
    size++;
    return true;
  }

  /**
   * Returns a new entry for a key, or null if it is not here. The key stays until it is removed.
   */
  @Nullable Entry get(String name) {
    int hash = hash(name);
    Segment segment = segments[hash / TAGS];
    int at = segment == null ? -1 : find(segment.slots, hash, name);
    if (segment == null || at < 0) {
      return null;
    }
    long slot = (long) SLOT.getAcquire(segment.slots, at);
    return IdleRecord.entry(cells, address(slot), lease, (int) slot & MAX_USES);
  }

  /** Removes a key that is here. */
  void remove(String name) {
    int hash = hash(name);
    Segment segment = Objects.requireNonNull(segments[hash / TAGS]);
    long[] slots = segment.slots;
    int mask = slots.length - 1;
    int gap = find(slots, hash, name);
    int address = address(slots[gap]);
    // Later slots close the gap. A reader may miss a key that is shifted, and then asks the engine.
    for (int at = (gap + 1) & mask; slots[at] != 0; at = (at + 1) & mask) {
      if (((at - tag(slots[at])) & mask) >= ((at - gap) & mask)) {
        SLOT.setRelease(slots, gap, (long) SLOT.getAcquire(slots, at));
        gap = at;
      }
    }
    SLOT.setRelease(slots, gap, 0L);
    segment.changed();
    cells.free(address);
    size--;
    if (--segment.size < slots.length / 8) {
      resize(segment, slots.length / 2);
    }
  }

  private void resize(Segment segment, int length) {
    long[] slots = new long[length];
    for (int from = 0; from < segment.slots.length; from++) {
      long slot = (long) SLOT.getAcquire(segment.slots, from);
      if (slot != 0) {
        int at = tag(slot) & (length - 1);
        while (slots[at] != 0) {
          at = (at + 1) & (length - 1);
        }
        slots[at] = slot;
      }
    }
    indexBytes += (long) Long.BYTES * (length - segment.slots.length);
    segment.slots = slots;
  }

  /** Moves up to about so many bytes to give space back, and returns whether more should be. */
  boolean compact(int mostBytes) {
    return cells.compact(mostBytes, mover);
  }

  private void moved(int from, int to) {
    String name = IdleRecord.name(cells, from);
    int hash = hash(name);
    Segment segment = Objects.requireNonNull(segments[hash / TAGS]);
    long[] slots = segment.slots;
    int at = find(slots, hash, name);
    SLOT.setRelease(slots, at, (long) to << Integer.SIZE | (slots[at] & 0xFFFF_FFFFL));
    segment.changed();
  }

  boolean isEmpty() {
    return size == 0;
  }

  long heapBytes() {
    return indexBytes + cells.heapBytes();
  }

  /** See {@link Cells#leewayBytes}. */
  long leewayBytes() {
    return cells.leewayBytes();
  }

  /**
   * Walks over the names, tolerating changes. A key that is here all along comes at least once.
   *
   * <p>It takes the keys by the slot at which their search starts, counting with the bits reversed.
   * That order survives a resize, and removing keys in it leaves the rest evenly spread.
   */
  Iterator<String> names() {
    return new Iterator<>() {
      private final Queue<String> found = new ArrayDeque<>();
      private int part;
      private int cursor;

      @Override
      public boolean hasNext() {
        while (found.isEmpty() && part < SEGMENTS) {
          Segment segment = segments[part];
          if (segment != null) {
            long[] slots = segment.slots;
            int mask = slots.length - 1;
            for (int at = cursor & mask; slots[at] != 0; at = (at + 1) & mask) {
              if (((tag(slots[at]) ^ cursor) & mask) == 0) {
                found.add(IdleRecord.name(cells, address(slots[at])));
              }
            }
            cursor = Integer.reverse(Integer.reverse(cursor | ~mask) + 1);
          }
          part += cursor == 0 ? 1 : 0;
        }
        return !found.isEmpty();
      }

      @Override
      public String next() {
        boolean unused = hasNext();
        return found.remove();
      }
    };
  }

  /** Returns a segment's number and below it a tag. Each member mixes its own, unknown to users. */
  private int hash(String name) {
    return (int) (Digest.mix(lease.member().id(), name.hashCode()) >>> 32) & (SEGMENTS * TAGS - 1);
  }

  private static long slot(int address, int tag, int tick, int uses) {
    return (long) address << Integer.SIZE | (long) tag << TAG_SHIFT | tick << TICK_SHIFT | uses;
  }

  private static int address(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  private static int tag(long slot) {
    return (int) slot >>> TAG_SHIFT;
  }
}
