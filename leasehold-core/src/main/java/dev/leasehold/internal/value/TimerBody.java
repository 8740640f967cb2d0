package dev.leasehold.internal.value;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The part of a stored timer that only members read.
 *
 * @param version the command's
 * @param setForMillis the time that it was set for, which no failure moves
 * @param sender the key whose procedure sent it; null if it was scheduled
 * @param problem why its last try failed; empty if none has
 */
public record TimerBody(
    int version, long setForMillis, Value argument, @Nullable Key sender, String problem) {
  /** How a timer's problem starts, from the try that is found hanging until one that returns. */
  public static final String HUNG = "Its command does not return";

  /**
   * The next try of a sent command that has refused. No clock gets there, and no timer is set so.
   */
  public static final long NEVER_MILLIS = Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

  private static final int FORMAT = 1;
  private static final int MOST_PROBLEM_CHARS = 500;

  public boolean hasHung() {
    return problem.startsWith(HUNG);
  }

  /** Returns this body after a try that has failed. */
  public TimerBody failedWith(String text) {
    String cut = text.substring(0, Math.min(text.length(), MOST_PROBLEM_CHARS));
    return new TimerBody(version, setForMillis, argument, sender, cut);
  }

  public byte[] toBytes() {
    return Wire.toBytes(
        out -> {
          out.writeByte(FORMAT).writeInt(version);
          Wire.putNumber(out, setForMillis);
          Wire.putOptionalBytes(out, argument.bytes());
          out.writeBoolean(sender != null);
          if (sender != null) {
            Encodings.putKey(out, sender);
          }
          Wire.putString(out, problem);
        });
  }

  public static TimerBody of(byte[] bytes) {
    Buffer in = new Buffer(bytes);
    int format = in.readUnsignedByte();
    if (format != FORMAT) {
      throw new MalformedException("a timer of format " + format + ", which needs a later release");
    }
    return new TimerBody(
        in.readInt(),
        Wire.getNumber(in),
        Value.of(Wire.getOptionalBytes(in)),
        in.readBoolean() ? Encodings.getKey(in) : null,
        Wire.getString(in));
  }
}
