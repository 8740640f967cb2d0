package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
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
  private final Set<Executable> setters = new HashSet<>();
  private final Map<Executable, Map<Field, Set<Object>>> writes = new HashMap<>();

  public Construction(ClassFiles files, Class<?> type) {
    this.files = files;
    this.type = type;
  }

  /** Adds a constructor or a setter. Parameters beyond the stored ones are a compiler's. */
  public void add(Executable code, int storedParameters) {
    put(
        type,
        code,
        input ->
            !(input instanceof Integer index)
                ? Set.of(input)
                : index < storedParameters ? Set.of(new Argument(code, index)) : Set.of(),
        code instanceof Method);
  }

  /** Adds a factory, or a builder's constructor, its setters and last its method that builds. */
  public void addIndirect(List<Executable> code) {
    Executable last = code.get(code.size() - 1);
    Executable first = code.get(0);
    Class<?> maker =
        first instanceof Method factory && code.size() > 1
            ? factory.getReturnType()
            : first.getDeclaringClass();
    Flow making = files.flowOf(maker, last);
    List<Flow.Made> calls =
        making.made().stream()
            .filter(call -> call.owner().equals(org.objectweb.asm.Type.getInternalName(type)))
            .toList();
    boolean followed =
        calls.size() == 1
            && code.stream()
                .flatMap(each -> files.assignedLaterBy(each).stream())
                .noneMatch(field -> field.getDeclaringClass().isAssignableFrom(type))
            && code.subList(Math.min(1, code.size() - 1), code.size() - 1).stream()
                .noneMatch(setter -> files.flowOf(maker, setter).writes().isEmpty());
    if (!followed) {
      addUnfollowed(code);
      return;
    }
    for (Executable each : code) {
      put(
          maker,
          each,
          input ->
              input instanceof Integer index ? Set.of(new Argument(each, index)) : Set.of(input),
          !each.equals(first) && !each.equals(last));
    }
    Flow.Made call = calls.get(0);
    for (Constructor<?> each : type.getDeclaredConstructors()) {
      if (org.objectweb.asm.Type.getConstructorDescriptor(each).equals(call.descriptor())) {
        Map<Field, Set<Object>> own = new HashMap<>();
        files
            .flowOf(type, each)
            .writes()
            .forEach((field, inputs) -> own.put(field, passedBy(last, maker, call, inputs)));
        writes.put(each, own);
      }
    }
  }

  /** Returns a constructor's inputs as those of the code that calls it. */
  private static Set<Object> passedBy(
      Executable caller, Class<?> maker, Flow.Made call, Set<Object> inputs) {
    Set<Object> passed = new HashSet<>();
    for (Object input : inputs) {
      Object whole = wholeOf(input);
      for (Object each :
          whole instanceof Integer index ? call.arguments().get(index) : Set.of(whole)) {
        if (each == Flow.Origin.SELF) {
          passed.addAll(
              input instanceof Flow.FieldOf part
                  ? List.of(part.field())
                  : Structure.of(maker).declared());
        } else {
          passed.add(wholeOf(each) instanceof Integer index ? new Argument(caller, index) : each);
        }
      }
    }
    return passed;
  }

  private static Object wholeOf(Object input) {
    return input instanceof Flow.FieldOf part ? part.parameter() : input;
  }

  /** Such code may pass anything that it has to any constructor. */
  private void addUnfollowed(List<Executable> code) {
    Set<Object> passed = new HashSet<>();
    for (Executable each : code) {
      passed.add(
          files.reachesOutside(each) ? new Flow.Outside(each.getName()) : new Argument(each, -1));
    }
    Stream.of(type.getDeclaredConstructors())
        .forEach(
            each ->
                put(type, each, input -> input instanceof Integer ? passed : Set.of(input), false));
    for (Executable each : code) {
      Map<Field, Set<Object>> assigned = new HashMap<>();
      files.assignedLaterBy(each).forEach(field -> assigned.put(field, passed));
      writes.put(each, assigned);
    }
  }

  private void put(
      Class<?> self, Executable code, Function<Object, Set<Object>> meaning, boolean isSetter) {
    if (isSetter) {
      setters.add(code);
    }
    Map<Field, Set<Object>> own = new HashMap<>();
    for (Map.Entry<Field, Set<Object>> write : files.flowOf(self, code).writes().entrySet()) {
      Set<Object> inputs = new HashSet<>();
      for (Object input : write.getValue()) {
        inputs.addAll(meaning.apply(wholeOf(input)));
      }
      if (isSetter) {
        // Whether a setter runs at all depends on what is stored.
        inputs.add(code);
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
      if (outside == null
          || inputs.stream().map(Construction::wholeOf).anyMatch(Integer.class::isInstance)) {
        return null;
      }
    }
    return outside;
  }

  /** As {@link #outside}, but only for what setters do. */
  public @Nullable String outsideInSetters(Field field) {
    return Flow.outsideIn(inputs(field, setters::contains));
  }

  /** Whether a field depends on what one parameter of a constructor or a setter is given. */
  public boolean takes(Field field, Executable code, int parameter) {
    Set<Object> inputs = inputs(field, code::equals);
    return inputs.contains(code) || inputs.contains(new Argument(code, parameter));
  }

  /** Whether a field is worked out from another, or from the argument that is stored for that. */
  public boolean derives(Field field, Field from, Executable code, int parameter) {
    Set<Object> inputs = inputs(field, each -> true);
    return inputs.contains(from) || inputs.contains(new Argument(code, parameter));
  }

  /** Whether a field always gets the same if nothing is stored for one parameter. */
  public boolean isConstantWithout(Field field, Executable code, int parameter) {
    Argument missing = new Argument(code, parameter);
    return inputs(field, each -> !each.equals(code) || !setters.contains(each)).stream()
        .allMatch(input -> input instanceof Field || input.equals(missing));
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
