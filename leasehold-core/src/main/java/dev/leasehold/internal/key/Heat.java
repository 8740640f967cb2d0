package dev.leasehold.internal.key;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Key;

/**
 * Counts recent uses of the most used keys, in a table of a fixed size. Of two keys that want one
 * slot, the busier keeps it, so a cold key is hardly ever taken for a hot one.
 */
public final class Heat {
  private static final int SLOT_BITS = 14;
  private static final long HALVING_NANOS = 2 * Timing.SECOND_NANOS;

  private final short[] counts = new short[1 << SLOT_BITS];
  private final short[] prints = new short[1 << SLOT_BITS];
  private long halvedNanos;

  public Heat(long nowNanos) {
    halvedNanos = nowNanos;
  }

  public int of(Key key) {
    int hash = hash(key);
    return prints[slot(hash)] == (short) hash ? counts[slot(hash)] : 0;
  }

  /** Returns the key's new count. */
  public int add(Key key, int amount) {
    int hash = hash(key);
    int slot = slot(hash);
    if (prints[slot] != (short) hash) {
      if (counts[slot] > amount) {
        counts[slot]--;
        return 0;
      }
      prints[slot] = (short) hash;
      counts[slot] = 0;
    }
    counts[slot] = (short) Math.min(Short.MAX_VALUE, counts[slot] + amount);
    return counts[slot];
  }

  /** Halves all counts as often as is due. */
  public void cool(long nowNanos) {
    if (nowNanos - halvedNanos >= HALVING_NANOS) {
      long halvings = (nowNanos - halvedNanos) / HALVING_NANOS;
      halvedNanos += halvings * HALVING_NANOS;
      int shift = (int) Math.min(halvings, Short.SIZE);
      for (int i = 0; i < counts.length; i++) {
        counts[i] = (short) (counts[i] >> shift);
      }
    }
  }

  private static int hash(Key key) {
    return key.hashCode() * 0x9E3779B9;
  }

  private static int slot(int hash) {
    return hash >>> (Integer.SIZE - SLOT_BITS);
  }
}
