package dev.leasehold.internal.codec;

import dev.leasehold.CodecException;
import java.lang.ref.Cleaner;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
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
 * <p>An object that is built from numbers alone cannot be told from a new one, and is stored as
 * such. The fields are safe even then, since this build never replaces or deletes their value.
 */
public final class PartialReads {
  private static final Map<Object, Mark> MARKS = new ConcurrentHashMap<>();
  private static final Set<String> TABLES = ConcurrentHashMap.newKeySet();

  /** Its thread starts only in a process that has read a value in part. */
  private static final class Sweeper {
    static final Cleaner CLEANER = Cleaner.create();
  }

  /** One decoding. */
  private static final class Read {
    final UnknownFields unknown;
    final BooleanSupplier isWholeNow;
    volatile String key = "a stored value";

    Read(UnknownFields unknown, BooleanSupplier isWholeNow) {
      this.unknown = unknown;
      this.isWholeNow = isWholeNow;
    }
  }

  /** Stands for an object by its identity, and does not keep it alive. */
  private static final class Mark extends WeakReference<Object> {
    final int hash;
    final Read read;

    /** Where an incomplete object holds it, or null if it is such an object. */
    final @Nullable Field field;

    Mark(Object marked, Read read, @Nullable Field field) {
      super(marked);
      hash = System.identityHashCode(marked);
      this.read = read;
      this.field = field;
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return this == other;
    }
  }

  /** Finds an object's mark in the map. */
  private record Probe(Object wanted) {
    @Override
    public int hashCode() {
      return System.identityHashCode(wanted);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Mark mark && mark.refersTo(wanted);
    }
  }

  private PartialReads() {}

  /**
   * Notes that the program is about to be shown a value without some fields.
   *
   * @param twin another decoding of the same bytes. What both hold is a constant, and says nothing
   *     about where a later object has come from
   * @param isWholeNow whether the bytes have turned out to hold only fields that are unset
   */
  public static void add(
      Object value,
      Object twin,
      UnknownFields unknown,
      Function<Class<?>, Field[]> kept,
      BooleanSupplier isWholeNow) {
    if (unknown.types().isEmpty()) {
      return;
    }
    Read read = new Read(unknown, isWholeNow);
    IdentityHashMap<Object, @Nullable Field> constants = telltales(twin, unknown, kept);
    telltales(value, unknown, kept)
        .forEach(
            (part, field) -> {
              if (!constants.containsKey(part)) {
                Mark mark = new Mark(part, read, field);
                MARKS.put(mark, mark);
                Sweeper.CLEANER.register(part, () -> MARKS.remove(mark));
              }
            });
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

  private static List<Object> objectsIn(Object value, Function<Class<?>, Field[]> kept) {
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

  /** Notes the key from which a value has just been read, if it is incomplete. */
  public static void name(@Nullable Object value, String table, String key) {
    Mark mark = MARKS.isEmpty() ? null : markOf(value);
    if (mark != null) {
      mark.read.key = table + "/" + key;
      TABLES.add(table);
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
    Mark mark = markOf(part);
    if (mark != null
        && (mark.field == null || mark.field.equals(field))
        && !mark.read.isWholeNow.getAsBoolean()) {
      throw mark.read.unknown.refusalOfCopy(mark.read.key);
    }
    return mark != null;
  }

  private static @Nullable Mark markOf(@Nullable Object part) {
    return part == null ? null : MARKS.get(new Probe(part));
  }
}
