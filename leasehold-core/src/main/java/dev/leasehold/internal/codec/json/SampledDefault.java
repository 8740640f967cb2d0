package dev.leasehold.internal.codec.json;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The default that release 0.8.0 left out of a request's fingerprint. It found it by running a
 * creator on these samples, and receipts hold checksums of the outcome, so this is part of a stored
 * format. No value is written or read by it: {@link FieldDefault} serves for those.
 */
final class SampledDefault {
  private static final int MAX_DEPTH = 4;
  private static final OffsetDateTime TIME = Instant.EPOCH.atOffset(ZoneOffset.UTC);
  private static final List<Object> LEAVES =
      List.of(
          BigDecimal.ONE,
          BigInteger.ONE,
          Duration.ZERO,
          TIME,
          TIME.toLocalDate(),
          TIME.toLocalDateTime(),
          TIME.toZonedDateTime());

  private final ObjectShape holder;
  private final Property property;

  /** Whether the class files show that it may depend on the object's other fields. */
  private final boolean isDerived;

  private record Found(@Nullable DefaultValue value) {}

  private volatile @Nullable Found sampled;

  SampledDefault(ObjectShape holder, Property property, boolean isDerived) {
    this.holder = holder;
    this.property = property;
    this.isDerived = isDerived;
  }

  /** False if a missing field has been seen to read as something else than a value. */
  boolean mayStandFor(@Nullable Object value) {
    DefaultValue known = observed();
    return known == null || known.is(value);
  }

  private @Nullable DefaultValue observed() {
    Found known = sampled;
    if (known == null) {
      known = isDerived ? new Found(null) : find();
      sampled = known;
    }
    return known.value;
  }

  private Found find() {
    return new Found(
        DefaultValue.from(
            () ->
                property.isAssignedAsGiven
                    ? holder.creator.absent[property.parameter]
                    : property.valueIn(make(holder, property, 0)),
            holder.binding,
            property.shape));
  }

  private static Object make(ObjectShape object, @Nullable Property missing, int depth)
      throws IOException {
    Creator creator = object.creator;
    @Nullable Object[] arguments = creator.absent.clone();
    BitSet given = new BitSet();
    for (Property other : object.properties) {
      if (other.parameter >= 0 && !other.equals(missing)) {
        arguments[other.parameter] = sample(other.shape, depth);
        given.set(other.parameter, arguments[other.parameter] != null);
      }
    }
    Object made = creator.create(arguments, given);
    return creator.build == null ? made : Objects.requireNonNull(Creator.call(creator.build, made));
  }

  private static @Nullable Object sample(Shape shape, int depth) throws IOException {
    if (shape instanceof ObjectShape object) {
      return depth < MAX_DEPTH ? make(object, null, depth + 1) : null;
    } else if (shape instanceof OneOfShape oneOf && !oneOf.subtypes.isEmpty()) {
      return sample(oneOf.subtypes.values().iterator().next(), depth);
    } else if (shape instanceof ConvertedShape leaf) {
      return LEAVES.stream()
          .filter(leaf.declared.getRawClass()::isInstance)
          .findFirst()
          .orElse(Creator.zeroOf(leaf.declared.getRawClass()));
    }
    return shape instanceof ScalarShape scalar ? scalar.sample() : shape.empty();
  }
}
