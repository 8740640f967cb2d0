package dev.leasehold.internal.codec.json;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one binding makes of one class: the names under which it reads and writes its fields. */
final class BoundClass {
  /**
   * Something that can be read from JSON.
   *
   * @param fixedPlace false if it has only methods, whose order varies between JVMs
   */
  record Property(String name, Class<?> type, List<String> aliases, boolean fixedPlace) {}

  /** The fields that must read back, which are all but those that annotations leave out. */
  final Field[] kept;

  final Map<String, Property> readable = new LinkedHashMap<>();

  /** For each computed getter, what gives an object's result of it as JSON, or null on failure. */
  final Map<String, Function<Object, @Nullable Node>> computed = new HashMap<>();

  /** The computed getters that ask to be stored. Each write replaces their results. */
  final List<String> shown = new ArrayList<>();

  /** The properties that are stored under their names, whether or not they are read. */
  final Set<String> written = new HashSet<>();

  /** The readable properties that are never stored under their names, such as unwrapped ones. */
  final Set<String> unwritten = new HashSet<>();

  /** The properties of its unwrapped objects, under the names that they are stored by. */
  private final List<Property> unwrapped = new ArrayList<>();

  /** For each second name under which a field may be stored, its first. */
  final Map<String, String> copies = new HashMap<>();

  private final List<String> retired;
  private final List<String> reinterpreted;

  /** Whether it keeps further fields in a map, which {@code JsonAnyGetter} writes. */
  boolean holdsAnyName;

  /** The field for its type id, if an annotation of the class or a parent names one. */
  @Nullable String typeIdName;

  private final Map<String, String> namesByAlias = new HashMap<>();

  BoundClass(Class<?> type, List<Property> properties, List<Field> kept) {
    this.kept = kept.toArray(new Field[0]);

    for (Property property : properties) {
      readable.put(property.name, property);
      property.aliases.forEach(alias -> namesByAlias.put(alias, property.name));
    }
    ListedFields listed = ListedFields.of(type);
    retired = new ArrayList<>(listed.retired());
    reinterpreted = new ArrayList<>(listed.reinterpreted());
  }

  /** Whether its class has said that a stored field need not be given back. */
  boolean excuses(String storedName) {
    return retired.contains(storedName)
        || (reinterpreted.contains(storedName)
            && (declares(storedName) || written.contains(storedName)));
  }

  /** Notes that the fields of another class are stored among this one's. */
  void addUnwrapped(BoundClass inner, UnaryOperator<String> naming) {
    for (Property property : inner.stored()) {
      String name = naming.apply(property.name);
      unwrapped.add(new Property(name, property.type, List.of(), false));
    }
    inner.namesByAlias.forEach(
        (alias, name) -> {
          if (!readable.containsKey(naming.apply(alias))) {
            namesByAlias.putIfAbsent(naming.apply(alias), naming.apply(name));
          }
        });
    inner.retired.stream()
        .map(naming)
        .filter(name -> !readable.containsKey(name))
        .forEach(retired::add);
    inner.reinterpreted.stream()
        .map(naming)
        .filter(name -> !readable.containsKey(name))
        .forEach(reinterpreted::add);
  }

  /** Returns the properties that a stored object has unless they are empty or new. */
  List<Property> stored() {
    return Stream.concat(
            readable.values().stream().filter(property -> !unwritten.contains(property.name)),
            unwrapped.stream())
        .toList();
  }

  /** Returns the name under which this build writes a stored field. */
  String currentName(String storedName) {
    return namesByAlias.getOrDefault(storedName, storedName);
  }

  /** Whether a stored name is one that the class itself has, or has had. */
  private boolean declares(String storedName) {
    String name = currentName(storedName);
    return isTaken(name)
        || shown.contains(name)
        || retired.contains(storedName)
        || unwrapped.stream().anyMatch(property -> property.name.equals(name));
  }

  /** Whether a name is a key of its map of further fields. */
  boolean isFurther(String name) {
    return holdsAnyName
        && !declares(name)
        && !written.contains(name)
        && !name.equals(typeIdName)
        && !name.startsWith("@");
  }

  private boolean isTaken(String name) {
    return readable.containsKey(name) || isOptional(name);
  }

  /** Whether a field is written in the same position in every JVM. */
  boolean hasFixedPlace(String name) {
    Property property = readable.get(readable.containsKey(name) ? name : currentName(name));
    return property != null && property.fixedPlace;
  }

  /** Whether one process may write the field, and another of the same build not. */
  boolean isOptional(String name) {
    return copies.containsKey(name) || computed.containsKey(name);
  }
}
