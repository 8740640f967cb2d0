package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Snapshots.Change;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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

  /** The fields that hold an inner object which has kept a former field's contents. */
  private final BitSet carriers = new BitSet();

  /** The missing fields that held what the table's entry says before these ran. */
  private final BitSet checked = new BitSet();

  /** The fields that are read and never written, and that the creator is given. */
  private final List<Property> formerParameters = new ArrayList<>(0);

  /** Whether the creator is given an inner object that may carry a former field's contents. */
  private boolean createsFromCarrier;

  private boolean hasConverted;

  /** Whether these have left all of the object's stored fields as they were. */
  private boolean hasChangedNothing;

  /** Whether a field has been given up whole. A setter that only limits its own fills no other. */
  private boolean hasMoved;

  LastSetters(ObjectShape shape, Decoding in, @Nullable Settling settling) {
    this.shape = shape;
    this.in = in;
    this.settling = settling;
  }

  /** Takes a field that the class still has. It counts as moved if it does not keep its value. */
  void add(Property property) {
    waiting.set(property.index);
  }

  /** Leaves a setter that keeps its value in its usual turn, since others may build on it. */
  void sortOut(Property property, @Nullable Object value, Rehearsal rehearsal) {
    if (has(property)
        && !carries(property)
        && isShown(property)
        && rehearsal.keeps(property, value)) {
      waiting.clear(property.index);
    }
  }

  private static boolean isShown(Property property) {
    return property.field != null || property.getter != null;
  }

  /** Takes a field that is read and never written. */
  void addFormer(Property property) {
    add(property);
    hasConverted = true;
    hasMoved = true;
  }

  /** Takes a field whose setter may move something out of the inner object that it is given. */
  void addCarrier(Property property) {
    addFormer(property);
    carriers.set(property.index);
  }

  boolean carries(Property property) {
    return carriers.get(property.index);
  }

  /** Hears that the creator is given such a field, so that nothing it has done may be put back. */
  void followCreator(Property parameter) {
    formerParameters.add(parameter);
  }

  void followCarrierIntoCreator() {
    createsFromCarrier = true;
  }

  /**
   * Fails if a setter would replace what the creator may have moved, and no object without the move
   * shows whether it has.
   */
  void requireNothingReplaced(
      Property property, @Nullable Object stored, Object made, boolean isRehearsed)
      throws IOException {
    if (property.setter == null
        || !(createsFromCarrier || (!isRehearsed && !formerParameters.isEmpty()))) {
      return;
    } else if (shape.creator.build != null) {
      throw in.cannotMoveOut();
    }
    Object held = isShown(property) ? property.valueIn(made) : null;
    if (!FieldDefault.isEmpty(held)
        && !property.missing.isStampedByItsClass()
        && !property.missing.isInitial(held)
        && !isSame(stored, held)) {
      throw new IOException(
          "the creator may have moved a retired field into %s, which would be lost under the stored value. %s"
              .formatted(property.place, ListedFields.TO_DECLARE));
    }
  }

  /** Whether what these were given has gone somewhere else, as into a static field. */
  boolean hasChangedNothing() {
    return hasChangedNothing;
  }

  /** Returns the object that a converting creator makes if it has nothing to convert, or null. */
  @Nullable Object unconverted(Rehearsal rehearsal) {
    return formerParameters.isEmpty() ? null : rehearsal.without(formerParameters);
  }

  /**
   * Whether the creator has moved something into a field that is stored unset, so that its setter
   * must not run.
   */
  boolean isFilled(Property property, @Nullable Object stored, Object made, Object unconverted)
      throws IOException {
    if (property.setter == null || !isShown(property) || property.missing.isStampedByItsClass()) {
      return false;
    }
    Object held = property.valueIn(made);
    Object usual = property.valueIn(unconverted);
    if (isSame(usual, held) || isSame(stored, held)) {
      return false;
    }
    if (!FieldDefault.isEmpty(stored) && !isSame(usual, stored)) {
      throw new Decoding.Changed(
          property.place,
          "its constructor moves a former field into it, and its stored value would replace that",
          "have the constructor take both, and " + ListedFields.TO_REINTERPRET);
    }
    if (settling != null) {
      settling.release(property.index);
    }
    waiting.clear(property.index);
    return true;
  }

  private boolean isSame(@Nullable Object one, @Nullable Object other) {
    return in.snapshots().compare(in.snapshots().take(one), other) == Change.NONE;
  }

  boolean has(Property property) {
    return waiting.get(property.index);
  }

  boolean hasConverted() {
    return hasConverted;
  }

  /** Whether a missing field may now hold something else than a missing one stands for. */
  boolean mayHaveFilled(Property property) {
    return hasMoved && checked.get(property.index);
  }

  /** Takes an object or a builder that has all its other fields, and returns it with these. */
  Object run(Object filled, IntPredicate isGiven, IntFunction<@Nullable Object> given)
      throws IOException {
    // A builder shows no fields.
    Settling looking = shape.creator.build == null && !waiting.isEmpty() ? settling : null;
    BitSet unset = looking == null ? new BitSet() : settle(looking, filled, isGiven);
    Object whole = looking != null && hasMoved ? in.snapshots().take(filled) : null;
    Object made = filled;
    for (int i = waiting.nextSetBit(0); i >= 0; i = waiting.nextSetBit(i + 1)) {
      Property property = shape.properties[i];
      Object value = given.apply(i);
      if (settling != null && carries(property)) {
        settling.remember(property, value);
      }
      Object before = looking == null || hasMoved ? null : in.snapshots().take(value);
      made = Objects.requireNonNull(property.setter).set(made, value);
      Object held = before == null ? null : property.valueIn(made);
      if (before != null && in.snapshots().compare(before, held) != Change.NONE) {
        hasConverted = true;
        hasMoved = FieldDefault.isEmpty(held) || property.missing.isInitial(held);
      }
    }
    hasChangedNothing = whole != null && in.snapshots().compare(whole, made) == Change.NONE;
    if (looking != null && hasMoved) {
      unset.stream().forEach(looking::release);
    }
    return made;
  }

  /** Holds the object's other code to the usual rules, and returns the fields that are unset. */
  private BitSet settle(Settling looking, Object filled, IntPredicate isGiven) throws IOException {
    looking.settle(filled, formerParameters.isEmpty() && !createsFromCarrier);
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
