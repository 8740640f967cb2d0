package dev.leasehold.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * JSON as maps, lists, strings, booleans, nulls and {@link Numeral}s. Jackson's own trees would
 * round a fraction or lose a minus zero on the way through.
 */
final class Json {
  static final int MOST_DEPTH = 100;

  /** Smaller parts are copied, which costs less than a piece of their own. */
  private static final int PIECE_BYTES = 1024;

  /** A number, as it was spelt. */
  record Numeral(String text) {}

  /** JSON that has been written already. */
  record Written(byte[] bytes) {}

  private static final JsonFactory FOR_CLIENTS =
      JsonCodec.FACTORY
          .rebuild()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNestingDepth(MOST_DEPTH).build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private static final List<Object> EMPTY =
      List.of(false, "", new Numeral("0"), new Numeral("0.0"), List.of(), Map.of());

  private Json() {}

  /** Parses what a client has sent. */
  static @Nullable Object parseBody(byte[] body) {
    try (JsonParser in = FOR_CLIENTS.createParser(body)) {
      if (in.nextToken() == null) {
        throw Fault.BAD_REQUEST.because("The body is empty, and must be JSON");
      }
      Object tree = read(in);
      if (in.nextToken() != null) {
        throw Fault.BAD_REQUEST.because("More follows the body's JSON");
      }
      return tree;
    } catch (IOException e) {
      String why = e instanceof JsonProcessingException bad ? bad.getOriginalMessage() : "" + e;
      throw Fault.BAD_REQUEST.because("The body cannot be read as JSON: " + why);
    }
  }

  /** Parses what a codec has written. */
  static @Nullable Object parse(byte[] json) {
    try (JsonParser in = JsonCodec.FACTORY.createParser(json)) {
      in.nextToken();
      return read(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static @Nullable Object read(JsonParser in) throws IOException {
    JsonToken token = in.currentToken();
    if (token == JsonToken.START_OBJECT) {
      Map<String, @Nullable Object> fields = new LinkedHashMap<>();
      for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
        in.nextToken();
        fields.put(name, read(in));
      }
      return fields;
    } else if (token == JsonToken.START_ARRAY) {
      List<@Nullable Object> elements = new ArrayList<>();
      while (in.nextToken() != JsonToken.END_ARRAY) {
        elements.add(read(in));
      }
      return elements;
    } else if (token.isNumeric()) {
      return new Numeral(in.getText());
    } else if (token.isBoolean()) {
      return token == JsonToken.VALUE_TRUE;
    }
    return token == JsonToken.VALUE_NULL ? null : in.getText();
  }

  static byte[] write(@Nullable Object tree) {
    return write(tree, false, null);
  }

  /** Returns the same in pieces, among which each {@link Written} stands without being copied. */
  static byte[][] writeInPieces(@Nullable Object tree) {
    List<byte[]> pieces = new ArrayList<>();
    pieces.add(write(tree, false, pieces));
    return pieces.toArray(byte[][]::new);
  }

  /** Returns the same bytes whatever the order of the fields was. */
  static byte[] writeSorted(@Nullable Object tree) {
    return write(tree, true, null);
  }

  private static byte[] write(
      @Nullable Object tree, boolean sorted, @Nullable List<byte[]> pieces) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(0);
    try (JsonGenerator out = JsonCodec.FACTORY.createGenerator(bytes)) {
      write(out, tree, sorted, pieces);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static void write(
      JsonGenerator out, @Nullable Object node, boolean sorted, @Nullable List<byte[]> pieces)
      throws IOException {
    if (node instanceof String text) {
      out.writeString(text);
    } else if (node instanceof Numeral number) {
      out.writeNumber(number.text);
    } else if (node instanceof Map<?, ?> fields) {
      out.writeStartObject();
      for (Map.Entry<?, ?> field : (sorted ? new TreeMap<>(fields) : fields).entrySet()) {
        out.writeFieldName((String) field.getKey());
        write(out, field.getValue(), sorted, pieces);
      }
      out.writeEndObject();
    } else if (node instanceof List<?> elements) {
      out.writeStartArray();
      for (Object element : elements) {
        write(out, element, sorted, pieces);
      }
      out.writeEndArray();
    } else if (node instanceof Written part && pieces != null && part.bytes.length > PIECE_BYTES) {
      out.writeRawValue("");
      out.flush();
      ByteArrayOutputStream before = (ByteArrayOutputStream) out.getOutputTarget();
      pieces.add(before.toByteArray());
      pieces.add(part.bytes);
      before.reset();
    } else if (node instanceof Written part) {
      out.writeRawValue(new String(part.bytes, StandardCharsets.UTF_8));
    } else {
      out.writeObject(node);
    }
  }

  /** Whether a node is null, false, zero, or a text, a list or an object with nothing in it. */
  static boolean isEmpty(@Nullable Object node) {
    return node == null || EMPTY.contains(node);
  }

  /** Returns an object with these names and values in turn. It leaves out those that are null. */
  static Map<String, @Nullable Object> object(@Nullable Object... namesAndValues) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      if (namesAndValues[i + 1] != null) {
        fields.put(String.valueOf(namesAndValues[i]), namesAndValues[i + 1]);
      }
    }
    return fields;
  }

  /** Returns a part of a request as an object that has no other fields than these. */
  static Map<?, ?> objectWith(String what, @Nullable Object node, String... names) {
    if (node instanceof Map<?, ?> fields && Set.of(names).containsAll(fields.keySet())) {
      return fields;
    }
    throw Fault.BAD_REQUEST.because(what + " must be an object with only " + List.of(names));
  }

  /**
   * Returns a part of a request that must be of some type. {@code demand} says so to the client.
   */
  static <T> T as(Class<T> type, @Nullable Object node, String demand) {
    if (type.isInstance(node)) {
      return type.cast(node);
    }
    throw Fault.BAD_REQUEST.because(demand);
  }
}
