package dev.leasehold.internal.actor;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A map from numbers to objects, which allocates nothing for an entry. It is for one thread. */
public final class LongMap<V> {
  private static final int LEAST_SLOTS = 16;

  private long[] keys = new long[LEAST_SLOTS];
  private @Nullable Object[] values = new Object[LEAST_SLOTS];
  private int size;

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public boolean containsKey(long key) {
    return values[find(key)] != null;
  }

  @SuppressWarnings("unchecked") // Only put stores values.
  public @Nullable V get(long key) {
    return (V) values[find(key)];
  }

  public void put(long key, V value) {
    int slot = find(key);
    size += values[slot] == null ? 1 : 0;
    keys[slot] = key;
    values[slot] = value;
    if (size > keys.length / 2) {
      resize(2 * keys.length);
    }
  }

  public void remove(long key) {
    int mask = keys.length - 1;
    int gap = find(key);
    if (values[gap] == null) {
      return;
    }
    // Each later entry of the run moves back into the gap, unless that is before its home.
    for (int slot = (gap + 1) & mask; values[slot] != null; slot = (slot + 1) & mask) {
      if (((slot - home(keys[slot])) & mask) >= ((slot - gap) & mask)) {
        keys[gap] = keys[slot];
        values[gap] = values[slot];
        gap = slot;
      }
    }
    values[gap] = null;
    // A burst must not leave later entries spread over memory that no cache holds.
    if (--size < keys.length / 64 && keys.length > 64 * LEAST_SLOTS) {
      resize(keys.length / 8);
    }
  }

  /** Returns a copy of the values. The same history gives the same order. */
  @SuppressWarnings("unchecked")
  public List<V> values() {
    List<V> all = new ArrayList<>(size);
    for (Object value : values) {
      if (value != null) {
        all.add((V) value);
      }
    }
    return all;
  }

  private int home(long key) {
    return (int) ((key * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & (keys.length - 1);
  }

  /** Returns the key's slot, or the free one where it would go. */
  private int find(long key) {
    int slot = home(key);
    while (values[slot] != null && keys[slot] != key) {
      slot = (slot + 1) & (keys.length - 1);
    }
    return slot;
  }

  private void resize(int slots) {
    long[] oldKeys = keys;
    @Nullable Object[] oldValues = values;
    long[] newKeys = new long[slots];
    values = new Object[slots];
    keys = newKeys;
    for (int i = 0; i < oldKeys.length; i++) {
      if (oldValues[i] != null) {
        int slot = find(oldKeys[i]);
        keys[slot] = oldKeys[i];
        values[slot] = oldValues[i];
      }
    }
  }
}
