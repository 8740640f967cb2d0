package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Snapshots;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a missing field has been found to hold.
 *
 * @param json has its unordered sets and maps sorted, so that it is the same in every JVM
 * @param inAnyOrder has all its sets and maps sorted, and is null if none of them is unordered
 */
record DefaultValue(@Nullable Object value, String json, @Nullable String inAnyOrder) {
  interface Source {
    @Nullable Object get() throws IOException;
  }

  /** Returns null unless a source gives a value with the same JSON twice. */
  static @Nullable DefaultValue from(Source source, Binding binding, Shape shape) {
    try {
      DefaultValue first = of(source.get(), binding, shape);
      return first.json.equals(of(source.get(), binding, shape).json) ? first : null;
    } catch (IOException | RuntimeException demandsItsFields) {
      return null;
    }
  }

  static DefaultValue of(@Nullable Object value, Binding binding, Shape shape) throws IOException {
    Node tree = binding.trace(shape, value, Map.of());
    return tree.all().noneMatch(node -> node.isSortable(Contents::isUnordered))
        ? new DefaultValue(value, tree.toJson(), null)
        : new DefaultValue(
            value,
            tree.sorting(Contents::isUnordered).toJson(),
            tree.sorting(any -> true).toJson());
  }

  /** Whether a traced field holds it. Decoding may have fixed the order that some JVM chose. */
  boolean isHeldBy(Node field) {
    if (inAnyOrder != null) {
      return inAnyOrder.equals(field.sorting(any -> true).toJson());
    }
    // Most fields are not at their defaults, and may be large.
    return (field.children.isEmpty() || json.length() > "null".length())
        && field.isWrittenAs(json.getBytes(StandardCharsets.UTF_8));
  }

  boolean is(@Nullable Object other) {
    if (other == null || value == null) {
      return other == null && value == null;
    }
    if (Structure.of(other.getClass()).kind == Structure.Kind.SCALAR) {
      return other.equals(value);
    }
    return Snapshots.sizeOf(other) == 0
        ? Snapshots.sizeOf(value) == 0
        : Comparison.differenceInAnyOrder(other, value, Comparison.ALL_FIELDS) == null;
  }
}
