package dev.leasehold.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The JSON field names that this build's class has, at every depth. */
final class Shape {
  /** Knows no names: a scalar, or something whose JSON its type does not describe. */
  static final Shape OPAQUE = new Shape(Object.class);

  private final Class<?> type;
  private final Map<String, Shape> fields = new HashMap<>();
  private final Map<String, String> namesByAlias = new HashMap<>();
  private @Nullable Shape content;

  private Shape(Class<?> type) {
    this.type = type;
  }

  static Shape of(JavaType type) {
    return of(type, new HashMap<>());
  }

  private static Shape of(JavaType type, Map<JavaType, Shape> seen) {
    Class<?> raw = type.getRawClass();
    if (raw == Class.class) {
      throw new IllegalArgumentException("a stored value must not name a class to load");
    }
    if (!type.isContainerType() && isBuiltIn(raw)) {
      return OPAQUE;
    }
    Shape shape = seen.get(type);
    if (shape == null) {
      shape = new Shape(raw);
      seen.put(type, shape);
      if (type.isContainerType()) {
        shape.content = of(type.getContentType(), seen);
      } else {
        shape.addFields(type, seen);
      }
    }
    return shape;
  }

  private static boolean isBuiltIn(Class<?> type) {
    return type.isEnum()
        || type.getPackageName().startsWith("java.")
        || type.getPackageName().startsWith("com.fasterxml.");
  }

  private void addFields(JavaType bean, Map<JavaType, Shape> seen) {
    SerializationConfig config = Json.MAPPER.getSerializationConfig();
    BeanDescription description = config.introspect(bean);
    if (bean.isAbstract() && !description.getClassAnnotations().has(JsonDeserialize.class)) {
      throw new IllegalArgumentException(
          type.getName() + " is abstract, and stored JSON does not say which class it holds");
    }
    for (BeanPropertyDefinition property : description.findProperties()) {
      if (!property.couldSerialize()) {
        continue;
      }
      // Refuses the annotation now, and not at the first write.
      config
          .getAnnotationIntrospector()
          .findPolymorphicTypeInfo(config, property.getPrimaryMember());
      fields.put(property.getName(), of(property.getPrimaryType(), seen));
      List<PropertyName> aliases =
          config.getAnnotationIntrospector().findPropertyAliases(property.getPrimaryMember());
      if (aliases != null) {
        aliases.forEach(alias -> namesByAlias.put(alias.getSimpleName(), property.getName()));
      }
    }
  }

  /** Returns the name under which this build writes a stored field. */
  String currentName(String storedName) {
    return namesByAlias.getOrDefault(storedName, storedName);
  }

  /** Returns the shape of a field or map entry, or null if the name is not known. */
  @Nullable Shape field(String name) {
    return content != null ? content : fields.get(name);
  }

  Shape element() {
    return content != null ? content : OPAQUE;
  }

  /** Whether decoding may put the elements in another order than the stored one. */
  boolean reorders() {
    return (Set.class.isAssignableFrom(type) && type != Set.class && type != LinkedHashSet.class)
        || type == PriorityQueue.class;
  }

  /** Reads the value that starts at the current token, up to the first name that is not known. */
  boolean knowsAll(JsonParser in) throws IOException {
    if (in.currentToken() == JsonToken.START_OBJECT) {
      for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
        Shape field = field(name);
        in.nextToken();
        if (field == null || !field.knowsAll(in)) {
          return false;
        }
      }
    } else if (in.currentToken() == JsonToken.START_ARRAY) {
      while (in.nextToken() != JsonToken.END_ARRAY) {
        if (!element().knowsAll(in)) {
          return false;
        }
      }
    }
    return true;
  }
}
