package dev.leasehold.internal.codec.json;

import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The constructor, factory or builder that makes the objects of one class. */
final class Creator {
  final Executable code;

  /** The arguments for a stored object that has none of the fields. */
  final @Nullable Object[] absent;

  /** Kotlin's own constructor, which also takes a bit for each argument that is left out. */
  @Nullable Constructor<?> withDefaults;

  /** If {@link #code} makes a builder, what finishes that. */
  @Nullable Method build;

  /** The field that holds a Kotlin {@code object}. */
  @Nullable Field singleton;

  /** That of the class, or of its builder. */
  Ownership ownership = Ownership.PLAIN;

  Creator(Executable code) {
    this.code = code;
    Class<?>[] types = code.getParameterTypes();
    absent = new Object[types.length];
    for (int i = 0; i < types.length; i++) {
      absent[i] = zeroOf(types[i]);
    }
  }

  static @Nullable Object zeroOf(Class<?> type) {
    return type.isPrimitive() ? Array.get(Array.newInstance(type, 1), 0) : null;
  }

  /** Makes an object or its builder, given which arguments were stored if that may matter. */
  Object create(@Nullable Object[] arguments, @Nullable BitSet stored) throws IOException {
    try {
      if (singleton != null) {
        return singleton.get(null);
      }
      if (withDefaults != null && stored != null) {
        return withDefaults.newInstance(masked(arguments, stored, withDefaults));
      }
      return code instanceof Constructor<?> constructor
          ? constructor.newInstance(arguments)
          : ((Method) code).invoke(null, arguments);
    } catch (ReflectiveOperationException e) {
      throw failure("the constructor of " + code.getDeclaringClass().getName(), e);
    }
  }

  /** Returns the arguments of Kotlin's constructor that applies default values. */
  static @Nullable Object[] masked(@Nullable Object[] arguments, BitSet stored, Constructor<?> to) {
    @Nullable Object[] all = Arrays.copyOf(arguments, to.getParameterCount());
    int mask = 0;
    for (int i = 0; i < arguments.length; i++) {
      mask = (i % Integer.SIZE == 0 ? 0 : mask) | (stored.get(i) ? 0 : 1 << (i % Integer.SIZE));
      all[arguments.length + i / Integer.SIZE] = mask;
    }
    return all;
  }

  static @Nullable Object call(Method method, Object target, @Nullable Object... arguments)
      throws IOException {
    try {
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      throw failure(method.getDeclaringClass().getName() + "." + method.getName(), e);
    }
  }

  static IOException failure(String code, Exception thrown) {
    Throwable cause = thrown instanceof InvocationTargetException ? thrown.getCause() : thrown;
    if (cause instanceof Error error && !(error instanceof AssertionError)) {
      throw error;
    }
    return new IOException(code + " threw " + cause, cause);
  }
}
