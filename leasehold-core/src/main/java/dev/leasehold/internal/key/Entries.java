package dev.leasehold.internal.key;

import dev.leasehold.Codec;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.wire.Buffer;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One table's owned keys, by name. A key is either <i>awake</i>, as an {@link Entry}, or
 * <i>stowed</i> among the {@link IdleKeys}. The engine sees no difference: {@link #get} wakes a
 * key, and the {@link Stower} stows it again later. So the entry of an idle key may be held only
 * within one step of the engine, and must be looked up again afterwards.
 */
public final class Entries {
  private final Map<String, Entry> awake = new ConcurrentHashMap<>();
  private final Stower stower;
  private final int largestChunkBytes;

  /** Null while no key is stowed. */
  private volatile @Nullable IdleKeys idle;

  /** What the stowed keys were last counted as. */
  private long heapBytes;

  private long leewayBytes;

  /** Whether the stower is to call {@link #tidy}. */
  boolean untidy;

  Entries(Stower stower, int largestChunkBytes) {
    this.stower = stower;
    this.largestChunkBytes = largestChunkBytes;
  }

  /**
   * Returns a key's committed value, decoded, or {@link Entry#HIDDEN}. Any thread may call it. It
   * takes no lock, and allocates nothing for a key that is awake and has a shared decoding.
   */
  public @Nullable Object read(String table, String name, Clock clock, Codec<?> codec) {
    Object value = readAwake(table, name, clock, codec);
    return value != Entry.HIDDEN ? value : readStowed(table, name, clock, codec);
  }

  private @Nullable Object readAwake(String table, String name, Clock clock, Codec<?> codec) {
    Entry entry = awake.get(name);
    return entry == null ? Entry.HIDDEN : entry.read(table, name, clock, codec);
  }

  private @Nullable Object readStowed(String table, String name, Clock clock, Codec<?> codec) {
    IdleKeys stowed = idle;
    Object value = stowed == null ? Entry.HIDDEN : stowed.read(table, name, clock, codec);
    // It may have been woken since the first look.
    return value != Entry.HIDDEN ? value : readAwake(table, name, clock, codec);
  }

  /** Returns a key's entry, waking it if need be, or null if this member does not have it. */
  public @Nullable Entry get(String name) {
    Entry entry = awake.get(name);
    IdleKeys stowed = idle;
    if (entry != null || stowed == null) {
      return entry;
    }
    entry = stowed.get(name);
    if (entry != null) {
      awake.put(name, entry);
      stowed.remove(name);
      stower.changed(this, entry.heapBytes);
      rested(name, entry);
    }
    return entry;
  }

  /** Returns a key's entry only if it is awake. */
  @Nullable Entry awake(String name) {
    return awake.get(name);
  }

  public boolean containsKey(String name) {
    IdleKeys stowed = idle;
    return awake.containsKey(name) || (stowed != null && stowed.contains(name));
  }

  /** Adds a key that is not here. */
  void put(String name, Entry entry) {
    awake.put(name, entry);
  }

  /** Removes a key that is awake. */
  void remove(String name) {
    awake.remove(name);
    stower.removed(this, name);
  }

  /** Hears that a key has nothing under way, so that it may be stowed. */
  void rested(String name, Entry entry) {
    stower.rested(this, name, entry);
  }

  /** Stows a key that is awake, if it is idle and its record takes no more than so many bytes. */
  void stow(String name, Entry entry, Buffer scratch, int mostBytes) {
    if (!entry.isAtRest()
        || entry.size() + Objects.requireNonNull(entry.ledger).length > mostBytes) {
      return;
    }
    IdleRecord.write(scratch.clear(), name, entry);
    if (scratch.readableBytes() > mostBytes) {
      return;
    }
    IdleKeys stowed = idle;
    if (stowed == null || stowed.isEmpty()) {
      stowed = new IdleKeys(entry.lease, largestChunkBytes, often -> stower.readOften(this, often));
      idle = stowed;
    }
    if (stowed.lease.equals(entry.lease) && stowed.add(name, scratch, entry.uses())) {
      awake.remove(name);
      // A reader may still hold it, and it would never hear of the key's next write.
      entry.hide();
      stower.changed(this, -entry.heapBytes);
    } else {
      stower.changed(this, 0);
    }
  }

  /** Gives some space back, counts what is left, and returns whether there is more to give. */
  boolean tidy(int mostBytes) {
    IdleKeys stowed = idle;
    if (stowed != null && stowed.isEmpty()) {
      stowed = null;
      idle = null;
    }
    boolean more = stowed != null && stowed.compact(mostBytes);
    long heapNow = stowed == null ? 0 : stowed.heapBytes();
    long leewayNow = stowed == null ? 0 : stowed.leewayBytes();
    stower.count(heapNow - heapBytes, leewayNow - leewayBytes);
    heapBytes = heapNow;
    leewayBytes = leewayNow;
    return more;
  }

  /**
   * Forgets every key, and passes each to {@code forgotten}. It changes nothing in the arrays,
   * which a turn that has failed may have left in disorder.
   */
  void clear(BiConsumer<String, Entry> forgotten) {
    IdleKeys stowed = idle;
    idle = null;
    heapBytes = 0;
    leewayBytes = 0;
    untidy = false;
    if (stowed != null) {
      stowed.names().forEachRemaining(name -> forgotten.accept(name, stowed.get(name)));
    }
    awake.forEach(forgotten);
    awake.clear();
  }

  /**
   * Walks over the names, tolerating changes. A key that is woken or stowed along the way may come
   * twice, or not at all, and one that has just been removed may still come.
   */
  Iterator<String> names() {
    return new Iterator<>() {
      private Iterator<String> names = awake.keySet().iterator();
      private @Nullable IdleKeys walked;

      @Override
      public boolean hasNext() {
        IdleKeys stowed = idle;
        if (walked == null && stowed != null && !names.hasNext()) {
          walked = stowed;
          names = stowed.names();
        }
        return names.hasNext();
      }

      @Override
      public String next() {
        boolean unused = hasNext();
        return names.next();
      }
    };
  }
}
