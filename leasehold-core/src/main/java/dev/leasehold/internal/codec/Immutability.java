package dev.leasehold.internal.codec;

import java.lang.reflect.Field;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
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
    if (value == null || value instanceof String) {
      return true;
    }
    if (depth == MAX_DEPTH) {
      return false;
    }
    if (value instanceof FrozenList<?> list) {
      if (!list.deeplyImmutable && allHold(list, depth + 1)) {
        list.deeplyImmutable = true;
      }
      return list.deeplyImmutable;
    }
    Structure structure = Structure.of(value.getClass());
    return switch (structure.kind) {
      case SCALAR -> true;
      case OPAQUE, PRIMITIVE_ARRAY, ARRAY -> false;
      case OPTIONAL -> holds(((Optional<?>) value).orElse(null), depth + 1);
      case LIST, SET, OTHER_COLLECTION ->
          structure.frozen && allHold((Collection<?>) value, depth + 1);
      case MAP -> structure.frozen && entriesHold((Map<?, ?>) value, depth + 1);
      case OBJECT -> structure.frozen && fieldsHold(structure.fields, value, depth + 1);
    };
  }

  private static boolean fieldsHold(Field[] fields, Object holder, int depth) {
    for (Field field : fields) {
      if (!field.getType().isPrimitive() && !holds(Structure.read(field, holder), depth)) {
        return false;
      }
    }
    return true;
  }

  private static boolean entriesHold(Map<?, ?> map, int depth) {
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      if (!holds(entry.getKey(), depth) || !holds(entry.getValue(), depth)) {
        return false;
      }
    }
    return true;
  }

  private static boolean allHold(Collection<?> elements, int depth) {
    for (Object element : elements) {
      if (!holds(element, depth)) {
        return false;
      }
    }
    return true;
  }
}
