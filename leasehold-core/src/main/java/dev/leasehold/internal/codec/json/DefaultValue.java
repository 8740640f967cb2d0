package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Snapshots;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a missing field has been found to hold.
 *
 * @param json has its unordered sets and maps sorted, so that it is the same in every JVM
 * @param inAnyOrder has all its sets and maps sorted, and is null if none of them is unordered
 */
record DefaultValue(@Nullable Object value, String json, @Nullable String inAnyOrder) {
  private static final String NO_JSON = "an object with the digest ";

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

  /**
   * As {@link #from}, but a value that cannot be written has a digest in the place of its JSON. It
   * can still be left out, so a table's entry must notice if it changes.
   */
  static @Nullable DefaultValue ofAny(@Nullable Object value, Binding binding, Shape shape) {
    try {
      DefaultValue first = of(value, binding, shape);
      return first.json.equals(of(value, binding, shape).json) ? first : null;
    } catch (IOException | RuntimeException cannotBeWritten) {
      String digest = digestOf(value);
      return digest == null ? null : new DefaultValue(value, digest, null);
    }
  }

  static @Nullable String digestOf(@Nullable Object value) {
    OptionalLong digest = Digest.ofFieldsInUse(value, Comparison.ALL_FIELDS, true);
    return digest.isPresent() ? NO_JSON + Long.toHexString(digest.getAsLong()) : null;
  }

  boolean isJson() {
    return !json.startsWith(NO_JSON);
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
