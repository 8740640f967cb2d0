package dev.leasehold.internal.owner;

import dev.leasehold.internal.inspect.Departure.Reason;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.store.Key;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;

/**
 * Releases keys when memory is over its cap, and keys that have long been idle. A hand goes round
 * the keys and takes one credit from each that is unused; a key that was read once earns less than
 * a hot one, so a sweep over many keys pushes out only its own.
 */
final class Evictor {
  private static final int MAX_STEPS = 8192;

  /** How long the hand takes for a round without pressure. An idle key goes within four. */
  private static final long IDLE_ROUND_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final Context context;
  private final Entries entries;
  private final Ownership ownership;
  private Iterator<Key> hand = Collections.emptyIterator();
  private long steppedNanos;

  Evictor(Context context, Entries entries, Ownership ownership) {
    this.context = context;
    this.entries = entries;
    this.ownership = ownership;
    steppedNanos = context.now();
  }

  boolean overCap() {
    return entries.bytes() > context.settings.maxMemoryBytes();
  }

  void relieve() {
    for (long steps = Math.min(MAX_STEPS, 4 * entries.size()); steps > 0 && overCap(); steps--) {
      step();
    }
  }

  void tick(long nowNanos) {
    long steps = (nowNanos - steppedNanos) / (IDLE_ROUND_NANOS / Math.max(1, entries.size()));
    if (steps > 0) {
      steppedNanos = nowNanos;
      for (long left = Math.min(steps, Math.min(MAX_STEPS, entries.size())); left > 0; left--) {
        step();
      }
    }
  }

  private void step() {
    if (!hand.hasNext()) {
      hand = entries.keys();
    }
    Key key = hand.hasNext() ? hand.next() : null;
    Entry entry = key == null ? null : entries.get(key);
    if (key == null || entry == null || entry.work != null) {
      return;
    }
    entry.takeUses();
    if (!entry.spendCredit()) {
      ownership.release(key, entry, overCap() ? Reason.MEMORY : Reason.IDLE);
      context.count(Counters.Counter.EVICTIONS);
    }
  }
}
