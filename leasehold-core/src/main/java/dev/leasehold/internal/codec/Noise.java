package dev.leasehold.internal.codec;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The smallest parts in which decodings of one stored value differ, such as a time of loading. They
 * say nothing about what is stored. All that is beside them may.
 */
@SuppressWarnings("ReferenceEquality") // It follows objects by their identity.
public final class Noise {
  /** The step to any element of a container that does not keep them in fixed places. */
  private static final Object ANY = new Object();

  private static final int PAIRING_DEPTH = 3;
  private static final int MOST_ELEMENTS_LOOKED_AT = 32;

  /** A place that has noise. One below a set stands for that place in all of its elements. */
  private static final class Place {
    /** The noisy places inside it, by their fields, keys or indexes. */
    final Map<Object, Place> inside = new HashMap<>();

    /** The scalars that all decodings have here equally often. */
    final Set<@Nullable Object> steady = new HashSet<>();

    boolean inAnyOrder;

    /** Whether even the number of objects here differs. */
    boolean variesInNumber;
  }

  private final Function<Class<?>, Field[]> fields;
  private final boolean inOrder;
  private final Object first;
  private final IdentityHashMap<Object, Place> places = new IdentityHashMap<>();
  private final IdentityHashMap<Object, Object> paired = new IdentityHashMap<>();
  private final @Nullable Place top;

  /**
   * Takes one decoding, and others to hold it to.
   *
   * @param inOrder whether the order of linked sets and maps counts
   */
  public Noise(Object first, List<?> others, Function<Class<?>, Field[]> fields, boolean inOrder) {
    this.first = first;
    this.fields = fields;
    this.inOrder = inOrder;
    top =
        find(
            Collections.singletonList(first),
            others.stream().map(Collections::<@Nullable Object>singletonList).toList());
  }

  public boolean isEmpty() {
    return top == null;
  }

  /** Returns where another value differs from the first in more than noise, or null. */
  public @Nullable String differenceOf(Object other) {
    return compare(other, first, top);
  }

  /** Takes what the first decoding has in one place, and what each of the others has there. */
  private @Nullable Place find(List<@Nullable Object> ones, List<List<@Nullable Object>> others) {
    if (!ones.isEmpty() && ones.stream().allMatch(places::containsKey)) {
      return places.get(ones.get(0));
    } else if (others.stream().allMatch(each -> areSame(ones, each))) {
      return null;
    }
    Place place = new Place();
    place.variesInNumber = others.stream().anyMatch(each -> each.size() != ones.size());
    ones.stream().filter(one -> !isLeaf(one)).forEach(one -> places.putIfAbsent(one, place));
    var steady = scalarsIn(ones);
    others.forEach(each -> steady.entrySet().retainAll(scalarsIn(each).entrySet()));
    place.steady.addAll(steady.keySet());
    Set<Object> steps = partsOf(ones, false).keySet();
    var pooled = at(ANY, partsOf(ones, true));
    place.inAnyOrder =
        others.stream().anyMatch(each -> !steps.equals(partsOf(each, false).keySet()))
            || others.stream().allMatch(each -> areSame(pooled, at(ANY, partsOf(each, true))));
    var otherParts = others.stream().map(each -> partsOf(each, place.inAnyOrder)).toList();
    partsOf(ones, place.inAnyOrder)
        .forEach(
            (step, own) -> {
              Place inner = find(own, otherParts.stream().map(each -> at(step, each)).toList());
              if (inner != null) {
                place.inside.put(step, inner);
              }
            });
    return place;
  }

  private boolean areSame(List<@Nullable Object> ones, List<@Nullable Object> others) {
    return pairUp(others, ones, null);
  }

  private @Nullable String compare(
      @Nullable Object other, @Nullable Object own, @Nullable Place place) {
    if (place == null || (isScalar(own) && place.steady.contains(own))) {
      return exactly(own, other);
    } else if (own == null || isLeaf(own)) {
      return null;
    } else if (other == null || other.getClass() != own.getClass()) {
      return " is of another class";
    } else if (paired.put(own, other) == other) {
      return null;
    }
    String difference = compareParts(other, own, place);
    if (difference != null) {
      paired.remove(own);
    }
    return difference;
  }

  private @Nullable String compareParts(Object other, Object own, Place place) {
    var parts = partsOf(Collections.singletonList(own), place.inAnyOrder);
    var otherParts = partsOf(Collections.singletonList(other), place.inAnyOrder);
    otherParts.keySet().forEach(step -> parts.putIfAbsent(step, new ArrayList<>(0)));
    for (Object step : parts.keySet()) {
      Place inner = place.inside.get(step);
      boolean same =
          (inner != null && inner.variesInNumber)
              ? scalarsIn(at(step, parts)).keySet().stream()
                  .filter(inner.steady::contains)
                  .allMatch(scalarsIn(at(step, otherParts))::containsKey)
              : pairUp(at(step, otherParts), at(step, parts), inner);
      if (!same) {
        return step instanceof Field field ? "." + field.getName() + " differs" : " differs";
      }
    }
    return null;
  }

  /** Noise must not take the partner of a steady scalar beside it. */
  private boolean areAlike(@Nullable Object other, @Nullable Object own, @Nullable Place place) {
    boolean isSteady = place != null && isScalar(other) && place.steady.contains(other);
    return compare(other, own, isSteady ? null : place) == null;
  }

  private @Nullable String exactly(@Nullable Object one, @Nullable Object other) {
    if (one == null || other == null) {
      return one == other ? null : " is null in one of them";
    }
    return inOrder
        ? Comparison.differenceOrOrder(one, other, fields)
        : Comparison.differenceInAnyOrder(one, other, fields);
  }

  /** Returns what some objects hold, by the step that leads to it. */
  private Map<Object, List<@Nullable Object>> partsOf(
      List<@Nullable Object> all, boolean inAnyOrder) {
    Map<Object, List<@Nullable Object>> parts = new LinkedHashMap<>();
    for (Object each : all) {
      if (each == null || isLeaf(each)) {
        continue;
      }
      for (Field field : fields.apply(each.getClass())) {
        parts.computeIfAbsent(field, f -> new ArrayList<>()).add(Structure.read(field, each));
      }
      if (Structure.of(each.getClass()).kind != Structure.Kind.OBJECT) {
        boolean byIndex =
            !(each instanceof Set || each instanceof Map) || (inOrder && Contents.keepsOrder(each));
        int index = 0;
        for (Object part : Structure.parts(each)) {
          Object step = inAnyOrder ? ANY : byIndex ? (Object) index++ : keyOf(each, part);
          parts.computeIfAbsent(step, unused -> new ArrayList<>()).add(part);
        }
      }
    }
    return parts;
  }

  private static Object keyOf(Object container, @Nullable Object part) {
    return container instanceof Map
            && part instanceof Map.Entry<?, ?> entry
            && isScalar(entry.getKey())
        ? Collections.singletonList(entry.getKey())
        : ANY;
  }

  private static List<@Nullable Object> at(Object step, Map<Object, List<@Nullable Object>> parts) {
    return parts.getOrDefault(step, new ArrayList<>(0));
  }

  /** Whether each has a partner of its own that differs from it only in a place's noise. */
  private boolean pairUp(
      List<@Nullable Object> others, List<@Nullable Object> owns, @Nullable Place place) {
    if (others.size() != owns.size()) {
      return false;
    } else if (owns.size() == 1) {
      return areAlike(others.get(0), owns.get(0), place);
    }
    Map<Long, List<@Nullable Object>> unpaired = new HashMap<>();
    for (int i = owns.size() - 1; i >= 0; i--) {
      Object own = owns.get(i);
      unpaired
          .computeIfAbsent(look(own, place, PAIRING_DEPTH), unused -> new ArrayList<>(1))
          .add(own);
    }
    for (Object other : others) {
      List<@Nullable Object> left = unpaired.get(look(other, place, PAIRING_DEPTH));
      int at = left == null ? -1 : left.size() - 1;
      while (left != null && at >= 0 && !areAlike(other, left.get(at), place)) {
        at--;
      }
      if (left == null || at < 0) {
        return false;
      }
      left.remove(at);
    }
    return true;
  }

  /**
   * Returns a digest that leaves a place's noise out. So it does a large collection, which may be
   * the one that each of its own elements refers back to.
   */
  private long look(@Nullable Object value, @Nullable Place place, int levels) {
    if (isScalar(value)) {
      return (place == null || place.steady.contains(value)) ? Objects.hashCode(value) : 0;
    } else if (levels == 0 || Snapshots.sizeOf(value) > MOST_ELEMENTS_LOOKED_AT) {
      return 0;
    } else if (isLeaf(value)) {
      return place == null ? Digest.ofLevels(value, 0, fields) : 0;
    }
    long sum = 0;
    boolean inAnyOrder = place == null || place.inAnyOrder;
    for (var parts : partsOf(Collections.singletonList(value), inAnyOrder).entrySet()) {
      Place inner = place == null ? null : place.inside.get(parts.getKey());
      if (inner == null || !inner.variesInNumber) {
        for (Object part : parts.getValue()) {
          sum += Digest.mix(parts.getKey().hashCode(), look(part, inner, levels - 1));
        }
      }
    }
    return sum;
  }

  /** Returns how often each occurs. */
  private static Map<@Nullable Object, Integer> scalarsIn(Collection<@Nullable Object> all) {
    Map<@Nullable Object, Integer> scalars = new HashMap<>();
    all.stream().filter(Noise::isScalar).forEach(each -> scalars.merge(each, 1, Integer::sum));
    return scalars;
  }

  private static boolean isScalar(@Nullable Object value) {
    return value == null || Structure.of(value.getClass()).kind == Structure.Kind.SCALAR;
  }

  private static boolean isLeaf(@Nullable Object value) {
    return value == null
        || isScalar(value)
        || Structure.of(value.getClass()).kind == Structure.Kind.OPAQUE;
  }
}
