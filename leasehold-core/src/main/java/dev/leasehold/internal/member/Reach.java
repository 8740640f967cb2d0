package dev.leasehold.internal.member;

import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The member's one account of which shards answer it. Keys, a feed's parts and timers all go by it
 * when they decide whether to leave, and whether to come.
 *
 * <p>A request that waits proves nothing, since it may wait for one key, and it ends with its call.
 * So it only makes the member send the shard a <i>probe</i>: a read of a key that nobody uses,
 * which stays out until the shard answers anything. A member that has given all of its work away
 * thus still knows that it is cut off, and learns when it no longer is.
 */
public final class Reach {
  private static final String PROBED_TABLE = "leasehold.probes";

  /** A shard that has none of this many keys has been removed, and another answers in its place. */
  private static final int MOST_PROBED_NAMES = 1 << 14;

  private static final long NEVER = Long.MAX_VALUE;

  private final Context context;

  /** By their shards' numbers. */
  private final List<Contact> contacts = new ArrayList<>();

  /** The slowest writes of this period and of the one before, at any shard. */
  private long slowestNanos;

  private long slowestBeforeNanos;
  private long period;

  Reach(Context context) {
    this.context = context;
  }

  /** Hears any answer that a shard has given to this member itself. */
  public void heard(int shard) {
    contact(shard).heard();
  }

  /** Hears the answer to a claim, or to a commit that has landed. */
  public void wrote(int shard, long sentNanos) {
    long nowNanos = context.now();
    Contact contact = contact(shard);
    if (nowNanos - sentNanos < Tuning.SLOW_SERVER_NANOS) {
      contact.quickWriteNanos = Math.max(contact.quickWriteNanos, sentNanos);
    }
    contact.heard();
    beginPeriod(nowNanos);
    // An answer that came too late for any caller is the end of an outage.
    if (nowNanos - sentNanos < context.settings.timeoutNanos()) {
      slowestNanos = Math.max(slowestNanos, nowNanos - sentNanos);
    }
  }

  /**
   * Returns the time of the slowest such answer in the last one or two timeouts. Whoever gives up
   * on a commit allows for that, since fencing or moving a key only adds further slow answers.
   */
  public long slowestWriteNanos(long nowNanos) {
    beginPeriod(nowNanos);
    return Math.max(slowestNanos, slowestBeforeNanos);
  }

  private void beginPeriod(long nowNanos) {
    long present = nowNanos / context.settings.timeoutNanos();
    if (present > period) {
      slowestBeforeNanos = present == period + 1 ? slowestNanos : 0;
      slowestNanos = 0;
      period = present;
    }
  }

  /** Whether a shard has come back from being lost since then, and has finished a write quickly. */
  public boolean hasRecoveredSince(int shard, long nanos) {
    return contact(shard).backNanos > nanos && contact(shard).quickWriteNanos > nanos;
  }

  /** Hears that a request which was sent at that time has no answer yet. */
  public void awaits(int shard, long sentNanos) {
    Contact contact = contact(shard);
    contact.owes(sentNanos);
    if (contact.probe == null) {
      context.timers.setBy(contact, contact.owedNanos + Tuning.SLOW_SERVER_NANOS);
    }
  }

  /** Probes a shard now, and runs an action at its next answer of any kind. */
  public Call whenHeard(int shard, Runnable action) {
    Contact contact = contact(shard);
    contact.listeners.add(action);
    contact.probe();
    return () -> contact.listeners.remove(action);
  }

  /** Runs an action now if the shard has just answered, or else once it does, if that is soon. */
  public void ifAnswering(int shard, Runnable action) {
    long nowNanos = context.now();
    if (heardSince(shard, nowNanos - Tuning.SHARD_HEARD_NANOS)) {
      action.run();
      return;
    }
    // It runs from a timer, since the answer may be one that a key is in the middle of taking.
    Timer run = Timer.of(unused -> action.run());
    Call wait = whenHeard(shard, () -> context.timers.set(run, context.now()));
    context.timers.set(Timer.of(unused -> wait.cancel()), nowNanos + Tuning.SLOW_SERVER_NANOS);
  }

  public boolean heardSince(int shard, long nanos) {
    return contact(shard).heardNanos >= nanos;
  }

  /** Returns for how long a shard has owed an answer, and given none. */
  public long silentNanos(int shard, long nowNanos) {
    return Math.max(0, nowNanos - contact(shard).owedNanos);
  }

  /** Whether a shard owes an answer that one in health would have given. No work should come. */
  public boolean isLate(int shard, long nowNanos) {
    return silentNanos(shard, nowNanos) >= Tuning.SLOW_SERVER_NANOS;
  }

  /**
   * Returns after how long a request counts as late. Work that comes to a member whose shard is
   * late already must not wait as long again, or its caller's time would run out.
   */
  public long patienceNanos(int shard, long nowNanos) {
    return isLate(shard, nowNanos) ? Tuning.LATE_LOOK_NANOS : Tuning.SLOW_SERVER_NANOS;
  }

  public boolean isAnyLate(long nowNanos) {
    return contacts.stream().anyMatch(contact -> isLate(contact.shard, nowNanos));
  }

  /** Whether a shard has been silent for longer than an election. Work should leave. */
  public boolean isLost(int shard, long nowNanos) {
    return silentNanos(shard, nowNanos) > Tuning.STUCK_STORE_NANOS;
  }

  /**
   * Whether a shard is known to answer, as it must be before this member takes work from one that
   * has lost it: it may be down for all. It is probed, so that whoever asks again soon can know.
   */
  public boolean confirms(int shard, long nowNanos) {
    if (!heardSince(shard, nowNanos - Tuning.SHARD_HEARD_NANOS)) {
      contact(shard).probe();
    }
    return !isLate(shard, nowNanos)
        && heardSince(shard, nowNanos - Tuning.RESEND_NANOS - Tuning.SLOW_SERVER_NANOS);
  }

  private Contact contact(int shard) {
    while (contacts.size() <= shard) {
      contacts.add(new Contact(contacts.size()));
    }
    return contacts.get(shard);
  }

  private final class Contact extends Timer {
    final int shard;
    final Set<Runnable> listeners = new LinkedHashSet<>();
    long heardNanos = Long.MIN_VALUE;
    long owedNanos = NEVER;
    @Nullable Call probe;

    /** When it last answered after it had been lost. */
    long backNanos = Long.MIN_VALUE;

    /** When the last write was sent that it finished as a shard in health does. */
    long quickWriteNanos = Long.MIN_VALUE;

    Contact(int shard) {
      this.shard = shard;
    }

    void owes(long sentNanos) {
      owedNanos = Math.min(owedNanos, Math.max(sentNanos, heardNanos));
    }

    void heard() {
      heardNanos = context.now();
      if (owedNanos == NEVER || context.isAbandoned()) {
        return;
      }
      backNanos = isLost(shard, heardNanos) ? heardNanos : backNanos;
      owedNanos = NEVER;
      context.timers.cancel(this);
      if (probe != null) {
        probe.cancel();
        probe = null;
      }
      List<Runnable> told = List.copyOf(listeners);
      listeners.clear();
      for (Runnable listener : told) {
        listener.run();
      }
    }

    void probe() {
      if (probe == null && context.hasStore()) {
        owes(context.now());
        probe = context.store().read(probedKey(), unused -> heard());
        context.timers.set(this, owedNanos + Tuning.STUCK_STORE_NANOS);
      }
    }

    private Key probedKey() {
      for (int name = 0; ; name++) {
        Key key = new Key(PROBED_TABLE, Integer.toString(name));
        if (context.shards.of(key) == shard || name == MOST_PROBED_NAMES) {
          return key;
        }
      }
    }

    @Override
    protected void due(long nowNanos) {
      if (probe == null) {
        probe();
      } else {
        context.troubles.shardIsLost(shard, owedNanos, nowNanos);
        context.timers.set(this, TimerWheel.looselyAfter(nowNanos + Tuning.SLOW_SERVER_NANOS));
      }
    }
  }
}
