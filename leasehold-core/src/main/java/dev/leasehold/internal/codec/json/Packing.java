package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.json.KotlinMetadata.Declaration;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says whose bits a field holds. One of a Kotlin value class holds only what that class wraps, and
 * is stored so: a {@code UByte} of 200 as -56, and a {@code Duration} as a number with its unit.
 */
final class Packing {
  private Packing() {}

  /** Returns the packings of the fields behind one stored name, or {@link Form#PLAIN}. */
  static String of(Stream<Field> fields) {
    return fields
        .map(Packing::of)
        .filter(each -> !each.equals(Form.PLAIN))
        .sorted()
        .reduce((one, other) -> one + ", " + other)
        .orElse(Form.PLAIN);
  }

  /**
   * Returns the simple name of a field's value class and of those inside it, or {@link Form#PLAIN}.
   * A class that shows what it wraps as a public property counts as that property.
   */
  private static String of(Field field) {
    Field wrapped = wrappedBy(field);
    if (wrapped == null) {
      return Form.PLAIN;
    }
    Declaration inner = KotlinMetadata.of(wrapped);
    String inside = of(wrapped);
    if (inner != null && inner.isPublic()) {
      return inside;
    }
    String name = wrapped.getDeclaringClass().getSimpleName();
    return inside.equals(Form.PLAIN) ? name : name + " of " + inside;
  }

  /** Returns the one field of the value class that the compiler has replaced with its content. */
  static @Nullable Field wrappedBy(Field field) {
    Declaration property = KotlinMetadata.of(field);
    String name = property == null ? null : property.className();
    if (name == null || name.equals(field.getType().getName())) {
      return null;
    }
    try {
      Class<?> type = Class.forName(name, false, field.getDeclaringClass().getClassLoader());
      if (!KotlinClasses.isValueClass(type)) {
        return null;
      }
      return Stream.of(type.getDeclaredFields())
          .filter(each -> !Modifier.isStatic(each.getModifiers()))
          .findFirst()
          .orElse(null);
    } catch (ReflectiveOperationException | LinkageError isNoValueClass) {
      return null;
    }
  }
}
