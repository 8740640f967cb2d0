package dev.leasehold.internal.codec.json;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The making of one object whose creator may return something that the application shares. A shared
 * object is the result if it holds what is stored. Otherwise a copy of it is filled.
 */
@SuppressWarnings("ReferenceEquality") // Identity is what it asks about.
final class Creation {
  private final ObjectShape shape;
  private final Creator creator;
  private final Settling settling;

  /** Whether the creator has run twice, so that {@link #shared} is known. */
  private boolean isTried;

  private @Nullable Object shared;

  Creation(ObjectShape shape, Settling settling) {
    this.shape = shape;
    this.settling = settling;
    creator = shape.creator;
  }

  /** Whether a shape's objects need one. Nothing is ever put back into a record. */
  static boolean isNeededBy(ObjectShape shape) {
    return shape.creator.ownership.isInDoubt()
        || (shape.creator.build != null && !shape.type.isRecord());
  }

  /** Returns an object or a builder that setters are to fill, unless it {@link #isShared}. */
  Object create(@Nullable Object[] arguments, @Nullable BitSet stored) throws IOException {
    Ownership.Made made = creator.ownership.make(given -> creator.create(given, stored), arguments);
    isTried = true;
    shared = made.isShared() ? made.object() : null;
    return made.object();
  }

  boolean isShared(@Nullable Object made) {
    return shared != null && made == shared;
  }

  /**
   * Takes a shared object, and returns a copy unless its setters have nothing to change.
   *
   * @param converts whether one of them is to be given a former field
   */
  Object copyIfOther(Object found, boolean converts) throws IOException {
    if (!converts && creator.build == null && !creator.ownership.alwaysCopies()) {
      shape.runLazyGetters(found);
      if (settling.needsNoSetter(found)) {
        return found;
      }
    }
    return creator.ownership.copyOf(found);
  }

  /**
   * Returns what to settle in the place of a finished object, or null if that may be shared and
   * needs no settling.
   */
  @Nullable Object toSettle(Object made, Ownership.Making anew, @Nullable Object[] stored)
      throws IOException {
    if (creator.build == null && (isTried || !creator.ownership.mayShare)) {
      return isShared(made) ? null : made;
    } else if (shape.lazyGetters.isEmpty() && settling.isSettled(made)) {
      return null;
    }
    return creator.ownership.returnsAgain(anew, stored, made) ? copyIfOther(made, false) : made;
  }

  /** Takes the finished object, and returns a Kotlin {@code object} if that stands for it. */
  Object result(Decoding in, Object made) throws IOException {
    if (shared == null || creator.singleton == null || !Ownership.standsFor(shared, made)) {
      return made;
    }
    in.unwritable(
        List.of(),
        "the object " + shape.type.getName() + " with other constants than it has in this build",
        "by making it a data object, or if that change is meant, " + ListedFields.TO_REINTERPRET);
    return shared;
  }
}
