package dev.leasehold.internal.codec;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether what a value's bytes decode to behaves as the value does. There are four rules.
 *
 * <ol>
 *   <li>An application's object has the same class, and the same in every field. Its {@code equals}
 *       is not asked, since many compare only an id.
 *   <li>A collection has the same contents and the same {@link Discipline}.
 *   <li>An object that can change is one object afterwards if it was one before.
 *   <li>What cannot be looked into must be shown to be the same: see {@link HiddenState}.
 * </ol>
 */
@SuppressWarnings("ReferenceEquality") // Identity is one of the things compared.
public final class Comparison {
  /** What a codec means to keep of an object. */
  public interface Rules {
    /** Returns the fields that must read back. */
    Field[] keptFields(Class<?> type, Structure structure);

    /** Whether two objects are the same, whatever their fields hold. */
    boolean accepts(Object written, Object read, Structure structure);
  }

  /** For a codec of the application's own, for which only {@code transient} excuses a field. */
  public static final Rules ALL_FIELDS =
      new Rules() {
        @Override
        public Field[] keptFields(Class<?> type, Structure structure) {
          return structure.state;
        }

        @Override
        public boolean accepts(Object written, Object read, Structure structure) {
          return false;
        }
      };

  /** Only this deep does it look for cycles of objects that cannot change, which costs a map. */
  private static final int CYCLE_DEPTH = 64;

  /** Elements of sets are paired by a digest of this many levels. */
  private static final int PAIRING_DEPTH = 2;

  private final Rules rules;

  /** What the objects met so far have read back as. A value of records never needs it. */
  private @Nullable IdentityHashMap<Object, Object> copies;

  /** The keys of {@link #copies} in order, so that a pairing that failed can be taken back. */
  private final List<Object> met = new ArrayList<>();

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
    Structure other =
        written.getClass() == read.getClass() ? structure : Structure.of(read.getClass());
    boolean changeable = !structure.constant && !other.constant && !isEmptyArray(written);
    if (changeable || depth > CYCLE_DEPTH) {
      if (copies == null) {
        copies = new IdentityHashMap<>();
      }
      Object earlier = copies.putIfAbsent(written, read);
      if (earlier == null) {
        met.add(written);
      } else if (earlier == read) {
        return null;
      } else if (changeable) {
        return " is a "
            + written.getClass().getName()
            + " that the value also holds in another place, and reads back as two objects. Hold it"
            + " once and refer to it by an id or an index, or copy it, or make it immutable";
      }
    }
    int below = depth + 1;
    return switch (structure.kind) {
      case SCALAR -> written.equals(read) ? null : changed(written, read);
      case OPAQUE -> opaque(structure, written, read, below);
      case PRIMITIVE_ARRAY -> Objects.deepEquals(written, read) ? null : changed(written, read);
      case ARRAY ->
          read instanceof Object[] array
              ? inOrder(Arrays.asList((Object[]) written), Arrays.asList(array), below)
              : changed(written, read);
      case OPTIONAL ->
          read instanceof Optional<?> optional
              ? compare(((Optional<?>) written).orElse(null), optional.orElse(null), below)
              : changed(written, read);
      case LIST, SET, OTHER_COLLECTION, MAP -> containers(structure, other, written, read, below);
      case OBJECT -> objects(structure, written, read, below);
    };
  }

  private static boolean isEmptyArray(Object value) {
    return value.getClass().isArray() && Array.getLength(value) == 0;
  }

  private @Nullable String objects(Structure structure, Object written, Object read, int depth) {
    if (rules.accepts(written, read, structure)
        || (structure.equalsIsComplete && written.equals(read))) {
      return null;
    }
    if (written.getClass() != read.getClass()) {
      return changed(written, read);
    }
    String difference = fields(structure, written, read, depth);
    return difference != null || structure.open
        ? difference
        : opaque(structure, written, read, depth);
  }

  private @Nullable String fields(Structure structure, Object written, Object read, int depth) {
    for (Field field : rules.keptFields(written.getClass(), structure)) {
      String difference =
          compare(Structure.read(field, written), Structure.read(field, read), depth);
      if (difference != null) {
        return "." + field.getName() + difference;
      }
    }
    return null;
  }

  private @Nullable String opaque(Structure structure, Object written, Object read, int depth) {
    if (written instanceof Map.Entry<?, ?> entry && read instanceof Map.Entry<?, ?> other) {
      String keys = compare(entry.getKey(), other.getKey(), depth);
      return keys != null ? keys : compare(entry.getValue(), other.getValue(), depth);
    }
    if (written instanceof AtomicReference<?> one && read instanceof AtomicReference<?> other) {
      return compare(one.get(), other.get(), depth);
    }
    return HiddenState.difference(structure, written, read);
  }

  private @Nullable String containers(
      Structure structure, Structure other, Object written, Object read, int depth) {
    boolean sameKind =
        structure.kind == other.kind
            || (structure.kind == Structure.Kind.OTHER_COLLECTION
                && other.kind == Structure.Kind.LIST);
    if (!sameKind || (structure.ownClass != null && structure.ownClass != other.ownClass)) {
      return changed(written, read);
    }
    Discipline before = Discipline.of(written, structure);
    Discipline after = Discipline.of(read, other);
    String difference = before.lostIn(after, structure.frozen || other.frozen);
    if (difference == null && !sameOrder(before.sorting(), after.sorting(), depth)) {
      difference = " has a comparator, and reads back with another";
    }
    if (difference == null) {
      difference =
          structure.kind == Structure.Kind.LIST || structure.kind == Structure.Kind.OTHER_COLLECTION
              ? inOrder((Collection<?>) written, (Collection<?>) read, depth)
              : inAnyOrder(
                  written,
                  read,
                  structure.kind == Structure.Kind.MAP,
                  before.needsSameOrder(after),
                  depth);
    }
    return difference != null || structure.ownClass == null
        ? difference
        : fields(structure, written, read, depth);
  }

  /** What the JDK's comparators are made of cannot be read, so their classes must do. */
  private boolean sameOrder(@Nullable Comparator<?> one, @Nullable Comparator<?> other, int depth) {
    return one == null
        || other == null
        || (one.getClass() == other.getClass()
            && (Structure.isOfJdk(one.getClass()) || compare(one, other, depth) == null));
  }

  private @Nullable String inOrder(Collection<?> written, Collection<?> read, int depth) {
    if (written.size() != read.size()) {
      return resized(written, read);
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

  /** Compares two sets or two maps. They mostly iterate alike, and are paired once they do not. */
  private @Nullable String inAnyOrder(
      Object written, Object read, boolean maps, boolean ordered, int depth) {
    Collection<?> items = maps ? ((Map<?, ?>) written).entrySet() : (Collection<?>) written;
    Collection<?> readItems = maps ? ((Map<?, ?>) read).entrySet() : (Collection<?>) read;
    if (items.size() != readItems.size()) {
      return resized(items, readItems);
    }
    Iterator<?> others = readItems.iterator();
    Map<Long, List<@Nullable Object>> unpaired = null;
    for (Object item : items) {
      Object key = keyOf(item, maps);
      Object twin = unpaired == null ? others.next() : null;
      if (unpaired == null && attempt(key, keyOf(twin, maps), depth) != null) {
        unpaired = new HashMap<>();
        file(unpaired, twin, maps);
        while (others.hasNext()) {
          file(unpaired, others.next(), maps);
        }
      }
      if (unpaired != null) {
        List<@Nullable Object> alike = unpaired.getOrDefault(pairingKey(key), List.of());
        String difference =
            alike.isEmpty() && twin != null
                ? attempt(key, keyOf(twin, maps), depth)
                : " does not read back";
        int at = alike.size() - 1;
        while (at >= 0 && (difference = attempt(key, keyOf(alike.get(at), maps), depth)) != null) {
          at--;
        }
        if (at < 0) {
          return (maps ? "[a key]" : "[an element]") + difference;
        }
        twin = alike.remove(at);
      }
      String difference = maps ? compare(valueOf(item), valueOf(twin), depth) : null;
      if (difference != null) {
        return "[an entry]" + difference;
      }
    }
    return unpaired != null && ordered
        ? " reads back in another order, as a " + read.getClass().getName()
        : null;
  }

  private static @Nullable Object keyOf(@Nullable Object item, boolean ofMap) {
    return ofMap && item instanceof Map.Entry<?, ?> entry ? entry.getKey() : item;
  }

  private static @Nullable Object valueOf(@Nullable Object item) {
    return item instanceof Map.Entry<?, ?> entry ? entry.getValue() : null;
  }

  private void file(Map<Long, List<@Nullable Object>> byKey, @Nullable Object item, boolean ofMap) {
    byKey.computeIfAbsent(pairingKey(keyOf(item, ofMap)), unused -> new ArrayList<>(1)).add(item);
  }

  private long pairingKey(@Nullable Object key) {
    return key instanceof String ? key.hashCode() : Digest.ofLevels(key, PAIRING_DEPTH, rules);
  }

  /** Compares two objects that may not belong together. */
  private @Nullable String attempt(@Nullable Object written, @Nullable Object read, int depth) {
    int before = met.size();
    String difference = compare(written, read, depth);
    while (difference != null && copies != null && met.size() > before) {
      copies.remove(met.remove(met.size() - 1));
    }
    return difference;
  }

  private static String resized(Collection<?> written, Collection<?> read) {
    return " has " + written.size() + " elements, and reads back with " + read.size();
  }

  static String changed(Object written, Object read) {
    return written.getClass() == read.getClass()
        ? " reads back as another value"
        : " is a "
            + written.getClass().getName()
            + ", and reads back as a "
            + read.getClass().getName();
  }
}
