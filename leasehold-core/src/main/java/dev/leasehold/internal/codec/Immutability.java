package dev.leasehold.internal.codec;

import java.lang.reflect.Field;
import java.util.AbstractMap.SimpleImmutableEntry;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a decoded value is deeply immutable. It looks at the value and not at its type,
 * since a record's constructor may swap a list for a modifiable one. In doubt it says no.
 */
public final class Immutability {
  private static final int MAX_DEPTH = 100;

  private Immutability() {}

  public static boolean holdsFor(Object value) {
    return holds(value, 0);
  }

  private static boolean holds(@Nullable Object value, int depth) {
    if (value == null
        || value instanceof String
        || (value instanceof FrozenList<?> list && list.deeplyImmutable)) {
      return true;
    }
    if (value instanceof SimpleImmutableEntry<?, ?> entry) {
      return holds(entry.getKey(), depth) && holds(entry.getValue(), depth);
    }
    Structure structure = Structure.of(value.getClass());
    if (!structure.frozen || depth == MAX_DEPTH) {
      return structure.kind == Structure.Kind.SCALAR;
    }
    if (structure.kind == Structure.Kind.OBJECT) {
      for (Field field : structure.fields) {
        if (!field.getType().isPrimitive() && !holds(Structure.read(field, value), depth + 1)) {
          return false;
        }
      }
      return true;
    }
    for (Object part : Structure.parts(value)) {
      if (!holds(part, depth + 1)) {
        return false;
      }
    }
    if (value instanceof FrozenList<?> list) {
      list.deeplyImmutable = true;
    }
    return true;
  }
}
