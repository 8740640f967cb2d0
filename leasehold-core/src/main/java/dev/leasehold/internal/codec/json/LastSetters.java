package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Snapshots.Change;
import java.io.IOException;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One object's setters that may move what they are given into other fields, as gold into a wallet.
 * They run once those fields have all that is stored for them, or the default of a missing one, so
 * that nothing overwrites what was moved.
 *
 * <p>They may fill a field that is unset. If they change one that is set, nothing tells an addition
 * from a loss, so the {@link Settling} that follows fails the reading.
 */
final class LastSetters {
  private final ObjectShape shape;
  private final Decoding in;
  private final @Nullable Settling settling;
  private final BitSet waiting = new BitSet();

  /** The missing fields that held what the table's entry says before these ran. */
  private final BitSet checked = new BitSet();

  private boolean hasConverted;
  private boolean creatorConverts;

  LastSetters(ObjectShape shape, Decoding in, @Nullable Settling settling) {
    this.shape = shape;
    this.in = in;
    this.settling = settling;
  }

  /** Takes a field that the class still has. It counts as moved if it does not keep its value. */
  void add(Property property) {
    waiting.set(property.index);
  }

  /** Takes a field that is read and never written. */
  void addFormer(Property property) {
    add(property);
    hasConverted = true;
  }

  /** Hears that the creator is given such a field, so that nothing it has done may be put back. */
  void followCreator() {
    creatorConverts = true;
  }

  boolean has(Property property) {
    return waiting.get(property.index);
  }

  boolean hasConverted() {
    return hasConverted;
  }

  /** Whether a missing field may now hold something else than a missing one stands for. */
  boolean mayHaveFilled(Property property) {
    return hasConverted && checked.get(property.index);
  }

  /** Takes an object or a builder that has all its other fields, and returns it with these. */
  Object run(Object filled, IntPredicate isGiven, IntFunction<@Nullable Object> given)
      throws IOException {
    // A builder shows no fields.
    Settling looking = shape.creator.build == null && !waiting.isEmpty() ? settling : null;
    BitSet unset = looking == null ? new BitSet() : settle(looking, filled, isGiven);
    Object made = filled;
    for (int i = waiting.nextSetBit(0); i >= 0; i = waiting.nextSetBit(i + 1)) {
      Property property = shape.properties[i];
      Object value = given.apply(i);
      Object before = looking == null || hasConverted ? null : in.snapshots().take(value);
      made = Objects.requireNonNull(property.setter).set(made, value);
      hasConverted |=
          before != null && in.snapshots().compare(before, property.valueIn(made)) != Change.NONE;
    }
    if (looking != null && hasConverted) {
      unset.stream().forEach(looking::release);
    }
    return made;
  }

  /** Holds the object's other code to the usual rules, and returns the fields that are unset. */
  private BitSet settle(Settling looking, Object filled, IntPredicate isGiven) throws IOException {
    looking.settle(filled, !creatorConverts);
    BitSet unset = new BitSet();
    for (Property property : shape.properties) {
      Assumption assumption = in.assumptionOf(property);
      if (!isGiven.test(property.index) && assumption != null) {
        assumption.check(in, filled);
        checked.set(property.index);
      } else if (looking.holds(property)) {
        Object value = property.valueIn(filled);
        unset.set(
            property.index,
            FieldDefault.isEmpty(value)
                || (assumption != null
                    ? assumption.is(in, value)
                    : property.missing.isInitial(value)));
      }
    }
    return unset;
  }
}
