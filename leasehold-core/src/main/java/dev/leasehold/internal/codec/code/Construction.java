package dev.leasehold.internal.codec.code;

import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the fields of a decoded object get their contents from, through all code that builds it.
 */
public final class Construction {
  /** A stored value, as one method receives it. */
  private record Argument(Executable of, int index) {}

  private final ClassFiles files;
  private final Class<?> type;
  private final Map<Executable, Map<Field, Set<Object>>> writes = new HashMap<>();

  public Construction(ClassFiles files, Class<?> type) {
    this.files = files;
    this.type = type;
  }

  /** Adds a constructor or a setter. Parameters beyond the stored ones are a compiler's. */
  public void add(Executable code, int storedParameters) {
    put(code, index -> index < storedParameters ? Set.of(new Argument(code, index)) : Set.of());
  }

  /** Adds a factory or a builder, which may pass anything that it has to any constructor. */
  public void addIndirect(List<Executable> code) {
    Set<Object> passed = new HashSet<>();
    for (Executable each : code) {
      passed.add(
          files.reachesOutside(each) ? new Flow.Outside(each.getName()) : new Argument(each, -1));
    }
    Stream.of(type.getDeclaredConstructors()).forEach(each -> put(each, index -> passed));
    for (Executable each : code) {
      Map<Field, Set<Object>> assigned = new HashMap<>();
      files.assignedLaterBy(each).forEach(field -> assigned.put(field, passed));
      writes.put(each, assigned);
    }
  }

  private void put(Executable code, IntFunction<Set<Object>> arguments) {
    Map<Field, Set<Object>> own = new HashMap<>();
    for (Map.Entry<Field, Set<Object>> write : files.flowOf(type, code).writes().entrySet()) {
      Set<Object> inputs = new HashSet<>();
      for (Object input : write.getValue()) {
        inputs.addAll(input instanceof Integer index ? arguments.apply(index) : Set.of(input));
      }
      if (code instanceof Method) {
        // Whether a setter runs at all depends on what is stored.
        inputs.add(new Argument(code, 0));
      }
      own.put(write.getKey(), inputs);
    }
    writes.put(code, own);
  }

  /** Names something outside the stored value that a field may depend on, or returns null. */
  public @Nullable String outside(Field field) {
    return Flow.outsideIn(inputs(field, code -> true));
  }

  /**
   * Names something outside from which every constructor fills a field, whatever its arguments.
   * Otherwise returns null.
   */
  public static @Nullable String outsideInAllConstructors(
      ClassFiles files, Class<?> type, Field field) {
    String outside = null;
    for (Constructor<?> each : type.getDeclaredConstructors()) {
      Set<Object> inputs = Flow.closure(field, files.flowOf(type, each).writes());
      outside = Flow.outsideIn(inputs);
      if (outside == null || inputs.stream().anyMatch(Integer.class::isInstance)) {
        return null;
      }
    }
    return outside;
  }

  /** As {@link #outside}, but only for what setters do. */
  public @Nullable String outsideInSetters(Field field) {
    return Flow.outsideIn(inputs(field, this::isSetter));
  }

  /** Whether a field depends on what one parameter of a constructor or a setter is given. */
  public boolean takes(Field field, Executable code, int parameter) {
    return inputs(field, code::equals).contains(new Argument(code, parameter));
  }

  /** Whether a field always gets the same if nothing is stored for one parameter. */
  public boolean isConstantWithout(Field field, Executable code, int parameter) {
    Argument missing = new Argument(code, parameter);
    return inputs(field, each -> !each.equals(code) || !isSetter(each)).stream()
        .allMatch(input -> input instanceof Field || input.equals(missing));
  }

  private boolean isSetter(Executable code) {
    return code instanceof Method
        && !Modifier.isStatic(code.getModifiers())
        && code.getDeclaringClass().isAssignableFrom(type);
  }

  private Set<Object> inputs(Field field, Predicate<Executable> runs) {
    Map<Field, Set<Object>> all = new HashMap<>();
    writes.forEach(
        (code, own) -> {
          if (runs.test(code)) {
            own.forEach((to, from) -> all.computeIfAbsent(to, f -> new HashSet<>()).addAll(from));
          }
        });
    return Flow.closure(field, all);
  }
}
