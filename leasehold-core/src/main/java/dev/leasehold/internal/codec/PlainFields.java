package dev.leasehold.internal.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A quick proof that two objects of one class are the same, for classes that hold only numbers,
 * texts and other such classes. It is a method handle, which the JIT compiles as if it had been
 * written for the class. Where it proves nothing, the {@link Comparison} decides.
 */
final class PlainFields {
  /** Making the handle takes milliseconds, which only a class that is written often earns back. */
  private static final int USES_BEFORE_MADE = 20_000;

  /** A class may hold itself. */
  private static final int MOST_DEPTH = 4;

  private static final PerClass<PlainFields> BY_CLASS = new PerClass<>(PlainFields::new);

  // Threads may race on both, which only makes the handle twice or later.
  private int uses;
  private @Nullable MethodHandle proof;

  private final boolean isPlain;

  private PlainFields(Class<?> type) {
    isPlain = isPlain(type, 0);
  }

  /** Whether an object never changes, and holds only numbers, texts and other such objects. */
  static boolean isPlain(Object value) {
    return BY_CLASS.get(value.getClass()).isPlain;
  }

  private static boolean isPlain(Class<?> type, int depth) {
    Structure structure = Structure.of(type);
    if (structure.kind != Structure.Kind.OBJECT
        || !structure.frozen
        || !structure.constant
        || structure.isJson
        || structure.lazy != null
        || structure.serialized.length > 0
        || depth > MOST_DEPTH) {
      return false;
    }
    for (Field field : structure.fields) {
      Class<?> held = field.getType();
      boolean isExact = Modifier.isFinal(held.getModifiers()) || held.isEnum();
      if (!isExact || !(isScalar(held) || isPlain(held, depth + 1))) {
        return false;
      }
    }
    return true;
  }

  private static boolean isScalar(Class<?> type) {
    return type.isPrimitive() || Structure.of(type).kind == Structure.Kind.SCALAR;
  }

  static boolean proveSame(Object one, @Nullable Object other) {
    if (other == null || one.getClass() != other.getClass()) {
      return false;
    }
    PlainFields fields = BY_CLASS.get(one.getClass());
    MethodHandle proof = fields.proof;
    if (proof != null) {
      return holds(proof, one, other);
    } else if (fields.uses <= USES_BEFORE_MADE && fields.uses++ == USES_BEFORE_MADE) {
      fields.proof = proofFor(one.getClass());
    }
    return false;
  }

  static boolean holds(MethodHandle proof, Object one, Object other) {
    try {
      return (boolean) proof.invokeExact(one, other);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("Reading fields throws nothing else", e);
    }
  }

  /** Returns a test of two objects of exactly this class, or null if the class is not plain. */
  static @Nullable MethodHandle proofFor(Class<?> type) {
    try {
      return isPlain(type, 0)
          ? ofFields(type).asType(methodType(boolean.class, Object.class, Object.class))
          : null;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("The fields of " + type + " were made accessible", e);
    }
  }

  private static MethodHandle ofFields(Class<?> type) throws ReflectiveOperationException {
    MethodHandle all = always(true, type);
    for (Field field : Structure.of(type).fields) {
      MethodHandle same = ofValues(field.getType());
      MethodHandle getter =
          MethodHandles.lookup()
              .unreflectGetter(field)
              .asType(methodType(same.type().parameterType(0), type));
      all =
          MethodHandles.guardWithTest(
              MethodHandles.filterArguments(same, 0, getter, getter), all, always(false, type));
    }
    return all;
  }

  private static MethodHandle ofValues(Class<?> type) throws ReflectiveOperationException {
    if (type.isPrimitive()) {
      boolean isFraction = type == float.class || type == double.class;
      return test(
          "areEqual", type == boolean.class ? type : isFraction ? double.class : long.class);
    } else if (isScalar(type)) {
      return test("areEqual", Object.class);
    }
    MethodHandle fields = ofFields(type);
    return MethodHandles.guardWithTest(
        test("areBothSet", Object.class).asType(fields.type()),
        fields,
        test("areBothNull", Object.class).asType(fields.type()));
  }

  private static MethodHandle always(boolean answer, Class<?> type) {
    return MethodHandles.dropArguments(
        MethodHandles.constant(boolean.class, answer), 0, type, type);
  }

  private static MethodHandle test(String name, Class<?> type) throws ReflectiveOperationException {
    return MethodHandles.lookup()
        .findStatic(PlainFields.class, name, methodType(boolean.class, type, type));
  }

  // The handles are made of these.

  static boolean areEqual(long one, long other) {
    return one == other;
  }

  static boolean areEqual(double one, double other) {
    return Double.compare(one, other) == 0;
  }

  static boolean areEqual(boolean one, boolean other) {
    return one == other;
  }

  static boolean areEqual(@Nullable Object one, @Nullable Object other) {
    return Objects.equals(one, other);
  }

  static boolean areBothSet(@Nullable Object one, @Nullable Object other) {
    return one != null && other != null;
  }

  static boolean areBothNull(@Nullable Object one, @Nullable Object other) {
    return one == null && other == null;
  }
}
