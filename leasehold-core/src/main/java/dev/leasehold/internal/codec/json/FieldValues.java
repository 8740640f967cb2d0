package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Year;
import java.time.ZonedDateTime;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells what a codec stores for one field's value, whatever its mapper and annotations say. */
public final class FieldValues {
  private static final ZonedDateTime SOME_TIME = ZonedDateTime.parse("2001-11-22T13:44:55Z");

  /** One of each class of the JDK that an index can sort. */
  private static final List<Object> SAMPLES =
      List.of(
          true,
          (byte) 123,
          (short) 123,
          123,
          123L,
          123f,
          123d,
          BigInteger.valueOf(123),
          BigDecimal.valueOf(123),
          OptionalInt.of(123),
          OptionalLong.of(123),
          OptionalDouble.of(123),
          Year.of(2001),
          "a",
          'a',
          new UUID(10, 11),
          SOME_TIME,
          SOME_TIME.toOffsetDateTime(),
          SOME_TIME.toInstant(),
          Date.from(SOME_TIME.toInstant()),
          SOME_TIME.toLocalDateTime(),
          SOME_TIME.toLocalDate(),
          SOME_TIME.toLocalTime());

  /** A value that a field can hold, and what is stored for it. */
  public record Sample(Object value, String json) {}

  private FieldValues() {}

  /** Returns null unless the member holds an enum or a scalar of the JDK, and can write that. */
  public static @Nullable Sample sampleOf(
      JsonCodec<?> codec, Outline holder, Outline.Member member) {
    Shape shape = shapeOf(holder.declared(), member);
    Object value = shape == null ? null : sampleFor(shape);
    if (shape == null || value == null) {
      return null;
    }
    try {
      Node json =
          shape.outline() instanceof ScalarShape scalar && !(shape instanceof ConvertedShape)
              ? write(codec, scalar, value)
              : written(codec, shape, value);
      return json == null ? null : new Sample(value, json.toJson());
    } catch (CodecException refusedByItsSerializer) {
      return null;
    }
  }

  /**
   * Returns the name of the Kotlin value class whose bare bits a member holds, or "". Of one that
   * wraps another, it is the innermost.
   */
  public static String valueClassOf(Outline.Member member) {
    FieldDefault read = member.missing();
    return read == null || read.property.backing.size() != 1
        ? ""
        : valueClassOf(read.property.backing.get(0));
  }

  private static String valueClassOf(Field field) {
    KotlinMetadata.Declaration declared =
        field.getType().isPrimitive() ? KotlinMetadata.of(field) : null;
    String name = declared == null ? null : declared.className();
    if (name == null) {
      return "";
    }
    try {
      Class<?> type = Class.forName(name, false, field.getDeclaringClass().getClassLoader());
      return Structure.of(type).declared().stream()
          .map(FieldValues::valueClassOf)
          .filter(inner -> !inner.isEmpty())
          .findAny()
          .orElse(name);
    } catch (ClassNotFoundException | LinkageError removedByAShrinker) {
      return name;
    }
  }

  private static @Nullable Object sampleFor(Shape shape) {
    if (shape instanceof OptionalShape optional) {
      return sampleFor(optional.content);
    } else if (shape instanceof ConvertedShape leaf) {
      Class<?> type = classIn(leaf);
      return type.isEnum()
          ? Stream.of(type.getEnumConstants()).findFirst().orElse(null)
          : SAMPLES.stream().filter(each -> each.getClass() == type).findAny().orElse(null);
    }
    return shape.outline() instanceof ScalarShape scalar ? scalar.sample() : null;
  }

  private static Class<?> classIn(ConvertedShape leaf) {
    boolean isOptional = leaf.declared.hasRawClass(Optional.class);
    return ScalarShape.boxed(
        (isOptional ? leaf.declared.getContentType() : leaf.declared).getRawClass());
  }

  /**
   * Returns the text, number or boolean that stands for a value at the first of these paths that is
   * declared to hold its class, or null if none is.
   *
   * @throws IllegalArgumentException if that would be a list, an object or null
   */
  public static @Nullable Object stored(
      JsonCodec<?> codec, List<List<String>> paths, Object value) {
    return paths.stream()
        .flatMap(path -> shapesAt(codec.outline(), path))
        .map(shape -> written(codec, shape, value))
        .filter(Objects::nonNull)
        .findFirst()
        .map(json -> scalar(json, value))
        .orElse(null);
  }

  private static Stream<Shape> shapesAt(Outline holder, List<String> path) {
    if (holder.kind().equals("one-of")) {
      List<String> rest = path.subList(isWrapped(holder) ? 1 : 0, path.size());
      return subtypesAt(holder, path).stream().flatMap(subtype -> shapesAt(subtype.value(), rest));
    }
    return holder.members().stream()
        .filter(member -> isAt(holder, member, path.get(0)))
        .flatMap(
            member ->
                path.size() > 1
                    ? shapesAt(member.value(), path.subList(1, path.size()))
                    : Stream.ofNullable(shapeOf(holder.declared(), member)));
  }

  /** Whether a missing field may get something from outside its value, such as the time. */
  public static boolean isStamped(FieldDefault missing) {
    return !missing.isSteady();
  }

  /** Whether a one-of's object stands under its type id, which then is a step of a path. */
  public static boolean isWrapped(Outline choice) {
    return choice instanceof OneOfShape shape && shape.style() == JsonTypeInfo.As.WRAPPER_OBJECT;
  }

  /** Returns the subtypes of a one-of into which a path may lead. None leads into an array. */
  public static List<Outline.Member> subtypesAt(Outline choice, List<String> path) {
    if (choice instanceof OneOfShape shape && shape.style() == JsonTypeInfo.As.WRAPPER_ARRAY) {
      return List.of();
    }
    return choice.members().stream()
        .filter(each -> !isWrapped(choice) || (path.size() > 1 && isAt(choice, each, path.get(0))))
        .toList();
  }

  /** Whether what an object or a map has under a name is read as this member. */
  public static boolean isAt(Outline holder, Outline.Member member, String name) {
    return member.name().equals(name)
        || member.aliases().contains(name)
        || holder.kind().endsWith("map");
  }

  private static @Nullable Shape shapeOf(Outline holder, Outline.Member member) {
    FieldDefault field = member.missing();
    if (field != null) {
      return field.property.shape;
    }
    return holder instanceof MapShape map ? map.content : null;
  }

  private static @Nullable Node written(JsonCodec<?> codec, Shape shape, Object value) {
    if (shape instanceof OptionalShape optional) {
      return written(codec, optional.content, value);
    } else if (shape instanceof ScalarShape scalar && scalar.holds(value)) {
      return write(codec, shape, value);
    } else if (shape instanceof ConvertedShape leaf) {
      boolean isOptional = leaf.declared.hasRawClass(Optional.class);
      return classIn(leaf).isInstance(value)
          ? write(codec, shape, isOptional ? Optional.of(value) : value)
          : null;
    }
    return null;
  }

  private static Node write(JsonCodec<?> codec, Shape shape, Object value) {
    return codec.writing(
        () -> Node.parse(codec.binding.write(shape, value, null, Map.of()), Map.of()));
  }

  private static Object scalar(Node json, Object value) {
    return switch (json.kind) {
      case TEXT -> json.text;
      case NUMBER -> new BigDecimal(json.text);
      case TRUTH -> Boolean.valueOf(json.text);
      default ->
          throw new IllegalArgumentException(
              "An index cannot be asked for this %s, since it is not stored as a number or a text"
                  .formatted(value.getClass().getName()));
    };
  }
}
