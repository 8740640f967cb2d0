package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import dev.leasehold.Identity;
import dev.leasehold.Retired;
import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What one mapper makes of one class: the names under which it reads and writes its fields. */
final class Members {
  /** The fields that must read back, which are all but those that annotations leave out. */
  final Field[] kept;

  /** The JSON fields that tell its objects apart, or null if the class does not say. */
  final @Nullable List<String> identity;

  /** The properties that can be read, each with the kind of JSON it takes, or null for any. */
  final Map<String, Node.@Nullable Kind> readable = new LinkedHashMap<>();

  /** Properties that have only methods, and so come in an order that varies between JVMs. */
  private final Set<String> unordered = new HashSet<>();

  private final Map<String, String> namesByAlias = new HashMap<>();
  private final Set<String> retired;
  private final List<Field> texts = new ArrayList<>();

  Members(ObjectMapper mapper, Class<?> type) {
    Identity declared = type.getAnnotation(Identity.class);
    Retired dropped = type.getAnnotation(Retired.class);
    identity = declared == null ? null : List.of(declared.value());
    retired = dropped == null ? Set.of() : Set.copyOf(Arrays.asList(dropped.value()));
    Structure structure = Structure.of(type);
    List<Field> fields = new ArrayList<>(structure.state());
    if (structure.kind == Structure.Kind.OBJECT) {
      DeserializationConfig config = mapper.getDeserializationConfig();
      BeanDescription bean = config.introspect(mapper.constructType(type));
      for (BeanPropertyDefinition property : bean.findProperties()) {
        add(config, property);
      }
      Set<String> ignored = new HashSet<>(bean.getIgnoredPropertyNames());
      JsonIgnoreProperties.Value listed =
          config.getDefaultPropertyIgnorals(type, bean.getClassInfo());
      if (listed != null) {
        ignored.addAll(listed.getIgnored());
        readable.keySet().removeAll(listed.getIgnored());
      }
      fields.removeIf(field -> isIgnored(field, ignored));
    }
    kept = fields.toArray(new Field[0]);
    for (Field field : fields) {
      if (field.getType().isAssignableFrom(String.class) || field.getType() == UUID.class) {
        texts.add(field);
      }
    }
  }

  private void add(DeserializationConfig config, BeanPropertyDefinition property) {
    if (!property.hasField() && !property.hasConstructorParameter()) {
      unordered.add(property.getName());
    }
    if (!property.couldDeserialize()) {
      return;
    }
    readable.put(property.getName(), kindOf(property.getRawPrimaryType()));
    List<PropertyName> aliases =
        config.getAnnotationIntrospector().findPropertyAliases(property.getPrimaryMember());
    for (PropertyName alias : aliases == null ? List.<PropertyName>of() : aliases) {
      namesByAlias.put(alias.getSimpleName(), property.getName());
    }
  }

  private boolean isIgnored(Field field, Set<String> ignored) {
    String name = field.getName();
    JsonIgnore annotation = field.getAnnotation(JsonIgnore.class);
    return (annotation != null && annotation.value())
        || field.getType().isAnnotationPresent(JsonIgnoreType.class)
        || (!readable.containsKey(name)
            && (ignored.contains(name) || ignored.contains(ModelIntrospector.beanName(field))));
  }

  private static Node.@Nullable Kind kindOf(Class<?> type) {
    if (type == boolean.class || type == Boolean.class) {
      return Node.Kind.TRUTH;
    }
    if (type == String.class || type == char.class || type == UUID.class) {
      return Node.Kind.TEXT;
    }
    return type.isPrimitive() || Number.class.isAssignableFrom(type) ? Node.Kind.NUMBER : null;
  }

  /** Returns the name under which this build writes a stored field. */
  String currentName(String storedName) {
    return namesByAlias.getOrDefault(storedName, storedName);
  }

  /** Whether a field is written in the same position in every JVM. */
  boolean hasFixedPlace(String name) {
    return readable.containsKey(name) && !unordered.contains(name);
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
    for (Field field : texts) {
      Object value = Structure.read(field, holder);
      if (value instanceof UUID || (value instanceof String text && !text.isEmpty())) {
        return value;
      }
    }
    return null;
  }
}
