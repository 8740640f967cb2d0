package dev.leasehold.internal.cluster;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.TimerWheel;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells slow peers from silent ones. A peer that owes an answer and is quiet gets pinged, and one
 * that stays quiet is silent until it answers a ping. A silent one is pinged whatever else it
 * sends, since only a pong says which member now lives at its address.
 */
public final class Peers {
  private static final long FORGET_NANOS = TimeUnit.HOURS.toNanos(1);

  /** Quick peers are never pinged, so the estimate halves this often to end a slow spell. */
  private static final long HALF_LIFE_NANOS = 5 * Timing.SECOND_NANOS;

  /**
   * A dial and a ping take several of this engine's own turns. If those are slow, the time that has
   * passed says nothing about the peer.
   */
  private static final long LEAST_QUIET_LOOKS = Tuning.SILENT_NANOS / Tuning.PING_NANOS;

  private final Context context;
  private final Consumer<Peer> onSilence;
  private final Map<Address, Peer> peers = new HashMap<>();
  private final List<Peer> withDeferred = new ArrayList<>();
  private final Timer deferredTimer = Timer.of(unused -> sendAllDeferred());
  private long sequences;
  private long forgetNanos;
  private long lastPingNanos = Long.MIN_VALUE;

  /** The engine's one estimate of how slow its peers are, from pongs, and when it was made. */
  private long roundTripNanos;

  private long estimatedNanos;

  /** {@code onSilence} hears of a peer that has left its calls unanswered for too long. */
  public Peers(Context context, Consumer<Peer> onSilence) {
    this.context = context;
    this.onSilence = onSilence;
  }

  public Peer at(Address address) {
    Peer peer = peers.get(address);
    return peer != null ? peer : add(address);
  }

  private Peer add(Address address) {
    long nowNanos = context.now();
    if (nowNanos >= forgetNanos) {
      forgetNanos = nowNanos + FORGET_NANOS;
      // These have been quiet for far longer than any connection stays open.
      peers
          .values()
          .removeIf(
              peer ->
                  !peer.isSet()
                      && nowNanos - Math.max(peer.heardNanos, peer.nextPingNanos) > FORGET_NANOS);
    }
    Peer peer = new Peer(this, address);
    peers.put(address, peer);
    return peer;
  }

  public Peer heard(Address address, long nowNanos) {
    Peer peer = at(address);
    peer.heardNanos = nowNanos;
    peer.quietLooks = 0;
    if (peer.hungUp) {
      // The pings that are out were lost, perhaps with an earlier process at this address.
      peer.hungUp = false;
      peer.pingedNanos = 0;
      peer.nextPingNanos = 0;
    }
    return peer;
  }

  /** Notes that a connection has failed, and returns the peer if there is one at that address. */
  public @Nullable Peer disconnected(Address address) {
    Peer peer = peers.get(address);
    if (peer != null) {
      if (peer.hungUp) {
        // A dial has failed as well. Every survivor dials every dead owner until its lease ends.
        peer.nextPingNanos = context.now() + Tuning.RESEND_NANOS;
      }
      peer.hungUp = true;
    }
    return peer;
  }

  /** Numbers a call that is about to be sent, and waits for its answer until {@link #answered}. */
  public long call(Peer peer, long nowNanos) {
    if (peer.awaited++ == 0) {
      peer.awaitedSinceNanos = nowNanos;
      peer.quietLooks = 0;
      lookLater(peer, nowNanos);
    }
    if (!peer.deferred.isEmpty()) {
      sendDeferred(peer);
    }
    // A peer that was forgotten goes on above its old numbers.
    peer.sequence = (peer.sequence == 0 ? sequences : peer.sequence) + 1;
    sequences++;
    return peer.sequence;
  }

  /** Stops waiting for the answer to one call. */
  public void answered(Peer peer) {
    if (--peer.awaited == 0 && peer.silentMember == 0) {
      context.timers.cancel(peer);
    }
  }

  /** Returns whether a member is silent, and keeps pinging it if so. */
  public boolean isSilent(Peer peer, long member, long nowNanos) {
    if (peer.silentMember != member) {
      return false;
    }
    markSilent(peer, member, nowNanos);
    return true;
  }

  /** As {@link #isSilent}, for one who does not wait for that member. */
  public boolean isKnownSilent(Member member) {
    Peer peer = peers.get(member.address());
    return peer != null && peer.silentMember == member.id();
  }

  /** Notes that a member does not answer, and that a call is waiting for it to. */
  public void markSilent(Peer peer, long member, long nowNanos) {
    peer.silentMember = member;
    peer.missedNanos = nowNanos;
    context.timers.setBy(peer, Math.max(nowNanos, peer.nextPingNanos));
  }

  /** Returns the members that have answered no ping since they fell silent, by their ids. */
  public Set<Member> silentMembers() {
    return peers.values().stream()
        .filter(peer -> peer.silentMember != 0 && !context.isSelf(peer.address))
        .map(peer -> new Member(peer.silentMember, peer.address))
        .sorted(Comparator.comparingLong(Member::id))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Counts the peers that are not silent, and have sent anything since then. */
  public long countHeardSince(long nanos) {
    return peers.values().stream()
        .filter(peer -> peer.silentMember == 0 && peer.heardSince(nanos))
        .count();
  }

  /** Whether any peer has lately been so late that it was pinged. */
  public boolean doubtsAny(long nowNanos) {
    return lastPingNanos > nowNanos - Tuning.RESEND_NANOS;
  }

  /** Takes a pong, and returns whether that member was thought silent. */
  public boolean ponged(Peer peer, long member) {
    if (peer.pingedNanos != 0) {
      long usualNanos = roundTrip(peer.heardNanos);
      long tookNanos =
          Math.min(peer.heardNanos - peer.pingedNanos, Tuning.LONGEST_ROUND_TRIP_NANOS);
      roundTripNanos = usualNanos + (tookNanos - usualNanos) / 8;
      peer.pingedNanos = 0;
      // It lives, and waits for something else. To ask again at once would only add to its load.
      peer.trustedUntilNanos =
          TimerWheel.looselyBefore(peer.heardNanos + Tuning.LONGEST_PING_GAP_NANOS);
    }
    boolean wasSilent = member != 0 && peer.silentMember == member;
    if (wasSilent) {
      peer.silentMember = 0;
    }
    return wasSilent;
  }

  /** Returns the queue that a peer has reported, or for how long it has owed any answer. */
  public long queuedNanos(Address address, long nowNanos) {
    Peer peer = peers.get(address);
    if (peer == null) {
      return 0;
    }
    long owedNanos =
        peer.isAwaited() ? nowNanos - Math.max(peer.awaitedSinceNanos, peer.heardNanos) : 0;
    return Math.max(owedNanos, peer.queuedNanos(nowNanos));
  }

  /** Returns how much longer than among quick peers an answer may take. */
  public long slownessNanos(long nowNanos) {
    return 3 * roundTrip(nowNanos);
  }

  private long roundTrip(long nowNanos) {
    long halvings = (nowNanos - estimatedNanos) / HALF_LIFE_NANOS;
    if (halvings > 0) {
      estimatedNanos += halvings * HALF_LIFE_NANOS;
      roundTripNanos >>= Math.min(halvings, Long.SIZE - 1);
    }
    return roundTripNanos;
  }

  /**
   * Returns for how long a peer has said nothing to a member that has waited since {@code
   * sinceNanos}, and pings it if that is long, so that one which is only slow gets to say so.
   */
  public long probe(Peer peer, long sinceNanos, long nowNanos) {
    long quietNanos = nowNanos - Math.max(sinceNanos, peer.heardNanos);
    if (quietNanos >= Tuning.PING_NANOS + roundTrip(nowNanos)) {
      ping(peer, nowNanos);
    }
    return quietNanos;
  }

  private void ping(Peer peer, long nowNanos) {
    if (nowNanos < peer.nextPingNanos) {
      return;
    }
    if (peer.pingedNanos == 0) {
      peer.pingedNanos = nowNanos;
    }
    long gapNanos =
        Math.min(Tuning.LONGEST_PING_GAP_NANOS, Tuning.PING_NANOS + nowNanos - peer.pingedNanos);
    peer.nextPingNanos = nowNanos + roundTrip(nowNanos) + gapNanos;
    lastPingNanos = nowNanos;
    context.env.send(peer.address, new PeerMessage.Ping());
  }

  void watch(Peer peer, long nowNanos) {
    if (peer.awaited > 0 && nowNanos >= peer.trustedUntilNanos) {
      long patienceNanos = Tuning.SILENT_NANOS + slownessNanos(nowNanos) + peer.graceNanos();
      peer.quietLooks++;
      if (probe(peer, Math.max(peer.awaitedSinceNanos, peer.trustedUntilNanos), nowNanos)
              > patienceNanos
          && peer.quietLooks >= LEAST_QUIET_LOOKS) {
        onSilence.accept(peer);
      }
    }
    if (peer.awaited > 0) {
      lookLater(peer, nowNanos);
    }
    if (peer.silentMember != 0 && nowNanos - peer.missedNanos < Tuning.RESEND_NANOS) {
      ping(peer, nowNanos);
      context.timers.setBy(peer, peer.nextPingNanos);
    }
  }

  private void lookLater(Peer peer, long nowNanos) {
    context.timers.setBy(peer, Math.max(nowNanos, peer.trustedUntilNanos) + Tuning.PING_NANOS);
  }

  /**
   * Keeps a message that is in no hurry until the next call to that peer, or for a short while.
   * Sent alone, it would cost a system call here and a wake-up there.
   */
  public void sendWithNextCall(Address to, PeerMessage message) {
    if (context.isSelf(to)) {
      context.send(to, message);
      return;
    }
    Peer peer = at(to);
    if (peer.deferred.isEmpty()) {
      withDeferred.add(peer);
      if (!deferredTimer.isSet()) {
        context.timers.set(deferredTimer, context.now() + Tuning.DEFERRED_NANOS);
      }
    }
    peer.deferred.add(message);
  }

  private void sendAllDeferred() {
    withDeferred.forEach(this::sendDeferred);
    withDeferred.clear();
  }

  private void sendDeferred(Peer peer) {
    for (PeerMessage message : peer.deferred) {
      context.send(peer.address, message);
    }
    peer.deferred.clear();
  }
}
