package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;

/**
 * Keeps two replicas that miss their leader at once from both standing, and splitting the votes. A
 * replica backs the first that passes its pre-vote, and for a moment hinders only the clash between
 * that one and itself. It does so once a second at most, so one that cannot win blocks nobody.
 *
 * <p>Nor does it stand against a {@link Candidacy} that has its vote and is still asking.
 */
final class Precedence {
  private static final long BACKING_NANOS = 150 * Timing.MILLISECOND_NANOS;

  private final Address self;
  private Address backed;
  private long backedNanos = -Timing.SECOND_NANOS;
  private long askedNanos = -Timing.SECOND_NANOS;
  private long votedNanos = -Timing.SECOND_NANOS;
  private LogPosition ownLast = LogPosition.NONE;

  Precedence(Address self) {
    this.self = self;
    this.backed = self;
  }

  /** This replica, whose log ends there, asks for pre-votes. */
  void asks(LogPosition last, long nowNanos) {
    ownLast = last;
    askedNanos = nowNanos;
  }

  /** This replica has given another its vote, for the first time or again. */
  void voted(long nowNanos) {
    votedNanos = nowNanos;
  }

  /** This replica has its pre-votes. Returns whether it may go on to the election. */
  boolean mayStand(long nowNanos) {
    if (nowNanos - votedNanos < RaftSetup.LEADER_SILENCE_MILLIS * Timing.MILLISECOND_NANOS) {
      return false;
    }
    back(self, nowNanos);
    return !isBacking(nowNanos) || backed.equals(self);
  }

  /** Raft would give a rival its pre-vote. Returns whether it may. */
  boolean mayGrant(Address rival, LogPosition last, long nowNanos) {
    // Of two whose requests cross, both must make the same choice.
    boolean comesFirst =
        nowNanos - askedNanos < BACKING_NANOS
            && !last.isAheadOf(ownLast)
            && self.toString().compareTo(rival.toString()) < 0;
    if (!comesFirst) {
      back(rival, nowNanos);
    }
    return !isBacking(nowNanos) || !backed.equals(self);
  }

  private void back(Address replica, long nowNanos) {
    if (nowNanos - backedNanos >= Timing.SECOND_NANOS) {
      backed = replica;
      backedNanos = nowNanos;
    }
  }

  private boolean isBacking(long nowNanos) {
    return nowNanos - backedNanos < BACKING_NANOS;
  }
}
