package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.SerializerProvider;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A piece of an object's state, which is both written and read. */
final class Property extends Slot {
  /** Where its value stands in its holder's JSON. */
  enum Placement {
    NAMED,
    /** It is an object whose fields stand among its holder's. */
    UNWRAPPED,
    /** It is a map of all fields that its holder has no other place for. */
    FURTHER
  }

  interface Setter {
    /** Returns the object to go on with, which a builder may have replaced. */
    Object set(Object target, @Nullable Object value) throws IOException;
  }

  /** Says whether a {@code JsonInclude} asks for a value to be left out. */
  interface Omission {
    boolean covers(Supplier<SerializerProvider> providers, @Nullable Object value)
        throws IOException;
  }

  final Class<?> type;
  Placement placement = Placement.NAMED;

  /** Its number among its holder's properties. */
  int index;

  /** Set once all objects have their shapes, since a class may hold itself. */
  @SuppressWarnings("NullAway.Init")
  Shape shape;

  /** The field that is stored as it is. Without one, {@link #getter} converts the state. */
  @Nullable Field field;

  @Nullable Method getter;

  MapperShapes.Site site = MapperShapes.Site.NONE;

  /** The getter of a stored collection. Fingerprints sort only what it shows as a set. */
  @Nullable Method shownBy;

  /** The fields that hold its state. */
  List<Field> backing = List.of();

  /** Its number among the creator's parameters. If that is -1, it has a {@link #setter}. */
  int parameter = -1;

  @Nullable Setter setter;
  boolean required;

  /** Whether Jackson reads it into what it already holds. */
  boolean merges;

  /** If it merges an object, the outline of that. */
  @Nullable Outline merged;

  /** The class's or its builder's method that its setter calls. */
  @Nullable Method setterMethod;

  /** Whether its own annotations, or a module, give it another form than its type has. */
  boolean isConverted;

  /** The field that its setter assigns, if that is Jackson's and no method of the class. */
  @Nullable Field assignedField;

  /** Whether the creator puts its argument into {@link #field}, also if nothing is stored. */
  boolean isAssignedAsGiven;

  /** Whether {@code Stored} vouches for a getter that the class files cannot. */
  boolean isDeclaredConversion;

  @Nullable Omission omission;

  /** Set by {@link ClassRules}. */
  @SuppressWarnings("NullAway.Init")
  FieldDefault missing;

  @SuppressWarnings("NullAway.Init")
  SampledDefault sampled;

  final Class<?> holder;

  /**
   * The names that this build could leave out, and that this process has found stored all the same,
   * in a value, an argument or a result. Their writer may read a missing one as something else, so
   * they are written from then on.
   */
  private final Set<String> foundStored;

  Property(Class<?> holder, String name, Class<?> type) {
    super(holder, name);
    this.holder = holder;
    foundStored = DerivedGetters.foundStored(holder);
    this.type = type;
  }

  void storeField(Field stored) {
    field = stored;
    backing = List.of(stored);
  }

  @Nullable Object valueIn(Object holder) throws IOException {
    return field != null
        ? Structure.read(field, holder)
        : Creator.call(Objects.requireNonNull(getter), holder);
  }

  @Override
  void write(Encoding out, Object holder) throws IOException {
    Object value = valueIn(holder);
    if (out.isRequest && shownBy != null && value != null) {
      value = Creator.call(shownBy, holder);
    }
    if (placement == Placement.NAMED) {
      if (omission == null || !isLeftOut(out, omission, value)) {
        out.json.writeFieldName(quoted);
        writeValue(out, value);
      }
    } else if (value != null && shape instanceof ObjectShape inner) {
      inner.writeFields(out, value);
    } else if (value != null) {
      ((MapShape) shape).writeEntries(out, value);
    }
  }

  /** Writes what a holder has in {@link #field}. The usual numbers do without a box. */
  void writeFieldOf(Encoding out, Object holder) throws IOException {
    Field stored = Objects.requireNonNull(field);
    boolean isPlain = shape instanceof ScalarShape && stored.getType() == type;
    try {
      if (isPlain && type == int.class) {
        out.json.writeNumber(stored.getInt(holder));
      } else if (isPlain && type == long.class) {
        out.json.writeNumber(stored.getLong(holder));
      } else {
        writeValue(out, stored.get(holder));
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("The field was made accessible: " + stored, e);
    }
  }

  private void writeValue(Encoding out, @Nullable Object value) throws IOException {
    // An object with an id is written whole where it comes first, so it cannot be moved.
    Node unset = out.view == null || out.binding.hasObjectIds ? null : missing.asInEntry(value);
    if (unset != null) {
      unset.write(out.json);
    } else {
      shape.writeOrNull(out, value);
    }
  }

  private boolean isLeftOut(Encoding out, Omission asked, @Nullable Object value)
      throws IOException {
    return asked.covers(out::provider, value)
        && (out.isRequest
            ? sampled.mayStandFor(value)
            : missing.standsFor(value)
                && !foundStored.contains(name)
                && (out.view == null || !out.view.spellsOutDefaults || FieldDefault.isEmpty(value))
                && (!out.isInLeaf || missing.isInEntry()));
  }

  @Override
  void read(Assembly object, JsonToken token) throws IOException {
    Decoding in = object.in;
    // A class that leaves out a zero makes no difference between that and null.
    boolean unset =
        token == JsonToken.VALUE_NULL
            && omission != null
            && type.isPrimitive()
            && omission.covers(
                in.binding.mapped().mapper::getSerializerProviderInstance, Creator.zeroOf(type));
    Object value = unset ? Creator.zeroOf(type) : shape.readOrNull(in, token);
    if (omission != null && !in.checked && !retired && FieldDefault.isEmpty(value)) {

      noteIfStoredNeedlessly(in, omission, value);
    }
    if (retired && setterMethod != null && !FieldDefault.isEmpty(value)) {
      object.giveLast(this, value);
    } else {
      object.give(this, value);
    }
  }

  private void noteIfStoredNeedlessly(Decoding in, Omission asked, @Nullable Object value)
      throws IOException {
    if (!foundStored.contains(name)
        && missing.standsFor(value)
        && asked.covers(in.binding.mapped().mapper::getSerializerProviderInstance, value)) {
      DerivedGetters.keepWriting(holder, name);
    }
  }
}
