package dev.leasehold.internal.codec;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.store.Key;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The objects that this process has shown its program without all of their fields. No write may
 * store one, through any member or table. Nor may it store a copy of one: an object of that class
 * which has, in the same field, the very text, list or object that the original has.
 *
 * <p>A copy that is built from numbers alone cannot be told from a new object. {@link
 * UntraceableTypes} covers nested objects that hold nothing else.
 */
public final class PartialReads {
  private static final WeakIdentityMap<Mark> MARKS = new WeakIdentityMap<>();
  private static final Set<String> TABLES = ConcurrentHashMap.newKeySet();

  /** {@code field} is where an incomplete object holds it, or null if it is such an object. */
  private record Mark(Origin origin, @Nullable Field field) {}

  private PartialReads() {}

  /**
   * Notes that the program is about to be shown a value without some fields.
   *
   * @param twin another decoding of the same bytes. What both hold is a constant, and says nothing
   *     about where a later object has come from
   * @param isWholeNow whether the bytes have turned out to hold only fields that are unset
   */
  public static void add(
      Codec<?> codec,
      Object value,
      Object twin,
      UnknownFields unknown,
      Function<Class<?>, Field[]> kept,
      BooleanSupplier isWholeNow) {
    if (unknown.types().isEmpty()) {
      return;
    }
    Origin origin = new Origin(unknown, isWholeNow);
    IdentityHashMap<Object, @Nullable Field> marked = telltales(value, unknown, kept);
    telltales(twin, unknown, kept).keySet().forEach(marked::remove);
    marked.forEach((part, field) -> MARKS.put(part, new Mark(origin, field)));
    if (!unknown.ofAnotherBuild()) {
      return;
    }
    if (marked.containsKey(value)
        && unknown.types().contains(value.getClass())
        && Structure.of(value.getClass()).kind == Structure.Kind.OBJECT
        && !isTraceable(value, kept, marked)) {
      UntraceableTypes.add(value.getClass(), origin, false);
    }
    marked.remove(value);
    marked.forEach(
        (part, field) -> {
          if (field == null && !isTraceable(part, kept, marked)) {
            UntraceableTypes.add(part.getClass(), origin, true);
          }
        });
    if (codec instanceof Schema<?> schema) {
      unknown.types().stream()
          .filter(type -> !(type instanceof Class))
          .forEach(type -> UntraceableTypes.add(type, origin, schema.isHiddenInside(type)));
    }
  }

  /** A boxed number does not count, since code that passes it on may box it anew. */
  private static boolean isTraceable(
      Object object,
      Function<Class<?>, Field[]> kept,
      IdentityHashMap<Object, @Nullable Field> marked) {
    return Arrays.stream(kept.apply(object.getClass()))
        .map(field -> heldIn(field, object))
        .anyMatch(held -> marked.containsKey(held) && !(held instanceof Number));
  }

  /** Returns the objects that may be incomplete, and what each of their fields holds. */
  private static IdentityHashMap<Object, @Nullable Field> telltales(
      Object value, UnknownFields unknown, Function<Class<?>, Field[]> kept) {
    List<Object> incomplete = objectsIn(value, kept);
    incomplete.removeIf(part -> !unknown.types().contains(part.getClass()));
    if (incomplete.isEmpty()) {
      incomplete.add(value);
    }
    IdentityHashMap<Object, @Nullable Field> found = new IdentityHashMap<>();
    for (Object object : incomplete) {
      for (Field field : kept.apply(object.getClass())) {
        Object held = heldIn(field, object);
        if (held != null) {
          found.put(held, field);
        }
      }
    }
    incomplete.forEach(object -> found.put(object, null));
    found.put(value, null);
    return found;
  }

  static List<Object> objectsIn(Object value, Function<Class<?>, Field[]> kept) {
    List<Object> objects = new ArrayList<>(List.of(value));
    Contents.find(
        value,
        kept,
        part -> {
          if (Structure.of(part.getClass()).kind == Structure.Kind.OBJECT) {
            objects.add(part);
          }
          return false;
        });
    return objects;
  }

  private static @Nullable Object heldIn(Field field, Object object) {
    return field.getType().isPrimitive() ? null : Structure.read(field, object);
  }

  /** Notes the key from which a value has just been read. */
  public static void name(@Nullable Object value, String table, String key) {
    Mark mark = MARKS.get(value);
    if (mark != null) {
      mark.origin.key = new Key(table, key);
      TABLES.add(table);
    } else if (value != null) {
      UntraceableTypes.shownWhole(value);
    }
  }

  /** Whether this process has shown an incomplete value of a table. */
  public static boolean anyIn(String table) {
    return TABLES.contains(table);
  }

  /**
   * Throws {@link CodecException} if a value holds an incomplete object or a copy of one. Otherwise
   * it returns whether the value has a part of one in another field. Such a value must not be
   * shared with readers, or their own writes would later look like copies.
   */
  public static boolean check(Object value, Function<Class<?>, Field[]> kept) {
    if (MARKS.isEmpty()) {
      return false;
    }
    boolean borrows = false;
    for (Object object : objectsIn(value, kept)) {
      borrows |= checkPart(object, null);
      for (Field field : kept.apply(object.getClass())) {
        borrows |= checkPart(heldIn(field, object), field);
      }
    }
    return borrows;
  }

  private static boolean checkPart(@Nullable Object part, @Nullable Field field) {
    Mark mark = MARKS.get(part);
    if (mark != null
        && (mark.field == null || mark.field.equals(field))
        && !mark.origin.isWholeNow.getAsBoolean()) {
      throw mark.origin.refusal("The value has an object, or a copy of one, that was read from ");
    }
    return mark != null;
  }
}
