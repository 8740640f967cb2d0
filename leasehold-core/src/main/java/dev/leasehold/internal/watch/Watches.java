package dev.leasehold.internal.watch;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.call.Completion;
import dev.leasehold.internal.call.ReadCall;
import dev.leasehold.internal.call.Router;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.AlarmMessages.Check;
import dev.leasehold.internal.peer.AlarmMessages.Ring;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The watcher's side: it reads each watched key whenever no alarm stands for it. */
public final class Watches {
  /** One watch. Its timer starts the next read. */
  private final class Following extends Timer implements Completion<Value> {
    final Watcher watcher;
    @Nullable ReadCall read;
    long readNanos;

    /** Where its alarm stands, and its name; null if there is none. */
    @Nullable Owner owner;

    long alarm;

    /** When the value that it last found expires. No alarm rings for that. */
    long expiresMillis;

    final Timer expiry = Timer.of(this::lookAtClock);

    Following(Watcher watcher) {
      this.watcher = watcher;
    }

    @Override
    protected void due(long nowNanos) {
      look(this, nowNanos);
    }

    @Override
    public boolean succeed(Value value) {
      ReadCall ended = Objects.requireNonNull(read);
      read = null;
      if (ended.hasRung()) {
        context.timers.set(this, context.now());
      } else if (ended.alarmOwner() != null) {
        stand(this, ended.alarmOwner(), ended.alarm());
      } else {
        // The store answered, so only another read can tell of a change.
        context.timers.set(this, context.now() + Tuning.SLOW_SERVER_NANOS);
      }
      context.timers.cancel(expiry);
      if (value.expires() && !watcher.isClosed()) {
        expiresMillis = value.expiresMillis();
        lookAtClock(context.now());
      }
      watcher.found(value.bare());
      return true;
    }

    private void lookAtClock(long nowNanos) {
      long leftMillis = expiresMillis - context.env.clock().expiryMillis();
      if (leftMillis > 0) {
        long mostMillis = Tuning.EXPIRY_LOOK_NANOS / Timing.MILLISECOND_NANOS;
        context.timers.set(
            expiry, nowNanos + Math.min(leftMillis, mostMillis) * Timing.MILLISECOND_NANOS);
      } else {
        watcher.lostTrack();
        forgetAlarm(this);
        context.timers.set(this, nowNanos);
      }
    }

    @Override
    public boolean fail(RuntimeException failure) {
      read = null;
      watcher.lostTrack();
      context.timers.set(this, context.now() + Tuning.LONGEST_PAUSE_NANOS);
      return true;
    }
  }

  /** The alarms at one owner. Its timer checks them. */
  private final class Owner extends Timer {
    final Address address;
    final Map<Long, Following> alarms = new LinkedHashMap<>();
    boolean owesAnswer;

    Owner(Address address) {
      this.address = address;
    }

    @Override
    protected void due(long nowNanos) {
      if (owesAnswer || alarms.isEmpty()) {
        lost(address);
      } else {
        owesAnswer = true;
        context.env.send(address, new Check(List.copyOf(alarms.keySet())));
        context.timers.set(this, nowNanos + Tuning.RESEND_NANOS);
      }
    }
  }

  private final Context context;
  private final Router router;
  private final Map<Watcher, Following> all = new HashMap<>();
  private final Map<Address, Owner> owners = new HashMap<>();

  public Watches(Context context, Router router) {
    this.context = context;
    this.router = router;
  }

  /** Hears that a watch wants a state, or has closed. */
  public void changed(Watcher watcher) {
    Following following = all.computeIfAbsent(watcher, Following::new);
    if (watcher.isClosed()) {
      all.remove(watcher);
      context.timers.cancel(following);
      context.timers.cancel(following.expiry);
      forgetAlarm(following);
    } else if (watcher.wantsReread()) {
      forgetAlarm(following);
      look(following, context.now());
    } else if (!following.isSet()) {
      look(following, context.now());
    }
  }

  private void look(Following following, long nowNanos) {
    Watcher watcher = following.watcher;
    if (following.read != null || following.owner != null) {
      return;
    } else if (!watcher.wantsState()) {
      watcher.lostTrack();
      return;
    }
    // A key that changes all the time must not cost its owner a read from everyone for each commit.
    if (nowNanos - following.readNanos < Tuning.WATCH_GAP_NANOS) {
      context.timers.set(following, following.readNanos + Tuning.WATCH_GAP_NANOS);
      return;
    }
    Key key = watcher.key();
    following.readNanos = nowNanos;
    following.read = ReadCall.watching(router, key, router.host.keys.table(key.table()), following);
    router.admit(following.read, nowNanos, nowNanos + context.settings.timeoutNanos());
  }

  private void stand(Following following, Address address, long alarm) {
    if (following.watcher.isClosed()) {
      return;
    }
    Owner owner = owners.computeIfAbsent(address, Owner::new);
    if (!owner.isSet()) {
      context.timers.set(owner, context.now() + Tuning.ALARM_CHECK_NANOS);
    }
    owner.alarms.put(alarm, following);
    following.owner = owner;
    following.alarm = alarm;
  }

  private static void forgetAlarm(Following following) {
    if (following.owner != null) {
      following.owner.alarms.remove(following.alarm);
      following.owner = null;
    }
  }

  public void rang(Address from, Ring ring) {
    ring.alarms().forEach(router::rang);
    Owner owner = owners.get(from);
    if (owner == null) {
      return;
    }
    long nowNanos = context.now();
    if (owner.owesAnswer) {
      owner.owesAnswer = false;
      context.timers.set(owner, nowNanos + Tuning.ALARM_CHECK_NANOS);
    }
    for (Long alarm : ring.alarms()) {
      Following following = owner.alarms.get(alarm);
      if (following != null) {
        forgetAlarm(following);
        look(following, nowNanos);
      }
    }
  }

  /** Hears that an owner cannot be reached, so that none of its alarms can be counted on. */
  public void lost(Address address) {
    Owner owner = owners.remove(address);
    if (owner != null) {
      context.timers.cancel(owner);
      for (Following following : List.copyOf(owner.alarms.values())) {
        following.watcher.lostTrack();
        forgetAlarm(following);
        look(following, context.now());
      }
    }
  }
}
