package dev.leasehold.http;

import static dev.leasehold.http.Json.object;

import dev.leasehold.internal.codec.json.WideLeaves;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes values in the schemas of OpenAPI 3.0, with a named one for each class. */
final class Schemas {
  private static final String PLACE = "#/components/schemas/";

  /** The named schemas. */
  final Map<String, @Nullable Object> components = object();

  private final Map<List<?>, String> names = new HashMap<>();
  private final Set<String> taken = new HashSet<>();

  static Map<String, @Nullable Object> type(String type) {
    return object("type", type);
  }

  static Map<String, @Nullable Object> text(String format) {
    return object("type", "string", "format", format);
  }

  static Map<String, @Nullable Object> oneWordOf(List<String> words) {
    return object("type", "string", "enum", words);
  }

  static Map<String, @Nullable Object> listOf(Object items) {
    return object("type", "array", "items", items);
  }

  /** Returns an object's schema, from its fields' names and schemas in turn. */
  static Map<String, @Nullable Object> fields(List<String> required, @Nullable Object... fields) {
    return object(
        "type",
        "object",
        "required",
        required.isEmpty() ? null : required,
        "properties",
        object(fields));
  }

  /** Returns a name that generators can use for a class or a method, and that is not yet taken. */
  String newName(String wanted) {
    String base =
        Stream.of(wanted.split("[^A-Za-z0-9]+"))
            .filter(word -> !word.isEmpty())
            .map(word -> Character.toUpperCase(word.charAt(0)) + word.substring(1))
            .collect(Collectors.joining());
    base = base.matches("[A-Z].*") ? base : "Value" + base;
    String name = base;
    for (int n = 2; !taken.add(name.toLowerCase(Locale.ROOT)); n++) {
      name = base + n;
    }
    return name;
  }

  /** Adds a named schema, and returns a reference to it. */
  Map<String, @Nullable Object> named(String wanted, Object schema) {
    String name = newName(wanted);
    components.put(name, schema);
    return object("$ref", PLACE + name);
  }

  Map<String, @Nullable Object> of(ValueForm<?> form) {
    return form.layout == null ? text("byte") : of(form.layout, "Value");
  }

  /** {@code hint} names a schema whose class has no name that is known. */
  private Map<String, @Nullable Object> of(Layout layout, String hint) {
    return switch (layout.sort) {
      case WIDE ->
          object(
              "type",
              "string",
              "description",
              "A Java "
                  + (WideLeaves.holdsLong(layout.outline) ? "Long" : layout.outline.takes())
                  + " in decimal digits");
      case FRACTION ->
          object("type", "number", "format", layout.outline.takes().toLowerCase(Locale.ROOT));
      case SCALAR -> scalar(layout);
      case LIST -> listOf(of(layout.element(), hint));
      case MAP -> object("type", "object", "additionalProperties", of(layout.element(), hint));
      case OBJECT -> reference(layout, null, null);
      case ONE_OF -> layout.typeProperty == null ? object() : subtypes(layout, hint);
      case ROW, OPAQUE -> object();
    };
  }

  private static Map<String, @Nullable Object> scalar(Layout layout) {
    return switch (layout.outline.kind()) {
      case "number" ->
          layout.outline.takes().matches("Integer|Short|Byte")
              ? object(
                  "type",
                  "integer",
                  "format",
                  layout.unsignedBits == Integer.SIZE ? "int64" : "int32")
              : type("number");
      case "boolean" -> type("boolean");
      case "bytes" -> text("byte");
      // A generated client's date would lose the digits after the millisecond.
      case "Instant" -> object("type", "string", "description", "A time, as in RFC 3339");
      case "text" -> layout.constants().isEmpty() ? type("string") : oneWordOf(layout.constants());
      default -> object();
    };
  }

  /** Returns a reference to a class's schema, which has a type id if it stands for a subtype. */
  private Map<String, @Nullable Object> reference(
      Layout layout, @Nullable String typeProperty, @Nullable String typeId) {
    Class<?> type = layout.outline.type();
    List<?> key = Arrays.asList(identityOf(layout), typeProperty, typeId);
    String name = names.get(key);
    if (name == null) {
      name = newName(type == null ? "Value" : type.getSimpleName());
      names.put(key, name);
      Map<String, @Nullable Object> properties = object();
      List<String> required = new ArrayList<>();
      if (typeProperty != null) {
        properties.put(typeProperty, object("type", "string", "default", typeId));
        required.add(typeProperty);
      }
      for (Layout.Field field : layout.fields.values()) {
        Map<String, @Nullable Object> schema = of(field.layout, name + " " + field.name);
        properties.putIfAbsent(field.name, field.takesNull ? orNull(schema) : schema);
        if (field.isAlwaysWritten && !required.contains(field.name)) {
          required.add(field.name);
        }
      }
      Map<String, @Nullable Object> schema = fields(required);
      schema.put("properties", properties);
      if (layout.outline.open()) {
        schema.put("additionalProperties", of(layout.element(), name + " value"));
      }
      components.put(name, schema);
    }
    return object("$ref", PLACE + name);
  }

  /** Each codec has its own layouts, but they are alike for a class with no type parameters. */
  private static Object identityOf(Layout object) {
    Class<?> type = object.outline.type();
    return type == null || type.getTypeParameters().length > 0
        ? object
        : List.of(type, List.copyOf(object.fields.keySet()));
  }

  private static Map<String, @Nullable Object> orNull(Map<String, @Nullable Object> schema) {
    Map<String, @Nullable Object> nullable =
        schema.containsKey("$ref") ? object("allOf", List.of(schema)) : schema;
    nullable.put("nullable", true);
    return nullable;
  }

  private Map<String, @Nullable Object> subtypes(Layout layout, String hint) {
    if (layout.fields.values().stream().anyMatch(each -> each.layout.sort != Layout.Sort.OBJECT)) {
      return object();
    }
    List<?> key =
        layout.fields.values().stream()
            .map(each -> List.of(each.name, "" + layout.typeProperty, identityOf(each.layout)))
            .toList();
    String name = names.get(key);
    if (name == null) {
      name = newName(hint);
      names.put(key, name);
      String property = layout.typeProperty;
      List<Object> choices = new ArrayList<>();
      Map<String, @Nullable Object> mapping = object();
      layout.fields.forEach(
          (id, subtype) -> {
            Map<String, @Nullable Object> choice = reference(subtype.layout, property, id);
            choices.add(choice);
            mapping.put(id, choice.get("$ref"));
          });
      components.put(
          name,
          object(
              "oneOf",
              choices,
              "discriminator",
              object("propertyName", property, "mapping", mapping)));
    }
    return object("$ref", PLACE + name);
  }
}
