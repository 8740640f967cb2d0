package dev.leasehold.internal.inspect;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.List;

/**
 * What a member is doing with a key that it owns or is taking.
 *
 * @param queued calls that wait their turn, held reads included
 * @param committing writes that have run and wait for the store
 * @param contender the member that has lately called more than all others together; 0 if none has
 * @param lead by how many calls it has
 * @param leadNeeded the lead at which the key moves to it
 */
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
  private static final List<State> STATES = List.of(State.values());
  private static final List<MovePolicy> POLICIES = List.of(MovePolicy.values());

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

  static void put(Buffer out, Holding holding) {
    out.writeByte(holding.state.ordinal()).writeLong(holding.epoch).writeLong(holding.version);
    out.writeInt(holding.queued).writeInt(holding.committing);
    out.writeByte(holding.policy.ordinal()).writeBoolean(holding.calledByOthers);
    out.writeLong(holding.contender).writeInt(holding.lead).writeInt(holding.leadNeeded);
  }

  static Holding get(Buffer in) {
    return new Holding(
        Wire.getEnum(in, STATES),
        in.readLong(),
        in.readLong(),
        in.readInt(),
        in.readInt(),
        Wire.getEnum(in, POLICIES),
        in.readBoolean(),
        in.readLong(),
        in.readInt(),
        in.readInt());
  }
}
