package dev.leasehold.internal.codec;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Searches the objects and collections that a value holds. */
public final class Contents {
  private static final int FEW_PARTS = 4;

  private Contents() {}

  /** Whether a value holds a set or a map of several elements in the order of their insertion. */
  public static boolean holdOrder(@Nullable Object value, Function<Class<?>, Field[]> kept) {
    return find(value, kept, part -> hasSeveral(part) && keepsOrder(part)) != null;
  }

  /** Whether it holds one whose elements have no order of their own. */
  public static boolean holdUnordered(@Nullable Object value, Function<Class<?>, Field[]> kept) {
    return find(value, kept, part -> hasSeveral(part) && isUnordered(part)) != null;
  }

  /** Whether an object never changes, and holds only numbers, texts and other such objects. */
  public static boolean arePlain(Object value) {
    return PlainFields.isPlain(value);
  }

  private static boolean hasSeveral(Object part) {
    return (part instanceof Set || part instanceof Map) && Snapshots.sizeOf(part) > 1;
  }

  /** Whether a collection or a map keeps its elements in the order of their insertion. */
  public static boolean keepsOrder(Object container) {
    return CollectionRules.of(container, Structure.of(container.getClass())).keepsOrder();
  }

  /** Whether a collection or a map has no order of its own, so that each JVM may choose one. */
  public static boolean isUnordered(Object container) {
    return CollectionRules.of(container, Structure.of(container.getClass())).isUnordered();
  }

  /** Returns an object, if there is one, and the collections that it is known to be a view of. */
  public static List<Object> withAllBehind(@Nullable Object value) {
    return value == null ? List.of() : Views.chainFrom(value);
  }

  /** Whether a value is a scalar, or has it anywhere inside. */
  public static boolean holds(@Nullable Object value, Object scalar) {
    Predicate<Object> hasIt =
        part ->
            Structure.of(part.getClass()).kind == Structure.Kind.OBJECT
                ? Structure.of(part.getClass()).state().stream()
                    .anyMatch(field -> scalar.equals(Structure.read(field, part)))
                : Structure.parts(part).stream().anyMatch(scalar::equals);
    return scalar.equals(value) || find(value, Comparison.ALL_FIELDS, hasIt) != null;
  }

  /**
   * Whether a walk along every path of a value meets at most so many fields, elements and
   * characters. It takes no more steps itself. An object that cannot be measured does not fit.
   */
  public static boolean fitsIn(Object value, Function<Class<?>, Field[]> kept, long most) {
    List<@Nullable Object> left = new ArrayList<>(List.of(value));
    long room = most;
    while (room >= 0 && !left.isEmpty()) {
      Object next = left.remove(left.size() - 1);
      if (next == null) {
        continue;
      }
      Structure.Kind kind = Structure.of(next.getClass()).kind;
      if (kind == Structure.Kind.OBJECT) {
        for (Field field : kept.apply(next.getClass())) {
          left.add(Structure.read(field, next));
          room--;
        }
      } else if (kind == Structure.Kind.SCALAR) {
        room -= next instanceof String text ? text.length() : 0;
      } else if (kind == Structure.Kind.OPAQUE && !next.getClass().isArray()) {
        if (!(next instanceof Date || next instanceof Locale || next instanceof URI)) {
          return false;
        }
      } else {
        room -=
            next.getClass().isArray() ? Array.getLength(next) : Math.max(1, Snapshots.sizeOf(next));
        if (room >= 0 && kind != Structure.Kind.OPAQUE) {
          left.addAll(Structure.parts(next));
        }
      }
    }
    return room >= 0;
  }

  /** Returns the value or a part of it that is wanted, or null if none is. */
  public static @Nullable Object find(
      @Nullable Object value, Function<Class<?>, Field[]> kept, Predicate<Object> wanted) {
    Set<Object> met = Collections.newSetFromMap(new IdentityHashMap<>(FEW_PARTS));
    List<@Nullable Object> left = new ArrayList<>(FEW_PARTS);
    left.add(value);
    while (!left.isEmpty()) {
      Object next = left.remove(left.size() - 1);
      if (next == null) {
        continue;
      }
      Structure structure = Structure.of(next.getClass());
      Structure.Kind kind = structure.kind;
      if (kind == Structure.Kind.SCALAR
          || kind == Structure.Kind.OPAQUE
          || structure.equalsIsComplete
          || !met.add(next)) {
        continue;
      }
      if (wanted.test(next)) {
        return next;
      }
      if (kind == Structure.Kind.OBJECT) {
        for (Field field : kept.apply(next.getClass())) {
          if (!field.getType().isPrimitive()) {
            left.add(Structure.read(field, next));
          }
        }
      } else {
        left.addAll(Structure.parts(next));
      }
    }
    return null;
  }
}
