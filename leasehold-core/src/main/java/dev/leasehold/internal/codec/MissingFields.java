package dev.leasehold.internal.codec;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The fields that a decoding found nothing stored for. One whose default differs at each decoding,
 * such as the time or a random id, says nothing about the stored value, so a compare-and-set must
 * pass over it. The decoder reports them here, since an application's codec may wrap it.
 */
public final class MissingFields {
  /** One field of one object. */
  public record Place(Object holder, Field field) {}

  private static final long CLOCK_TICK_NANOS = 1_100_000;
  private static final int MAX_DEPTH = 16;
  private static final ThreadLocal<List<Place>> FOUND = new ThreadLocal<>();

  /** What the decoding returned. */
  public final @Nullable Object value;

  private final List<Place> places = new ArrayList<>(0);

  /** Runs a decoding. */
  public MissingFields(Supplier<@Nullable Object> decoding) {
    List<Place> outer = FOUND.get();
    FOUND.set(places);
    try {
      value = decoding.get();
    } finally {
      FOUND.set(outer);
    }
  }

  public static void report(List<Place> missing) {
    List<Place> found = FOUND.get();
    if (found != null) {
      found.addAll(missing);
    }
  }

  /** Waits until a default of the time in milliseconds would be another. */
  public static void awaitClockTick() {
    long untilNanos = System.nanoTime() + CLOCK_TICK_NANOS;
    for (long left = CLOCK_TICK_NANOS; left > 0; left = untilNanos - System.nanoTime()) {
      LockSupport.parkNanos(left);
    }
  }

  public boolean isEmpty() {
    return places.isEmpty();
  }

  /** Returns a test for all of them. */
  public BiPredicate<Object, Field> all() {
    return among(places);
  }

  /** Returns those in which another decoding of the same bytes has something else. */
  public List<Place> differingFrom(MissingFields other) {
    List<Place> differing = new ArrayList<>();
    for (int i = 0; i < places.size() && places.size() == other.places.size(); i++) {
      addIfDiffering(places.get(i), other.places.get(i).holder, 0, differing);
    }
    return differing;
  }

  /** Of a default that is an object, only the parts that differ are added. */
  private static void addIfDiffering(Place place, Object twin, int depth, List<Place> differing) {
    Object one = Structure.read(place.field, place.holder);
    Object other = Structure.read(place.field, twin);
    if (one == null
        ? other == null
        : other != null
            && Comparison.differenceInAnyOrder(one, other, Comparison.ALL_FIELDS) == null) {
      return;
    }
    int before = differing.size();
    if (one != null && other != null && one.getClass() == other.getClass() && depth < MAX_DEPTH) {
      for (Field field : Structure.of(one.getClass()).compared) {
        if (Structure.of(one.getClass()).kind == Structure.Kind.OBJECT) {
          addIfDiffering(new Place(one, field), other, depth + 1, differing);
        }
      }
    }
    if (differing.size() == before) {
      differing.add(place);
    }
  }

  /** Returns a test for some places. */
  public static BiPredicate<Object, Field> among(List<Place> places) {
    IdentityHashMap<Object, List<Field>> fields = new IdentityHashMap<>();
    places.forEach(
        each -> fields.computeIfAbsent(each.holder, h -> new ArrayList<>()).add(each.field));
    return (holder, field) -> fields.getOrDefault(holder, List.of()).contains(field);
  }
}
