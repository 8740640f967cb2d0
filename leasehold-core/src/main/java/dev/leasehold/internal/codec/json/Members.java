package dev.leasehold.internal.codec.json;

import dev.leasehold.Identity;
import dev.leasehold.Retired;
import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What one binding makes of one class: the names under which it reads and writes its fields. */
final class Members {
  /**
   * Something that can be read from JSON.
   *
   * @param fixedPlace false if it has only methods, whose order varies between JVMs
   */
  record Property(String name, Class<?> type, List<String> aliases, boolean fixedPlace) {}

  /** The fields that must read back, which are all but those that annotations leave out. */
  final Field[] kept;

  /** The JSON fields that tell its objects apart, or null if the class does not say. */
  final @Nullable List<String> identity;

  final Map<String, Property> readable = new LinkedHashMap<>();

  private final Map<String, String> namesByAlias = new HashMap<>();
  private final List<String> retired;

  Members(Class<?> type, List<Property> properties, List<Field> kept) {
    Identity declared = type.getAnnotation(Identity.class);
    Retired dropped = type.getAnnotation(Retired.class);
    this.identity = declared == null ? null : List.of(declared.value());
    this.retired = dropped == null ? List.of() : List.of(dropped.value());
    this.kept = kept.toArray(new Field[0]);
    for (Property property : properties) {
      readable.put(property.name, property);
      for (String alias : property.aliases) {
        namesByAlias.put(alias, property.name);
      }
    }
  }

  /** Returns a class's {@link Identity} and {@link Retired} as text, once it has checked them. */
  static String declarations(Class<?> type, Collection<String> names) {
    Identity identity = type.getAnnotation(Identity.class);
    Retired retired = type.getAnnotation(Retired.class);
    if (identity != null && !names.containsAll(List.of(identity.value()))) {
      throw new IllegalArgumentException(
          "The @Identity of " + type.getName() + " must name fields among " + names);
    }
    return (identity == null ? "" : Arrays.toString(identity.value()))
        + "/"
        + (retired == null ? "" : Arrays.toString(retired.value()));
  }

  /** Returns the name under which this build writes a stored field. */
  String currentName(String storedName) {
    return namesByAlias.getOrDefault(storedName, storedName);
  }

  /** Whether a field is written in the same position in every JVM. */
  boolean hasFixedPlace(String name) {
    Property property = readable.get(name);
    return property != null && property.fixedPlace;
  }

  /** Whether this build has a use for a stored field, or has said that it may go. */
  boolean knows(String name) {
    return readable.containsKey(name) || retired.contains(name);
  }

  /**
   * Returns the first text that an object holds. Decoding makes a new string for each, so an object
   * that holds the very same one was built from this one.
   */
  @Nullable Object firstText(Object holder) {
    for (Field field : kept) {
      Object value = field.getType().isPrimitive() ? null : Structure.read(field, holder);
      if (value instanceof UUID || (value instanceof String text && !text.isEmpty())) {
        return value;
      }
    }
    return null;
  }
}
