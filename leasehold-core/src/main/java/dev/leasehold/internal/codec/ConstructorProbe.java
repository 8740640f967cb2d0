package dev.leasehold.internal.codec;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Finds a record whose constructor swaps an unmodifiable collection for a modifiable one, as in
 * {@code items = new ArrayList<>(items)}. Its type does not show that, so this builds samples.
 */
final class ConstructorProbe {
  private static final int MAX_DEPTH = 4;
  private static final Map<Class<?>, Object> SAMPLES =
      Map.ofEntries(
          Map.entry(boolean.class, true),
          Map.entry(char.class, 'a'),
          Map.entry(String.class, "a"),
          Map.entry(Integer.class, 1),
          Map.entry(Long.class, 1L),
          Map.entry(UUID.class, new UUID(0, 1)),
          Map.entry(Instant.class, Instant.EPOCH),
          Map.entry(LocalDate.class, LocalDate.EPOCH),
          Map.entry(Duration.class, Duration.ofSeconds(1)),
          Map.entry(List.class, List.of()),
          Map.entry(Set.class, Set.of()),
          Map.entry(Map.class, Map.of()));

  private ConstructorProbe() {}

  /** False too if the record refuses the sample, since then nothing is known. */
  static boolean keepsFrozen(Class<?> record) {
    try {
      if (!isFrozen(record, build(record, 0, false))) {
        return false;
      }
    } catch (ReflectiveOperationException | RuntimeException e) {
      return false;
    }
    try {
      // A field that an older build did not write arrives as null, and may get a default.
      return isFrozen(record, build(record, 0, true));
    } catch (ReflectiveOperationException e) {
      return true;
    }
  }

  private static boolean isFrozen(Class<?> record, Object sample)
      throws ReflectiveOperationException {
    for (RecordComponent component : record.getRecordComponents()) {
      if (FrozenRecords.freezes(component.getType())) {
        Field field = record.getDeclaredField(component.getName());
        field.setAccessible(true);
        Object held = field.get(sample);
        if (held != null && !isUnmodifiable(held.getClass().getName())) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean isUnmodifiable(String className) {
    return className.startsWith("java.util.ImmutableCollections$")
        || className.startsWith("java.util.Collections$Unmodifiable")
        || className.startsWith("java.util.Collections$Empty");
  }

  private static Object build(Class<?> record, int depth, boolean nullCollections)
      throws ReflectiveOperationException {
    Class<?>[] types =
        Arrays.stream(record.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    @Nullable Object[] arguments = new Object[types.length];
    for (int i = 0; i < types.length; i++) {
      arguments[i] =
          nullCollections && FrozenRecords.freezes(types[i]) ? null : sample(types[i], depth);
    }
    Constructor<?> constructor = record.getDeclaredConstructor(types);
    constructor.setAccessible(true);
    return constructor.newInstance(arguments);
  }

  private static @Nullable Object sample(Class<?> type, int depth)
      throws ReflectiveOperationException {
    if (type.isRecord()) {
      return depth < MAX_DEPTH ? build(type, depth + 1, false) : null;
    }
    if (type.isEnum()) {
      return type.getEnumConstants()[0];
    }
    // Reflection widens a byte to any other primitive number.
    return SAMPLES.getOrDefault(type, type.isPrimitive() ? Byte.valueOf((byte) 1) : null);
  }
}
