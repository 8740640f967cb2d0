package dev.leasehold.internal.copy;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.copy.CopyMessage.Grant;
import dev.leasehold.internal.copy.CopyMessage.Held;
import dev.leasehold.internal.copy.CopyMessage.Invite;
import dev.leasehold.internal.copy.CopyMessage.Renew;
import dev.leasehold.internal.copy.CopyMessage.Renewed;
import dev.leasehold.internal.copy.CopyMessage.Revoke;
import dev.leasehold.internal.copy.CopyMessage.Revoked;
import dev.leasehold.internal.key.Agenda;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.key.KeyState;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.key.Sharing;
import dev.leasehold.internal.key.Traffic;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The owner's side: it decides which keys get copies, grants their leases, and revokes them. */
public final class CopyGrants {
  /** Every write sends the value to every reader. */
  private static final int MOST_VALUE_BYTES = 64 << 10;

  private static final int MOST_REPLY_BYTES = 512 << 10;

  /** A large table that is only read must not all end up at one member. */
  private static final int MOST_GATHERED_KEYS = 1024;

  private final Context context;
  private final OwnedKeys keys;
  private final Agenda agenda;
  private final BiConsumer<Key, Member> mover;
  private int sharedKeys;

  /** {@code mover} sends a key to another member, now or soon, unless that could not load it. */
  public CopyGrants(Context context, OwnedKeys keys, Agenda agenda, BiConsumer<Key, Member> mover) {
    this.mover = mover;
    this.context = context;
    this.keys = keys;
    this.agenda = agenda;
  }

  /** Hears that another member has read a key, and invites it to keep a copy if that would pay. */
  public void read(Address reader, Key key, Entry entry, long nowNanos) {
    Traffic traffic = entry.traffic;
    if (traffic != null
        && traffic.read(context.settings.readsBeforeCopies(), nowNanos)
        && entry.size() <= MOST_VALUE_BYTES) {
      context.env.send(reader, new Invite(context.self().id(), key));
    }
  }

  /** {@code takesCalls} is false once this member is leaving. */
  public void renew(Address reader, Renew renew, boolean takesCalls) {
    Clock clock = context.env.clock();
    long nowNanos = context.now();
    boolean mine = takesCalls && renew.owner() == context.self().id();
    long leaseNanos =
        mine
            ? Math.min(Timing.COPY_LEASE_NANOS, context.incarnation().lease().leftNanos(clock))
            : 0;
    List<Grant> grants = new ArrayList<>(renew.copies().size());
    long bytes = 0;
    for (Held held : renew.copies()) {
      Entry entry = mine ? keys.get(held.key()) : null;
      Value value = entry == null ? null : entry.peek(clock);
      if (entry == null || !suitsCopies(entry, nowNanos)) {
        grants.add(Grant.NEVER);
      } else if (value == null || bytes > MOST_REPLY_BYTES || !canShare(entry.state())) {
        grants.add(Grant.LATER);
      } else if (!gather(held.key(), entry, renew.gatherer(), nowNanos)) {
        share(held.key(), entry, reader, nowNanos + leaseNanos);
        boolean same = held.version() == entry.version();
        bytes += same ? 0 : value.size();
        grants.add(same ? Grant.SAME : new Grant(Grant.Kind.CHANGED, entry.version(), value));
      } else {
        grants.add(Grant.LATER);
      }
    }
    long leaseMillis = Timing.surelyWithin(leaseNanos) / Timing.MILLISECOND_NANOS;
    boolean gathers = mine && sharedKeys < MOST_GATHERED_KEYS && !context.reach.isAnyLate(nowNanos);
    context.env.send(reader, new Renewed(renew.number(), leaseMillis, gathers, grants));
  }

  private static boolean suitsCopies(Entry entry, long nowNanos) {
    return entry.size() <= MOST_VALUE_BYTES
        && (entry.traffic == null || !entry.traffic.isWrittenOften(nowNanos));
  }

  private static boolean canShare(@Nullable KeyState state) {
    Sharing sharing = state == null ? null : state.sharing();
    return state == null || (sharing == null ? state.isIdle() : sharing.revocation == 0);
  }

  /**
   * Sends a key to where the other copied keys are, since each owner costs a reader its renewals.
   */
  private boolean gather(Key key, Entry entry, Member gatherer, long nowNanos) {
    boolean moves =
        gatherer.id() != context.self().id()
            && context.settings.movePolicy() == MovePolicy.ADAPTIVE
            && context.hearsCoordinator(nowNanos);
    if (moves) {
      mover.accept(key, gatherer);
    }
    KeyState state = entry.state();
    return moves && state != null && state.heir() != null;
  }

  private void share(Key key, Entry entry, Address reader, long untilNanos) {
    KeyState state = entry.state();
    Sharing sharing = state == null ? null : state.sharing();
    if (sharing == null) {
      state = agenda.open(key, keys.table(key.table()), entry);
      sharing = state.share();
      sharedKeys++;
      if (entry.traffic == null) {
        entry.traffic = new Traffic(0, context.now());
      }
      agenda.lookBy(state, untilNanos);
    }
    entry.addCredit(1);
    sharing.untilNanos.merge(reader, untilNanos, Math::max);
    keys.vouchedUntilNanos = Math.max(keys.vouchedUntilNanos, untilNanos);
  }

  /** Starts to end a key's copies, unless that has begun. Its queue runs again once they have. */
  public void revoke(KeyState state) {
    Sharing sharing = Objects.requireNonNull(state.sharing());
    if (sharing.revocation != 0) {
      return;
    }
    sharing.revocation = context.nextNumber();
    long nowNanos = context.now();
    Revoke revoke = new Revoke(state.key, sharing.revocation);
    sharing.untilNanos.keySet().forEach(reader -> context.env.send(reader, revoke));
    timeOut(state, nowNanos);
  }

  /** Runs an action once a key has no copies, which may be now. It replaces any that waits. */
  public void whenUnshared(Key key, Runnable action) {
    Entry entry = keys.get(key);
    KeyState state = entry == null ? null : entry.state();
    Sharing sharing = state == null ? null : state.sharing();
    if (state == null || sharing == null) {
      action.run();
    } else {
      sharing.then = action;
      revoke(state);
    }
  }

  public void revoked(Address reader, Revoked revoked) {
    Entry entry = keys.get(revoked.key());
    KeyState state = entry == null ? null : entry.state();
    Sharing sharing = state == null ? null : state.sharing();
    if (state != null && sharing != null && sharing.revocation == revoked.number()) {
      sharing.untilNanos.remove(reader);
      if (sharing.untilNanos.isEmpty()) {
        end(state, sharing);
      }
    }
  }

  /** Forgets the readers whose leases have ended. */
  public void timeOut(KeyState state, long nowNanos) {
    Sharing sharing = state.sharing();
    if (sharing == null) {
      return;
    }
    sharing.untilNanos.values().removeIf(untilNanos -> untilNanos <= nowNanos);
    if (sharing.untilNanos.isEmpty()) {
      end(state, sharing);
    } else if (sharing.revocation == 0) {
      agenda.lookBy(state, nowNanos + Timing.SECOND_NANOS);
    } else {
      agenda.lookBy(state, Collections.min(sharing.untilNanos.values()));
    }
  }

  /** Hears that every key has been dropped. */
  public void droppedAll() {
    sharedKeys = 0;
  }

  private void end(KeyState state, Sharing sharing) {
    state.endSharing();
    sharedKeys--;
    agenda.wake(state);
    if (sharing.then != null) {
      sharing.then.run();
    }
  }
}
