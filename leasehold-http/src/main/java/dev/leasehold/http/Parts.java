package dev.leasehold.http;

import dev.leasehold.internal.codec.Digest;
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
    final Place place;

    /** The same for all elements of a list, as in {@code $.items[]}. */
    final Place pattern;

    final Layout layout;

    /** Equal for the parts of one class. Where no class is known, the pattern stands for it. */
    final Object kind;

    /** What it names, under the names that the class writes. */
    final Map<String, @Nullable Object> fields;

    private Part(Walk walk, Place top, Layout layout, Map<String, @Nullable Object> fields) {
      this.layout = layout;
      this.fields = fields;
      place = walk.placeBelow(top, false);
      pattern = walk.placeBelow(top, true);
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
      return Contents.of(seen);
    }

    /** Equal for two parts that stand alike, and differ at most in fields that hold nothing. */
    Object likeness() {
      return List.of(pattern, kind, Contents.of(fields));
    }
  }

  /** What is set in a part. A map's own hash is a sum, and the same for many tiles of a grid. */
  private record Contents(long hash, @Nullable Object tree) {
    static Contents of(Object fields) {
      Object tree = withoutEmpty(fields);
      return new Contents(hashOf(tree), tree);
    }

    private static long hashOf(@Nullable Object node) {
      long hash = 0;
      if (node instanceof HashMap<?, ?> fields) {
        for (Map.Entry<?, ?> field : fields.entrySet()) {
          hash += Digest.mix(field.getKey().hashCode(), hashOf(field.getValue()));
        }
      } else if (node instanceof List<?> elements) {
        for (Object element : elements) {
          hash = Digest.mix(hash, hashOf(element));
        }
      } else {
        hash = Objects.hashCode(node);
      }
      return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Contents that && hash == that.hash && Objects.equals(tree, that.tree);
    }

    @Override
    public int hashCode() {
      return Long.hashCode(hash);
    }
  }

  final List<Part> all = new ArrayList<>();

  /** The arrays that no layout describes, by their places. Each may be a list, or a row. */
  final Map<Place, List<@Nullable Object>> arrays = new LinkedHashMap<>();

  private final Map<Place, Part> byPlace = new HashMap<>();

  /** Trees that are to be compared must have the same {@code top}. */
  Parts(@Nullable Object tree, Layout root, Place top) {
    new Walk() {
      @Override
      void object(Map<String, @Nullable Object> fields, Layout layout) {
        Map<String, @Nullable Object> named = new LinkedHashMap<>();
        fields.forEach(
            (name, content) -> {
              Layout.Field field = layout.byName.get(name);
              named.put(field == null ? name : field.name, content);
            });
        Part part = new Part(this, top, layout, named);
        all.add(part);
        byPlace.put(part.place, part);
      }

      @Override
      void opaqueArray(List<@Nullable Object> elements, Layout layout) {
        arrays.put(placeBelow(top, false), elements);
      }
    }.through(tree, root);
  }

  /** Returns the part of the same kind that stands where one of another tree does, or null. */
  @Nullable Part inPlaceOf(Part other) {
    Part part = byPlace.get(other.place);
    return part != null && part.kind.equals(other.kind) ? part : null;
  }

  @Nullable Part at(Place place) {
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
