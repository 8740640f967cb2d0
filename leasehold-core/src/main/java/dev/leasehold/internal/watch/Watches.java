package dev.leasehold.internal.watch;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.call.Router;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.AlarmMessages.Check;
import dev.leasehold.internal.peer.AlarmMessages.Ring;
import dev.leasehold.store.Key;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The watcher's side: it reads each watched key whenever no alarm stands for it. */
public final class Watches {
  /** An alarm that stands at an owner, under the name of the call that set it. */
  record Alarm(Address owner, long name) {}

  /** The alarms at one owner. Its timer checks them. */
  private final class Owner extends Timer {
    final Address address;
    final Map<Long, WatchedKey> alarms = new LinkedHashMap<>();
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
  private final Set<Watcher> open = new HashSet<>();
  private final Map<Key, WatchedKey> keys = new HashMap<>();
  private final Map<Address, Owner> owners = new HashMap<>();

  public Watches(Context context, Router router) {
    this.context = context;
    this.router = router;
  }

  /** Hears that a watch wants a state, or has closed. */
  public void changed(Watcher watcher) {
    if (!watcher.isClosed()) {
      WatchedKey watched =
          keys.computeIfAbsent(watcher.key(), key -> new WatchedKey(this, context, router, key));
      watched.open += open.add(watcher) ? 1 : 0;
      watched.wants(watcher);
    } else if (open.remove(watcher)) {
      WatchedKey watched = Objects.requireNonNull(keys.get(watcher.key()));
      watched.closed(watcher);
      if (watched.open == 0) {
        keys.remove(watched.key);
      }
    }
  }

  Alarm stand(WatchedKey watched, Address address, long name) {
    Owner owner = owners.computeIfAbsent(address, Owner::new);
    if (!owner.isSet()) {
      context.timers.set(owner, context.now() + Tuning.ALARM_CHECK_NANOS);
    }
    owner.alarms.put(name, watched);
    return new Alarm(address, name);
  }

  void forget(Alarm alarm) {
    Owner owner = owners.get(alarm.owner);
    if (owner != null) {
      owner.alarms.remove(alarm.name);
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
      WatchedKey watched = owner.alarms.get(alarm);
      if (watched != null) {
        watched.rang();
      }
    }
  }

  /** Hears that an owner cannot be reached, so that none of its alarms can be counted on. */
  public void lost(Address address) {
    Owner owner = owners.remove(address);
    if (owner != null) {
      context.timers.cancel(owner);
      owner.alarms.values().forEach(WatchedKey::lostTrack);
    }
  }
}
