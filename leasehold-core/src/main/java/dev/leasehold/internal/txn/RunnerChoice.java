package dev.leasehold.internal.txn;

import dev.leasehold.internal.cluster.Hints;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.key.Heat;
import dev.leasehold.internal.key.KeyState;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.key.Traffic;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.protocol.Member;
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

  /** A key elsewhere is taken to be used as much by this many members as by this one. */
  private static final int LIKELY_USERS = 16;

  /** About five transactions a second. A cooler key is lent at no cost to anyone. */
  private static final int HOT = 16;

  private static final int REFUSAL_HEAT = 1024;

  private final Context context;
  private final OwnedKeys owned;
  private final Hints hints;
  private final Consumer<Key> take;

  /** This process's recent transactions. */
  private final Heat heat;

  /** {@code take} starts to take a key if it is free. */
  public RunnerChoice(Context context, OwnedKeys owned, Hints hints, Consumer<Key> take) {
    this.context = context;
    this.owned = owned;
    this.hints = hints;
    this.take = take;
    heat = new Heat(context.now());
  }

  /** May also start to take the other keys, if they are free. */
  public Key choose(List<Key> keys) {
    heat.cool(context.now());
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
    boolean takes =
        keys.size() > 2 || (chosenIsHere && best >= HOT * RANKS) || heat.of(chosen) >= HOT;
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      if (!isLeftToMarket(key) && takes) {
        takeIfFree(key);
      }
      heat.add(key, 1);
    }
    return chosen;
  }

  /** Returns whether a key's table has a market, whose host has the key or will take it. */
  private boolean isLeftToMarket(Key key) {
    Member host = hints.markets.of(key.table(), context.recentNanos());
    if (host != null
        && !context.isSelf(host.address())
        && hints.uses(key) < 0
        && owned.get(key) == null) {
      hints.put(key, host);
    }
    return host != null;
  }

  private void takeIfFree(Key key) {
    // Nothing would bound these loads, and large values would be evicted again before their turn.
    if (hints.uses(key) < 0 && !owned.table(key.table()).hasLargeValues()) {
      take.accept(key);
    }
  }

  /** Keys that are always used together go by their order, so that every member picks the same. */
  private boolean areEquallyHot(Key first, Key second) {
    int least = Math.min(heat.of(first), heat.of(second));
    return least >= HOT && Math.max(heat.of(first), heat.of(second)) - least <= least / 8;
  }

  /** Hears that a key had too many borrowers, so that its transactions now go to it. */
  public void refusedLoan(Key key) {
    heat.add(key, REFUSAL_HEAT);
  }

  private int rankHere(Key key, Entry entry) {
    Traffic traffic = entry.traffic;
    if (traffic != null && (traffic.isContended(context.now()) || traffic.isTied(context.now()))) {
      // To lend it would hold up its other callers, and those of the keys that it meets here.
      long calls =
          (long) Math.max(traffic.recentCalls(), traffic.company(context.now())) + heat.of(key);
      return (int) Math.min(Integer.MAX_VALUE, (calls + 1) * LIKELY_USERS * RANKS);
    }
    KeyState state = entry.state();
    int recent = heat.of(key);
    return (recent < HOT ? 0 : recent * RANKS)
        + (state != null && !state.isIdle() ? BUSY_HERE : QUIET_HERE);
  }

  private int rankElsewhere(Key key) {
    int uses = hints.uses(key);
    return heat.of(key) * LIKELY_USERS * RANKS + (uses < 0 ? UNKNOWN : ELSEWHERE + uses);
  }
}
