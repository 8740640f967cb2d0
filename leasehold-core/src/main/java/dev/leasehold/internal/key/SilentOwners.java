package dev.leasehold.internal.key;

import dev.leasehold.internal.cluster.Peers;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Member;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The keys that wait at the directory for an owner's lease to end, while it is still pinged. */
final class SilentOwners {
  private final Context context;
  private final Peers peers;
  private final Map<Member, Set<KeyState>> waiting = new LinkedHashMap<>();
  private final Timer timer = Timer.of(this::keepPinging);

  SilentOwners(Context context, Peers peers) {
    this.context = context;
    this.peers = peers;
  }

  void add(Member owner, KeyState state) {
    Objects.requireNonNull(state.taking()).silentOwner = owner;
    waiting.computeIfAbsent(owner, unused -> new LinkedHashSet<>()).add(state);
    context.timers.setBy(timer, context.now() + Tuning.LONGEST_PING_GAP_NANOS);
  }

  void remove(KeyState state) {
    Taking taking = Objects.requireNonNull(state.taking());
    if (taking.silentOwner != null) {
      waiting.computeIfPresent(
          taking.silentOwner,
          (owner, states) -> states.remove(state) && states.isEmpty() ? null : states);
      taking.silentOwner = null;
    }
  }

  List<KeyState> waitingFor(Member owner) {
    return List.copyOf(waiting.getOrDefault(owner, Set.of()));
  }

  private void keepPinging(long nowNanos) {
    for (Member owner : waiting.keySet()) {
      peers.markSilent(peers.at(owner.address()), owner.id(), nowNanos);
      context.timers.setBy(timer, nowNanos + Tuning.LONGEST_PING_GAP_NANOS);
    }
  }
}
