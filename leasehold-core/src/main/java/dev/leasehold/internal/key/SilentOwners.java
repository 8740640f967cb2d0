package dev.leasehold.internal.key;

import dev.leasehold.internal.cluster.Peers;
import dev.leasehold.internal.lease.Roster;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The keys that wait for an owner's lease to end, while it is still pinged.
 *
 * <p>A key waits either at the directory or here. The directory recalls keys from an owner that
 * goes on renewing, and deals busy keys out evenly, but it pays for each one. So it gets the first
 * few, the busy ones, and those whose owner is known to renew. All others wait here, and the roster
 * wakes them together.
 */
final class SilentOwners {
  /** A key that has had this many calls is likely to be wanted by other members too. */
  static final int BUSY_CALLS = 4;

  /** How many times as many busy keys as others may wait at the directory. */
  private static final int BUSY_SHARE = 8;

  private final Context context;
  private final Peers peers;
  private final Map<Member, Awaited> waiting = new LinkedHashMap<>();
  private final Timer timer = Timer.of(this::keepPinging);
  private int atDirectory;

  private static final class Awaited {
    final Set<KeyState> keys = new LinkedHashSet<>();
    final long sinceNanos;

    Awaited(long sinceNanos) {
      this.sinceNanos = sinceNanos;
    }
  }

  SilentOwners(Context context, Peers peers) {
    this.context = context;
    this.peers = peers;
  }

  /** Whether a member is known to answer nothing. */
  boolean isSilent(Member member) {
    return peers.isSilent(peers.at(member.address()), member.id(), context.now());
  }

  /** As {@link #isSilent}, for one who does not wait for that member. */
  boolean isKnownSilent(Member member) {
    return peers.isKnownSilent(member);
  }

  /** Whether members may have been lost that have yet to be found silent. */
  boolean mayBeComing() {
    return peers.doubtsAny(context.now());
  }

  /** Adds a key, which waits here unless {@link #movedToDirectory} follows. */
  void add(Member owner, KeyState state) {
    Objects.requireNonNull(state.taking()).silentOwner = owner;
    Awaited awaited = waiting.get(owner);
    if (awaited == null) {
      awaited = new Awaited(context.now());
      waiting.put(owner, awaited);
      askAboutOwners();
    }
    awaited.keys.add(state);
    context.timers.setBy(timer, context.now() + Tuning.LONGEST_PING_GAP_NANOS);
  }

  /** Whether a key of this owner's, which has had this many calls, should wait at the directory. */
  boolean belongsAtDirectory(Member owner, int calls) {
    int most = context.settings.waitsAtDirectory() * (calls >= BUSY_CALLS ? BUSY_SHARE : 1);
    return atDirectory < most || renews(owner);
  }

  /** Whether the coordinator has heard from an owner since keys began to wait for it. */
  boolean renews(Member owner) {
    Awaited awaited = waiting.get(owner);
    return awaited != null && context.roster().hasRenewedSince(owner.id(), awaited.sinceNanos);
  }

  void movedToDirectory() {
    atDirectory++;
  }

  void remove(KeyState state) {
    Taking taking = Objects.requireNonNull(state.taking());
    Member owner = taking.silentOwner;
    if (owner == null) {
      return;
    }
    atDirectory -= taking.waitsHere() ? 0 : 1;
    taking.silentOwner = null;
    Set<KeyState> keys = Objects.requireNonNull(waiting.get(owner)).keys;
    if (keys.remove(state) && keys.isEmpty()) {
      waiting.remove(owner);
      askAboutOwners();
    }
  }

  private void askAboutOwners() {
    if (context.joined()) {
      context.roster().askAbout(waiting.keySet().stream().map(Member::id).toList());
    }
  }

  List<KeyState> waitingFor(Member owner) {
    Awaited awaited = waiting.get(owner);
    return awaited == null ? List.of() : List.copyOf(awaited.keys);
  }

  /** Returns the keys that wait here for an owner that has ended, or that is known to renew. */
  List<KeyState> doneWaitingHere() {
    Roster roster = context.roster();
    List<KeyState> done = new ArrayList<>();
    waiting.forEach(
        (owner, awaited) -> {
          if (roster.hasEnded(owner.id()) || renews(owner)) {
            awaited.keys.stream()
                .filter(key -> Ownership.taking(key).waitsHere())
                .forEach(done::add);
          }
        });
    done.sort(Comparator.comparingLong(key -> Ownership.taking(key).acquiredNanos));
    return done;
  }

  private void keepPinging(long nowNanos) {
    for (Member owner : waiting.keySet()) {
      peers.markSilent(peers.at(owner.address()), owner.id(), nowNanos);
      context.timers.setBy(timer, nowNanos + Tuning.LONGEST_PING_GAP_NANOS);
    }
  }
}
