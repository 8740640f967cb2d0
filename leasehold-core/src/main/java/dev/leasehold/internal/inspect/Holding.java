package dev.leasehold.internal.inspect;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.wire.Fixed;

/**
 * What a member is doing with a key that it owns or is taking.
 *
 * @param queued calls that wait their turn, held reads included
 * @param committing writes that have run and wait for the store
 * @param contender the member that has lately called more than all others together; 0 if none has
 * @param lead by how many calls it has
 * @param leadNeeded the lead at which the key moves to it
 */
@Fixed
public record Holding(
    State state,
    long epoch,
    long version,
    int queued,
    int committing,
    MovePolicy policy,
    boolean calledByOthers,
    long contender,
    int lead,
    int leadNeeded) {

  /** The ordinals are sent. */
  public enum State {
    ACQUIRING,
    CLAIMING,
    SERVING,
    LENT,
    RESERVED,
    MOVING,
    LEASE_LAPSED
  }
}
