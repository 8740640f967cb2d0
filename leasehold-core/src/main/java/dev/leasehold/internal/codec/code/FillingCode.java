package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.PerClass;
import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** A class's own code between what a caller gives it and what its fields then hold. */
public final class FillingCode {
  private static final PerClass<Map<String, Long>> DIGESTS = new PerClass<>(FillingCode::find);

  private FillingCode() {}

  /** Returns a digest of that code, or 0 if the field only ever gets what it is given. */
  public static long digestFor(Class<?> type, Field field) {
    return DIGESTS.get(type).getOrDefault(field.getName(), 0L);
  }

  private static Map<String, Long> find(Class<?> type) {
    ClassFiles files = new ClassFiles();
    Map<String, Long> digests = new HashMap<>();
    for (Executable code : takingArguments(type)) {
      try {
        for (Field field : workedOutBy(code, type, files)) {
          digests.merge(field.getName(), files.digestOf(Set.of(code)), Long::sum);
        }
      } catch (LinkageError absent) {
        // It needs a library that this program lacks, so it never runs.
      }
    }
    return digests;
  }

  private static List<Executable> takingArguments(Class<?> type) {
    return allCodeOf(type).stream().filter(code -> code.getParameterCount() > 0).toList();
  }

  static List<Executable> allCodeOf(Class<?> type) {
    List<Executable> all = new ArrayList<>();
    for (Class<?> at = type; at != null && !Structure.isOfJdk(at); at = at.getSuperclass()) {
      all.addAll(List.of(at.getDeclaredConstructors()));
      all.addAll(List.of(at.getDeclaredMethods()));
    }
    return all;
  }

  private static Collection<Field> workedOutBy(Executable code, Class<?> type, ClassFiles files) {
    if (code instanceof Method method && Modifier.isStatic(method.getModifiers())) {
      return method.getReturnType() == type ? Structure.of(type).declared() : List.of();
    }
    Flow flow = files.flowOf(type, code);
    List<Field> fields = new ArrayList<>(flow.writes().keySet());
    if (flow.onlyLooks()) {
      fields.removeIf(field -> assignsParameter(field, code, flow));
    }
    return fields;
  }

  static boolean assignsParameter(Field field, Executable code, Flow flow) {
    return IntStream.range(0, code.getParameterCount()).anyMatch(i -> flow.assigns(field, i));
  }
}
