package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** How one declared type inside a plain record is written, read and copied. */
abstract class Form {
  /** One decoding. */
  static final class Input {
    final JsonParser parser;

    /** Cleared as soon as the value may not give back all that is stored. */
    boolean exact = true;

    Input(JsonParser parser) {
      this.parser = parser;
    }
  }

  /** The JSON is not what this form writes, though Jackson's mapper may be able to convert it. */
  static final class NeedsConversion extends IOException {
    private static final long serialVersionUID = 1;
  }

  abstract void write(JsonGenerator out, Object value) throws IOException;

  /** Reads the value that starts with the parser's current token. */
  abstract Object read(Input in, JsonToken token) throws IOException;

  /** Returns what reading the value's JSON would return, or the value if that is as good. */
  abstract Object copy(Object value) throws IOException;

  final void writeOrNull(JsonGenerator out, @Nullable Object value) throws IOException {
    if (value == null) {
      out.writeNull();
    } else {
      write(out, value);
    }
  }

  final @Nullable Object readOrNull(Input in, JsonToken token) throws IOException {
    return token == JsonToken.VALUE_NULL ? null : read(in, token);
  }

  final @Nullable Object copyOrNull(@Nullable Object value) throws IOException {
    return value == null ? null : copy(value);
  }

  static void expect(boolean asWritten) throws NeedsConversion {
    if (!asWritten) {
      throw new NeedsConversion();
    }
  }
}
