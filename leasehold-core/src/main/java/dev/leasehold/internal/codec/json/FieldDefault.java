package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Contents;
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

  /**
   * A default that has been observed.
   *
   * @param json has its unordered sets and maps sorted, so that it is the same in every JVM
   * @param inAnyOrder has all its sets and maps sorted, and is null if none of them is unordered
   */
  record Constant(@Nullable Object value, @Nullable String json, @Nullable String inAnyOrder) {
    /** Whether a traced field holds it. Decoding may have fixed the order that some JVM chose. */
    boolean isHeldBy(Node field) {
      if (inAnyOrder != null) {
        return inAnyOrder.equals(textOf(field.sorting(any -> true)));
      }
      // Most fields are not at their defaults, and may be large.
      return json != null
          && (field.children.isEmpty() || json.length() > "null".length())
          && field.isWrittenAs(json.getBytes(StandardCharsets.UTF_8));
    }
  }

  private static final Constant UNKNOWN = new Constant(null, null, null);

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
   * Returns the constant, also if only two new objects of this process have agreed on it, or null.
   *
   * @param model lends its other fields to a constructor that takes no samples
   */
  @Nullable Constant observedBeside(Object model) {
    if (proof == Proof.DERIVED) {
      return null;
    }
    Constant known = observed().json != null ? observed() : beside;
    if (known == null) {
      known = findTwice(model);
      beside = known;
    }
    return known.json == null ? null : known;
  }

  /**
   * Returns what to store for a value that is a default with unordered parts, and otherwise null. A
   * build that lacks the field knows the default only by the text in the table's entry.
   */
  @Nullable Node asInEntry(@Nullable Object value) throws IOException {
    Constant known = constant;
    if (known == null || known.inAnyOrder == null || !mayStandFor(value)) {
      return null;
    }
    Node sorted = trace(value).sorting(Contents::isUnordered);
    return textOf(sorted).equals(known.json) ? sorted : null;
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
      Node tree = trace(value);
      if (tree.all().noneMatch(node -> node.isSortable(Contents::isUnordered))) {
        return new Constant(value, textOf(tree), null);
      }
      holder.binding.hasUnorderedDefaults = true;
      return new Constant(
          value, textOf(tree.sorting(Contents::isUnordered)), textOf(tree.sorting(any -> true)));
    } catch (IOException | RuntimeException demandsItsFields) {
      return UNKNOWN;
    }
  }

  private Node trace(@Nullable Object value) throws IOException {
    return holder.binding.trace(property.shape, value, Map.of());
  }

  private static String textOf(Node node) {
    return new String(node.toBytes(), StandardCharsets.UTF_8);
  }
}
