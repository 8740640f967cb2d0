package dev.leasehold.internal.codec;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a decoded value is deeply immutable. It looks at the value and not at its type,
 * since a record's constructor may swap a list for a modifiable one. In doubt it says no.
 */
final class Immutability {
  private static final int MAX_DEPTH = 100;

  private static final Set<Class<?>> VALUES =
      Set.of(
          String.class,
          Boolean.class,
          Character.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigInteger.class,
          BigDecimal.class,
          UUID.class);

  private static final ClassValue<Check> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Check computeValue(Class<?> type) {
          return checkFor(type);
        }
      };

  private interface Check {
    boolean holds(Object value, int depth);
  }

  private Immutability() {}

  static boolean holdsFor(Object value) {
    return holds(value, 0);
  }

  private static boolean holds(@Nullable Object value, int depth) {
    return value == null
        || (depth < MAX_DEPTH && BY_CLASS.get(value.getClass()).holds(value, depth + 1));
  }

  private static Check checkFor(Class<?> type) {
    if (type.isRecord()) {
      List<Field> fields =
          Arrays.stream(type.getDeclaredFields())
              .filter(field -> !Modifier.isStatic(field.getModifiers()) && !isLeaf(field.getType()))
              .toList();
      fields.forEach(Field::trySetAccessible);
      return (record, depth) -> allFieldsHold(fields, record, depth);
    }
    if (isUnmodifiable(type) && Collection.class.isAssignableFrom(type)) {
      return (elements, depth) -> allHold((Collection<?>) elements, depth);
    }
    if (isUnmodifiable(type) && Map.class.isAssignableFrom(type)) {
      return (value, depth) -> {
        Map<?, ?> map = (Map<?, ?>) value;
        return allHold(map.keySet(), depth) && allHold(map.values(), depth);
      };
    }
    boolean leaf = isLeaf(type);
    return (value, depth) -> leaf;
  }

  private static boolean isLeaf(Class<?> type) {
    return type.isPrimitive()
        || Enum.class.isAssignableFrom(type)
        || VALUES.contains(type)
        || (!type.isArray() && type.getPackageName().equals("java.time"));
  }

  private static boolean isUnmodifiable(Class<?> type) {
    return Stream.of(
            "java.util.ImmutableCollections$",
            "java.util.Collections$Unmodifiable",
            "java.util.Collections$Empty")
        .anyMatch(type.getName()::startsWith);
  }

  private static boolean allFieldsHold(List<Field> fields, Object record, int depth) {
    try {
      for (Field field : fields) {
        if (!holds(field.get(record), depth)) {
          return false;
        }
      }
      return true;
    } catch (IllegalAccessException moduleIsNotOpen) {
      return false;
    }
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
