package dev.leasehold.internal.codec;

import java.io.Serializable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.Buffer;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How the objects of one class hold their state. */
public final class Structure {
  /** The ways of walking an object. */
  public enum Kind {
    /** An immutable value with a true {@code equals}, such as a string or an enum. */
    SCALAR,
    /** An array of primitives, or any other class of the JDK. Its fields cannot be read. */
    OPAQUE,
    /** An array of objects, an {@code Optional}, an {@code AtomicReference} or a map's entry. */
    HOLDER,
    /** Any collection but a set. */
    SEQUENCE,
    SET,
    MAP,
    /** An application's class, whose state is its fields. */
    OBJECT
  }

  private static final PerClass<Structure> BY_CLASS = new PerClass<>(Structure::new);
  private static final String LAZY = "kotlin.Lazy";
  private static final Pattern SCALARS =
      Pattern.compile(
          "java.(lang.(String|Boolean|Character|Byte|Short|Integer|Long|Float|Double)|math.Big\\w+"
              + "|util.(UUID|Optional\\w+)|time.\\w+)");
  private static final Pattern UNMODIFIABLE =
      Pattern.compile(
          "java.util.(Optional$|ImmutableCollections."
              + "|Collections.(Unmodifiable|Empty|Singleton))|kotlin.collections.Empty");

  public final Kind kind;

  /** The instance fields that can be read, inherited ones too, but none of the JDK's. */
  final Field[] fields;

  /** Those of the fields that a program declared and did not make transient, or lazy. */
  final Field[] state;

  /** The fields that must read back: the state, and where a compiler keeps a delegate's. */
  final Field[] compared;

  /** The transient fields of a class that serializes itself, which may hold all of its state. */
  final Field[] serialized;

  /** Kotlin's interface {@code Lazy} if the class has it, or null. */
  final @Nullable Class<?> lazy;

  final Views.Sort view;

  /** False if a module keeps some field from being read. */
  final boolean open;

  /** Whether such a field is not one of the JDK's. */
  final boolean closedByModule;

  final boolean definesEquals;

  /** Whether the object itself cannot change, whatever holds for the objects inside it. */
  final boolean frozen;

  /** Whether nothing tells one of its objects from a copy: it cannot change, and has an equals. */
  final boolean constant;

  /** Whether a library vouches for its {@code equals}, and keeps caches in its fields. */
  final boolean equalsIsComplete;

  /** A tree of Jackson's is its text, whichever classes hold its numbers. */
  final boolean isJson;

  /**
   * The class that gives a collection its behaviour, or null if it is a library's plain collection
   * or the JDK's. A subclass that adds nothing, as in double-brace initialisation, does not count.
   */
  final @Nullable Class<?> ownClass;

  /**
   * Whether it declares fields beside the elements that a collection of the JDK keeps for it. In
   * any other collection, a transient field may be where those are.
   */
  public final boolean addsFieldsToCollection;

  final int shallowBytes;

  private Structure(Class<?> type) {
    kind = kindOf(type);
    List<Field> readable = new ArrayList<>();
    boolean allReadable = true;
    boolean closed = false;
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
          closed |= !isOfJdk(level);
        } else {
          readable.add(field);
        }
      }
    }
    fields = readable.toArray(new Field[0]);
    state = readable.stream().filter(Structure::isState).toArray(Field[]::new);
    compared = readable.stream().filter(this::isCompared).toArray(Field[]::new);
    serialized =
        kind == Kind.OBJECT && serializesItself(type)
            ? readable.stream().filter(Structure::isTransient).toArray(Field[]::new)
            : new Field[0];
    lazy =
        Arrays.stream(type.getInterfaces())
            .filter(implemented -> implemented.getName().equals(LAZY))
            .findAny()
            .orElse(null);
    view = kind == Kind.OBJECT || kind == Kind.OPAQUE ? Views.Sort.NONE : Views.sortOf(type);
    open = allReadable;
    closedByModule = closed;
    definesEquals =
        Arrays.stream(type.getMethods())
            .anyMatch(
                m ->
                    m.getName().equals("equals")
                        && m.getDeclaringClass() != Object.class
                        && Arrays.equals(m.getParameterTypes(), new Class<?>[] {Object.class}));
    frozen =
        kind == Kind.OBJECT ? allFinal && allReadable : kind != Kind.OPAQUE && isUnmodifiable(type);
    equalsIsComplete = definesEquals && descendsFrom(type, "com.google.protobuf.");
    isJson = descendsFrom(type, "com.fasterxml.jackson.databind.JsonNode");
    constant =
        equalsIsComplete
            || (isConstant(type, allFinal)
                && !descendsFrom(type, "com.fasterxml.jackson.databind.node.ContainerNode"));
    ownClass = kind == Kind.HOLDER ? holderOf(type) : kind == Kind.OBJECT ? type : ownClass(type);
    addsFieldsToCollection =
        kind != Kind.OBJECT && !declared().isEmpty() && extendsWholeCollection(type);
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

  /** Returns the fields that must read back, and those that its class serializes itself. */
  public Field[] comparedOrSerialized() {
    return Stream.concat(Stream.of(compared), Stream.of(serialized)).toArray(Field[]::new);
  }

  /** Returns all fields that a program declared, transient ones too. */
  public List<Field> declared() {
    return Arrays.stream(fields).filter(field -> !field.isSynthetic()).toList();
  }

  /** Returns all fields that can be read, also those that a compiler has added. */
  public List<Field> readable() {
    return List.of(fields);
  }

  /** Returns the fields that must read back. */
  public List<Field> compared() {
    return List.of(compared);
  }

  /** Reads one of the fields that a structure lists. */
  public static @Nullable Object read(Field field, Object holder) {
    try {
      return field.get(holder);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("The field was made accessible: " + field, e);
    }
  }

  /** Returns what a collection or a holder has inside. A map has its entries. */
  static Collection<?> parts(Object container) {
    if (container instanceof Collection<?> elements) {
      return elements;
    }
    if (container instanceof Map<?, ?> map) {
      List<Object> entries = new ArrayList<>(map.size());
      map.forEach((key, value) -> entries.add(new SimpleImmutableEntry<>(key, value)));
      return entries;
    }
    if (container instanceof Map.Entry<?, ?> entry) {
      return Arrays.asList(entry.getKey(), entry.getValue());
    }
    if (container instanceof Optional<?> optional) {
      return Arrays.asList(new Object[] {optional.orElse(null)});
    }
    return container instanceof AtomicReference<?> reference
        ? Arrays.asList(new Object[] {reference.get()})
        : Arrays.asList((Object[]) container);
  }

  private static Kind kindOf(Class<?> type) {
    if (type.isPrimitive()
        || Enum.class.isAssignableFrom(type)
        || SCALARS.matcher(type.getName()).matches()) {
      return Kind.SCALAR;
    }
    if (Map.class.isAssignableFrom(type)) {
      return Kind.MAP;
    }
    if (Collection.class.isAssignableFrom(type)) {
      return Set.class.isAssignableFrom(type) ? Kind.SET : Kind.SEQUENCE;
    }
    if (!type.isArray() && !isOfJdk(type)) {
      return Kind.OBJECT;
    }
    return holderOf(type) == null ? Kind.OPAQUE : Kind.HOLDER;
  }

  private static @Nullable Class<?> holderOf(Class<?> type) {
    return Stream.of(Object[].class, Optional.class, AtomicReference.class, Map.Entry.class)
        .filter(holder -> holder.isAssignableFrom(type))
        .findAny()
        .orElse(null);
  }

  private boolean isConstant(Class<?> type, boolean allFinal) {
    return switch (kind) {
      case SCALAR -> true;
      case OBJECT -> frozen && (definesEquals || Comparator.class.isAssignableFrom(type));
      // The JDK's values keep hashes and texts in fields that are not final.
      case OPAQUE, HOLDER ->
          type == Pattern.class
              || Comparator.class.isAssignableFrom(type)
              || (definesEquals && (allFinal || !hasSetter(type)) && !isBuffer(type));
      default -> frozen;
    };
  }

  private static boolean isBuffer(Class<?> type) {
    return Buffer.class.isAssignableFrom(type);
  }

  private static boolean hasSetter(Class<?> type) {
    return Arrays.stream(type.getMethods())
        .anyMatch(method -> isBehaviour(method) && method.getName().startsWith("set"));
  }

  private static boolean isBehaviour(Method method) {
    return !method.isSynthetic() && !Modifier.isStatic(method.getModifiers());
  }

  private static boolean serializesItself(@Nullable Class<?> type) {
    return type != null
        && Serializable.class.isAssignableFrom(type)
        && !isOfJdk(type)
        && (Arrays.stream(type.getDeclaredMethods())
                .anyMatch(method -> method.getName().matches("write(Object|Replace|External)"))
            || serializesItself(type.getSuperclass()));
  }

  private @Nullable Class<?> ownClass(Class<?> type) {
    if (frozen || type.isArray() || isOfJdk(type) || type.getName().startsWith("kotlin.")) {
      return null;
    }
    boolean addsNothing =
        type.getSuperclass() != null
            && Arrays.stream(type.getDeclaredMethods()).noneMatch(Structure::isBehaviour)
            && Arrays.stream(compared).noneMatch(field -> field.getDeclaringClass() == type);
    return addsNothing ? ownClass(type.getSuperclass()) : type;
  }

  private static boolean extendsWholeCollection(Class<?> type) {
    Class<?> parent = type.getSuperclass();
    return parent != null
        && (isOfJdk(parent)
            ? (Collection.class.isAssignableFrom(parent) || Map.class.isAssignableFrom(parent))
                && !Modifier.isAbstract(parent.getModifiers())
            : extendsWholeCollection(parent));
  }

  private static boolean descendsFrom(@Nullable Class<?> type, String prefix) {
    return type != null
        && (type.getName().startsWith(prefix) || descendsFrom(type.getSuperclass(), prefix));
  }

  static boolean isTransient(Field field) {
    return Modifier.isTransient(field.getModifiers());
  }

  private static boolean isState(Field field) {
    return !isTransient(field) && !field.isSynthetic() && !field.getType().getName().equals(LAZY);
  }

  /**
   * An inner class's link to the object around it is no state of its own. Nor are the variables
   * that a collection's double-brace initialiser has captured.
   */
  private boolean isCompared(Field field) {
    String link = kind == Kind.OBJECT ? "this\\$.*" : "(this|val)\\$.*";
    return !isTransient(field) && !(field.isSynthetic() && field.getName().matches(link));
  }

  private static boolean isUnmodifiable(Class<?> type) {
    return UNMODIFIABLE.matcher(type.getName()).lookingAt()
        || descendsFrom(type, "com.google.common.collect.Immutable")
        || type == FrozenList.class;
  }
}
