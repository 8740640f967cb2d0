package dev.leasehold.internal.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.RefusedException;
import java.io.ByteArrayOutputStream;
import java.util.Objects;

/** A refusal as its receipt holds it: the reason in UTF-8, and then its code, if it has one. */
public final class RefusalText {
  /** UTF-8 has no such byte, so no reason can pass for a code. */
  private static final byte BEFORE_CODE = (byte) 0xFF;

  private RefusalText() {}

  static Value of(RefusedException refusal) {
    String reason = String.valueOf(refusal.getMessage());
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.writeBytes(reason.getBytes(UTF_8));
    if (!refusal.code().isEmpty()) {
      out.write(BEFORE_CODE);
      out.writeBytes(refusal.code().getBytes(UTF_8));
    }
    return Value.of(out.toByteArray());
  }

  /** Returns the refusal that a write's result stands for. */
  public static RefusedException read(Value result) {
    byte[] bytes = Objects.requireNonNullElse(result.bytes(), new byte[0]);
    for (int i = 0; i < bytes.length; i++) {
      if (bytes[i] == BEFORE_CODE) {
        String code = new String(bytes, i + 1, bytes.length - i - 1, UTF_8);
        return new RefusedException(code, new String(bytes, 0, i, UTF_8));
      }
    }
    return new RefusedException(new String(bytes, UTF_8));
  }
}
