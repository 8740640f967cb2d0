package dev.leasehold.internal.schema;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A JSON value and where it is in its bytes, so that a field can be cut out with no other change.
 *
 * @param name in the object that holds it, or ""
 * @param from where that name begins
 * @param text of a string or another scalar, or ""
 */
record Span(
    String name, JsonToken token, int from, int start, int end, String text, List<Span> parts) {

  /** Says which scalars of an array become its parts. */
  interface Elements {
    Elements ALL = (earlier, text) -> true;

    boolean keeps(List<Span> earlier, String text);
  }

  static Span of(byte[] json) throws IOException {
    return of(json, Elements.ALL);
  }

  static Span of(byte[] json, Elements elements) throws IOException {
    try (JsonParser in = JsonCodec.FACTORY.createParser(json)) {
      if (in.nextToken() == null) {
        throw new JsonParseException(in, "It is empty");
      }
      return read(in, "", 0, elements);
    }
  }

  private static Span read(JsonParser in, String name, int from, Elements elements)
      throws IOException {
    JsonToken token = in.currentToken();
    int start = offset(in);
    if (token.isScalarValue()) {
      String text = in.getText();
      // The parser may have looked past the end of anything but a string.
      int end =
          token == JsonToken.VALUE_STRING
              ? (int) in.currentLocation().getByteOffset()
              : start + text.length();
      return new Span(name, token, from, start, end, text, List.of());
    }
    List<Span> parts = new ArrayList<>();
    while (!in.nextToken().isStructEnd()) {
      int partFrom = offset(in);
      String partName = "";
      if (in.hasToken(JsonToken.FIELD_NAME)) {
        partName = in.currentName();
        in.nextToken();
      } else if (in.currentToken().isScalarValue() && !elements.keeps(parts, in.getText())) {
        continue;
      }
      parts.add(read(in, partName, partFrom, elements));
    }
    return new Span(name, token, from, start, offset(in) + 1, "", parts);
  }

  private static int offset(JsonParser in) {
    return (int) in.currentTokenLocation().getByteOffset();
  }

  @Nullable Span get(String field) {
    return parts.stream().filter(part -> part.name.equals(field)).findFirst().orElse(null);
  }

  /** Returns it and all that is inside it. */
  Stream<Span> all() {
    return Stream.concat(Stream.of(this), parts.stream().flatMap(Span::all));
  }

  String json(byte[] bytes) {
    return new String(bytes, start, end - start, StandardCharsets.UTF_8);
  }
}
