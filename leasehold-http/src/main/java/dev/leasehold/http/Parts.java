package dev.leasehold.http;

import dev.leasehold.internal.codec.FieldTrees;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The objects and rows of one tree, which are the parts that can lack a field. */
final class Parts {
  /** One of them. Parts are compared by identity. */
  static final class Part {
    /** As in {@code $.items[2]}. */
    final String place;

    /** The same for all elements of a list, as in {@code $.items[]}. */
    final String pattern;

    final Layout layout;

    /** Equal for the parts of one class. Where no class is known, the pattern stands for it. */
    final Object kind;

    /** What it names, under the names that the class writes. */
    final Map<String, @Nullable Object> fields;

    private Part(Walk walk, Layout layout, Map<String, @Nullable Object> fields) {
      this.layout = layout;
      this.fields = fields;
      place = walk.place();
      pattern = walk.pattern();
      kind =
          layout.sort == Layout.Sort.OPAQUE
              ? Objects.requireNonNullElse(fields.get(FieldTrees.TYPE), pattern)
              : Objects.requireNonNullElse(layout.outline.type(), layout);
    }

    boolean isInList() {
      return !place.equals(pattern);
    }

    /** Whether nothing tells its class. */
    boolean isOfUnknownKind() {
      return kind.equals(pattern);
    }

    /** Returns what a client sees of it that knows only some names. */
    Object seenThrough(Set<String> names) {
      Map<String, @Nullable Object> seen = new HashMap<>(fields);
      seen.keySet().retainAll(names);
      return Objects.requireNonNull(withoutEmpty(seen));
    }

    /** Equal for two parts that stand alike, and differ at most in fields that hold nothing. */
    Object likeness() {
      return List.of(pattern, kind, Objects.requireNonNull(withoutEmpty(fields)));
    }
  }

  final List<Part> all = new ArrayList<>();

  /** The arrays that no layout describes, by their places. Each may be a list, or a row. */
  final Map<String, List<@Nullable Object>> arrays = new LinkedHashMap<>();

  private final Map<String, Part> byPlace = new HashMap<>();

  Parts(@Nullable Object tree, Layout root) {
    new Walk() {
      @Override
      void object(Map<String, @Nullable Object> fields, Layout layout) {
        Map<String, @Nullable Object> named = new LinkedHashMap<>();
        fields.forEach(
            (name, content) -> {
              Layout.Field field = layout.byName.get(name);
              named.put(field == null ? name : field.name, content);
            });
        Part part = new Part(this, layout, named);
        all.add(part);
        byPlace.put(part.place, part);
      }

      @Override
      void opaqueArray(List<@Nullable Object> elements) {
        arrays.put(place(), elements);
      }
    }.through(tree, root);
  }

  /** Returns the part of the same kind that stands where one of another tree does, or null. */
  @Nullable Part inPlaceOf(Part other) {
    Part part = byPlace.get(other.place);
    return part != null && part.kind.equals(other.kind) ? part : null;
  }

  @Nullable Part at(String place) {
    return byPlace.get(place);
  }

  private static @Nullable Object withoutEmpty(@Nullable Object node) {
    if (node instanceof Map<?, ?> fields) {
      Map<Object, @Nullable Object> set = new HashMap<>();
      fields.forEach(
          (name, content) -> {
            if (!Json.isEmpty(content)) {
              set.put(name, withoutEmpty(content));
            }
          });
      return set;
    }
    return node instanceof List<?> all ? all.stream().map(Parts::withoutEmpty).toList() : node;
  }
}
