package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.type.WritableTypeId;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A record or a class. Its fields are set as it is described. */
final class ObjectShape extends Shape {

  final Binding binding;
  final Class<?> type;
  final Creator creator;

  /** Whether it is written as an array of its fields. */
  boolean isRow;

  /** Whether the class files show that its creator and its setters only assign their fields. */
  boolean onlyAssigns;

  /** Whether they show that this code changes nothing inside what it is given. */
  boolean onlyLooks;

  /** Whether each slot is a field that is always written under its name. */
  private boolean hasOnlyFields;

  /**
   * Whether those are also the arguments of a creator that only assigns them, as in most records.
   */
  private boolean isBare;

  /** Whether the setters of the objects inside it may be given it, and so change it. */
  boolean isReachedByItsParts;

  /** Whether Jackson writes and reads the class, and may store more names than these. */
  boolean isOnlyOutline;

  /** What the map of its {@code JsonAnyGetter} holds. */
  @Nullable Shape further;

  @Nullable JavaType furtherType;

  /** Whether a filter or a view may leave out any of its fields. */
  boolean isFiltered;

  /** The field into whose first object it is read, if that has {@code JsonMerge}. */
  @Nullable Property mergedInto;

  @Nullable ObjectIds ids;

  /** The field for its own type id, which it passes over unless it has a property of that name. */
  @Nullable String typeIdName;

  /** In the order in which they are written. */
  Slot[] slots = {};

  /** All that decoding gives to the object, what is only read included. */
  Property[] properties = {};

  /**
   * Those of the properties that take their names from elsewhere. The unwrapped ones come first.
   */
  List<Property> unnamed = List.of();

  /** The written getters that fill a field. They run on a decoded object as on a written one. */
  final List<Method> lazyGetters = new ArrayList<>(0);

  Field[] storedFields = {};

  /** Those from which a field that is not stored is worked out. It would not follow them back. */
  final Set<Field> feedsUnstored = new HashSet<>();

  Map<String, Slot> byName = new HashMap<>();
  private final Set<String> retired = new HashSet<>();
  private volatile @Nullable List<Member> members;

  ObjectShape(Binding binding, Class<?> type, Creator creator) {
    this.binding = binding;
    this.type = type;
    this.creator = creator;
  }

  /** Takes its slots and properties, and what its names get if it is unwrapped. */
  void define(List<? extends Slot> all, List<Property> given, UnaryOperator<String> naming) {
    ListedFields listed = ListedFields.of(type);
    for (String name : listed.retired()) {
      if (all.stream().anyMatch(slot -> slot instanceof Property && slot.has(naming.apply(name)))) {
        throw ListedFields.stillStored(type, name);
      }
      retired.add(naming.apply(name));
    }
    listed.reinterpreted().stream()
        .map(naming)
        .filter(name -> all.stream().anyMatch(slot -> slot.has(name)))
        .forEach(retired::add);
    slots = all.toArray(new Slot[0]);
    properties = given.toArray(new Property[0]);
    List<Field> fields = new ArrayList<>();
    unnamed = new ArrayList<>(0);
    for (Slot slot : slots) {
      slot.retired = retired.contains(slot.name) || !Collections.disjoint(retired, slot.aliases);
      if (slot instanceof Property property && !slot.retired) {
        fields.addAll(property.backing);
      }
      if (slot instanceof Property property && property.placement != Property.Placement.NAMED) {
        unnamed.add(
            property.placement == Property.Placement.FURTHER ? unnamed.size() : 0, property);
      } else {
        byName.putIfAbsent(slot.name, slot);
      }
    }
    for (Slot slot : slots) {
      for (String alias : slot.aliases) {
        byName.putIfAbsent(alias, slot);
      }
    }
    for (int i = 0; i < properties.length; i++) {
      properties[i].index = i;
    }
    storedFields = fields.toArray(new Field[0]);
  }

  /** Notes whether the class files show that its code only assigns, and picks its short paths. */
  void proveOnlyAssigns(boolean proven) {
    onlyAssigns = proven;
    hasOnlyFields = !isRow && ids == null && unnamed.isEmpty() && slots.length == properties.length;
    isBare = proven && properties.length == creator.absent.length;
    for (Property property : properties) {
      hasOnlyFields &= property.field != null && property.omission == null;
      isBare &= property.parameter == property.index;
    }
    isBare &= hasOnlyFields;
  }

  @Override
  void write(Encoding out, Object value) throws IOException {
    if (hasOnlyFields && !out.isRequest) {
      JsonGenerator json = out.json;
      json.writeStartObject(value);
      for (Property property : properties) {
        json.writeFieldName(property.quoted);
        property.writeFieldOf(out, value);
      }

      json.writeEndObject();
    } else if (isRow) {
      out.json.writeStartArray(value);
      writeContents(out, value);
      out.json.writeEndArray();
    } else if (ids == null || !ids.writeReference(out, value)) {
      out.json.writeStartObject(value);
      writeContents(out, value);
      out.json.writeEndObject();
    }
  }

  void writeTyped(Encoding out, Object value, TypeSerializer typeIds) throws IOException {
    if (ids == null || !ids.writeReference(out, value)) {
      JsonToken start = isRow ? JsonToken.START_ARRAY : JsonToken.START_OBJECT;
      WritableTypeId id = typeIds.typeId(value, start);
      typeIds.writeTypePrefix(out.json, id);
      out.json.assignCurrentValue(value);
      writeContents(out, value);
      typeIds.writeTypeSuffix(out.json, id);
    }
  }

  private void writeContents(Encoding out, Object value) throws IOException {
    if (isRow) {
      for (Property property : properties) {
        property.shape.writeOrNull(out, property.valueIn(value));
      }
      return;
    }
    if (ids != null) {
      ids.writeField(out, value);
    }
    writeFields(out, value);
  }

  void writeFields(Encoding out, Object value) throws IOException {
    for (Slot slot : slots) {
      slot.write(out, value);
    }
  }

  @Override
  @Nullable Object read(Decoding in, JsonToken token) throws IOException {
    if (isBare && token == JsonToken.START_OBJECT) {
      return readBare(in);
    }
    if (token == (isRow ? JsonToken.START_ARRAY : JsonToken.START_OBJECT)) {
      Assembly assembly = new Assembly(this, in);
      return isRow ? assembly.readRow() : assembly.readRest();
    }
    return ids != null && token.isScalarValue()
        ? ids.readReference(in)
        : binding.mapped().converted(type).read(in, token);
  }

  /** Needs no {@link Assembly} as long as the fields come as this build writes them. */
  private Object readBare(Decoding in) throws IOException {
    JsonParser json = in.json;
    Slot outer = in.at;
    @Nullable Object[] arguments = new Object[properties.length];
    int count = 0;
    for (; count < arguments.length && json.nextFieldName(properties[count].quoted); count++) {
      in.at = properties[count];
      arguments[count] = properties[count].shape.readOrNull(in, json.nextToken());
    }
    in.at = outer;
    if (count == arguments.length && json.nextToken() == JsonToken.END_OBJECT) {
      return creator.create(arguments, null);
    }
    Assembly assembly = new Assembly(this, in);
    for (int i = 0; i < count; i++) {
      assembly.give(properties[i], arguments[i]);
    }
    return assembly.readFromName();
  }

  void runLazyGetters(Object made) throws IOException {
    for (int i = 0; i < lazyGetters.size(); i++) {
      Creator.call(lazyGetters.get(i), made);
    }
  }

  /** A copy runs the constructor, as decoding would. */
  @Override
  Object copy(Object value) throws IOException {
    @Nullable Object[] arguments = new Object[properties.length];
    boolean same = onlyAssigns;
    for (Property property : properties) {
      Object part = property.valueIn(value);
      Object copy = property.shape.copyOrNull(part);
      arguments[property.parameter] = copy;
      same &= isSameObject(part, copy);
    }
    return same ? value : creator.create(arguments, null);
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isSameObject(@Nullable Object one, @Nullable Object other) {
    return one == other;
  }

  /** Returns it and the objects that are unwrapped in it, at any depth. */
  Stream<ObjectShape> withUnwrapped() {
    return Stream.concat(
        Stream.of(this),
        unnamed.stream()
            .flatMap(
                p -> p.shape instanceof ObjectShape inner ? inner.withUnwrapped() : Stream.of()));
  }

  /** Whether it has a place of its own for a name, or has had one. */
  boolean declares(String name) {
    return byName.containsKey(name) || retired.contains(name);
  }

  @Override
  public String takes() {
    return ids == null && !isOnlyOutline ? Takes.WHOLE : Takes.ALL;
  }

  @Override
  public boolean takesNullAs(Member member) {
    FieldDefault field = member.missing();
    return isOnlyOutline
        || field == null
        || field.property.omission != null
        || !(field.property.shape instanceof ScalarShape scalar && scalar.isPrimitive());
  }

  @Override
  public String kind() {
    return isRow ? "row" : "object";
  }

  @Override
  public Class<?> type() {
    return type;
  }

  @Override
  public List<Member> members() {
    List<Member> known = members;
    if (known == null) {
      known =
          withUnwrapped().flatMap(each -> Stream.of(each.slots).flatMap(each::memberOf)).toList();
      members = known;
    }
    return known;
  }

  private Stream<Member> memberOf(Slot slot) {
    if (slot instanceof Property own && own.placement == Property.Placement.NAMED) {
      Outline value = ContainerOutline.of(this, own);
      return Stream.of(
          new Member(
              own.name,
              Set.copyOf(own.aliases),
              own.isConverted ? own.shape.kind() : value.kind(),
              value,
              own.missing,
              // The first entries of a merged map fill whatever the stored ones leave out.
              (own.merges && Map.class.isAssignableFrom(own.type))
                  || isFiltered
                  || (own.omission != null && (isOnlyOutline || own.missing.isSteady()))));
    }
    return slot instanceof OutputSlot output
            && (output.sort == OutputSlot.Sort.SHOWN || output.sort == OutputSlot.Sort.READ_ONLY)
        ? Stream.of(output.asMember())
        : Stream.of();
  }

  @Override
  public @Nullable Form formOf(Member member) {
    FieldDefault missing = member.missing();
    if (missing != null) {
      return FormSurvey.ofField(binding, pathTo(missing.property), member.value());
    }
    return withUnwrapped()
        .flatMap(each -> Stream.ofNullable(each.furtherType))
        .filter(type -> member.name().isEmpty())
        .findFirst()
        .map(type -> FormSurvey.ofType(binding.mapped(), type, member.value()))
        .orElse(null);
  }

  /** Returns a property after the unwrapped ones that lead to it, or nothing if it is not here. */
  private List<Property> pathTo(Property wanted) {
    for (Property each : unnamed) {
      List<Property> rest =
          each.shape instanceof ObjectShape inner ? inner.pathTo(wanted) : List.of();
      if (!rest.isEmpty()) {
        return Stream.concat(Stream.of(each), rest.stream()).toList();
      }
    }
    return List.of(properties).contains(wanted) ? List.of(wanted) : List.of();
  }

  @Override
  public Set<String> retired() {
    return withUnwrapped().flatMap(each -> each.retired.stream()).collect(Collectors.toSet());
  }

  @Override
  public Set<String> moved() {
    return withUnwrapped()
        .flatMap(
            each ->
                each.retired.stream()
                    .filter(
                        name ->
                            each.byName.containsKey(name)
                                ? each.byName.get(name) instanceof InputSlot
                                : open()))
        .collect(Collectors.toSet());
  }

  @Override
  public Set<String> tolerated() {
    Set<String> names = new HashSet<>();
    withUnwrapped().forEach(each -> names.addAll(each.byName.keySet()));
    Stream.ofNullable(ids).forEach(each -> names.add(each.name()));
    Stream.ofNullable(typeIdName).forEach(names::add);
    for (Member member : members()) {
      names.remove(member.name());
      names.removeAll(member.aliases());
    }
    return names;
  }

  @Override
  public @Nullable Member further() {
    return withUnwrapped()
        .flatMap(each -> Stream.ofNullable(each.further))
        .findFirst()
        .map(shape -> shape.asMember(""))
        .orElse(null);
  }

  @Override
  public boolean isPartial() {
    return isOnlyOutline || open();
  }

  @Override
  public boolean open() {
    return withUnwrapped()
        .flatMap(each -> each.unnamed.stream())
        .anyMatch(property -> property.placement == Property.Placement.FURTHER);
  }
}
