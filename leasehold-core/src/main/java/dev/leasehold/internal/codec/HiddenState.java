package dev.leasehold.internal.codec;

import java.io.IOException;
import java.net.URL;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compares objects whose fields the JDK keeps closed. They are the same if their {@code equals},
 * their text or their serial form shows it. Otherwise they count as different.
 */
final class HiddenState {
  private HiddenState() {}

  static @Nullable String difference(Structure structure, Object written, Object read) {
    boolean same;
    if (written.getClass() != read.getClass() && !(written instanceof Buffer)) {
      same = false;
    } else if (written instanceof Buffer one && read instanceof Buffer other) {
      // Its equals sees only what is left to read.
      same =
          one.equals(other)
              && one.position() == other.position()
              && isLittleEndian(one) == isLittleEndian(other);
    } else if (written.getClass().isArray()
        || (structure.definesEquals && !(written instanceof URL))) {
      same = Objects.deepEquals(written, read);
    } else if (printsItsState(written)) {
      same = written.toString().equals(read.toString());
    } else if (written instanceof Pattern one && read instanceof Pattern other) {
      same = one.flags() == other.flags() && one.pattern().equals(other.pattern());
    } else {
      try {
        same = structure.open || Arrays.equals(serialForm(written), serialForm(read));
      } catch (IOException notSerializable) {
        return unreadable(written);
      }
    }
    return same ? null : Comparison.changed(written, read);
  }

  static String unreadable(Object written) {
    return " is a "
        + written.getClass().getName()
        + ", whose fields cannot be read to check them. Open the class's package to the module"
        + " dev.leasehold, or make the field transient, and what it holds is lost at each write";
  }

  private static boolean isLittleEndian(Buffer buffer) {
    return buffer instanceof ByteBuffer bytes && bytes.order().equals(ByteOrder.LITTLE_ENDIAN);
  }

  /** The {@code equals} of a URL looks its host up. */
  private static boolean printsItsState(Object value) {
    return value instanceof Number
        || value instanceof CharSequence
        || value instanceof URL
        || value.getClass().getName().matches("java.util.\\w+SummaryStatistics");
  }

  private static byte[] serialForm(Object value) throws IOException {
    return new SerialForm(value, held -> true).bytes;
  }
}
