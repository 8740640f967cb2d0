package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Copies;
import dev.leasehold.internal.codec.Immutability;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the decoding of one class from writing into what the application shares. A factory may
 * return a constant, and a constructor may put a static list where decoding adds the elements.
 *
 * <p>It tells by making the object twice: what is the very same both times was not made for this
 * value. The twin gets copies of the arguments, since a creator may change those.
 */
@SuppressWarnings("ReferenceEquality") // Identity is what it asks about.
final class Ownership {
  /** For a class whose objects are complete once its constructor has run. */
  static final Ownership PLAIN =
      new Ownership(false, new Filling(false, false, List.of(), List.of()), Comparison.ALL_FIELDS);

  interface Making {
    Object run(@Nullable Object[] arguments) throws IOException;
  }

  /** What a creator has returned. */
  record Made(Object object, boolean isShared) {}

  /** Whether the creator is anything but a constructor. */
  final boolean mayShare;

  /**
   * What decoding does to an object once it has been made.
   *
   * @param refersBack whether its holder gives it a {@code JsonBackReference}
   * @param filled the getters and fields whose contents are filled, and not replaced
   * @param merged those of them in which a map's values are filled too
   */
  record Filling(
      boolean hasSetters,
      boolean refersBack,
      List<AnnotatedMember> filled,
      List<AnnotatedMember> merged) {}

  private final Filling filling;
  private final Function<Class<?>, Field[]> kept;

  Ownership(boolean mayShare, Filling filling, Function<Class<?>, Field[]> kept) {
    this.mayShare = mayShare;
    this.filling = filling;
    this.kept = kept;
  }

  /** Whether an object that is yet to be filled must come from {@link #make}. */
  boolean isInDoubt() {
    return mayShare || !filling.filled.isEmpty();
  }

  /** Whether a shared object is copied even if it holds all that is stored. */
  boolean alwaysCopies() {
    return filling.refersBack;
  }

  /** Makes an object. Unless it is shared itself, all that will be filled in it is its own. */
  Made make(Making making, @Nullable Object[] arguments) throws IOException {
    Object twin = twin(making, arguments);
    Object made = making.run(arguments);
    if (twin != null && made != null && made != twin) {
      separate(made, twin);
    }
    return new Made(made, twin != null && made == twin);
  }

  /** Returns one more object from the same stored state, or null if none can be made. */
  @Nullable Object twin(Making making, @Nullable Object[] arguments) {
    try {
      return making.run(Copies.ofArguments(arguments, kept));
    } catch (IOException | RuntimeException takesOnlyTheOriginals) {
      return null;
    }
  }

  /** Sees to it that an object shares nothing that will be filled with another of its class. */
  void separate(Object own, Object twin) throws IOException {
    for (AnnotatedMember member : filling.filled) {
      List<Object> targets = new ArrayList<>(Contents.withAllBehind(targetIn(twin, member)));
      for (int i = 0; i < targets.size(); i++) {
        Object target = targets.get(i);
        if (canBeFilled(target)) {
          separate(own, twin, target, Collections.newSetFromMap(new IdentityHashMap<>()));
        }
        if (target instanceof Map<?, ?> merged && filling.merged.contains(member)) {
          merged.values().stream().filter(Objects::nonNull).forEach(targets::add);
        }
      }
    }
  }

  /** Returns an object that can be filled in the place of a shared one. */
  Object copyOf(Object shared) throws IOException {
    return copyOf(shared, null);
  }

  private Object copyOf(Object shared, @Nullable Object target) throws IOException {
    try {
      return Copies.of(shared, filling.hasSetters || !filling.filled.isEmpty(), target);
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
          field.set(own, copyOf(part, target));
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
