package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Optional;

/** An {@code Optional}, which is stored as its content or as null. */
final class OptionalShape extends Shape {
  final Shape content;

  OptionalShape(Shape content) {
    this.content = content;
  }

  @Override
  void write(Encoding out, Object value) throws IOException {
    content.writeOrNull(out, ((Optional<?>) value).orElse(null));
  }

  @Override
  Object read(Decoding in, JsonToken token) throws IOException {
    return Optional.ofNullable(content.read(in, token));
  }

  @Override
  Object readNull(Decoding in) throws IOException {
    return Optional.ofNullable(content.readNull(in));
  }

  @Override
  Object copy(Object value) throws IOException {
    return Optional.ofNullable(content.copyOrNull(((Optional<?>) value).orElse(null)));
  }

  @Override
  Object copyOfNull() {
    return Optional.ofNullable(content.copyOfNull());
  }

  @Override
  Object empty() {
    return Optional.empty();
  }

  @Override
  Outline outline() {
    return content.outline();
  }

  @Override
  public String kind() {
    return content.kind();
  }
}
