package dev.leasehold.internal.cluster;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.protocol.Timing;
import java.util.ArrayList;
import java.util.List;

/** What this member knows of the process at one address. Its timer pings that process. */
public final class Peer extends Timer {
  public final Address address;
  final List<PeerMessage> deferred = new ArrayList<>(0);
  long heardNanos;
  long nextPingNanos;

  /** Until when it is left alone, because it has just answered a ping. */
  long trustedUntilNanos = Long.MIN_VALUE;

  /** When the oldest ping that has no answer was sent; 0 if none is out. */
  long pingedNanos;

  /** The calls that wait for its answer, and since when there has been one. */
  int awaited;

  long awaitedSinceNanos;

  /** How often its timer has found it quiet in this wait. */
  int quietLooks;

  /** The member here that does not answer, or 0, and when a call last had to know. */
  long silentMember;

  long missedNanos;

  /** When a call last ran out of time while it waited for this peer. */
  private long timedOutNanos = Long.MIN_VALUE;

  private long servedAtOnceNanos = Long.MIN_VALUE;

  boolean hungUp;
  long sequence;

  private final Peers peers;
  private long caller;
  private DuplicateFilter seen = new DuplicateFilter();
  private long clockMember;
  private long clockMillis;
  private long clockHeardNanos;
  private long queuedNanos;
  private long queueHeardNanos;
  private long lastQueuedNanos;

  Peer(Peers peers, Address address) {
    this.peers = peers;
    this.address = address;
  }

  public boolean isAwaited() {
    return awaited > 0;
  }

  /** Notes that a write which began then has met no queue at this peer. */
  public void servedAtOnce(long beganNanos) {
    servedAtOnceNanos = Math.max(servedAtOnceNanos, beganNanos);
  }

  public boolean hasServedAtOnceAfter(long nanos) {
    return servedAtOnceNanos > nanos;
  }

  public void timedOut(long nowNanos) {
    timedOutNanos = nowNanos;
  }

  public boolean timedOutSince(long nanos) {
    return timedOutNanos > nanos;
  }

  public int awaited() {
    return awaited;
  }

  public boolean heardSince(long nanos) {
    return heardNanos > nanos;
  }

  /**
   * Returns whether a call has certainly not come before. A repeated one must not run: its receipt
   * may have been dropped, and its loans used.
   */
  public boolean isNew(long member, long callSequence) {
    if (member > caller) {
      caller = member;
      seen = new DuplicateFilter();
    }
    return member == caller && seen.add(callSequence);
  }

  /** Learns how long calls wait for its engine. A write's outcome counts other queues too. */
  public void noteQueue(PeerMessage message, long nowNanos) {
    if (message instanceof PeerMessage.Responses responses) {
      noteQueue(responses.first(), nowNanos);
    } else if (message instanceof PeerMessage.Response response) {
      lastQueuedNanos = response.queuedNanos();
      if (lastQueuedNanos < queuedNanos || !response.result().isOutcome()) {
        queuedNanos = lastQueuedNanos;
        queueHeardNanos = nowNanos;
      }
    }
  }

  /**
   * Returns how much longer it may take to say anything, since its last answer had queued. If it
   * were given up on meanwhile, its answers would be dropped, and it would get each call again.
   */
  public long graceNanos() {
    return Math.min(3 * lastQueuedNanos, Tuning.RESEND_NANOS);
  }

  /** Returns that wait, or 0 if the news is old and no call is out that would bring more. */
  public long queuedNanos(long nowNanos) {
    return isAwaited() || nowNanos - queueHeardNanos < Tuning.STANDING_NANOS ? queuedNanos : 0;
  }

  /** Takes a reading of a member's steady clock from its response. */
  public void clockShowed(long member, long millis, long nowNanos) {
    clockMember = member;
    clockMillis = millis;
    clockHeardNanos = nowNanos;
  }

  /** Whether a member has shown its clock, and so keeps deadlines and the order of writes. */
  public boolean keepsOrder(long member) {
    return member == clockMember;
  }

  /**
   * Returns a time that a member's steady clock will have reached when this member's reaches {@code
   * nanos}; 0 if that clock is unknown.
   */
  public long clockBy(long member, long nanos) {
    return keepsOrder(member)
        ? clockMillis + Timing.surelyWithin(nanos - clockHeardNanos) / Timing.MILLISECOND_NANOS
        : 0;
  }

  @Override
  protected void due(long nowNanos) {
    peers.watch(this, nowNanos);
  }
}
