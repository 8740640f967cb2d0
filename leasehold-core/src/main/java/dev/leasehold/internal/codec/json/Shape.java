package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.lang.reflect.Member;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How one declared type is written and read. */
abstract sealed class Shape implements Outline
    permits ScalarShape,
        SequenceShape,
        MapShape,
        OptionalShape,
        WrapperShape,
        ObjectShape,
        OneOfShape,
        ConvertedShape {

  abstract void write(Encoding out, Object value) throws IOException;

  /** Reads the value that starts with the parser's current token, which is not JSON's null. */
  abstract @Nullable Object read(Decoding in, JsonToken token) throws IOException;

  @Nullable Object readNull(Decoding in) throws IOException {
    return null;
  }

  /**
   * Returns what reading the value's JSON would return, or the value if that is as good. It is only
   * asked if {@link Binding#copies}.
   */
  Object copy(Object value) throws IOException {
    return value;
  }

  /** Returns an empty one if it is a container, and otherwise null. */
  @Nullable Object empty() {
    return null;
  }

  final void writeOrNull(Encoding out, @Nullable Object value) throws IOException {
    if (value == null) {
      out.json.writeNull();
    } else {
      write(out, value);
    }
  }

  final @Nullable Object readOrNull(Decoding in, JsonToken token) throws IOException {
    return token == JsonToken.VALUE_NULL ? readNull(in) : read(in, token);
  }

  final @Nullable Object copyOrNull(@Nullable Object value) throws IOException {
    return value == null ? copyOfNull() : copy(value);
  }

  @Nullable Object copyOfNull() {
    return null;
  }

  /** Returns itself, unless it leaves no trace in the JSON. */
  Outline outline() {
    return this;
  }

  final Member asMember(String name) {
    return new Member(name, Set.of(), outline().kind(), outline(), null, false);
  }
}
