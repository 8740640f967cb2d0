package dev.leasehold.internal.placement;

import dev.leasehold.internal.inspect.Departure.Reason;
import dev.leasehold.internal.key.Alarms;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.key.KeyState;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.key.Ownership;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;

/**
 * Releases keys when memory is over its cap, and keys that have long been idle. A hand goes round
 * the keys and takes one credit from each that is unused; a key that was read once earns less than
 * a hot one, so a sweep over many keys pushes out only its own. Keys with no value go sooner.
 */
public final class Evictor {
  private static final int MOST_STEPS = 8192;
  private static final int IDLE_STEPS = 512;

  /** Keys with no value get this share of the memory cap, at about this size with their names. */
  private static final int ABSENT_SHARE = 8;

  private static final int ABSENT_BYTES = 300;

  private record Absent(Key key, long epoch, long sinceNanos) {}

  private final Context context;
  private final OwnedKeys keys;
  private final Ownership ownership;
  private final Alarms alarms;
  private final Timer idleTimer = Timer.of(this::stepIdly);
  private final Timer absentTimer = Timer.of(this::releaseAbsent);
  private final Timer turnTimer = Timer.of(unused -> lookAgain());
  private final Queue<Absent> absent = new ArrayDeque<>();
  private final Timer unwantedTimer = Timer.of(this::releaseUnwanted);
  private final Set<Key> unwanted = new LinkedHashSet<>();
  private Iterator<Key> hand = Collections.emptyIterator();
  private long absentBytes;
  private long steppedNanos;

  /** What the keys took after the last look. Most turns change nothing, and need none. */
  private long lookedAtBytes = -1;

  public Evictor(Context context, OwnedKeys keys, Ownership ownership, Alarms alarms) {
    this.alarms = alarms;
    this.context = context;
    this.keys = keys;
    this.ownership = ownership;
    keys.stower.onAsked(() -> context.env.execute(this::lookAgain));
  }

  private void lookAgain() {
    lookedAtBytes = -1;
  }

  private boolean isOverCap() {
    return keys.bytes() + keys.stower.leewayBytes() > context.settings.maxMemoryBytes();
  }

  /** Stows idle keys, evicts while memory is short, and makes sure that the hand goes on. */
  public void endTurn(long nowNanos) {
    if (keys.bytes() == lookedAtBytes) {
      return;
    }
    long tidyNanos = keys.stower.tidy(nowNanos, context.settings.maxMemoryBytes());
    if (tidyNanos != Long.MAX_VALUE) {
      context.timers.setBy(turnTimer, tidyNanos);
    }
    if (isOverCap()) {
      for (long left = Math.min(MOST_STEPS, 4 * keys.size()); left > 0 && isOverCap(); left--) {
        step(Reason.MEMORY);
      }
      if (isOverCap()) {
        context.timers.setBy(turnTimer, nowNanos + Tuning.FIRST_PAUSE_NANOS);
      }
    }
    if (!idleTimer.isSet() && keys.size() > 0) {
      steppedNanos = nowNanos;
      long gapNanos = Tuning.IDLE_ROUND_NANOS / Math.max(60, keys.size() / IDLE_STEPS);
      context.timers.set(idleTimer, nowNanos + gapNanos);
    }
    lookedAtBytes = keys.bytes();
  }

  /** Releases about this many keys that are not in use, since the directory is nearly full. */
  public void shed(int count) {
    long target = keys.size() - count;
    for (long left = Math.min(4L * count, keys.size()); left > 0 && keys.size() > target; left--) {
      step(Reason.IDLE);
    }
  }

  /** Releases a key that a caller no longer wants, as soon as another member could take it. */
  public void releaseUnwanted(KeyState state) {
    long nowNanos = context.now();
    if (context.hearsCoordinator(nowNanos)) {
      ownership.release(state.key, state.entry, Reason.RELEASED);
    } else {
      unwanted.add(state.key);
      context.timers.setBy(unwantedTimer, nowNanos + Tuning.LONGEST_PAUSE_NANOS);
    }
  }

  private void releaseUnwanted(long nowNanos) {
    if (!context.hearsCoordinator(nowNanos)) {
      context.timers.set(unwantedTimer, nowNanos + Tuning.SLOW_SERVER_NANOS);
      return;
    }
    for (Key key : unwanted) {
      Entry entry = keys.get(key);
      if (entry != null && entry.state() == null) {
        ownership.release(key, entry, Reason.RELEASED);
      }
    }
    unwanted.clear();
  }

  private void stepIdly(long nowNanos) {
    lookAgain();
    if (context.hearsCoordinator(nowNanos)) {
      // A fraction of a step is taken by chance, so that a member with few keys is no quicker.
      double steps = (double) keys.size() * (nowNanos - steppedNanos) / Tuning.IDLE_ROUND_NANOS;
      long whole = (long) (steps + context.env.random().nextDouble());
      for (long left = Math.min(whole, Math.min(MOST_STEPS, keys.size())); left > 0; left--) {
        step(Reason.IDLE);
      }
    }
  }

  private void step(Reason reason) {
    if (!hand.hasNext()) {
      hand = keys.iterator();
    }
    Key key = hand.hasNext() ? hand.next() : null;
    Entry entry = key == null ? null : keys.get(key);
    if (key == null || entry == null || entry.state() != null) {
      return;
    }
    entry.takeUses();
    if (!entry.spendCredit()) {
      keys.table(key.table()).saw(entry.committed());
      evict(key, entry, reason);
    }
    keys.stower.stow(context.settings.maxMemoryBytes());
  }

  private void evict(Key key, Entry entry, Reason reason) {
    ownership.evict(key, entry, reason);
    context.count(Counters.Counter.EVICTIONS);
  }

  /** Hears that a key has become idle. It is parked if it was only loaded for a watch. */
  public void rested(KeyState state) {
    if (alarms.isWatched(state.key) && state.entry.isUnused()) {
      ownership.evict(state.key, state.entry, Reason.IDLE);
    } else if (!state.entry.hasValue() && !state.entry.isListedAbsent()) {
      long nowNanos = context.now();
      list(state.key, state.entry, nowNanos);
      context.timers.setBy(
          absentTimer, nowNanos + (hasTooManyAbsent() ? 0 : Tuning.ABSENT_IDLE_NANOS));
    }
  }

  private void list(Key key, Entry entry, long nowNanos) {
    entry.listAbsent(true);
    absent.add(new Absent(key, entry.epoch(), nowNanos));
    absentBytes += ABSENT_BYTES + key.name().length();
  }

  private boolean hasTooManyAbsent() {
    return absentBytes > context.settings.maxMemoryBytes() / ABSENT_SHARE;
  }

  private void releaseAbsent(long nowNanos) {
    for (int left = Math.min(MOST_STEPS, absent.size()); left > 0; left--) {
      Absent oldest = absent.element();
      boolean crowded = hasTooManyAbsent();
      if (!crowded && nowNanos - oldest.sinceNanos < Tuning.ABSENT_IDLE_NANOS) {
        break;
      }
      absent.remove();
      absentBytes -= ABSENT_BYTES + oldest.key.name().length();
      Entry entry = keys.get(oldest.key);
      if (entry == null || entry.epoch() != oldest.epoch) {
        continue;
      }
      entry.listAbsent(false);
      if (entry.hasValue()) {
        continue;
      }
      // The call that took or deleted it is one use.
      boolean used = entry.takeUses() > 1 || (entry.traffic != null && entry.spendCredit());

      if (entry.state() != null || used || !context.hearsCoordinator(nowNanos)) {
        list(oldest.key, entry, nowNanos);
      } else {
        evict(oldest.key, entry, crowded ? Reason.MEMORY : Reason.IDLE);
      }
    }
    if (!absent.isEmpty()) {
      long dueNanos =
          hasTooManyAbsent() ? 0 : absent.element().sinceNanos + Tuning.ABSENT_IDLE_NANOS;
      context.timers.set(absentTimer, Math.max(dueNanos, nowNanos + Timing.SECOND_NANOS / 4));
    }
  }
}
