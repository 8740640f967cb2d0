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
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value that holds no others, and reads back exactly. */
final class ScalarShape extends Shape {
  private enum Sort {
    LONG,
    INT,
    SHORT,
    BYTE,
    DOUBLE,
    FLOAT,
    BOOLEAN,
    STRING,
    BYTES,
    UUID,
    INSTANT,
    ENUM
  }

  private static final Map<Class<?>, Sort> SORTS =
      Map.ofEntries(
          Map.entry(Long.class, Sort.LONG),
          Map.entry(Integer.class, Sort.INT),
          Map.entry(Short.class, Sort.SHORT),
          Map.entry(Byte.class, Sort.BYTE),
          Map.entry(Double.class, Sort.DOUBLE),
          Map.entry(Float.class, Sort.FLOAT),
          Map.entry(Boolean.class, Sort.BOOLEAN),
          Map.entry(String.class, Sort.STRING),
          Map.entry(byte[].class, Sort.BYTES),
          Map.entry(UUID.class, Sort.UUID),
          Map.entry(Instant.class, Sort.INSTANT));

  private final Sort sort;
  private final Class<?> type;

  /** Reads any other spelling than the one that this writes, such as a number in quotes. */
  private final Supplier<Shape> converted;

  /** An enum's constants by their texts, aliases included, and the text that each is written as. */
  private final Map<String, Object> constants = new HashMap<>();

  private final Map<Object, String> texts = new HashMap<>();

  /** Whether an enum has no aliases and no fallback, so that no mapper need be started to ask. */
  boolean hasOnlyItsNames;

  /** Takes a class that {@link #takes}. An enum's constants must then be {@link #name}d. */
  ScalarShape(Class<?> type, Supplier<Shape> converted) {
    this.type = type;
    this.converted = converted;
    sort = SORTS.getOrDefault(boxed(type), Sort.ENUM);
  }

  static boolean takes(Class<?> type) {
    return type.isEnum() || SORTS.containsKey(boxed(type));
  }

  static Class<?> boxed(Class<?> type) {
    return MethodType.methodType(type).wrap().returnType();
  }

  static List<String> namesIn(Class<?> enumType) {
    return Arrays.stream(enumType.getEnumConstants()).map(c -> ((Enum<?>) c).name()).toList();
  }

  /** A constant is written under its first name. */
  void name(Object constant, String text) {
    constants.putIfAbsent(text, constant);
    texts.putIfAbsent(constant, text);
  }

  boolean holds(Object value) {
    return type.isInstance(value);
  }

  boolean canBeKey() {
    return switch (sort) {
      case STRING, LONG, INT, UUID, INSTANT, ENUM -> true;
      default -> false;
    };
  }

  String print(Object value) {
    return switch (sort) {
      case STRING -> Text.checkWellFormed("a string", (String) value);
      case ENUM -> Objects.requireNonNull(texts.get(type.cast(value)));
      default -> type.cast(value).toString();
    };
  }

  /** Returns null unless the text spells one of its values. */
  @Nullable Object parse(String text) {
    if (sort == Sort.STRING || sort == Sort.ENUM) {
      return sort == Sort.STRING ? text : constants.get(text);
    }
    try {
      Object value =
          switch (sort) {
            case UUID -> UUID.fromString(text);
            case INSTANT -> Instant.parse(text);
            case LONG -> (Object) Long.valueOf(text);
            default -> (Object) Integer.valueOf(text);
          };
      return Spellings.sameText(text, value.toString()) ? value : null;
    } catch (IllegalArgumentException | DateTimeException another) {
      return null;
    }
  }

  @Override
  void write(Encoding out, Object value) throws IOException {
    JsonGenerator json = out.json;
    if (sort == Sort.LONG) {
      json.writeNumber((long) (Long) value);
    } else if (sort == Sort.INT) {
      json.writeNumber((int) (Integer) value);
    } else if (sort == Sort.STRING) {
      json.writeString(Text.checkWellFormed("a string", (String) value));
    } else {
      switch (sort) {
        case SHORT -> json.writeNumber((short) (Short) value);
        case BYTE -> json.writeNumber((int) (Byte) value);
        case DOUBLE -> json.writeNumber((double) (Double) value);
        case FLOAT -> json.writeNumber((float) (Float) value);
        case BOOLEAN -> json.writeBoolean((Boolean) value);
        case BYTES -> json.writeBinary((byte[]) value);
        default -> json.writeString(print(value));
      }
    }
  }

  @Override
  @Nullable Object read(Decoding in, JsonToken token) throws IOException {
    Object value = readPlain(in.json, token);
    return value != null ? value : convert(in, token);
  }

  private @Nullable Object convert(Decoding in, JsonToken token) throws IOException {
    if (hasOnlyItsNames && in.json.getText().matches("\\p{L}.*")) {
      throw new IOException(type.getName() + " has no constant " + in.json.getText());
    }
    return converted.get().read(in, token);
  }

  /** Returns null if the token needs a conversion. */
  @Nullable Object readPlain(JsonParser json, JsonToken token) throws IOException {
    if (token == JsonToken.VALUE_NUMBER_INT && sort == Sort.LONG) {
      return json.getLongValue();
    } else if (token == JsonToken.VALUE_NUMBER_INT && sort == Sort.INT) {
      return json.getIntValue();
    } else if (token == JsonToken.VALUE_STRING && sort == Sort.STRING) {
      return json.getText();
    }
    Object value = null;
    if (token.isNumeric()) {
      value = readNumber(json);
    } else if (token.isBoolean() && sort == Sort.BOOLEAN) {
      value = token == JsonToken.VALUE_TRUE;
    } else if (token == JsonToken.VALUE_STRING) {
      value = sort == Sort.BYTES ? json.getBinaryValue() : readText(json.getText());
    }
    return value;
  }

  /** Returns null unless this type holds the very number. */
  private @Nullable Object readNumber(JsonParser json) throws IOException {
    if (sort == Sort.DOUBLE) {
      double number = json.getDoubleValue();
      // A double holds any fifteen digits, unless their exponent is out of its range.
      boolean held = json.getTextLength() <= 15 && Math.abs(Math.getExponent(number)) < 1000;
      return held || Spellings.sameNumber(json.getText(), Double.toString(number)) ? number : null;
    }
    if (sort == Sort.FLOAT) {
      float number = json.getFloatValue();
      return Spellings.sameNumber(json.getText(), Float.toString(number)) ? number : null;
    }
    try {
      // Other languages write a whole number as 5.0 or 1e3.
      return switch (sort) {
        case LONG -> (Object) json.getDecimalValue().longValueExact();
        case INT -> (Object) json.getDecimalValue().intValueExact();
        case SHORT -> (Object) json.getDecimalValue().shortValueExact();
        case BYTE -> (Object) json.getDecimalValue().byteValueExact();
        default -> null;
      };
    } catch (ArithmeticException notWhole) {
      return null;
    }
  }

  private @Nullable Object readText(String text) {
    // What is not finite is stored as text.
    if ((sort == Sort.DOUBLE || sort == Sort.FLOAT) && text.matches("NaN|-?Infinity")) {
      return sort == Sort.DOUBLE ? (Object) Double.valueOf(text) : (Object) Float.valueOf(text);
    }
    return canBeKey() ? parse(text) : null;
  }

  @Override
  @Nullable Object readNull(Decoding in) throws IOException {
    if (type.isPrimitive()) {
      in.changed("null would read as " + Creator.zeroOf(type));
      return Creator.zeroOf(type);
    }
    return null;
  }

  @Override
  Object copy(Object value) {
    return value instanceof byte[] bytes ? bytes.clone() : value;
  }

  @Override
  public List<EnumConstant> constants() {
    return EnumConstant.allOf(type, texts::get);
  }

  @Nullable Object sample() {
    return switch (sort) {
      case STRING -> "a";
      case BYTES -> new byte[] {-1};
      case UUID -> new UUID(10, 11);
      case INSTANT -> Instant.ofEpochSecond(1, 1);
      case ENUM -> texts.isEmpty() ? null : type.getEnumConstants()[0];
      case BOOLEAN -> (Object) false;
      case LONG -> (Object) 1L;
      case INT -> (Object) 1;
      case SHORT -> (Object) (short) 1;
      case BYTE -> (Object) (byte) 1;
      case DOUBLE -> (Object) 1.0;
      case FLOAT -> (Object) 1f;
    };
  }

  boolean isPrimitive() {
    return type.isPrimitive();
  }

  @Override
  public String takes() {
    return Takes.scalar(type);
  }

  @Override
  public String kind() {
    return switch (sort) {
      case FLOAT -> "float";
      case BOOLEAN -> "boolean";
      case BYTES -> "bytes";
      case INSTANT -> "Instant";
      case STRING, UUID, ENUM -> "text";
      default -> "number";
    };
  }
}
