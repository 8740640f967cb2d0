package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Snapshots;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one field reads as if nothing is stored for it. */
final class FieldDefault {
  /** It may take something from outside the value, such as the time. */
  static final FieldDefault UNSTEADY = new FieldDefault(null, null);

  /** It may depend on the object's other fields, and on nothing else. */
  static final FieldDefault DERIVED = new FieldDefault(null, null);

  private record Constant(@Nullable Object value, @Nullable String json) {}

  private static final Constant UNKNOWN = new Constant(null, null);

  private final @Nullable ObjectShape holder;
  private final @Nullable Property property;

  /** Found at its first use, since a codec is often made before its class has been initialised. */
  private volatile @Nullable Constant constant;

  /** Takes a property whose default the class files have shown to be a constant. */
  FieldDefault(@Nullable ObjectShape holder, @Nullable Property property) {
    this.holder = holder;
    this.property = property;
  }

  boolean isSteady() {
    return !equals(UNSTEADY);
  }

  /** Returns the constant as JSON, or null if none is known. */
  @Nullable String json() {
    return constant().json;
  }

  /**
   * Whether a value can be left out, as far as that is known. The check of a write sees the rest.
   */
  boolean standsFor(@Nullable Object value) {
    Constant known = constant();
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

  private Constant constant() {
    Constant known = constant;
    if (known == null) {
      known = holder == null || property == null ? UNKNOWN : find(holder, property);
      constant = known;
    }
    return known;
  }

  private static Constant find(ObjectShape holder, Property property) {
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
