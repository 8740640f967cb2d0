package dev.leasehold.internal.codec;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** Decides whether everything that decodes as a type is deeply immutable. In doubt it says no. */
final class Immutability {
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

  private final Set<JavaType> seen = new HashSet<>();

  private Immutability() {}

  static boolean holdsFor(JavaType type) {
    // Only a record freezes its collections, so one at the top is modifiable.
    return !type.isContainerType() && new Immutability().check(type);
  }

  private boolean check(JavaType type) {
    Class<?> raw = type.getRawClass();
    if (raw.isPrimitive()
        || raw.isEnum()
        || VALUES.contains(raw)
        || raw.getPackageName().equals("java.time")) {
      return true;
    }
    if (FrozenRecords.freezes(raw)) {
      return check(type.getContentType()) && (raw != Map.class || check(type.getKeyType()));
    }
    return raw.isRecord() && (!seen.add(type) || checkRecord(type));
  }

  private boolean checkRecord(JavaType type) {
    Class<?> record = type.getRawClass();
    boolean holdsCollection = false;
    for (RecordComponent component : record.getRecordComponents()) {
      JavaType held =
          Json.MAPPER
              .getTypeFactory()
              .resolveMemberType(component.getGenericType(), type.getBindings());
      if (!check(held)
          || (held.isContainerType() && !component.getType().equals(held.getRawClass()))) {
        return false;
      }
      holdsCollection |= held.isContainerType();
    }
    return !holdsCollection || (!decodesItself(record) && ConstructorProbe.keepsFrozen(record));
  }

  private static boolean decodesItself(Class<?> record) {
    return Stream.<AnnotatedElement[]>of(
            new AnnotatedElement[] {record},
            record.getDeclaredMethods(),
            record.getDeclaredFields())
        .flatMap(Arrays::stream)
        .anyMatch(
            part ->
                Stream.of(
                        JsonDeserialize.class,
                        JsonCreator.class,
                        JsonValue.class,
                        JsonAnySetter.class)
                    .anyMatch(part::isAnnotationPresent));
  }
}
