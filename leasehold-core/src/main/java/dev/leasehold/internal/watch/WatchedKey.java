package dev.leasehold.internal.watch;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.call.Completion;
import dev.leasehold.internal.call.ReadCall;
import dev.leasehold.internal.call.Router;
import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.AlarmMessages.Check;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A member's watches on one key. They share one read at a time, and one alarm. Its timer takes the
 * next step. See journal/features/shared-watches.md.
 */
final class WatchedKey extends Timer implements Completion<Value> {
  /** So many watches are told of a state in one tick, so that other keys' calls pass the rest. */
  private static final int TOLD_AT_ONCE = 256;

  final Key key;

  /** How many watches are open. Those that want no state may be in none of the three sets. */
  int open;

  private final Watches watches;
  private final Context context;
  private final Router router;
  private final Timer expiry = Timer.of(this::lookAtClock);

  /** The watches that need a read which has yet to begin. */
  private Set<Watcher> asking = new LinkedHashSet<>(2);

  /** Those that the present read is for. */
  private Set<Watcher> served = new LinkedHashSet<>(2);

  /** Those that have the newest state that this member knows of. */
  private Set<Watcher> told = new LinkedHashSet<>(2);

  private @Nullable ReadCall read;
  private long readNanos;

  /** What that read has found, until all that it was for have been told. */
  private @Nullable FoundState found;

  /** Null if no alarm stands. */
  private Watches.@Nullable Alarm alarm;

  /** When the key is read again because the store answered, which sets no alarm. */
  private long pollNanos;

  /** When the value that it last found expires. No alarm rings for that. */
  private long expiresMillis;

  WatchedKey(Watches watches, Context context, Router router, Key key) {
    this.watches = watches;
    this.context = context;
    this.router = router;
    this.key = key;
  }

  /** Hears that an open watch wants a state. */
  void wants(Watcher watcher) {
    if (watcher.wantsReread()) {
      told.remove(watcher);
    }
    if (!told.contains(watcher) && !served.contains(watcher)) {
      asking.add(watcher);
      readUnlessBusy(context.now());
    }
  }

  void closed(Watcher watcher) {
    asking.remove(watcher);
    served.remove(watcher);
    told.remove(watcher);
    if (--open == 0) {
      context.timers.cancel(this);
      context.timers.cancel(expiry);
      forgetAlarm();
    }
  }

  /** Hears that the key may have changed. */
  void rang() {
    forgetAlarm();
    pollNanos = 0;
    readUnlessBusy(context.now());
  }

  /** Hears that the key may change, or has, and that no new state may be found at once. */
  void lostTrack() {
    told.forEach(Watcher::lostTrack);
    rang();
  }

  private void forgetAlarm() {
    if (alarm != null) {
      watches.forget(alarm);
      alarm = null;
    }
  }

  @Override
  protected void due(long nowNanos) {
    if (found != null) {
      tellSome(found);
    }
    if (found != null) {
      context.timers.set(this, nowNanos);
    }
    readUnlessBusy(nowNanos);
  }

  private void readUnlessBusy(long nowNanos) {
    if (read != null || found != null || open == 0) {
      return;
    }
    if (alarm == null && nowNanos >= pollNanos) {
      askAgainForAll();
    } else if (alarm == null) {
      context.timers.set(this, pollNanos);
    }
    if (!isWanted()) {
      return;
    }
    // A key that changes all the time must not cost its owner a read from everyone for each commit.
    if (nowNanos - readNanos < Tuning.WATCH_GAP_NANOS) {
      context.timers.set(this, readNanos + Tuning.WATCH_GAP_NANOS);
      return;
    }
    if (alarm == null) {
      // The new read's alarm will not ring for a change that these have missed.
      askAgainForAll();
    }
    Set<Watcher> none = served;
    served = asking;
    asking = none;
    readNanos = nowNanos;
    read = ReadCall.watching(router, key, router.host.keys.table(key.table()), this);
    // Nobody waits for a deadline here, and a new read would only queue behind this one's answer.
    long timeoutNanos = Math.max(context.settings.timeoutNanos(), Tuning.WATCH_READ_NANOS);
    router.admit(read, nowNanos, nowNanos + timeoutNanos);
  }

  private void askAgainForAll() {
    if (told.size() > asking.size()) {
      Set<Watcher> fewer = asking;
      asking = told;
      told = fewer;
    }
    asking.addAll(told);
    told.clear();
  }

  /** Returns whether any watch that lacks the state wants it, and lets go of those before it. */
  private boolean isWanted() {
    for (Iterator<Watcher> each = asking.iterator(); each.hasNext(); each.remove()) {
      Watcher watcher = each.next();
      if (watcher.wantsState()) {
        return true;
      }
      watcher.lostTrack();
    }
    return false;
  }

  @Override
  public boolean succeed(Value value) {
    ReadCall ended = Objects.requireNonNull(read);
    read = null;
    Address owner = ended.alarmOwner();
    if (owner != null && Budgets.isLarge(value.size()) && !context.isSelf(owner)) {
      // The owner waits for this before it sends the value to further watchers.
      context.env.send(owner, new Check(List.of(ended.alarm())));
    }
    if (open == 0) {
      return true;
    }
    if (alarm == null) {
      // One may have rung during this read, which was not for these.
      askAgainForAll();
    }
    keepAlarm(ended);
    context.timers.cancel(expiry);
    if (value.expires()) {
      expiresMillis = value.expiresMillis();
      context.timers.set(expiry, context.now());
    }
    found = new FoundState(value.bare());
    due(context.now());
    return true;
  }

  /** An older alarm rings for all that a newer one would, and for what the others have missed. */
  private void keepAlarm(ReadCall ended) {
    if (ended.hasRung()) {
      forgetAlarm();
      pollNanos = 0;
    } else if (alarm == null && ended.alarmOwner() != null) {
      alarm = watches.stand(this, ended.alarmOwner(), ended.alarm());
    } else if (alarm == null) {
      pollNanos = context.now() + Tuning.SLOW_SERVER_NANOS;
    }
  }

  private void tellSome(FoundState state) {
    for (int left = TOLD_AT_ONCE; left > 0 && !served.isEmpty(); left--) {
      Watcher watcher = served.iterator().next();
      served.remove(watcher);
      if (watcher.wantsState()) {
        told.add(watcher);
        watcher.found(state);
      } else {
        watcher.lostTrack();
      }
    }
    found = served.isEmpty() ? null : state;
  }

  private void lookAtClock(long nowNanos) {
    long leftMillis = expiresMillis - context.env.clock().expiryMillis();
    if (leftMillis > 0) {
      long mostMillis = Tuning.EXPIRY_LOOK_NANOS / Timing.MILLISECOND_NANOS;
      context.timers.set(
          expiry, nowNanos + Math.min(leftMillis, mostMillis) * Timing.MILLISECOND_NANOS);
    } else {
      lostTrack();
    }
  }

  @Override
  public boolean fail(RuntimeException failure) {
    read = null;
    served.forEach(Watcher::lostTrack);
    asking.addAll(served);
    served.clear();
    // The pause holds for watches that ask meanwhile too.
    readNanos = context.now() + Tuning.LONGEST_PAUSE_NANOS - Tuning.WATCH_GAP_NANOS;
    context.timers.set(this, context.now() + Tuning.LONGEST_PAUSE_NANOS);
    return true;
  }
}
