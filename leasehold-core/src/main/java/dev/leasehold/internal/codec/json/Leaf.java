package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.leasehold.internal.wire.Text;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The form of a value that holds no others. It reads back exactly. */
final class Leaf extends Form {
  /** These and enums can also be a map's keys. */
  private static final Set<Class<?>> KEYS =
      Set.of(String.class, UUID.class, Instant.class, Long.class, Integer.class);

  private final Class<?> type;
  private final Map<String, Object> constants = new HashMap<>();

  private Leaf(Class<?> type) {
    this.type = type;
    for (Object constant : type.isEnum() ? type.getEnumConstants() : new Object[0]) {
      constants.put(((Enum<?>) constant).name(), constant);
    }
  }

  /** Returns null for a type that only the mapper can bind. */
  static @Nullable Leaf of(Class<?> declared) {
    Leaf leaf = new Leaf(MethodType.methodType(declared).wrap().returnType());
    return leaf.isKey() || Set.of(Double.class, Boolean.class, byte[].class).contains(leaf.type)
        ? leaf
        : null;
  }

  static List<String> names(Class<?> enumType) {
    return Arrays.stream(enumType.getEnumConstants()).map(c -> ((Enum<?>) c).name()).toList();
  }

  boolean isKey() {
    return type.isEnum() || KEYS.contains(type);
  }

  String print(Object value) {
    if (type == String.class) {
      return Text.checkWellFormed("a string", (String) value);
    }
    return type.cast(value) instanceof Enum<?> constant ? constant.name() : value.toString();
  }

  /** Any other spelling than the one that it prints is left to the mapper. */
  Object parse(String text) throws IOException {
    if (type == String.class) {
      return text;
    }
    Object value = constants.get(text);
    if (value == null && type.isEnum()) {
      expect(!text.isEmpty() && Character.isJavaIdentifierStart(text.charAt(0)));
      throw new IOException(type.getName() + " has no constant " + text);
    }
    try {
      if (type == UUID.class || type == Instant.class) {
        value = type == UUID.class ? UUID.fromString(text) : Instant.parse(text);
      } else if (value == null) {
        value = type == Long.class ? (Object) Long.valueOf(text) : (Object) Integer.valueOf(text);
      }
    } catch (IllegalArgumentException | DateTimeException e) {
      throw new NeedsConversion();
    }
    expect(print(value).equals(text));
    return value;
  }

  @Override
  void write(JsonGenerator out, Object value) throws IOException {
    if (type == Long.class || type == Integer.class) {
      out.writeNumber(((Number) type.cast(value)).longValue());
    } else if (type == Double.class) {
      out.writeNumber((Double) value);
    } else if (type == Boolean.class) {
      out.writeBoolean((Boolean) value);
    } else if (type == byte[].class) {
      out.writeBinary((byte[]) value);
    } else {
      out.writeString(print(value));
    }
  }

  @Override
  Object read(Input in, JsonToken token) throws IOException {
    JsonParser parser = in.parser;
    if (type == Long.class || type == Integer.class) {
      expect(token == JsonToken.VALUE_NUMBER_INT);
      return type == Long.class ? (Object) parser.getLongValue() : (Object) parser.getIntValue();
    }
    if (type == Double.class) {
      // What is not finite is stored as text.
      expect(
          token.isNumeric() || Set.of("NaN", "Infinity", "-Infinity").contains(parser.getText()));
      double number =
          token.isNumeric() ? parser.getDoubleValue() : Double.parseDouble(parser.getText());
      // A double holds any fifteen digits, unless their exponent is out of its range.
      in.exact &=
          (parser.getTextLength() <= 15 && Math.abs(Math.getExponent(number)) < 1000)
              || Double.toString(number).equals(parser.getText());
      return number;
    }
    if (type == Boolean.class) {
      expect(token.isBoolean());
      return token == JsonToken.VALUE_TRUE;
    }
    expect(token == JsonToken.VALUE_STRING);
    return type == byte[].class ? parser.getBinaryValue() : parse(parser.getText());
  }

  @Override
  Object copy(Object value) {
    return value instanceof byte[] bytes ? bytes.clone() : value;
  }
}
