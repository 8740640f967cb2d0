package dev.leasehold.internal.inspect;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.List;

/**
 * How a member's ownership of a key ended.
 *
 * @param member the id that it had then
 * @param heir the member that it was handed to; 0 if it was freed
 */
public record Departure(long member, long epoch, Reason reason, long heir, long wallMillis) {
  private static final List<Reason> REASONS = List.of(Reason.values());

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

  static void put(Buffer out, Departure departure) {
    out.writeLong(departure.member)
        .writeLong(departure.epoch)
        .writeByte(departure.reason.ordinal());
    out.writeLong(departure.heir).writeLong(departure.wallMillis);
  }

  static Departure get(Buffer in) {
    return new Departure(
        in.readLong(), in.readLong(), Wire.getEnum(in, REASONS), in.readLong(), in.readLong());
  }
}
