package dev.leasehold.internal.codec;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** How the objects of one class hold their state. */
public final class Structure {
  /** The ways of walking an object. */
  public enum Kind {
    /** An immutable value with a true {@code equals}, such as a string or an enum. */
    SCALAR,
    /** Any other class of the JDK that is not named below. Its fields cannot be read. */
    OPAQUE,
    PRIMITIVE_ARRAY,
    ARRAY,
    OPTIONAL,
    LIST,
    SET,
    OTHER_COLLECTION,
    MAP,
    /** An application's class, whose state is its fields. */
    OBJECT
  }

  private static final PerClass<Structure> BY_CLASS = new PerClass<>(Structure::new);
  private static final Set<Class<?>> SCALARS =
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
          UUID.class,
          OptionalInt.class,
          OptionalLong.class,
          OptionalDouble.class);

  public final Kind kind;

  /** The instance fields that can be read, inherited ones too. */
  final Field[] fields;

  /** Those of the fields that are part of the value: not transient, and not a lazy cache. */
  final Field[] state;

  /** The state that a subclass of a JDK collection, such as {@code ArrayList}, adds to it. */
  final Field[] addedState;

  /** False if a module keeps some field from being read. */
  final boolean open;

  final boolean definesEquals;

  /** Whether the object itself cannot change, whatever holds for the objects inside it. */
  final boolean frozen;

  final int shallowBytes;

  private Structure(Class<?> type) {
    kind = kindOf(type);
    List<Field> readable = new ArrayList<>();
    List<Field> ofValue = new ArrayList<>();
    boolean allReadable = true;
    boolean allFinal = true;
    int bytes = HeapSize.HEADER_BYTES;
    for (Class<?> level = type; level != null; level = level.getSuperclass()) {
      for (Field field : level.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())) {
          continue;
        }
        bytes += HeapSize.slotBytes(field.getType());
        allFinal &= Modifier.isFinal(field.getModifiers());
        if (kind != Kind.OBJECT || !field.trySetAccessible()) {
          allReadable = false;
          continue;
        }
        readable.add(field);
        if (isState(field)) {
          ofValue.add(field);
        }
      }
    }
    fields = readable.toArray(new Field[0]);
    state = ofValue.toArray(new Field[0]);
    addedState = kind == Kind.OBJECT ? new Field[0] : addedState(type);
    open = allReadable;
    definesEquals = definesEquals(type);
    frozen = kind == Kind.OBJECT ? allFinal && allReadable : isUnmodifiable(type);
    shallowBytes = (int) HeapSize.aligned(bytes);
  }

  public static Structure of(Class<?> type) {
    return BY_CLASS.get(type);
  }

  /** Whether the class is one of the JDK's. */
  public static boolean isOfJdk(Class<?> type) {
    return type.getPackageName().startsWith("java.") || type.getPackageName().startsWith("sun.");
  }

  /** Returns the fields that are part of an object's value. */
  public List<Field> state() {
    return List.of(state);
  }

  /** Reads one of the fields that a structure lists. */
  public static @Nullable Object read(Field field, Object holder) {
    try {
      return field.get(holder);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("The field was made accessible: " + field, e);
    }
  }

  /** Counts the fields in which two objects of one class hold the very same text or object. */
  public static int partsInCommon(@Nullable Object one, @Nullable Object other) {
    if (one == null || other == null || one.getClass() != other.getClass()) {
      return 0;
    }
    int common = 0;
    for (Field field : of(one.getClass()).state) {
      Object part = read(field, one);
      if (part != null
          && part == read(field, other)
          && (part instanceof String text
              ? !text.isEmpty()
              : of(part.getClass()).kind != Kind.SCALAR)) {
        common++;
      }
    }
    return common;
  }

  private static Kind kindOf(Class<?> type) {
    if (type.isArray()) {
      return type.getComponentType().isPrimitive() ? Kind.PRIMITIVE_ARRAY : Kind.ARRAY;
    }
    if (type.isPrimitive()
        || SCALARS.contains(type)
        || Enum.class.isAssignableFrom(type)
        || type.getPackageName().equals("java.time")) {
      return Kind.SCALAR;
    }
    if (type == Optional.class) {
      return Kind.OPTIONAL;
    }
    if (Map.class.isAssignableFrom(type)) {
      return Kind.MAP;
    }
    if (Set.class.isAssignableFrom(type)) {
      return Kind.SET;
    }
    if (Collection.class.isAssignableFrom(type)) {
      return List.class.isAssignableFrom(type) ? Kind.LIST : Kind.OTHER_COLLECTION;
    }
    return isOfJdk(type) ? Kind.OPAQUE : Kind.OBJECT;
  }

  /** A class that extends no concrete collection keeps the contents themselves in its fields. */
  private static Field[] addedState(Class<?> type) {
    List<Field> added = new ArrayList<>();
    Class<?> level = type;
    for (; level != null && !isOfJdk(level); level = level.getSuperclass()) {
      added.addAll(List.of(level.getDeclaredFields()));
    }
    if (level == null
        || Modifier.isAbstract(level.getModifiers())
        || !(Collection.class.isAssignableFrom(level) || Map.class.isAssignableFrom(level))) {
      return new Field[0];
    }
    return added.stream()
        .filter(field -> !Modifier.isStatic(field.getModifiers()) && isState(field))
        .filter(Field::trySetAccessible)
        .toArray(Field[]::new);
  }

  private static boolean isState(Field field) {
    return !Modifier.isTransient(field.getModifiers())
        && !field.isSynthetic()
        && !field.getType().getName().equals("kotlin.Lazy");
  }

  private static boolean definesEquals(Class<?> type) {
    try {
      return type.getMethod("equals", Object.class).getDeclaringClass() != Object.class;
    } catch (NoSuchMethodException isPrimitiveOrInterface) {
      return false;
    }
  }

  private static boolean isUnmodifiable(Class<?> type) {
    String name = type.getName();
    return name.startsWith("java.util.ImmutableCollections$")
        || name.startsWith("java.util.Collections$Unmodifiable")
        || name.startsWith("java.util.Collections$Empty")
        || name.startsWith("kotlin.collections.Empty");
  }
}
