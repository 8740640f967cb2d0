package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Copies;
import dev.leasehold.internal.codec.Immutability;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the decoding of one class from writing into what the application shares. A factory may
 * return a constant, and a constructor may put a static list where decoding adds the elements.
 *
 * <p>It tells by making the object twice: what is the very same both times was not made for this
 * value.
 */
@SuppressWarnings("ReferenceEquality") // Identity is what it asks about.
final class Ownership {
  /** For a class whose objects are complete once its constructor has run. */
  static final Ownership PLAIN = new Ownership(false, false, List.of());

  interface Making {
    Object run() throws IOException;
  }

  /** What a creator has returned. */
  record Made(Object object, boolean isShared) {}

  /** Whether the creator is anything but a constructor. */
  final boolean mayShare;

  /** Whether filling an object may change its parts, and not just assign its fields. */
  private final boolean changesParts;

  /** The getters and fields whose contents are filled, and not replaced. */
  private final List<AnnotatedMember> filled;

  Ownership(boolean mayShare, boolean hasSetters, List<AnnotatedMember> filled) {
    this.mayShare = mayShare;
    this.filled = filled;
    changesParts = hasSetters || !filled.isEmpty();
  }

  /** Whether an object that is yet to be filled must come from {@link #make}. */
  boolean isInDoubt() {
    return mayShare || !filled.isEmpty();
  }

  /** Makes an object. Unless it is shared itself, all that will be filled in it is its own. */
  Made make(Making making, @Nullable Object[] arguments) throws IOException {
    Object twin = making.run();
    Made made = again(twin, making);
    if (made.object != twin) {
      separate(made.object, twin, arguments);
    }
    return made;
  }

  /** Sees to it that an object shares nothing that will be filled with another of its class. */
  void separate(Object own, Object twin, @Nullable Object[] arguments) throws IOException {
    for (AnnotatedMember member : filled) {
      for (Object target : Contents.withAllBehind(targetIn(twin, member))) {
        if (canBeFilled(target) && !reaches(arguments, target)) {
          separate(own, twin, target, Collections.newSetFromMap(new IdentityHashMap<>()));
        }
      }
    }
  }

  /** Returns the later of the two, since that is the one to which its parts may refer back. */
  static Made again(Object first, Making making) {
    try {
      Object second = making.run();
      return new Made(second, second != null && second == first);
    } catch (IOException takesItsArgumentsOnce) {
      return new Made(first, false);
    }
  }

  /** Returns an object that can be filled in the place of a shared one. */
  Object copyOf(Object shared) throws IOException {
    try {
      return Copies.of(shared, changesParts);
    } catch (IOException e) {
      throw refusal(shared, e);
    }
  }

  private static @Nullable Object targetIn(Object twin, AnnotatedMember member) {
    try {
      return member.getValue(twin);
    } catch (IllegalArgumentException needsStoredFields) {
      return null;
    }
  }

  /** Jackson merges into final fields too. */
  private static boolean canBeFilled(Object target) {
    return !Immutability.holdsFor(target)
        || (Structure.of(target.getClass()).kind == Structure.Kind.OBJECT
            && !target.getClass().isRecord());
  }

  /** Gives an object a copy of each part that its twin has too, and that leads to the target. */
  private void separate(Object own, Object twin, Object target, Set<Object> met)
      throws IOException {
    if (own.getClass() != twin.getClass() || !met.add(own)) {
      return;
    }
    for (Field field : Structure.of(own.getClass()).readable()) {
      Object part = Structure.read(field, own);
      Object other = Structure.read(field, twin);
      if (part == null || other == null) {
        continue;
      }
      if (part != other && Structure.of(part.getClass()).kind == Structure.Kind.OBJECT) {
        separate(part, other, target, met);
      } else if (Contents.withAllBehind(part).stream().anyMatch(each -> reaches(each, target))) {
        try {
          field.set(own, copyOf(part));
        } catch (IllegalAccessException e) {
          throw refusal(part, e);
        }
      }
    }
  }

  private static boolean reaches(Object from, Object target) {
    return Contents.find(
            from,
            type -> Structure.of(type).readable().toArray(new Field[0]),
            part -> part == target)
        != null;
  }

  private static IOException refusal(Object shared, Exception cause) {
    return new IOException(
        "what is stored would be written into a "
            + shared.getClass().getName()
            + " that other values share, and that cannot be copied. Have the creator or the"
            + " field's initialiser make a new one",
        cause);
  }
}
