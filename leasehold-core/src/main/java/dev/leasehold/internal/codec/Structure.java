package dev.leasehold.internal.codec;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.Buffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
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

  /** The instance fields that can be read, inherited ones too, but none of the JDK's. */
  final Field[] fields;

  /** Those of the fields that are part of the value: not transient, and not a lazy cache. */
  final Field[] state;

  /** False if a module keeps some field from being read. */
  final boolean open;

  final boolean definesEquals;

  /** Whether the object itself cannot change, whatever holds for the objects inside it. */
  final boolean frozen;

  /** Whether ordinary code leaves its objects unchanged, so that a copy serves as well. */
  final boolean constant;

  /** Whether a library vouches for its {@code equals}, and keeps caches in its fields. */
  final boolean equalsIsComplete;

  /**
   * The class that gives a collection its behaviour, or null if it is a library's plain collection
   * or the JDK's. A subclass that adds nothing, as in double-brace initialisation, does not count.
   */
  final @Nullable Class<?> ownClass;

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
        if (kind == Kind.SCALAR || isOfJdk(level) || !field.trySetAccessible()) {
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
    open = allReadable;
    definesEquals = definesEquals(type);
    frozen = kind == Kind.OBJECT ? allFinal && allReadable : isUnmodifiable(type);
    equalsIsComplete = definesEquals && descendsFrom(type, "com.google.protobuf.");
    constant = frozen || equalsIsComplete || isConstant(type);
    ownClass = kind == Kind.OBJECT ? type : ownClass(type);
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

  private boolean isConstant(Class<?> type) {
    return switch (kind) {
      case SCALAR, OPTIONAL -> true;
      // A Date has setters, but programs use it as a value.
      case OPAQUE ->
          type == Pattern.class
              || (definesEquals && type != BitSet.class && !Buffer.class.isAssignableFrom(type));
      case OBJECT -> open && Arrays.stream(state).allMatch(Structure::isConstant);
      // Kotlin's listOf makes one of these too.
      default -> type.getName().equals("java.util.Arrays$ArrayList");
    };
  }

  /** Classes that are meant for Jackson often leave out {@code final}, and have only getters. */
  private static boolean isConstant(Field field) {
    return Modifier.isFinal(field.getModifiers())
        || (Modifier.isPrivate(field.getModifiers())
            && Arrays.stream(field.getDeclaringClass().getDeclaredMethods())
                .allMatch(method -> !isBehaviour(method) || isQuery(method)));
  }

  private static boolean isBehaviour(Method method) {
    return !method.isSynthetic() && !Modifier.isStatic(method.getModifiers());
  }

  private static boolean isQuery(Method method) {
    return method
        .getName()
        .matches(
            method.getParameterCount() == 0
                ? "(get|is)[A-Z].*|hashCode|toString"
                : "equals|compareTo");
  }

  private @Nullable Class<?> ownClass(Class<?> type) {
    if (frozen || type.isArray() || isOfJdk(type) || type.getName().startsWith("kotlin.")) {
      return null;
    }
    boolean addsNothing =
        type.getSuperclass() != null
            && Arrays.stream(type.getDeclaredMethods()).noneMatch(Structure::isBehaviour)
            && Arrays.stream(state).noneMatch(field -> field.getDeclaringClass() == type);
    return addsNothing ? ownClass(type.getSuperclass()) : type;
  }

  private static boolean descendsFrom(@Nullable Class<?> type, String prefix) {
    return type != null
        && (type.getName().startsWith(prefix) || descendsFrom(type.getSuperclass(), prefix));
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
        || name.startsWith("java.util.Collections$Singleton")
        || name.startsWith("kotlin.collections.Empty")
        || descendsFrom(type, "com.google.common.collect.Immutable")
        || type == FrozenList.class;
  }
}
