package dev.leasehold.internal.history;

import dev.leasehold.History;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that make a key's value before a write from its value after it. They are a {@link
 * Form}, four bytes that check the value after, and what the form says.
 *
 * <p>A procedure's record also says here that it {@linkplain #leftTimersAlone left timers alone}:
 * what the form says then starts with a zero byte, which is an empty piece to a reader of 0.9. The
 * whole form has no room for it, and says so by its record's place: see {@link WholeValues}.
 */
public final class Undo {
  /** The ordinals are stored. Another encoding would be a further form. */
  private enum Form {
    /** The key was absent. */
    ABSENT,
    /** The whole value follows. */
    WHOLE,
    /** A {@link Delta} follows. */
    DELTA
  }

  private static final List<Form> FORMS = List.of(Form.values());

  private static final int HEAD_BYTES = 1 + Integer.BYTES;

  private Undo() {}

  /** With {@code whole}, the result {@linkplain #standsAlone stands alone}. */
  public static byte[] of(byte @Nullable [] before, byte @Nullable [] after, boolean whole) {
    Buffer out = new Buffer(64);
    if (before == null) {
      start(out, Form.ABSENT, after);
    } else if (whole || after == null) {
      start(out, Form.WHOLE, after).writeBytes(before);
    } else {
      Delta.write(start(out, Form.DELTA, after), after, before);
    }
    return out.toArray();
  }

  /** As {@link #of}, for a write that {@link #leftTimersAlone}. A deletion cannot say so. */
  static byte[] withoutTimers(byte @Nullable [] before, byte @Nullable [] after, boolean whole) {
    if (before != null && (whole || after == null)) {
      return of(before, after, true);
    }
    Buffer out =
        start(new Buffer(64), before == null ? Form.ABSENT : Form.DELTA, after).writeByte(0);
    if (before != null && after != null) {
      Delta.write(out, after, before);
    }
    return out.toArray();
  }

  /**
   * Whether its write is known to have sent nothing, and to have set, cancelled and run no timer.
   */
  static boolean leftTimersAlone(History.Id id, byte[] undo) {
    if (formOf(undo) == Form.WHOLE) {
      // A deletion holds the whole value wherever it is.
      return !left(undo, null) && WholeValues.rulesOutTimers(id);
    }
    return undo.length > HEAD_BYTES && undo[HEAD_BYTES] == 0;
  }

  private static Form formOf(byte[] undo) {
    return Wire.getEnum(new Buffer(undo), FORMS);
  }

  private static Buffer start(Buffer out, Form form, byte @Nullable [] after) {
    return out.writeByte(form.ordinal()).writeInt(checksum(after));
  }

  /** Whether it gives the value before without the value after. */
  public static boolean standsAlone(byte[] undo) {
    return formOf(undo) != Form.DELTA;
  }

  /** Whether its write left this value. If not, a record between the two is missing. */
  public static boolean left(byte[] undo, byte @Nullable [] after) {
    return new Buffer(undo).skipBytes(1).readInt() == checksum(after);
  }

  /** Returns the value before its write. */
  public static byte @Nullable [] apply(byte[] undo, byte @Nullable [] after) {
    Buffer in = new Buffer(undo);
    Form form = Wire.getEnum(in, FORMS);
    in.skipBytes(Integer.BYTES);
    if (form != Form.DELTA) {
      return form == Form.ABSENT ? null : in.readBytes(in.readableBytes());
    } else if (after == null) {
      throw new MalformedException("a delta from no value");
    }
    return Delta.read(in, after);
  }

  /** That of no bytes is 0, so an absent key differs from an empty value. */
  private static int checksum(byte @Nullable [] value) {
    if (value == null) {
      return -1;
    }
    CRC32C crc = new CRC32C();
    crc.update(value);
    return (int) crc.getValue();
  }
}
