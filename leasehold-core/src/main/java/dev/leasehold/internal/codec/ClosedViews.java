package dev.leasehold.internal.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The views of one value that do not say what they show, such as a {@code subList}. Each has a run
 * of the very elements, keys or values of what it shows, forwards or backwards. So a collection of
 * its family that has such a run may be behind it.
 */
@SuppressWarnings("ReferenceEquality") // Views share the very objects.
final class ClosedViews {
  private static final long BASE = 0x9E3779B97F4A7C15L;

  /**
   * A view's elements in one direction.
   *
   * @param scalars how many come before its first object
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Run(ClosedView view, long[] prefixes, int scalars) {
    int size() {
      return prefixes.length - 1;
    }

    boolean hasObject() {
      return scalars < size();
    }
  }

  private final List<Run> runs = new ArrayList<>();

  /** By their lengths, and then by a hash of the elements' numbers. */
  private final Map<Integer, Map<Long, List<Run>>> byLength = new HashMap<>();

  private final IdentityHashMap<@Nullable Object, Long> numbers = new IdentityHashMap<>();
  private final DeclaredElements declared;

  ClosedViews(DeclaredElements declared) {
    this.declared = declared;
  }

  void add(ClosedView view) {
    List<Object> elements = runsOf(view.closed).get(0);

    boolean backwards = view.closed.getClass().getName().contains("Reverse");
    if (!backwards) {
      add(view, elements);
    }
    // The keys and values of a descending map have the classes of an ascending one's.
    if (backwards || (elements.size() > 1 && !(view.closed instanceof List))) {
      Collections.reverse(elements);
      add(view, elements);
    }
  }

  private void add(ClosedView view, List<Object> elements) {
    long scalars =
        elements.stream()
            .takeWhile(e -> e == null || Structure.of(e.getClass()).kind != Structure.Kind.OBJECT)
            .count();
    Run run = new Run(view, prefixHashes(elements), (int) scalars);
    runs.add(run);
    byLength
        .computeIfAbsent(run.size(), unused -> new HashMap<>())
        .computeIfAbsent(run.prefixes[run.size()], unused -> new ArrayList<>(1))
        .add(run);
  }

  /** Returns a view that may show one of these objects, or what another view shows, or null. */
  @Nullable Object findShowingOneOf(Set<Object> others) {
    Run found = findOverlapping();
    for (Iterator<Object> all = others.iterator();
        found == null && !runs.isEmpty() && all.hasNext(); ) {
      Object other = all.next();
      if (other instanceof Object[] || (Views.isCollection(other) && !Views.isClosed(other))) {
        for (List<Object> elements : runsOf(other)) {
          if (found == null) {
            found = findInside(prefixHashes(elements), run -> mayShow(run, other, elements));
          }
        }
      }
    }
    return found == null ? null : found.view.held;
  }

  private boolean mayShow(Run run, Object other, List<Object> elements) {
    return run.view.mayShow(other)
        && (run.size() > 0
            || ((elements.isEmpty()
                    || run.view.closed instanceof List
                    || run.view.mayBeRangeOf(other))
                && declared.mayBeAlike(run.view.held, other)));
  }

  /**
   * Two views may show a collection that is not in the value. One then has the other inside it, or
   * ends as the other begins. Scalars repeat by themselves, so that stretch must have an object.
   */
  private @Nullable Run findOverlapping() {
    List<Run> withObjects = runs.stream().filter(Run::hasObject).toList();
    Map<Long, List<Run>> byBeginning = new HashMap<>();
    for (Run run : withObjects) {
      for (int length = run.scalars + 1; length <= run.size(); length++) {
        byBeginning.computeIfAbsent(run.prefixes[length], unused -> new ArrayList<>(1)).add(run);
      }
    }
    for (Run run : withObjects) {
      Predicate<Run> another = other -> other.hasObject() && other.view.held != run.view.held;
      long shift = 1;
      for (int from = run.size() - 1; from >= 0; from--) {
        shift *= BASE;
        long ending = run.prefixes[run.size()] - run.prefixes[from] * shift;
        if (byBeginning.getOrDefault(ending, List.of()).stream().anyMatch(another)) {
          return run;
        }
      }
      if (findInside(run.prefixes, another) != null) {
        return run;
      }
    }
    return null;
  }

  private @Nullable Run findInside(long[] prefixes, Predicate<Run> wanted) {
    int size = prefixes.length - 1;
    long shift = 1;
    for (int length = 0; length <= size; length++, shift *= BASE) {
      Map<Long, List<Run>> byHash = byLength.getOrDefault(length, Map.of());
      int last = length == 0 ? 0 : size - length;
      for (int from = 0; !byHash.isEmpty() && from <= last; from++) {
        long hash = prefixes[from + length] - prefixes[from] * shift;
        for (Run run : byHash.getOrDefault(hash, List.of())) {
          if (wanted.test(run)) {
            return run;
          }
        }
      }
    }
    return null;
  }

  private long[] prefixHashes(List<Object> elements) {
    long[] hashes = new long[elements.size() + 1];
    for (int i = 0; i < elements.size(); i++) {
      long number = numbers.computeIfAbsent(elements.get(i), e -> Digest.mix(1, numbers.size()));
      hashes[i + 1] = hashes[i] * BASE + number;
    }
    return hashes;
  }

  /** A map has its keys and its values. A set of entries has their keys. */
  private static List<List<Object>> runsOf(Object container) {
    if (container instanceof Map<?, ?> map) {
      return List.of(new ArrayList<>(map.keySet()), new ArrayList<>(map.values()));
    }
    List<Object> elements =
        new ArrayList<>(
            container instanceof Object[] array ? Arrays.asList(array) : (Collection<?>) container);
    elements.replaceAll(each -> each instanceof Map.Entry<?, ?> entry ? entry.getKey() : each);
    return List.of(elements);
  }
}
