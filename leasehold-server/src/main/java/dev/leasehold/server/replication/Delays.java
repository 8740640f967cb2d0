package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import java.util.List;
import java.util.Map;

/**
 * What each replica's machine would add to a write if it led, as one of them knows.
 *
 * @param answerNanos how long a majority waits for this replica's answers: its CPU and its link
 * @param syncNanos how long its log's writes take
 * @param peers the delays of the other replicas that have just been heard
 * @param isSlow whether this one has been far slower than one of those for some seconds
 * @param rememberedNanos the delay with which it lately lost the lead for being slow, or 0
 */
record Delays(
    long answerNanos,
    long syncNanos,
    Map<Address, Long> peers,
    boolean isSlow,
    long rememberedNanos) {
  static final Delays NONE = new Delays(0, 0, Map.of(), false, 0);

  private static final int TIMES_SLOWER = 4;

  /** Healthy machines differ by less than this, and so do the zones of a region. */
  private static final long NOTICEABLE_NANOS = 6 * Timing.MILLISECOND_NANOS;

  /** The two are not added, since a follower's answers may wait for its syncs. */
  long ownNanos() {
    return Math.max(answerNanos, syncNanos);
  }

  static boolean isFarAbove(long nanos, long otherNanos) {
    return nanos > TIMES_SLOWER * otherNanos + NOTICEABLE_NANOS;
  }

  /** Half of {@link #isFarAbove}. The gap between the two keeps a verdict from flickering. */
  static boolean isAbove(long nanos, long otherNanos) {
    return isFarAbove(2 * nanos, otherNanos);
  }

  boolean isFarSlowerThan(Address peer) {
    Long ofPeer = peers.get(peer);
    return ofPeer != null && isFarAbove(ownNanos(), ofPeer);
  }

  /** Whether a peer is so much slower than this replica that it might not keep the lead. */
  boolean doubts(Address peer) {
    return isAbove(peers.getOrDefault(peer, 0L), ownNanos());
  }

  /** Says what an operator should know of this replica, if anything. */
  List<String> sentences() {
    if (isSlow) {
      String what =
          syncNanos >= answerNanos
              ? "Its log's writes take %d ms, so check its disk."
              : "Its peers wait %d ms for its answers, so check its CPU and its link.";
      return List.of(what.formatted(ownNanos() / Timing.MILLISECOND_NANOS));
    } else if (rememberedNanos > 0) {
      return List.of(
          "It added %d ms to each write while it led, and will get the lead back later."
              .formatted(rememberedNanos / Timing.MILLISECOND_NANOS));
    }
    return List.of();
  }
}
