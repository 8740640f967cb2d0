package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a candidate in its term while a replica that encouraged it is still storing its vote. That
 * takes two syncs, which may outlast an {@link Election}, and a new term would need two more. So
 * the candidate asks everyone again in the same term, and a vote that is stored is repeated at
 * once.
 */
final class Candidacy {
  /** A voter that is silent for this long has stopped. Meanwhile any other replica may stand. */
  static final long PATIENCE_NANOS = 10 * Timing.SECOND_NANOS;

  private final Map<Address, Long> encouragedNanos = new HashMap<>();
  private final Map<Address, Runnable> repeats = new LinkedHashMap<>();

  /** This replica asks a peer for its pre-vote, so any earlier candidacy is over. */
  void canvasses(Address peer) {
    encouragedNanos.remove(peer);
    repeats.clear();
  }

  /** A peer has given its pre-vote. */
  void encouragedBy(Address peer, long nowNanos) {
    encouragedNanos.put(peer, nowNanos);
  }

  /** The leader has asked this replica to stand, with no pre-vote. */
  void urgedBy(Address leader, long nowNanos) {
    canvasses(leader);
    encouragedBy(leader, nowNanos);
  }

  void asked(Address peer, Runnable repeat) {
    repeats.put(peer, repeat);
  }

  /** A peer has voted in time, has refused, or has gone. */
  void settled(Address peer) {
    encouragedNanos.remove(peer);
  }

  /** Begins another round if a vote may yet come, and returns whether it may. */
  boolean goOn(long nowNanos) {
    encouragedNanos.values().removeIf(since -> nowNanos - since >= PATIENCE_NANOS);
    if (encouragedNanos.isEmpty()) {
      return false;
    }
    List.copyOf(repeats.values()).forEach(Runnable::run);
    return true;
  }
}
