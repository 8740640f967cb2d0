package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import dev.leasehold.internal.wire.Text;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The forms of the values that hold no others. Each of them reads back exactly. */
final class Forms {
  private Forms() {}

  /** Returns null for a type that only the mapper can bind. */
  static @Nullable Form of(Class<?> type) {
    if (type == String.class || type == UUID.class || type == Instant.class || type.isEnum()) {
      return new Textual(type);
    }
    if (type == long.class || type == Long.class || type == int.class || type == Integer.class) {
      return new Whole(type == long.class || type == Long.class);
    }
    if (type == double.class || type == Double.class) {
      return new Fraction();
    }
    if (type == boolean.class || type == Boolean.class) {
      return new Truth();
    }
    return type == byte[].class ? new Binary() : null;
  }

  static List<String> names(Class<?> enumType) {
    List<String> names = new ArrayList<>();
    for (Object constant : enumType.getEnumConstants()) {
      names.add(((Enum<?>) constant).name());
    }
    return names;
  }

  /** A form that can also be a map's key. */
  abstract static class Key extends Form {
    abstract String print(Object value);

    abstract Object parse(String text) throws IOException;

    final Object parse(Input in, String text) throws IOException {
      Object value = parse(text);
      in.exact &= value instanceof String || print(value).equals(text);
      return value;
    }
  }

  private static final class Textual extends Key {
    private final Class<?> type;
    private final Map<String, Object> constants = new HashMap<>();

    Textual(Class<?> type) {
      this.type = type;
      for (Object constant : type.isEnum() ? type.getEnumConstants() : new Object[0]) {
        constants.put(((Enum<?>) constant).name(), constant);
      }
    }

    @Override
    String print(Object value) {
      if (type == String.class) {
        return Text.checkWellFormed("a string", (String) value);
      }
      return type.cast(value) instanceof Enum<?> constant ? constant.name() : value.toString();
    }

    @Override
    Object parse(String text) throws IOException {
      if (type == String.class) {
        return text;
      }
      if (type == UUID.class || type == Instant.class) {
        return parseExactly(text);
      }
      Object constant = constants.get(text);
      if (constant == null) {
        expect(!text.isEmpty() && Character.isJavaIdentifierStart(text.charAt(0)));
        throw new IOException(type.getName() + " has no constant " + text);
      }
      return constant;
    }

    private Object parseExactly(String text) throws NeedsConversion {
      try {
        expect(type == Instant.class || text.length() == 36);
        return type == UUID.class ? UUID.fromString(text) : Instant.parse(text);
      } catch (IllegalArgumentException | DateTimeException e) {
        throw new NeedsConversion();
      }
    }

    @Override
    void write(JsonGenerator out, Object value) throws IOException {
      out.writeString(print(value));
    }

    @Override
    Object read(Input in, JsonToken token) throws IOException {
      expect(token == JsonToken.VALUE_STRING);
      return parse(in, in.parser.getText());
    }
  }

  private static final class Whole extends Key {
    private final boolean wide;

    Whole(boolean wide) {
      this.wide = wide;
    }

    private long unbox(Object value) {
      return wide ? (Long) value : (long) (Integer) value;
    }

    @Override
    String print(Object value) {
      return Long.toString(unbox(value));
    }

    @Override
    Object parse(String text) {
      if (wide) {
        return Long.valueOf(text);
      }
      return Integer.valueOf(text);
    }

    @Override
    void write(JsonGenerator out, Object value) throws IOException {
      out.writeNumber(unbox(value));
    }

    @Override
    Object read(Input in, JsonToken token) throws IOException {
      expect(token == JsonToken.VALUE_NUMBER_INT);
      if (wide) {
        return in.parser.getLongValue();
      }
      return in.parser.getIntValue();
    }
  }

  private static final class Fraction extends Form {
    @Override
    void write(JsonGenerator out, Object value) throws IOException {
      out.writeNumber((Double) value);
    }

    /** What is not finite is stored as text. */
    @Override
    Object read(Input in, JsonToken token) throws IOException {
      if (token.isNumeric()) {
        double number = in.parser.getDoubleValue();
        // A double holds any fifteen digits, unless their exponent is out of its range.
        in.exact &=
            (in.parser.getTextLength() <= 15 && Math.abs(Math.getExponent(number)) < 1000)
                || Double.toString(number).equals(in.parser.getText());
        return number;
      }
      String text = in.parser.getText();
      expect(text.equals("NaN") || text.equals("Infinity") || text.equals("-Infinity"));
      return Double.valueOf(text);
    }
  }

  private static final class Truth extends Form {
    @Override
    void write(JsonGenerator out, Object value) throws IOException {
      out.writeBoolean((Boolean) value);
    }

    @Override
    Object read(Input in, JsonToken token) throws IOException {
      expect(token.isBoolean());
      return token == JsonToken.VALUE_TRUE;
    }
  }

  private static final class Binary extends Form {
    @Override
    void write(JsonGenerator out, Object value) throws IOException {
      out.writeBinary((byte[]) value);
    }

    @Override
    Object read(Input in, JsonToken token) throws IOException {
      expect(token == JsonToken.VALUE_STRING);
      return in.parser.getBinaryValue();
    }

    @Override
    Object copy(Object value) {
      return ((byte[]) value).clone();
    }
  }
}
