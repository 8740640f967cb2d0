package dev.leasehold.internal.lease;

import dev.leasehold.internal.protocol.Layout;

/**
 * What the lease keeper needs of the rest of a member. It is called on the keeper's thread, which
 * is not the engine's, so that renewals never wait behind data traffic or user code.
 */
public interface Membership {
  /** The coordinator admitted this process under a new id. Any earlier lease has been ended. */
  void joined(Lease lease, Layout layout);

  /** Returns where the keeper notes what the coordinator tells of the level. It is asked once. */
  default ClusterLevel clusterLevel() {
    return new ClusterLevel();
  }

  /** A renewal was granted. */
  void renewed(Lease lease);

  /**
   * The coordinator has told its time of day, which it read at most {@code ageNanos} ago. The two
   * times differ only if its replicas' clocks have no majority.
   */
  default void toldTime(long earliestMillis, long latestMillis, long ageNanos) {}

  /** The present lease has come to {@linkplain Lease#allowsTimers allow timers}. */
  default void allowedTimers() {}

  /** The present lease's {@link Roster} has learnt of ended leases, or of silent members. */
  default void rosterChanged() {}

  /** The coordinator has expired the lease, which has been ended. The keeper joins again. */
  void expired(Lease lease);

  /** The process may never be a member again. Any lease has been ended, and the keeper has left. */
  default void ended(String reason) {}

  /** Whether the engine has run in the last few seconds. One that has not is not renewed. */
  boolean working();

  /** Is called in each turn, and returns when it wants another, if before the next renewal. */
  default long watchEngine() {
    return Long.MAX_VALUE;
  }
}
