package dev.leasehold.internal.codec;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The types of which the program has been shown an incomplete object that has no part by which
 * {@link PartialReads} could know a copy. It might store such a copy, and then have a newer build
 * remove the original. So it may store only those objects of the type that it has read whole.
 *
 * <p>Procedures are free to make them, since they never see an incomplete one.
 */
public final class UntraceableTypes {
  /** It is replaced for each change, and keeps no class loader alive. */
  private static volatile Map<Object, Cause> origins = Map.of();

  /** Counts the types that have been added, so that a value is searched once for each. */
  private static volatile int added;

  private static final WeakIdentityMap<Integer> WHOLE = new WeakIdentityMap<>();

  /** {@code nested} is false if only whole values of the type were incomplete. */
  private record Cause(Origin origin, boolean nested) {}

  private UntraceableTypes() {}

  static synchronized void add(Object type, Origin origin, boolean nested) {
    Cause known = origins.get(type);
    if ((known == null || (nested && !known.nested)) && !origin.isWholeNow.getAsBoolean()) {
      Map<Object, Cause> more = new WeakHashMap<>(origins);
      more.put(type, new Cause(origin, nested));
      origins = Collections.synchronizedMap(more);
      added = added + 1;
    }
  }

  /** Hears that an operator has removed a field from a table's values. */
  public static void retiredIn(String table) {
    lift(origin -> origin.isIn(table));
  }

  /** Hears that an entry has arrived, which may show that a field was only unset. */
  public static void reconsider() {
    lift(origin -> origin.isWholeNow.getAsBoolean());
  }

  private static synchronized void lift(Predicate<Origin> harmless) {
    Map<Object, Cause> left = new WeakHashMap<>(origins);
    left.values().removeIf(cause -> harmless.test(cause.origin));
    origins = left.isEmpty() ? Map.of() : Collections.synchronizedMap(left);
  }

  /** Notes that the program is being shown a value with all of its fields. */
  static void shownWhole(Object value) {
    Integer now = added;
    if (!origins.isEmpty() && !now.equals(WHOLE.get(value))) {
      List<Object> objects = objectsIn(value);
      objects.forEach(object -> WHOLE.put(object, now));
      if (Structure.of(value.getClass()).kind == Structure.Kind.OBJECT) {
        WHOLE.put(value, now);
      }
    }
  }

  /**
   * Throws {@link CodecException} if the program may have made an object of such a type in a value.
   *
   * @param given the whole value whose place it takes, which excuses a type that was not nested
   */
  public static void requireNoneMade(
      Codec<?> codec, @Nullable Object value, @Nullable Object given) {
    Map<Object, Cause> known = origins;
    if (value == null || known.isEmpty()) {
      return;
    }
    Set<Object> old = Collections.newSetFromMap(new IdentityHashMap<>());
    old.addAll(given == null ? List.of() : objectsIn(given));
    for (Object object : objectsIn(value)) {
      if (!old.contains(object) && WHOLE.get(object) == null) {
        refuse(known.get(object.getClass()), given != null);
      }
    }
    if (codec instanceof Schema<?> schema) {
      // A type that is no class, as that of a message, cannot be found in a value.
      schema.types().stream()
          .filter(type -> !(type instanceof Class))
          .forEach(type -> refuse(known.get(type), given != null));
    }
  }

  private static void refuse(@Nullable Cause cause, boolean isSuccessor) {
    if (cause != null && (cause.nested || !isSuccessor)) {
      throw cause.origin.refusal(
          "The value has an object that cannot be told from a copy of one in ");
    }
  }

  private static List<Object> objectsIn(Object value) {
    List<Object> objects = PartialReads.objectsIn(value, Comparison.ALL_FIELDS);
    objects.removeIf(object -> !origins.containsKey(object.getClass()));
    return objects;
  }
}
