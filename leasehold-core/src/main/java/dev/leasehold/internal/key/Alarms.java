package dev.leasehold.internal.key;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.AlarmMessages.Check;
import dev.leasehold.internal.peer.AlarmMessages.Ring;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The alarms that watchers have left on this member's keys. Each rings once.
 *
 * <p>A watched key that is otherwise unused is <i>parked</i>: its value leaves the heap, but the
 * directory goes on naming this member. Whoever wants to change the key must therefore come here
 * first, and so its alarms stand.
 */
public final class Alarms {
  private static final class Alarm {
    final Key key;
    final Address watcher;
    long checkedNanos;

    Alarm(Key key, Address watcher, long nowNanos) {
      this.key = key;
      this.watcher = watcher;
      checkedNanos = nowNanos;
    }
  }

  private record Sent(int bytes, long nanos) {}

  private static final int MOST_UNCONFIRMED_BYTES = 4 << 20;

  private final Context context;

  /** The large values that are on their way to watchers, by call. A {@link Check} confirms one. */
  private final Map<Long, Sent> unconfirmed = new LinkedHashMap<>();

  private long unconfirmedBytes;
  private final Releases releases;
  private final Map<Long, Alarm> byCall = new LinkedHashMap<>();
  private final Map<Key, Set<Long>> byKey = new HashMap<>();

  /** The epoch at which each key was parked. It means nothing while the key has an entry again. */
  private final Map<Key, Long> parked = new HashMap<>();

  private final Timer sweeper = Timer.of(this::sweep);

  public Alarms(Context context) {
    this.context = context;
    releases = new Releases(context);
  }

  /**
   * Returns whether a forward may be shown this value now. If not, it is a watch's, and must ask
   * again. All watchers ask at once, and their copies of a large value would fill this member's
   * heap and its link, until its callers took it for dead.
   */
  public boolean admits(Address from, PeerMessage.Forward forward, Value value) {
    if (forward.ask() != Ask.Plain.WATCH
        || !Budgets.isLarge(value.size())
        || context.isSelf(from)) {
      return true;
    }
    long nowNanos = context.now();
    for (Iterator<Sent> oldest = unconfirmed.values().iterator();
        oldest.hasNext();
        oldest.remove()) {
      Sent sent = oldest.next();
      if (nowNanos - sent.nanos < Tuning.RESEND_NANOS) {
        break;
      }
      unconfirmedBytes -= sent.bytes;
    }
    if (unconfirmedBytes >= MOST_UNCONFIRMED_BYTES) {
      return false;
    }
    unconfirmed.put(forward.call(), new Sent(value.size(), nowNanos));
    unconfirmedBytes += value.size();
    return true;
  }

  /** Sets an alarm, if a forward that has just been shown its key's value asks for one. */
  public void shown(Address from, PeerMessage.Forward forward) {
    if (forward.ask() == Ask.Plain.WATCH) {
      long nowNanos = context.now();
      byCall.put(forward.call(), new Alarm(forward.key(), from, nowNanos));
      byKey.computeIfAbsent(forward.key(), unused -> new LinkedHashSet<>()).add(forward.call());
      context.timers.setBy(sweeper, nowNanos + Tuning.ALARM_NANOS);
    }
  }

  public boolean isWatched(Key key) {
    return !byKey.isEmpty() && byKey.containsKey(key);
  }

  void park(Key key, long epoch) {
    parked.put(key, epoch);
  }

  /** Returns the epoch at which a key that has no entry is parked, or 0. */
  long parkedEpoch(Key key) {
    return parked.isEmpty() ? 0 : parked.getOrDefault(key, 0L);
  }

  /** Hears that every key has left. */
  void ringAll() {
    byCall.values().stream().map(alarm -> alarm.key).toList().forEach(this::ring);
  }

  /** Hears that a key's value has changed, or that the key has left. */
  void ring(Key key) {
    Set<Long> calls = byKey.isEmpty() ? null : byKey.remove(key);
    if (calls != null) {
      parked.remove(key);
      for (Long call : calls) {
        Alarm alarm = Objects.requireNonNull(byCall.remove(call));
        context.env.send(alarm.watcher, new Ring(List.of(call)));
      }
    }
  }

  /** Without its lease, this member may have been replaced as the owner and not know. */
  public void check(Address from, Check check) {
    long nowNanos = context.now();
    boolean leased =
        context.joined() && context.incarnation().lease().leftNanos(context.env.clock()) > 0;
    List<Long> gone = new ArrayList<>();
    for (Long call : check.alarms()) {
      Sent arrived = unconfirmed.remove(call);
      unconfirmedBytes -= arrived == null ? 0 : arrived.bytes;
      Alarm alarm = leased ? byCall.get(call) : null;
      if (alarm == null) {
        gone.add(call);
      } else {
        alarm.checkedNanos = nowNanos;
      }
    }
    context.env.send(from, new Ring(gone));
  }

  private void sweep(long nowNanos) {
    for (Iterator<Map.Entry<Long, Alarm>> all = byCall.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<Long, Alarm> each = all.next();
      if (nowNanos - each.getValue().checkedNanos >= Tuning.ALARM_NANOS) {
        Long call = each.getKey();
        Key key = each.getValue().key;
        byKey.computeIfPresent(
            key, (same, calls) -> calls.remove(call) && calls.isEmpty() ? null : calls);
        all.remove();
        Long epoch = isWatched(key) ? null : parked.remove(key);
        if (epoch != null) {
          releases.release(key, epoch, true);
        }
      }
    }
    if (!byCall.isEmpty()) {
      context.timers.set(sweeper, nowNanos + Tuning.ALARM_NANOS);
    }
  }
}
