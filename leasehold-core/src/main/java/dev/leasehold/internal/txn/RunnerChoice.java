package dev.leasehold.internal.txn;

import dev.leasehold.internal.cluster.Hints;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.key.KeyState;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.function.Consumer;

/**
 * Picks the key at whose owner a transaction runs: the hottest. Transactions on that key share
 * commits, while each of the others is lent, and so takes one transaction for each commit.
 */
public final class RunnerChoice {
  private static final int QUIET_HERE = 0;
  private static final int BUSY_HERE = 1;
  private static final int UNKNOWN = 2;
  private static final int ELSEWHERE = 3;
  private static final int RANKS = 16;
  private static final int CONTENDED_HERE = Integer.MAX_VALUE;

  /** A key elsewhere is taken to be used as much by this many members as by this one. */
  private static final int LIKELY_USERS = 16;

  /** About five transactions a second. A cooler key is lent at no cost to anyone. */
  private static final int HOT = 16;

  private static final int REFUSAL_HEAT = 1024;
  private static final int SLOT_BITS = 14;
  private static final long HALVING_NANOS = 2 * Timing.SECOND_NANOS;

  private final Context context;
  private final OwnedKeys owned;
  private final Hints hints;
  private final Consumer<Key> take;

  /** This process's recent transactions, by the hashes of their keys. */
  private final short[] heat = new short[1 << SLOT_BITS];

  private long halvedNanos;

  /** {@code take} starts to take a key if it is free. */
  public RunnerChoice(Context context, OwnedKeys owned, Hints hints, Consumer<Key> take) {
    this.context = context;
    this.owned = owned;
    this.hints = hints;
    this.take = take;
    halvedNanos = context.now();
  }

  /** May also start to take the other keys, if they are free. */
  public Key choose(List<Key> keys) {
    cool();
    Key chosen = keys.get(0);
    boolean chosenIsHere = false;
    int best = -1;
    for (Key key : keys) {
      Entry entry = owned.get(key);
      boolean here = entry != null && entry.loaded();
      int rank = entry != null && here ? rankHere(key, entry) : rankElsewhere(key);
      boolean tied = best >= 0 && here == chosenIsHere && areEquallyHot(key, chosen);
      if (tied ? key.compareTo(chosen) < 0 : rank >= best) {
        best = rank;
        chosen = key;
        chosenIsHere = here;
      }
    }
    // A wide transaction finds all of its owners at once this way. And a key that is lent while it
    // is vacant comes with no promise, so a busy lead's readers would wait.
    if (keys.size() > 2 || best == CONTENDED_HERE || heat[slot(chosen)] >= HOT) {
      keys.forEach(this::takeIfFree);
    }
    keys.forEach(key -> warm(key, 1));
    return chosen;
  }

  private void takeIfFree(Key key) {
    // Nothing would bound these loads, and large values would be evicted again before their turn.
    if (hints.uses(key) < 0 && !owned.table(key.table()).hasLargeValues()) {
      take.accept(key);
    }
  }

  /** Keys that are always used together go by their order, so that every member picks the same. */
  private boolean areEquallyHot(Key first, Key second) {
    int least = Math.min(heat[slot(first)], heat[slot(second)]);
    return least >= HOT && Math.max(heat[slot(first)], heat[slot(second)]) - least <= least / 8;
  }

  /** Hears that a key had too many borrowers, so that its transactions now go to it. */
  public void refusedLoan(Key key) {
    warm(key, REFUSAL_HEAT);
  }

  private int rankHere(Key key, Entry entry) {
    if (entry.traffic != null && entry.traffic.isContended(context.now())) {
      return CONTENDED_HERE;
    }
    KeyState state = entry.state();
    int recent = heat[slot(key)];
    return (recent < HOT ? 0 : recent * RANKS)
        + (state != null && !state.isIdle() ? BUSY_HERE : QUIET_HERE);
  }

  private int rankElsewhere(Key key) {
    int uses = hints.uses(key);
    return heat[slot(key)] * LIKELY_USERS * RANKS + (uses < 0 ? UNKNOWN : ELSEWHERE + uses);
  }

  private void warm(Key key, int amount) {
    int slot = slot(key);
    heat[slot] = (short) Math.min(Short.MAX_VALUE, heat[slot] + amount);
  }

  private void cool() {
    long halvings = (context.now() - halvedNanos) / HALVING_NANOS;
    if (halvings > 0) {
      halvedNanos += halvings * HALVING_NANOS;
      int shift = (int) Math.min(halvings, Short.SIZE);
      for (int i = 0; i < heat.length; i++) {
        heat[i] = (short) (heat[i] >> shift);
      }
    }
  }

  private static int slot(Key key) {
    return (key.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
  }
}
