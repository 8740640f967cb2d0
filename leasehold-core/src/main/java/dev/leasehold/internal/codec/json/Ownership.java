package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Copies;
import dev.leasehold.internal.codec.Immutability;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
    Twin twin = twin(making, arguments);
    Object made = making.run(arguments);
    if (made == null || made == twin.object) {
      return new Made(made, made != null);
    }
    // The last object is the one that is used, since a creator may note each under its argument.
    Object again = mayShare ? rerun(making, arguments, twin) : null;
    if (again == made) {
      return new Made(made, true);
    }
    Object own = again == null ? made : again;
    if (twin.object != null) {
      separate(own, twin.object);
    }
    return new Made(own, false);
  }

  /** Whether a creator that has returned an object for some arguments returns it once more. */
  boolean returnsAgain(Making making, @Nullable Object[] arguments, Object made) {
    Twin twin = twin(making, arguments);
    return twin.object == made || rerun(making, arguments, twin) == made;
  }

  /**
   * One more object from the same stored state, unless none could be made.
   *
   * @param untouched the copies that it was made from, if there are any and they are as they were
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Twin(@Nullable Object object, @Nullable Object @Nullable [] untouched) {}

  @Nullable Object[] copiesOf(@Nullable Object[] arguments) throws IOException {
    return Copies.ofArguments(arguments, kept);
  }

  private Twin twin(Making making, @Nullable Object[] arguments) {
    try {
      @Nullable Object[] copies = copiesOf(arguments);
      Object twin = orNull(making, copies);
      boolean mayBeToldApart =
          IntStream.range(0, copies.length)
              .anyMatch(i -> copies[i] != arguments[i] && mayHoldConstant(arguments[i]));
      return new Twin(
          twin, mayBeToldApart && Copies.isUnchanged(arguments, copies) ? copies : null);
    } catch (IOException | RuntimeException cannotBeCopied) {
      return new Twin(null, null);
    }
  }

  /** Decoding makes all of the JDK's objects itself. */
  private boolean mayHoldConstant(@Nullable Object argument) {
    return Contents.find(
            argument, kept, part -> Structure.of(part.getClass()).kind == Structure.Kind.OBJECT)
        != null;
  }

  /**
   * A factory may choose its constant by an argument's identity, which no copy has. So one that has
   * changed neither the copies nor the originals gets the originals again.
   */
  private static @Nullable Object rerun(Making making, @Nullable Object[] arguments, Twin twin) {
    return twin.untouched != null && Copies.isUnchanged(arguments, twin.untouched)
        ? orNull(making, arguments)
        : null;
  }

  private static @Nullable Object orNull(Making making, @Nullable Object[] arguments) {
    try {
      return making.run(arguments);
    } catch (IOException | RuntimeException takesOnlyTheOriginalsOnce) {
      return null;
    }
  }

  /**
   * Whether a value reads as a Kotlin {@code object}, and not as a copy with what is stored.
   * Kotlin's {@code when} misses a copy of any but a {@code data object}. So it does if only the
   * build's constants differ. What a program can change is the value's own, and needs the copy.
   */
  static boolean standsFor(Object singleton, Object copy) {
    Field[] state =
        Stream.of(Comparison.ALL_FIELDS.apply(singleton.getClass()))
            .filter(field -> !isConstant(field, singleton))
            .toArray(Field[]::new);
    return !singleton.equals(copy)
        && Comparison.differenceOrOrder(
                singleton,
                copy,
                type -> type == singleton.getClass() ? state : Comparison.ALL_FIELDS.apply(type))
            == null;
  }

  private static boolean isConstant(Field field, Object holder) {
    Object held = Structure.read(field, holder);
    return Modifier.isFinal(field.getModifiers()) && (held == null || Immutability.holdsFor(held));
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
