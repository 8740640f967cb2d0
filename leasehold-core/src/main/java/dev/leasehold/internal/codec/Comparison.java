package dev.leasehold.internal.codec;

import java.lang.reflect.Field;
import java.net.URL;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compares a value with what its bytes decode to, field by field. A class's {@code equals} would
 * not do: many have none, and some compare only an id. Collections are compared by their contents,
 * whatever their classes.
 */
public final class Comparison {
  /** What a codec means to keep of an object. */
  public interface Rules {
    /** Returns the fields that must read back. */
    Field[] keptFields(Class<?> type, Structure structure);

    /** Whether two objects are the same, whatever their fields hold. */
    boolean accepts(Object written, Object read, Structure structure);
  }

  /** For a codec of the application's own. Its classes' {@code equals} may excuse a difference. */
  public static final Rules TRUSTING_EQUALS =
      new Rules() {
        @Override
        public Field[] keptFields(Class<?> type, Structure structure) {
          return structure.state;
        }

        @Override
        public boolean accepts(Object written, Object read, Structure structure) {
          // A record's equals is asked last, since its first call takes tens of milliseconds.
          return structure.definesEquals && !(written instanceof Record) && written.equals(read);
        }
      };

  /** Only this deep does it begin to look for cycles, which costs a map. */
  private static final int CYCLE_DEPTH = 64;

  /** Elements of sets are paired by a digest of this many levels. */
  private static final int PAIRING_DEPTH = 2;

  private final Rules rules;
  private @Nullable IdentityHashMap<Object, Object> compared;

  private Comparison(Rules rules) {
    this.rules = rules;
  }

  /**
   * Returns where and how the two differ, such as ".bag[2].damage reads back as another value", or
   * null if they do not. It never quotes the data.
   */
  public static @Nullable String difference(Object written, @Nullable Object read, Rules rules) {
    return new Comparison(rules).compare(written, read, 0);
  }

  @SuppressWarnings("ReferenceEquality") // The same object needs no walk.
  private @Nullable String compare(@Nullable Object written, @Nullable Object read, int depth) {
    if (written == read) {
      return null;
    }
    if (written == null || read == null) {
      return read == null ? " reads back as null" : " is null, and does not read back as null";
    }
    if (written instanceof String) {
      return written.equals(read) ? null : changed(written, read);
    }
    Structure structure = Structure.of(written.getClass());
    if (depth == CYCLE_DEPTH && compared == null) {
      compared = new IdentityHashMap<>();
    }
    if (compared != null && compared.put(written, read) == read) {
      return null;
    }
    String difference = compare(structure, written, read, depth + 1);
    if (difference == null
        && rules != TRUSTING_EQUALS
        && structure.kind != Structure.Kind.SCALAR
        && structure.kind != Structure.Kind.OBJECT) {
      difference = besideContents(structure, written, read, depth + 1);
    }
    if (difference != null && compared != null) {
      compared.remove(written);
    }
    return difference;
  }

  private @Nullable String compare(Structure structure, Object written, Object read, int depth) {
    return switch (structure.kind) {
      case SCALAR -> written.equals(read) ? null : changed(written, read);
      case OPAQUE -> sameOpaque(structure, written, read, depth) ? null : changed(written, read);
      case PRIMITIVE_ARRAY -> Objects.deepEquals(written, read) ? null : changed(written, read);
      case ARRAY ->
          read instanceof Object[] array
              ? inOrder(Arrays.asList((Object[]) written), Arrays.asList(array), depth)
              : changed(written, read);
      case OPTIONAL ->
          read instanceof Optional<?> optional
              ? compare(((Optional<?>) written).orElse(null), optional.orElse(null), depth)
              : changed(written, read);
      case LIST ->
          read instanceof List<?> list
              ? inOrder((List<?>) written, list, depth)
              : changed(written, read);
      case SET ->
          read instanceof Set<?> set ? sets((Set<?>) written, set, depth) : changed(written, read);
      case OTHER_COLLECTION ->
          read instanceof Collection<?> collection
              ? inOrder((Collection<?>) written, collection, depth)
              : changed(written, read);
      case MAP ->
          read instanceof Map<?, ?> map
              ? maps((Map<?, ?>) written, map, depth)
              : changed(written, read);
      case OBJECT -> objects(structure, written, read, depth);
    };
  }

  /** Compares what a collection holds apart from its elements. */
  private @Nullable String besideContents(
      Structure structure, Object written, Object read, int depth) {
    Comparator<?> natural = Comparator.naturalOrder();
    Comparator<?> order = orderOf(written);
    if (order != null && !natural.equals(order) && natural.equals(orderOf(read))) {
      return " has a comparator, and reads back without it";
    }
    if (written.getClass() != read.getClass()) {
      return null;
    }
    for (Field field : structure.addedState) {
      String difference =
          compare(Structure.read(field, written), Structure.read(field, read), depth);
      if (difference != null) {
        return "." + field.getName() + difference;
      }
    }
    return null;
  }

  /** Returns null for anything that does not sort its elements. */
  private static @Nullable Comparator<?> orderOf(Object value) {
    Comparator<?> given;
    if (value instanceof SortedMap<?, ?> map) {
      given = map.comparator();
    } else if (value instanceof SortedSet<?> set) {
      given = set.comparator();
    } else if (value instanceof PriorityQueue<?> queue) {
      given = queue.comparator();
    } else {
      return null;
    }
    return given != null ? given : Comparator.naturalOrder();
  }

  private boolean sameOpaque(Structure structure, Object written, Object read, int depth) {
    if (written instanceof Map.Entry<?, ?> entry && read instanceof Map.Entry<?, ?> other) {
      return compare(entry.getKey(), other.getKey(), depth) == null
          && compare(entry.getValue(), other.getValue(), depth) == null;
    }
    // The equals of a URL looks its host up.
    if (structure.definesEquals && !(written instanceof URL)) {
      return written.equals(read);
    }
    if (written.getClass() != read.getClass()) {
      return false;
    }
    if (written instanceof AtomicReference<?> reference) {
      return compare(reference.get(), ((AtomicReference<?>) read).get(), depth) == null;
    }
    if (written instanceof Pattern pattern && pattern.flags() != ((Pattern) read).flags()) {
      return false;
    }
    // Its seed cannot be read from outside, so JSON never holds it. Another codec may.
    if (written instanceof RandomGenerator) {
      return rules == TRUSTING_EQUALS;
    }
    boolean printsItsState =
        written instanceof Number
            || written instanceof CharSequence
            || written instanceof AtomicBoolean
            || written instanceof IntSummaryStatistics
            || written instanceof LongSummaryStatistics
            || written instanceof DoubleSummaryStatistics
            || written instanceof URL;
    return !printsItsState || written.toString().equals(read.toString());
  }

  private @Nullable String objects(Structure structure, Object written, Object read, int depth) {
    if (rules.accepts(written, read, structure)) {
      return null;
    }
    if (written.getClass() != read.getClass()) {
      return changed(written, read);
    }
    for (Field field : rules.keptFields(written.getClass(), structure)) {
      String difference =
          compare(Structure.read(field, written), Structure.read(field, read), depth);
      if (difference != null) {
        boolean excused = rules == TRUSTING_EQUALS && written.equals(read);
        return excused ? null : "." + field.getName() + difference;
      }
    }
    boolean hiddenDifference = !structure.open && structure.definesEquals && !written.equals(read);
    return hiddenDifference ? changed(written, read) : null;
  }

  private @Nullable String inOrder(Collection<?> written, Collection<?> read, int depth) {
    if (written.size() != read.size()) {
      return resized(written.size(), read.size());
    }
    Iterator<?> others = read.iterator();
    int index = 0;
    for (Object element : written) {
      String difference = compare(element, others.next(), depth);
      if (difference != null) {
        return "[" + index + "]" + difference;
      }
      index++;
    }
    return null;
  }

  private @Nullable String sets(Set<?> written, Set<?> read, int depth) {
    String inOrder = inOrder(written, read, depth);
    if (inOrder == null
        || written.size() != read.size()
        || (written instanceof SortedSet && read instanceof SortedSet)) {
      return inOrder;
    }
    Map<Long, List<@Nullable Object>> unpaired = new HashMap<>();
    for (Object element : read) {
      unpaired.computeIfAbsent(pairingKey(element), unused -> new ArrayList<>()).add(element);
    }
    for (Object element : written) {
      List<@Nullable Object> alike = unpaired.getOrDefault(pairingKey(element), List.of());
      int at = alike.size() - 1;
      while (at >= 0 && compare(element, alike.get(at), depth) != null) {
        at--;
      }
      if (at >= 0) {
        alike.remove(at);
      } else if (rules != TRUSTING_EQUALS || !read.contains(element)) {
        return inOrder;
      }
    }
    return null;
  }

  private long pairingKey(@Nullable Object element) {
    return Digest.ofLevels(element, PAIRING_DEPTH, rules);
  }

  private @Nullable String maps(Map<?, ?> written, Map<?, ?> read, int depth) {
    if (written.size() != read.size()) {
      return resized(written.size(), read.size());
    }
    boolean sorted = written instanceof SortedMap && read instanceof SortedMap;
    Iterator<? extends Map.Entry<?, ?>> others = read.entrySet().iterator();
    for (Map.Entry<?, ?> entry : written.entrySet()) {
      Map.Entry<?, ?> other = others.next();
      Object value = other.getValue();
      String keys = compare(entry.getKey(), other.getKey(), depth);
      if (keys != null) {
        if (sorted || !read.containsKey(entry.getKey())) {
          return "[a key]" + keys;
        }
        value = read.get(entry.getKey());
      }
      String difference = compare(entry.getValue(), value, depth);
      if (difference != null) {
        return "[an entry]" + difference;
      }
    }
    return null;
  }

  private static String resized(int written, int read) {
    return " has " + written + " elements, and reads back with " + read;
  }

  private static String changed(Object written, Object read) {
    return written.getClass() == read.getClass()
        ? " reads back as another value"
        : " is a "
            + written.getClass().getName()
            + ", and reads back as a "
            + read.getClass().getName();
  }
}
