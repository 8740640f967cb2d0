package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import java.io.IOException;
import java.lang.reflect.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One of some listed classes, which a type id names. */
final class OneOfShape extends Shape {
  /** The subtypes that are objects. Any others are left to {@link #converted}. */
  private final Map<String, ObjectShape> byId = new HashMap<>();

  private final Map<Class<?>, ObjectShape> byClass = new HashMap<>();

  /** All of the subtypes, by their ids. */
  final Map<String, Shape> subtypes = new TreeMap<>();

  private final Map<String, Set<String>> aliases = new HashMap<>();
  private final Map<String, JavaType> types = new HashMap<>();
  private final Binding binding;
  private final TypeSerializer ids;

  /** Whether an object is given its id as one of its fields. */
  private final boolean visible;

  /** Also reads an id that is missing, has another spelling, or does not come first. */
  private final Shape converted;

  /** Whether an object with no id reads as a default subtype. */
  boolean hasFallback;

  OneOfShape(Binding binding, TypeSerializer ids, boolean visible, Shape converted) {
    this.binding = binding;
    this.ids = ids;
    this.visible = visible;
    this.converted = converted;
  }

  void add(String id, JavaType type, Shape subtype) {
    types.put(id, type);
    subtypes.put(id, subtype);
    Set<String> others = new HashSet<>(binding.synonyms.getOrDefault(type.getRawClass(), Set.of()));
    aliases.put(id, others.remove(id) ? others : Set.of());
    if (subtype instanceof ObjectShape object && !object.isRow) {
      byId.put(id, object);
      byClass.put(object.type, object);
    }
  }

  @Override
  void write(Encoding out, Object value) throws IOException {
    ObjectShape object = byClass.get(value.getClass());
    if (object == null) {
      converted.write(out, value);
    } else {
      object.writeTyped(out, value, ids);
    }
  }

  @Override
  @Nullable Object read(Decoding in, JsonToken token) throws IOException {
    JsonTypeInfo.As style = ids.getTypeInclusion();
    boolean inArray = style == JsonTypeInfo.As.WRAPPER_ARRAY;
    if (token != (inArray ? JsonToken.START_ARRAY : JsonToken.START_OBJECT)) {
      return converted.read(in, token);
    }
    JsonParser json = in.json;
    String property = typeProperty();
    JsonToken first = json.nextToken();
    boolean atId =
        property == null
            ? first == (inArray ? JsonToken.VALUE_STRING : JsonToken.FIELD_NAME)
            : first == JsonToken.FIELD_NAME
                && property.equals(json.currentName())
                && json.nextToken() == JsonToken.VALUE_STRING;
    ObjectShape object = atId ? byId.get(json.getText()) : null;
    if (object == null) {
      return in.read(converted, Node.resume(json, token));
    }
    if (property != null) {
      Assembly assembly = new Assembly(object, in);
      if (visible) {
        assembly.take(property);
      }
      return assembly.readRest();
    }
    Object value = object.read(in, json.nextToken());
    if (!json.nextToken().isStructEnd()) {
      throw new IOException("more follows an object in the wrapper that names its type");
    }
    return value;
  }

  @Override
  Object copy(Object value) throws IOException {
    ObjectShape object = byClass.get(value.getClass());
    if (object == null) {
      throw new IOException(value.getClass().getName() + " is not among the listed subtypes");
    }
    return object.copy(value);
  }

  @Override
  public String takes() {
    return !hasFallback
            && byId.size() == subtypes.size()
            && byId.values().stream().allMatch(each -> each.takes().equals(Takes.WHOLE))
        ? Takes.WHOLE
        : Takes.ALL;
  }

  @Override
  public String kind() {
    return "one-of";
  }

  @Override
  public List<Member> members() {
    List<Member> members = new ArrayList<>();
    subtypes.forEach(
        (id, shape) ->
            members.add(
                new Member(
                    id,
                    aliases.getOrDefault(id, Set.of()),
                    shape.outline().kind(),
                    shape.outline(),
                    null,
                    false)));
    return members;
  }

  @Override
  public Form formOf(Member member) {
    return FormSurvey.ofSubtype(
        binding.mapped(), Objects.requireNonNull(types.get(member.name())), member.value());
  }

  /** Returns how its type id is stored. */
  JsonTypeInfo.As style() {
    return ids.getTypeInclusion();
  }

  @Override
  public @Nullable String outerTypeProperty() {
    return typeProperty() == null ? ids.getPropertyName() : null;
  }

  @Override
  public @Nullable String typeProperty() {
    return ids.getTypeInclusion() == JsonTypeInfo.As.EXTERNAL_PROPERTY
        ? null
        : ids.getPropertyName();
  }
}
