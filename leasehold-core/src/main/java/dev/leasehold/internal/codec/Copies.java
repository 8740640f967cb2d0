package dev.leasehold.internal.codec;

import java.io.IOException;
import java.io.Serializable;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies an object that the application shares, so that decoding has one of its own to fill. */
public final class Copies {
  private static final PerClass<Constructor<?>> BLANKS = new PerClass<>(Copies::blankMaker);

  private final IdentityHashMap<Object, Object> copies = new IdentityHashMap<>();

  /** Gives the fields whose contents are copied at any depth. Without it no part is copied. */
  private final @Nullable Function<Class<?>, Field[]> followed;

  private final @Nullable Object forced;

  private Copies(@Nullable Function<Class<?>, Field[]> followed, @Nullable Object forced) {
    this.followed = followed;
    this.forced = forced;
  }

  /**
   * Returns a copy.
   *
   * @param isDeep whether the parts that can change are copied too
   * @param target a part that is then copied although only reflection can change it
   * @throws IOException if no copy is the same in every field
   */
  public static Object of(Object original, boolean isDeep, @Nullable Object target)
      throws IOException {
    Object copy =
        new Copies(isDeep ? type -> Structure.of(type).fields : null, target).copy(original);
    if (!isUnchanged(original, copy)) {
      throw new IOException("a copy of it differs");
    }
    return copy;
  }

  /**
   * Returns arguments that code may change in the place of these.
   *
   * @param kept gives the fields that hold a value. Any other may lead to all of the program, so of
   *     that only a collection is copied, without its elements
   */
  public static @Nullable Object[] ofArguments(
      @Nullable Object[] arguments, Function<Class<?>, Field[]> kept) throws IOException {
    Copies all = new Copies(kept, null);
    @Nullable Object[] copied = new Object[arguments.length];
    for (int i = 0; i < copied.length; i++) {
      Object each = arguments[i];
      copied[i] = each == null ? null : all.part(each);
    }
    return copied;
  }

  /** Whether a copy is the same as its original, in transient fields too. */
  public static boolean isUnchanged(Object original, Object copy) {
    return Comparison.differenceOrOrder(original, copy, type -> Structure.of(type).fields) == null;
  }

  private Object copy(Object original) throws IOException {
    Structure structure = Structure.of(original.getClass());
    if (!isMadeOfFields(original.getClass())) {
      SerialForm form = new SerialForm(original, Copies::isSerializedByJdk);
      for (int i = 0; i < form.parts.size(); i++) {
        form.parts.set(i, part(form.parts.get(i)));
      }
      return form.rebuild();
    }
    try {
      if (original.getClass().isRecord()) {
        return copyRecord(original, structure.fields);
      }
      Object copy = BLANKS.get(original.getClass()).newInstance();
      copies.put(original, copy);
      for (Field field : structure.fields) {
        field.set(copy, partIn(original, field));
      }
      return copy;
    } catch (ReflectiveOperationException e) {
      throw new IOException(e);
    }
  }

  private Object copyRecord(Object original, Field[] fields)
      throws IOException, ReflectiveOperationException {
    @Nullable Object[] parts = new Object[fields.length];
    for (int i = 0; i < parts.length; i++) {
      parts[i] = partIn(original, fields[i]);
    }
    Constructor<?> canonical =
        original
            .getClass()
            .getDeclaredConstructor(Stream.of(fields).map(Field::getType).toArray(Class<?>[]::new));
    canonical.setAccessible(true);
    return canonical.newInstance(parts);
  }

  private @Nullable Object partIn(Object holder, Field field) throws IOException {
    Object held = Structure.read(field, holder);
    if (held == null || followed == null) {
      return held;
    } else if (List.of(followed.apply(holder.getClass())).contains(field)) {
      return part(held);
    }
    return Views.isCollection(held) && isSerializedByJdk(held)
        ? new Copies(null, null).copy(held)
        : copies.getOrDefault(held, held);
  }

  /** A lambda, or one of the JDK's objects that has no serial form, such as a thread, is kept. */
  @SuppressWarnings("ReferenceEquality")
  private Object part(Object held) throws IOException {
    Class<?> type = held.getClass();
    if (followed == null || type.isHidden() || (held != forced && Immutability.holdsFor(held))) {
      return held;
    } else if (held instanceof Optional<?> optional) {
      return Optional.of(part(optional.orElseThrow()));
    } else if (!isMadeOfFields(type) && !(held instanceof Serializable)) {
      return held;
    }
    Object copy = copies.putIfAbsent(held, held);
    if (copy == null) {
      copy = copy(held);
      copies.put(held, copy);
    }
    return copy;
  }

  private static boolean isMadeOfFields(Class<?> type) {
    return Structure.of(type).open && !type.isArray() && !Structure.isOfJdk(type);
  }

  private static boolean isSerializedByJdk(Object held) {
    return held.getClass().isArray()
        || (held instanceof Serializable && Structure.isOfJdk(held.getClass()));
  }

  /**
   * Returns what makes an object without any of its class's code, as serialization does. The JDK
   * exports this for libraries, but the compiler's warning on a direct call cannot be suppressed.
   */
  private static Constructor<?> blankMaker(Class<?> type) {
    try {
      Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
      return (Constructor<?>)
          factory
              .getMethod("newConstructorForSerialization", Class.class, Constructor.class)
              .invoke(
                  factory.getMethod("getReflectionFactory").invoke(null),
                  type,
                  Object.class.getConstructor());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "Copying a " + type.getName() + " needs the JDK's module jdk.unsupported", e);
    }
  }
}
