package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import org.jspecify.annotations.Nullable;

/**
 * A node's attempts to reach one leader through a follower's {@link Relay}. They go one at a time,
 * since the leader may only be overloaded, and each then costs it a handshake.
 */
final class Detour {
  private static final long GAP_NANOS = 400 * Timing.MILLISECOND_NANOS;

  private boolean opening;
  private @Nullable Address lastFollower;
  private long endedNanos;

  /** Begins an attempt if one is due. Other followers get their turn before the last one. */
  boolean begin(Address follower, long nowNanos) {
    long gapNanos = follower.equals(lastFollower) ? 3 * GAP_NANOS : GAP_NANOS;
    if (opening || (lastFollower != null && nowNanos - endedNanos < gapNanos)) {
      return false;
    }
    opening = true;
    lastFollower = follower;
    return true;
  }

  /** The attempt has failed, or its link has opened. */
  void ended(long nowNanos) {
    opening = false;
    endedNanos = nowNanos;
  }

  boolean isOpening() {
    return opening;
  }
}
