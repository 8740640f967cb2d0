package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Immutability;
import dev.leasehold.internal.codec.Snapshots;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a table's entry says that a missing field stands for, in a build whose code might make
 * something else of it.
 */
public final class Assumption {
  final Property property;
  final Node json;
  private final @Nullable Object value;
  private final boolean countsAsStored;

  private Assumption(Property property, DefaultValue read, boolean countsAsStored) {
    this.property = property;
    this.countsAsStored = countsAsStored;
    json = Node.parse(read.json());
    value = read.value();
  }

  /**
   * Returns none if this build cannot read the JSON.
   *
   * @param countsAsStored false if an earlier build's code may also have filled the field. Nothing
   *     then tells which of the two a value means, so a reading in which they differ fails
   */
  public static Optional<Assumption> of(FieldDefault field, String json, boolean countsAsStored) {
    return Optional.ofNullable(field.read(json))
        .map(read -> new Assumption(field.property, read, countsAsStored));
  }

  /** Gives it to an object that lacks the field. A setter need not expect null, and gets none. */
  void giveTo(Assembly object) throws IOException {
    if (countsAsStored && (value != null || property.setterMethod == null)) {
      object.give(
          property,
          value == null || Immutability.holdsFor(value)
              ? value
              : object.in.read(property.shape, json));
    }
  }

  boolean is(Decoding in, @Nullable Object held) {
    return in.snapshots().compare(value, held) == Snapshots.Change.NONE;
  }

  /** Checks a finished object that has not been given it. */
  void check(Decoding in, Object made) throws IOException {
    if (!is(in, property.valueIn(made))) {
      throw new Decoding.Changed(
          property.place,
          "a missing one stands for "
              + json.toJson()
              + ", which its constructor or a setter changes");
    }
    if (!countsAsStored) {
      in.doubt(made);
    }
  }
}
