package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.OutsideBytes;
import dev.leasehold.internal.codec.Snapshots.Change;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collections;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that an object holds what was stored, after its constructor and its setters have run.
 * They must run, since they build what is not stored.
 *
 * <p>A class's field that they have changed is put back. A record's cannot be, so its reading
 * fails. If they have only added elements, or reordered a record's, the value can be read but not
 * written.
 */
final class Settling {
  private final ObjectShape shape;
  private final Decoding in;
  private final boolean[] stored;
  private final @Nullable Object[] snapshots;

  /** The properties that have been found to hold what was stored. */
  private final BitSet settled = new BitSet();

  Settling(ObjectShape shape, Decoding in) {
    this.shape = shape;
    this.in = in;
    stored = new boolean[shape.properties.length];
    snapshots = new Object[stored.length];
  }

  /** Takes a stored value, before any of the object's code has seen it. */
  void remember(Property property, @Nullable Object value) {
    if (!property.retired && (property.field != null || property.getter != null)) {
      stored[property.index] = true;
      snapshots[property.index] = shape.onlyLooks ? value : in.snapshots().take(value);
    }
  }

  /** Whether it holds the object to a value of this property. */
  boolean holds(Property property) {
    return stored[property.index];
  }

  /** Lets a conversion change the property with this index. */
  void release(int index) {
    stored[index] = false;
    settled.clear(index);
  }

  /** Whether an object that its setters have filled holds all that was stored. */
  boolean isSettled(Object made) throws IOException {
    for (Property property : shape.properties) {
      if (stored[property.index] && changeOf(made, property) != Change.NONE) {
        return false;
      }
    }
    return true;
  }

  /** Whether it does so although no setter has run. A cipher's text can never show that. */
  boolean needsNoSetter(Object made) throws IOException {
    for (Property property : shape.properties) {
      if (stored[property.index]
          && property.setter != null
          && in.snapshots().compare(snapshots[property.index], property.valueIn(made))
              != Change.NONE) {
        return false;
      }
    }
    return isSettled(made);
  }

  /**
   * Checks each stored field of the finished object, which must be this decoding's own.
   *
   * @param mayPutBack false if a change may be the conversion of a former field, which would be
   *     lost
   */
  void settle(Object made, boolean mayPutBack) throws IOException {
    boolean putsBack = mayPutBack && !shape.type.isRecord();
    // Putting a getter's value back runs its setter, which may change the plain fields again.
    for (Property property : shape.properties) {
      if (stored[property.index] && property.field == null) {
        settle(made, property, putsBack);
      }
    }
    for (Property property : shape.properties) {
      if (stored[property.index] && property.field != null) {
        settle(made, property, putsBack);
      }
    }
  }

  private void settle(Object made, Property property, boolean putsBack) throws IOException {
    Change change = changeOf(made, property);
    if (change == Change.NONE) {
      settled.set(property.index);
      return;
    }
    // What a class adds by the clock is no part of its make-up, as a starter item is.
    if ((change == Change.GROWN && (!putsBack || !property.missing.isStampedByItsClass()))
        || (change == Change.REORDERED && (!putsBack || property.field == null))) {
      in.altered(property.place, change);
    } else if (!putsBack
        && snapshots[property.index] == null
        && property.missing.isStampedByItsClass()) {
      // A constructor cannot tell a stored null from a missing field, and gives both a new id.
      property.backing.forEach(field -> in.missing(made, field));
    } else if (!putsBack || !putBack(made, property)) {
      throw new Decoding.Changed(property.place, "its constructor or a setter changes it");
    }
  }

  private Change changeOf(Object made, Property property) throws IOException {
    Object snapshot = snapshots[property.index];
    Object held = property.valueIn(made);
    if (held == null && property.placement == Property.Placement.FURTHER) {
      held = Map.of();
    }
    Change change = in.snapshots().compare(snapshot, held);
    if (change == Change.NONE || property.field != null) {
      return change;
    }
    // A getter that lists a set or a map gives it an order that is no part of the state.
    boolean unordered =
        property.backing.stream().anyMatch(f -> LeafCheck.holdsUnordered(Structure.read(f, made)));
    if ((snapshot instanceof String before && held instanceof String after)
        ? Spellings.sameText(before, after)
            || (formatsNumbers(property) && Spellings.sameInAnotherLocale(before, after))
            || (unordered && Spellings.sameLetters(before, after))
        : unordered && change == Change.REORDERED) {
      return Change.NONE;
    }
    // A cipher never gives the same twice, so its result says nothing.
    return in.snapshots().compare(held, property.valueIn(made)) == Change.OTHER
        ? Change.NONE
        : change;
  }

  /** In a text that the object keeps as such, each mark counts. */
  private static boolean formatsNumbers(Property property) {
    return !property.backing.isEmpty()
        && property.backing.stream()
            .allMatch(field -> Number.class.isAssignableFrom(ScalarShape.boxed(field.getType())));
  }

  private boolean putBack(Object made, Property property) throws IOException {
    if (!Collections.disjoint(shape.feedsUnstored, property.backing)) {
      return false;
    }
    try {
      Object value = in.snapshots().restore(snapshots[property.index]);
      // A client gets past no limit of the class's. Its setter gets a second try, since that may
      // depend on a field that came later.
      boolean mayAssign = !OutsideBytes.areOfClient();
      if (in.isInDoubt(value)) {
        return false;
      } else if (property.field != null && mayAssign) {
        property.field.set(made, KeptCollections.sortedLike(property.valueIn(made), value));
      } else if (property.setter != null && shape.creator.build == null) {
        property.setter.set(made, value);
      }
    } catch (IllegalAccessException | IllegalArgumentException | UnsupportedOperationException no) {
      return false;
    }
    // One field may be stored under two names, which must not disagree.
    settled.set(property.index);
    for (Property each : shape.properties) {
      if (settled.get(each.index) && changeOf(made, each) != Change.NONE) {
        return false;
      }
    }
    return true;
  }
}
