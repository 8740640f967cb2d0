package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Snapshots;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one field reads as if nothing is stored for it. */
final class FieldDefault {
  /** What the class files show of it. */
  enum Proof {
    CONSTANT,
    /** It may depend on the object's other fields, and on nothing else. */
    DERIVED,
    /** It may take something from outside the value, such as the time or a setting. */
    UNSTEADY;

    Proof and(Proof other) {
      return compareTo(other) < 0 ? other : this;
    }
  }

  private record Constant(@Nullable Object value, @Nullable String json) {}

  private static final Constant UNKNOWN = new Constant(null, null);

  private final ObjectShape holder;
  private final Property property;
  private final Proof proof;

  /** Found at its first use, since a codec is often made before its class has been initialised. */
  private volatile @Nullable Constant constant;

  private volatile @Nullable Constant beside;

  FieldDefault(ObjectShape holder, Property property, Proof proof) {
    this.proof = proof;
    this.holder = holder;
    this.property = property;
  }

  private Proof proof() {
    Proof least = proof;
    for (Field field : property.backing) {
      least = least.and(holder.binding.filledByHolders.getOrDefault(field, least));
    }
    return least;
  }

  /** Whether its own class's code may fill it from outside. */
  boolean isStampedByItsClass() {
    return proof == Proof.UNSTEADY;
  }

  boolean isSteady() {
    return proof() != Proof.UNSTEADY;
  }

  /** Returns the constant as JSON, or null if none is known. */
  @Nullable String json() {
    return proof() == Proof.CONSTANT ? observed().json : null;
  }

  /**
   * As {@link #json}, but also for what only two new objects of this process have agreed on.
   *
   * @param model lends its other fields to a constructor that takes no samples
   */
  @Nullable String observedJson(Object model) {
    if (proof == Proof.DERIVED) {
      return null;
    }
    Constant known = observed().json != null ? observed() : beside;
    if (known == null) {
      known = findTwice(model);
      beside = known;
    }
    return known.json;
  }

  /** Whether a value can be left out of what is stored. */
  boolean standsFor(@Nullable Object value) {
    // Earlier releases cannot read a field that they would leave out, unless it is empty.
    return json() != null ? mayStandFor(value) : isSteady() && !isEmpty(value);
  }

  /** False if a missing field has been seen to read as something else than a value. */
  boolean mayStandFor(@Nullable Object value) {
    Constant known = proof == Proof.DERIVED ? UNKNOWN : observed();
    if (known.json == null) {
      return true;
    }
    if (value == null || known.value == null) {
      return value == null && known.value == null;
    }
    if (Structure.of(value.getClass()).kind == Structure.Kind.SCALAR) {
      return value.equals(known.value);
    }
    return Snapshots.sizeOf(value) == 0
        ? Snapshots.sizeOf(known.value) == 0
        : Comparison.differenceInAnyOrder(value, known.value, Comparison.ALL_FIELDS) == null;
  }

  static boolean isEmpty(@Nullable Object value) {
    return value == null
        || Snapshots.sizeOf(value) == 0
        || (value instanceof Number number && number.doubleValue() == 0)
        || (value instanceof Optional<?> optional && optional.isEmpty())
        || Boolean.FALSE.equals(value)
        || "".equals(value);
  }

  private Constant observed() {
    Constant known = constant;
    if (known == null) {
      known = findTwice(null);
      constant = known;
    }
    return known;
  }

  private Constant findTwice(@Nullable Object model) {
    Constant first = find(model);
    return Objects.equals(first.json, find(model).json) ? first : UNKNOWN;
  }

  private Constant find(@Nullable Object model) {
    try {
      Object value =
          property.isAssignedAsGiven
              ? holder.creator.absent[property.parameter]
              : property.valueIn(holder.sampleWithout(property, model, 0));
      byte[] json = holder.binding.trace(property.shape, value, Map.of()).toBytes();
      return new Constant(value, new String(json, StandardCharsets.UTF_8));
    } catch (IOException | RuntimeException demandsItsFields) {
      return UNKNOWN;
    }
  }
}
