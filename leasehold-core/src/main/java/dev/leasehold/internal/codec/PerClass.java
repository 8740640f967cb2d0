package dev.leasehold.internal.codec;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Something that is worked out once for each class, and keeps no class loader alive. A {@link
 * ClassValue} alone would let a class of the JDK hold this library's loader for ever.
 */
public final class PerClass<T> {
  private final Function<Class<?>, T> compute;
  private final Map<Class<?>, T> ofLastingClasses = new ConcurrentHashMap<>();
  private final ClassValue<T> ofOthers =
      new ClassValue<>() {
        @Override
        protected T computeValue(Class<?> type) {
          return compute.apply(type);
        }
      };

  public PerClass(Function<Class<?>, T> compute) {
    this.compute = compute;
  }

  public T get(Class<?> type) {
    T known = ofLastingClasses.get(type);
    if (known != null) {
      return known;
    }
    return outlastsThisLibrary(type)
        ? ofLastingClasses.computeIfAbsent(type, compute)
        : ofOthers.get(type);
  }

  private static boolean outlastsThisLibrary(Class<?> type) {
    ClassLoader theirs = type.getClassLoader();
    ClassLoader ours = PerClass.class.getClassLoader();
    while (ours != null && ours != theirs) {
      ours = ours.getParent();
    }
    return ours == theirs;
  }
}
