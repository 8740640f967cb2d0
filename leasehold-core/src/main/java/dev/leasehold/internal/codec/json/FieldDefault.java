package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Snapshots;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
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
    UNSTEADY
  }

  private record Constant(@Nullable Object value, @Nullable String json) {}

  private static final Constant UNKNOWN = new Constant(null, null);

  private final ObjectShape holder;
  private final Property property;
  private final Proof proof;

  /** Found at its first use, since a codec is often made before its class has been initialised. */
  private volatile @Nullable Constant constant;

  FieldDefault(ObjectShape holder, Property property, Proof proof) {
    this.proof = proof;
    this.holder = holder;
    this.property = property;
  }

  boolean isSteady() {
    return proof != Proof.UNSTEADY;
  }

  /** Returns the constant as JSON, or null if none is known. */
  @Nullable String json() {
    return proven().json;
  }

  /** As {@link #json}, but also for what only two new objects of this process have agreed on. */
  @Nullable String observedJson() {
    return proof == Proof.DERIVED ? null : observed().json;
  }

  private Constant proven() {
    return proof == Proof.CONSTANT ? observed() : UNKNOWN;
  }

  /**
   * Whether a value can be left out, as far as that is known. The check of a write sees the rest.
   */
  boolean standsFor(@Nullable Object value) {
    Constant known = proven();
    if (known.json == null) {
      return isSteady();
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
      known = find();
      known = Objects.equals(known.json, find().json) ? known : UNKNOWN;
      constant = known;
    }
    return known;
  }

  private Constant find() {
    try {
      Object value =
          property.isAssignedAsGiven
              ? holder.creator.absent[property.parameter]
              : property.valueIn(holder.sampleWithout(property, 0));
      byte[] json = holder.binding.trace(property.shape, value, Map.of()).toBytes();
      return new Constant(value, new String(json, StandardCharsets.UTF_8));
    } catch (IOException | RuntimeException demandsItsFields) {
      return UNKNOWN;
    }
  }
}
