package dev.leasehold.internal.inspect;

import dev.leasehold.internal.wire.Fixed;

/**
 * How a member's ownership of a key ended.
 *
 * @param member the id that it had then
 * @param heir the member that it was handed to; 0 if it was freed
 */
@Fixed
public record Departure(long member, long epoch, Reason reason, long heir, long wallMillis) {
  /** Why an owner gives a key up. The ordinals are sent. */
  public enum Reason {
    TRAFFIC,
    LOAD,
    ALWAYS_MOVE,
    PREFERRED,
    STUCK_STORE,
    RELEASED,
    MEMORY,
    IDLE,
    RECALLED,
    EVICTED,
    FENCED,
    ABANDONED,
    NO_PROCEDURE
  }
}
