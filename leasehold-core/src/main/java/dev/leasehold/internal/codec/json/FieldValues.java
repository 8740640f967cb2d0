package dev.leasehold.internal.codec.json;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells what a codec stores for one field's value, whatever its mapper and annotations say. */
public final class FieldValues {
  private FieldValues() {}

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
      return holder.members().stream().flatMap(subtype -> shapesAt(subtype.value(), path));
    }
    return holder.members().stream()
        .filter(member -> member.name().equals(path.get(0)) || holder.kind().endsWith("map"))
        .flatMap(
            member ->
                path.size() > 1
                    ? shapesAt(member.value(), path.subList(1, path.size()))
                    : Stream.ofNullable(shapeOf(holder.declared(), member)));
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
      Class<?> type = (isOptional ? leaf.declared.getContentType() : leaf.declared).getRawClass();
      return type.isInstance(value)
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
