package dev.leasehold.internal.member;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** What this member knows of the others: when each was last heard, and which do not answer. */
public final class Peers {
  private static final long PING_GAP_NANOS = 40 * Timing.MILLISECOND_NANOS;
  private static final long SILENT_PING_GAP_NANOS = 250 * Timing.MILLISECOND_NANOS;
  private static final long LONGEST_PING_GAP_NANOS = 1000 * Timing.MILLISECOND_NANOS;
  private static final long LEAST_PATIENCE_NANOS = 300 * Timing.MILLISECOND_NANOS;
  private static final long SLOWEST_PONG_NANOS = 400 * Timing.MILLISECOND_NANOS;
  private static final long RIDER_NANOS = 500 * Timing.MILLISECOND_NANOS;
  private static final long FORGET_NANOS = TimeUnit.HOURS.toNanos(1);

  private final Env env;
  private final Map<Address, Peer> peers = new HashMap<>();
  private final List<Address> withRiders = new ArrayList<>();
  private long sequences;
  private long ridersNanos;
  private long forgetNanos;
  private long usualPongNanos;

  private static final class Peer {
    long heardNanos;
    long nextPingNanos;

    /** When the oldest ping that has no answer was sent; 0 if none is out. */
    long pingedNanos;

    boolean hungUp;
    long silentMember;
    long caller;
    Seen seen = new Seen();
    long sequence;
    final List<PeerMessage> riders = new ArrayList<>(0);
    boolean listed;
  }

  Peers(Env env) {
    this.env = env;
  }

  public void heard(Address address, long nowNanos) {
    Peer peer = peer(address);
    peer.heardNanos = nowNanos;
    peer.hungUp = false;
  }

  public boolean heardSince(Address address, long nanos) {
    return peer(address).heardNanos > nanos;
  }

  public void disconnected(Address address) {
    Peer peer = peers.get(address);
    if (peer != null) {
      peer.hungUp = true;
    }
  }

  /**
   * Takes a member that a hint names for silent if its connection has ended, without a dial to
   * learn that. It has probably left, and then the directory answers at once.
   */
  public void doubt(Member member) {
    Peer peer = peer(member.address());
    if (peer.hungUp) {
      peer.hungUp = false;
      peer.silentMember = member.id();
    }
  }

  /**
   * Returns for how long a peer has said nothing to a member that has waited since {@code
   * sinceNanos}, and pings it if that is long, so that one which is only slow gets to say so.
   */
  public long quietNanos(Address address, long sinceNanos, long nowNanos) {
    if (address.equals(env.self())) {
      return 0;
    }
    Peer peer = peer(address);
    long quietNanos = nowNanos - Math.max(sinceNanos, peer.heardNanos);
    if (quietNanos >= PING_GAP_NANOS + usualPongNanos && nowNanos >= peer.nextPingNanos) {
      if (peer.pingedNanos == 0) {
        peer.pingedNanos = nowNanos;
      }
      // A ping to a dead member is a dial, and every survivor makes them until its lease ends.
      long gapNanos =
          peer.silentMember == 0
              ? Math.min(quietNanos, SILENT_PING_GAP_NANOS)
              : Math.max(
                  SILENT_PING_GAP_NANOS,
                  Math.min(LONGEST_PING_GAP_NANOS, 2 * (nowNanos - peer.pingedNanos)));
      peer.nextPingNanos = nowNanos + usualPongNanos + gapNanos;
      env.send(address, new PeerMessage.Ping());
    }
    return quietNanos;
  }

  /**
   * Returns how long an owner may be quiet before it is waited out. It is longer while pongs are
   * slow, since waiting one out costs more than its answer would. Its lease lasts longer anyway.
   */
  public long patienceNanos() {
    return LEAST_PATIENCE_NANOS + slownessNanos();
  }

  /** Returns how much longer than among quick peers an answer may take, as pongs show. */
  public long slownessNanos() {
    return 3 * usualPongNanos;
  }

  /** Notes that a member does not answer, until {@link #answered} says otherwise. */
  public void markSilent(Member member) {
    peer(member.address()).silentMember = member.id();
  }

  public boolean isSilent(Member member) {
    return peer(member.address()).silentMember == member.id();
  }

  /** Takes a pong, and returns whether that member was thought silent. */
  public boolean answered(Address address, long member) {
    Peer peer = peer(address);
    if (peer.pingedNanos != 0) {
      long tookNanos = Math.min(peer.heardNanos - peer.pingedNanos, SLOWEST_PONG_NANOS);
      usualPongNanos += (tookNanos - usualPongNanos) / 8;
      peer.pingedNanos = 0;
    }
    boolean wasSilent = member != 0 && peer.silentMember == member;
    if (wasSilent) {
      peer.silentMember = 0;
    }
    return wasSilent;
  }

  /**
   * Keeps a message that is in no hurry until the next call to that peer, or for a short while.
   * Sent alone, it would cost a system call here and a wake-up there.
   */
  public void sendWithNextCall(Address address, PeerMessage message) {
    Peer peer = peer(address);
    peer.riders.add(message);
    if (!peer.listed) {
      peer.listed = true;
      withRiders.add(address);
    }
  }

  /** Sends what has been waiting for a call to this peer. */
  public void sendRiders(Address address) {
    List<PeerMessage> riders = peer(address).riders;
    riders.forEach(message -> env.send(address, message));
    riders.clear();
  }

  public void tick(long nowNanos) {
    if (nowNanos >= ridersNanos) {
      ridersNanos = nowNanos + RIDER_NANOS;
      // Quick peers are never pinged, so no pong would say that a slow spell is over.
      usualPongNanos -= usualPongNanos / 16;
      for (Address address : withRiders) {
        sendRiders(address);
        peer(address).listed = false;
      }
      withRiders.clear();
    }
    if (nowNanos >= forgetNanos) {
      forgetNanos = nowNanos + FORGET_NANOS;
      // These have been quiet for far longer than any connection stays open.
      peers
          .values()
          .removeIf(
              peer -> nowNanos - Math.max(peer.heardNanos, peer.nextPingNanos) > FORGET_NANOS);
    }
  }

  /** Numbers a call to an address. A peer that was forgotten goes on above its old numbers. */
  public long nextSequence(Address address) {
    Peer peer = peer(address);
    peer.sequence = (peer.sequence == 0 ? sequences : peer.sequence) + 1;
    sequences++;
    return peer.sequence;
  }

  /**
   * Returns whether a call has certainly not come before. A repeated one must not run: its receipt
   * may have been dropped, and its loans used.
   */
  public boolean isNew(Address address, long member, long sequence) {
    Peer peer = peer(address);
    if (member > peer.caller) {
      peer.caller = member;
      peer.seen = new Seen();
    }
    return member == peer.caller && peer.seen.add(sequence);
  }

  private Peer peer(Address address) {
    return peers.computeIfAbsent(address, unused -> new Peer());
  }
}
