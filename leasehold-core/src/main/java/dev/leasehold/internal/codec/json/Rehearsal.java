package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Snapshots.Change;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a class's code moves a stored value, by running it on a spare object and on
 * copies. Code that has run on the real object cannot be taken back, or run again.
 */
final class Rehearsal {
  private final ObjectShape shape;
  private final Decoding in;
  private final @Nullable Object[] arguments;
  private final @Nullable BitSet stored;

  /** Takes what the real object's creator is given. */
  Rehearsal(ObjectShape shape, Decoding in, @Nullable Object[] arguments, @Nullable BitSet stored) {
    this.shape = shape;
    this.in = in;
    this.arguments = arguments;
    this.stored = stored;
  }

  /** Whether a setter is seen to keep the value that it is given. */
  boolean keeps(Property property, @Nullable Object value) {
    try {
      // A factory may return what the application shares, which no setter must change.
      Object spare = shape.creator.ownership.mayShare ? null : spare(List.of());
      if (spare == null) {
        return false;
      }
      @Nullable Object[] copy = shape.creator.ownership.copiesOf(new Object[] {value});
      Object before = in.snapshots().take(copy[0]);
      Object filled = Objects.requireNonNull(property.setter).set(spare, copy[0]);
      return in.snapshots().compare(before, property.valueIn(filled)) == Change.NONE;
    } catch (IOException | RuntimeException needsTheOtherFields) {
      return false;
    }
  }

  /** Returns what the creator makes without these arguments, or null if that cannot be seen. */
  @Nullable Object without(List<Property> parameters) {
    try {
      return spare(parameters);
    } catch (IOException | RuntimeException needsThem) {
      return null;
    }
  }

  /** A builder shows no fields. */
  private @Nullable Object spare(List<Property> omitted) throws IOException {
    Creator creator = shape.creator;
    if (creator.build != null || creator.singleton != null) {
      return null;
    }
    @Nullable Object[] copies = creator.ownership.copiesOf(arguments);
    BitSet given = stored == null ? new BitSet() : (BitSet) stored.clone();
    for (Property each : omitted) {
      copies[each.parameter] = creator.absent[each.parameter];
      given.clear(each.parameter);
    }
    return creator.create(copies, given);
  }
}
