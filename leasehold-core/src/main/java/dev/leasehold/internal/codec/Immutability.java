package dev.leasehold.internal.codec;

import java.lang.reflect.Field;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a decoded value is deeply immutable. It looks at the value and not at its type,
 * since a record's constructor may swap a list for a modifiable one. In doubt it says no.
 */
public final class Immutability {
  private static final int MAX_DEPTH = 100;

  /** A catalogue's items may share their parts, so from here on it visits each object once. */
  private static final int MOST_UNNOTED = 100_000;

  private int visited;
  private @Nullable Set<Object> proven;

  private Immutability() {}

  public static boolean holdsFor(Object value) {
    return new Immutability().holds(value, 0);
  }

  private boolean holds(@Nullable Object value, int depth) {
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
    if (++visited < MOST_UNNOTED) {
      return holdsInside(structure, value, depth);
    }
    Set<Object> known =
        proven != null ? proven : Collections.newSetFromMap(new IdentityHashMap<>());
    proven = known;
    return known.contains(value) || (holdsInside(structure, value, depth) && known.add(value));
  }

  private boolean holdsInside(Structure structure, Object value, int depth) {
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
