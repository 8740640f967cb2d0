package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.leasehold.internal.codec.Snapshots;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One object while it is read. Its constructor and its setters run here. */
final class Assembly {
  /** Stands for a stored null among the given values, where null means that nothing is stored. */
  private static final Object NULL = new Object();

  final Decoding in;

  /** Whether its code has been given something to move into another field. */
  private boolean converts;

  /** Whether it has been given a field that is no longer written. */
  private boolean hasFormer;

  /** The decoding's count of carriers, when this object's last field had been read. */
  private int carriers;

  /** Null unless some setters must wait for all the others. */
  private @Nullable LastSetters last;

  private final ObjectShape shape;
  private final @Nullable Slot outer;
  private final @Nullable Object[] given;

  /** Is null if no code runs that could change what it is given. */
  private final @Nullable Settling settling;

  /** Is null if all that is filled is sure to be new. */
  private final @Nullable Creation creation;

  /**
   * The object or its builder. One that needs no arguments is made first, so cycles can reach it.
   */
  private @Nullable Object target;

  private @Nullable Object id;
  private @Nullable Extras extras;

  /** What few objects need. */
  private static final class Extras {
    final Map<Property, Assembly> unwrapped = new HashMap<>();
    final Map<String, @Nullable Object> further = new LinkedHashMap<>();
    final Map<OutputSlot, Node> outputs = new LinkedHashMap<>();
    final List<Node> unknown = new ArrayList<>();

    /** Those of the unknown fields that no other build is known to have added. */
    final List<Node> strangers = new ArrayList<>();
  }

  Assembly(ObjectShape shape, Decoding in) throws IOException {
    this.shape = shape;
    this.in = in;
    outer = in.at;
    carriers = in.carriers;
    given = new Object[shape.properties.length];
    if (Creation.isNeededBy(shape)) {
      settling = new Settling(shape, in);
      creation = new Creation(shape, settling);
    } else {
      settling = shape.onlyAssigns ? null : new Settling(shape, in);
      creation = null;
    }
    if (shape.creator.absent.length == 0) {
      Object made = createToFill(shape.creator.absent, null);
      target = creation != null && creation.isShared(made) ? null : made;
    }
  }

  Object readRow() throws IOException {
    int index = 0;
    for (JsonToken token; (token = in.json.nextToken()) != JsonToken.END_ARRAY; index++) {
      if (index < given.length) {
        read(shape.properties[index], token);
      } else {
        takeUnknown(Node.read(in.json).named(Integer.toString(index)));
      }
    }
    return finish();
  }

  /** Reads the fields after the parser's current token. They mostly come in this build's order. */
  Object readRest() throws IOException {
    JsonParser json = in.json;
    Slot[] slots = shape.slots;
    int next = shape.unnamed.isEmpty() ? 0 : slots.length;
    while (next < slots.length && json.nextFieldName(slots[next].quoted)) {
      read(slots[next++], json.nextToken());
    }
    if (next == slots.length) {
      json.nextToken();
    }
    return readFromName();
  }

  /** Reads the fields from the parser's current token on, which is a name or the object's end. */
  Object readFromName() throws IOException {
    for (JsonParser json = in.json; json.hasToken(JsonToken.FIELD_NAME); json.nextToken()) {
      String name = json.currentName();
      json.nextToken();
      take(name);
    }
    return finish();
  }

  private void read(Slot slot, JsonToken token) throws IOException {
    in.at = slot;
    slot.read(this, token);
  }

  /** Reads the value of one field, which starts with the parser's current token. */
  void take(String name) throws IOException {
    Slot slot = shape.byName.get(name);
    if (slot != null) {
      read(slot, in.json.currentToken());
    } else if (shape.ids != null && name.equals(shape.ids.name())) {
      identify(shape.ids.readId(in));
    } else if (in.hasReturned(shape, name)) {
      takeUnknown(Node.read(in.json).named(name));
    } else if (!takeUnwrapped(name, inner -> inner.withUnwrapped().anyMatch(o -> o.declares(name)))
        && !takeFurther(name)) {
      if (shape.declares(name) || name.equals(shape.typeIdName)) {
        in.json.skipChildren();
      } else if (!takeUnwrapped(name, ObjectShape::open)) {
        takeUnknown(Node.read(in.json).named(name));
      }
    }
  }

  private boolean takeUnwrapped(String name, Predicate<ObjectShape> wants) throws IOException {
    for (Property property : shape.unnamed) {
      if (property.shape instanceof ObjectShape inner && wants.test(inner)) {
        unwrapped(property).take(name);
        return true;
      }
    }
    return false;
  }

  private Assembly unwrapped(Property property) throws IOException {
    Assembly inner = extras().unwrapped.get(property);
    if (inner == null) {
      inner = new Assembly((ObjectShape) property.shape, in);
      extras().unwrapped.put(property, inner);
    }
    return inner;
  }

  private boolean takeFurther(String name) throws IOException {
    for (Property property : shape.unnamed) {
      if (property.shape instanceof MapShape map) {
        in.at = property;
        extras().further.put(name, map.content.readOrNull(in, in.json.currentToken()));
        lookForCarrier(property);
        return true;
      }
    }
    return false;
  }

  private void takeUnknown(Node field) throws IOException {
    Guest guest = in.view == null ? null : in.view.guests.apply(shape).get(field.name);
    if (guest == null || !guest.isUnsetAs(field)) {
      extras().unknown.add(field);
    }
    if (guest != null) {
      guest.requireNoRename(shape.type, field);
    } else if (!shape.isRow) {
      extras().strangers.add(field);
    }
  }

  void checkLater(OutputSlot slot, Node stored) {
    extras().outputs.put(slot, stored);
  }

  boolean has(String name) {
    return shape.byName.get(name) instanceof Property property && given[property.index] != null;
  }

  /** Gives what is stored under a name that is no longer written. */
  void giveFormer(Property property, @Nullable Object value) throws IOException {
    converts = true;
    hasFormer = true;
    if (property.parameter >= 0) {
      lastSetters().followCreator(property);
    } else {
      lastSetters().addFormer(property);
    }
    give(property, value);
  }

  /** Gives a field that its setter may change, and so may move into another. */
  void giveLast(Property property, @Nullable Object value) throws IOException {
    if (property.parameter < 0 && settling != null) {
      lastSetters().add(property);
      if (target != null) {
        lastSetters()
            .sortOut(property, value, new Rehearsal(shape, in, shape.creator.absent, null));
      }
    }
    give(property, value);
  }

  /** Code that is given an inner object may move what that has kept of a former field. */
  private void lookForCarrier(Property property) throws IOException {
    if (carriers == in.carriers) {
      return;
    }
    carriers = in.carriers;
    converts = true;
    if (property.parameter < 0 && property.setterMethod != null) {
      lastSetters().addCarrier(property);
    } else if (property.parameter >= 0) {
      lastSetters().followCarrierIntoCreator();
    }
  }

  private boolean holdsUnstored(Object made) {
    List<Field> stored = List.of(shape.storedFields);
    return Structure.of(made.getClass()).declared().stream()
        .anyMatch(
            field -> !stored.contains(field) && !FieldDefault.isEmpty(Structure.read(field, made)));
  }

  private LastSetters lastSetters() {
    if (last == null) {
      last = new LastSetters(shape, in, settling);
    }
    return last;
  }

  private boolean isLast(Property property) {
    return last != null && last.has(property);
  }

  private Object runLastSetters(Object filled, @Nullable Object[] values) throws IOException {
    if (last == null) {
      return filled;
    }
    Object made = last.run(filled, index -> values[index] != null, index -> valueOf(values[index]));
    converts |= last.hasConverted();
    return made;
  }

  void give(Property property, @Nullable Object value) throws IOException {
    lookForCarrier(property);
    Object earlier = given[property.index];
    if (earlier != null
        && !property.aliases.isEmpty()
        && in.snapshots().compare(valueOf(earlier), value) != Snapshots.Change.NONE) {
      in.changed("two of its names hold different values");
    }
    given[property.index] = value == null ? NULL : value;
    if (shape.ids != null && property.name.equals(shape.ids.name())) {
      identify(value);
    }
    if (target != null && !isLast(property)) {
      remember(property, value);
      target = Objects.requireNonNull(property.setter).set(target, value);
    }
  }

  private void remember(Property property, @Nullable Object value) {
    if (settling != null) {
      settling.remember(property, value);
    }
  }

  private void identify(@Nullable Object stored) throws IOException {
    if (stored != null && target != null && shape.creator.build == null) {
      Objects.requireNonNull(shape.ids).bind(in, stored, target);
      in.unfinished().add(target);
    } else {
      id = stored;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private static @Nullable Object valueOf(@Nullable Object given) {
    return given == NULL ? null : given;
  }

  private Object finish() throws IOException {
    in.at = outer;
    if (extras != null && !extras.strangers.isEmpty()) {
      refuseRenames(shape.type, extras.strangers);
    }
    if (!shape.unnamed.isEmpty()) {
      giveUnnamed();
    }
    for (int i = 0; i < given.length; i++) {
      if (given[i] == null) {
        in.assume(this, shape.properties[i]);
      }
    }
    in.at = outer;
    for (int i = 0; target == null && i < given.length; i++) {
      Object each = given[i];
      if (each != null && (last == null || !last.carries(shape.properties[i]))) {
        remember(shape.properties[i], valueOf(each));
      }
    }
    Object made = build(target != null ? runLastSetters(target, given) : create(given));
    Object own =
        creation == null ? made : creation.toSettle(made, values -> build(create(values)), given);
    made = own == null ? made : own;
    if (shape.ids != null) {
      in.unfinished().remove(made);
      if (id != null) {
        shape.ids.bind(in, id, made);
      }
    }
    for (int i = 0; i < given.length; i++) {
      if (given[i] == null && (last == null || !last.mayHaveFilled(shape.properties[i]))) {
        in.lacked(made, shape.properties[i]);
      }
    }
    shape.runLazyGetters(made);
    if (settling != null && own != null) {
      settling.settle(own, !converts);
    }
    if (extras != null) {
      noteUnknown(made, extras);
      in.at = outer;
    }
    in.carriers += hasFormer && (lastSetters().hasChangedNothing() || holdsUnstored(made)) ? 1 : 0;
    return creation == null ? made : creation.result(in, made);
  }

  private Object build(Object filled) throws IOException {
    Object made = shape.creator.build == null ? filled : Creator.call(shape.creator.build, filled);
    if (made == null) {
      throw new IOException("the creator of " + shape.type.getName() + " returned null");
    }
    return made;
  }

  private Object createToFill(@Nullable Object[] arguments, @Nullable BitSet stored)
      throws IOException {
    return creation == null
        ? shape.creator.create(arguments, stored)
        : creation.create(arguments, stored);
  }

  private void giveUnnamed() throws IOException {
    for (Property property : shape.unnamed) {
      if (property.placement == Property.Placement.UNWRAPPED) {
        give(property, unwrapped(property).finish());
      } else {
        give(property, extras().further);
      }
    }
  }

  private Object create(@Nullable Object[] values) throws IOException {
    Creator creator = shape.creator;
    @Nullable Object[] arguments = creator.absent.clone();
    BitSet stored = creator.withDefaults == null ? null : new BitSet();
    int left = 0;
    for (int i = 0; i < values.length; i++) {
      Object each = values[i];
      if (each != null) {
        Property property = shape.properties[i];
        if (property.parameter < 0) {
          left++;
          continue;
        }
        arguments[property.parameter] = valueOf(each);
        if (stored != null) {
          stored.set(property.parameter);
        }
      } else if (shape.properties[i].required) {
        throw new IOException("the required field " + shape.properties[i].place + " is missing");
      }
    }
    if (left == 0 && !creator.ownership.alwaysCopies()) {
      return creator.create(arguments, stored);
    }
    Object plain = null;
    if (last != null) {
      Rehearsal rehearsal = new Rehearsal(shape, in, arguments, stored);
      for (int i = 0; i < values.length; i++) {
        last.sortOut(shape.properties[i], valueOf(values[i]), rehearsal);
      }
      plain = last.unconverted(rehearsal);
    }
    Object made = createToFill(arguments, stored);
    if (creation != null && creation.isShared(made)) {
      made = creation.copyIfOther(made, converts);
      if (creation.isShared(made)) {
        return made;
      }
    }
    BitSet filled = new BitSet();
    for (Property property : shape.properties) {
      Object each = values[property.index];
      if (plain != null && each != null) {
        filled.set(property.index, lastSetters().isFilled(property, valueOf(each), made, plain));
      }
      if (last != null && each != null && !filled.get(property.index)) {
        last.requireNothingReplaced(property, valueOf(each), made, plain != null);
      }
    }
    for (int i = 0; i < values.length; i++) {
      Object each = values[i];
      Property.Setter setter = shape.properties[i].setter;
      if (each != null && setter != null && !isLast(shape.properties[i]) && !filled.get(i)) {
        made = setter.set(made, valueOf(each));
      }
    }
    return runLastSetters(made, values);
  }

  private void refuseRenames(Class<?> holder, List<Node> strangers) throws IOException {
    for (Slot slot : shape.slots) {
      if (slot instanceof Property property && given[property.index] == null) {
        if (property.placement == Property.Placement.UNWRAPPED) {
          unwrapped(property).refuseRenames(holder, strangers);
        } else if (property.placement == Property.Placement.NAMED) {
          Renames.refuse(holder, property.name, property.type, strangers);
        }
      }
    }
  }

  private void noteUnknown(Object made, Extras found) throws IOException {
    for (Map.Entry<OutputSlot, Node> output : found.outputs.entrySet()) {
      if (!output.getKey().isExplained(this, made, output.getValue())) {
        found.unknown.add(output.getValue());
        refuseRenames(shape.type, List.of(output.getValue()));
      }
    }
    if (!found.unknown.isEmpty()) {
      in.unknown(shape.withUnwrapped().map(each -> each.type).toList(), shape.type, found.unknown);
    }
  }

  private Extras extras() {
    if (extras == null) {
      extras = new Extras();
    }
    return extras;
  }
}
