package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one method takes its data from. An <i>input</i> is the number of a parameter, a field of
 * the object, or something {@link Outside}. An <i>origin</i> is the parameter or the field whose
 * very contents a value has, or else an {@link Origin}.
 *
 * @param result the inputs of what it returns
 * @param returned the origins of that
 * @param writes the inputs of each field of the object that it may assign, or change inside
 * @param assigned the origins of what it assigns to each field
 * @param made the objects that it constructs
 * @param branches it has a condition other than a test for null
 * @param onlyLooks it is sure to change no object but its own, and of that only the fields
 * @param onlyAssigns it does nothing but put its parameters into fields
 */
public record Flow(
    Set<Object> result,
    Set<Object> returned,
    Map<Field, Set<Object>> writes,
    Map<Field, Set<Object>> assigned,
    List<Made> made,
    boolean branches,
    boolean onlyLooks,
    boolean onlyAssigns) {

  /** An input that may differ between two runs, such as a clock. */
  record Outside(String name) {}

  /** An input that is one field of a parameter. */
  record FieldOf(int parameter, Field field) {}

  /** A call of a constructor, with the inputs of each argument. */
  record Made(String owner, String descriptor, List<Set<Object>> arguments) {}

  enum Origin {
    /** Among the inputs of an argument, the object itself. */
    SELF,
    NULL,
    UNMODIFIABLE,
    OTHER
  }

  /** Stands for code that cannot be read, and so may do anything. */
  static Flow unseen(Class<?> self) {
    Set<Object> anything = Set.of(new Outside("code whose class file cannot be read"));
    Map<Field, Set<Object>> writes = new HashMap<>();
    Structure.of(self).declared().forEach(field -> writes.put(field, anything));
    Stream.of(self.getDeclaredFields()).forEach(field -> writes.put(field, anything));
    return new Flow(
        anything, Set.of(Origin.OTHER), writes, Map.of(), List.of(), true, false, false);
  }

  /** Returns the field of which a getter only returns the contents, or null if it does more. */
  public @Nullable Field returnedField() {
    return !branches
            && writes.isEmpty()
            && result.size() == 1
            && result.iterator().next() instanceof Field field
            && returned.contains(field)
            && Set.of(field, Origin.NULL).containsAll(returned)
        ? field
        : null;
  }

  /** Whether a field gets the contents of a parameter, and never anything else. */
  public boolean assigns(@Nullable Field field, int parameter) {
    return field != null && Set.of(parameter).equals(assigned.get(field));
  }

  /** Returns the fields that its result depends on. */
  public List<Field> fieldsRead() {
    return reachable(result, writes).stream()
        .filter(Field.class::isInstance)
        .map(Field.class::cast)
        .toList();
  }

  /** Names something outside the object that its result depends on, or returns null. */
  public @Nullable String outside() {
    return outsideIn(reachable(result, writes));
  }

  static @Nullable String outsideIn(Set<Object> inputs) {
    return inputs.stream()
        .filter(Outside.class::isInstance)
        .map(input -> ((Outside) input).name)
        .min(Comparator.naturalOrder())
        .orElse(null);
  }

  /** Returns a field's inputs, those of the fields among them, and so on. */
  static Set<Object> closure(Field field, Map<Field, Set<Object>> writes) {
    return reachable(List.of(field), writes);
  }

  static Set<Object> reachable(Collection<?> starts, Map<?, Set<Object>> edges) {
    Set<Object> found = new HashSet<>(starts);
    Deque<Object> left = new ArrayDeque<>(starts);
    while (!left.isEmpty()) {
      for (Object next : edges.getOrDefault(left.remove(), Set.of())) {
        if (found.add(next)) {
          left.add(next);
        }
      }
    }
    return found;
  }
}
