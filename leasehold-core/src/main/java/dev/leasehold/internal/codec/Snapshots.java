package dev.leasehold.internal.codec;

import com.fasterxml.jackson.databind.JsonNode;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Remembers what a decoded value holds before a constructor or a setter is given it, so that any
 * change by that code shows, and can be taken back. A value that cannot change is its own snapshot.
 */
@SuppressWarnings({"ReferenceEquality", "JavaUtilDate"}) // Applications' values may hold a Date.
public final class Snapshots {
  /** What code has made of a value, from the least change to the greatest. */
  public enum Change {
    NONE,
    REORDERED,
    GROWN,
    OTHER;

    Change and(Change other) {
      return compareTo(other) < 0 ? other : this;
    }
  }

  /** What a decoder knows of the objects that it has made. */
  public interface Knowledge {
    /** Returns the fields that hold stored state. An object that is still being read has none. */
    Field[] storedIn(Object holder);

    /** Whether nothing was stored for a field, so that code may fill it. */
    boolean wasMissing(Object holder, Field field);

    /** Whether something that is not stored is worked out from a field. */
    boolean feedsUnstored(Object holder, Field field);
  }

  /**
   * An object or a container, and snapshots of its parts. A map has its keys and values in turn.
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Parts(Object source, Field[] fields, @Nullable Object[] parts) {}

  private static final Field[] NO_FIELDS = {};

  private final Knowledge knowledge;

  public Snapshots(Knowledge knowledge) {
    this.knowledge = knowledge;
  }

  public @Nullable Object take(@Nullable Object value) {
    return value == null || Immutability.holdsFor(value) ? value : take(value, identitySet());
  }

  private @Nullable Object take(@Nullable Object value, Set<Object> met) {
    if (value == null
        || value instanceof String
        || value instanceof Long
        || value instanceof Integer) {
      return value;
    }
    Structure structure = Structure.of(value.getClass());
    if (structure.kind == Structure.Kind.SCALAR || !met.add(value)) {
      return value;
    }
    if (structure.kind == Structure.Kind.OPAQUE || structure.isJson) {
      return copyOf(value);
    }
    Parts open = open(value);
    for (int i = 0; i < open.parts.length; i++) {
      open.parts[i] = take(open.parts[i], met);
    }
    return open;
  }

  private static Set<Object> identitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }

  private static Object copyOf(Object value) {
    if (value.getClass().isArray()) {
      return startOf(value, Array.getLength(value));
    }
    return value instanceof Date date
        ? date.clone()
        : value instanceof JsonNode tree ? tree.deepCopy() : value;
  }

  private static Object startOf(Object array, int length) {
    Object copy = Array.newInstance(array.getClass().getComponentType(), length);
    System.arraycopy(array, 0, copy, 0, length);
    return copy;
  }

  private Parts open(Object value) {
    if (value instanceof Map<?, ?> map) {
      List<@Nullable Object> parts = new ArrayList<>(2 * map.size());
      map.forEach((key, content) -> Collections.addAll(parts, key, content));
      return new Parts(value, NO_FIELDS, parts.toArray());
    }
    if (Structure.of(value.getClass()).kind != Structure.Kind.OBJECT) {
      return new Parts(value, NO_FIELDS, Structure.parts(value).toArray());
    }
    Field[] fields = knowledge.storedIn(value);
    @Nullable Object[] parts = new Object[fields.length];
    for (int i = 0; i < parts.length; i++) {
      parts[i] = Structure.read(fields[i], value);
    }
    return new Parts(value, fields, parts);
  }

  private static @Nullable Object sourceOf(@Nullable Object snapshot) {
    return snapshot instanceof Parts parts ? parts.source : snapshot;
  }

  /** Returns how what an object now holds differs from a snapshot. */
  public Change compare(@Nullable Object snapshot, @Nullable Object held) {
    if (snapshot == held) {
      return Change.NONE;
    }
    Object source = sourceOf(snapshot);
    if (held == null || source == null) {
      // It is usual to give a collection that was stored as null an empty default.
      int size = sizeOf(held);
      return size == 0 ? Change.NONE : size > 0 ? Change.GROWN : Change.OTHER;
    }
    if (source instanceof String || source instanceof Long || source instanceof Integer) {
      return source.equals(held) ? Change.NONE : Change.OTHER;
    }
    if (snapshot instanceof List<?> one
        && held instanceof List<?> other
        && haveSameObjects(one, other)) {
      return Change.NONE;
    }
    Structure structure = Structure.of(source.getClass());
    if (structure.kind == Structure.Kind.SCALAR
        || structure.kind == Structure.Kind.OPAQUE
        || structure.isJson) {
      return compareWhole(source, held);
    }
    Parts before = snapshot instanceof Parts parts ? parts : open(source);
    if (structure.kind == Structure.Kind.OBJECT) {
      return source.getClass() == held.getClass() ? compareFields(before, held) : Change.OTHER;
    }
    if (source instanceof Map) {
      return held instanceof Map<?, ?> map ? compareEntries(before, map) : Change.OTHER;
    }
    return held instanceof Collection || Structure.of(held.getClass()).kind == Structure.Kind.HOLDER
        ? compareElements(before, held)
        : Change.OTHER;
  }

  private static boolean haveSameObjects(List<?> one, List<?> other) {
    Iterator<?> others = other.iterator();
    for (Object element : one) {
      if (!others.hasNext() || element != others.next()) {
        return false;
      }
    }
    return !others.hasNext();
  }

  /** Returns -1 for anything but a collection, a map or an array. */
  public static int sizeOf(@Nullable Object value) {
    if (value instanceof Collection<?> elements) {
      return elements.size();
    }
    if (value instanceof Map<?, ?> map) {
      return map.size();
    }
    return value != null && value.getClass().isArray() ? Array.getLength(value) : -1;
  }

  private static Change compareWhole(Object before, Object held) {
    if (before instanceof BigDecimal number && held instanceof BigDecimal other) {
      return number.compareTo(other) == 0 ? Change.NONE : Change.OTHER;
    }
    if (Structure.of(before.getClass()).kind == Structure.Kind.SCALAR) {
      return before.equals(held) ? Change.NONE : Change.OTHER;
    }
    if (before instanceof JsonNode tree && held instanceof JsonNode other) {
      return compareTrees(tree, other);
    }
    if (before.getClass() == held.getClass() && sizeOf(before) < sizeOf(held)) {
      return Objects.deepEquals(before, startOf(held, sizeOf(before)))
          ? Change.GROWN
          : Change.OTHER;
    }
    return Comparison.differenceInAnyOrder(before, held, Comparison.ALL_FIELDS) == null
        ? Change.NONE
        : Change.OTHER;
  }

  private static Change compareTrees(JsonNode before, JsonNode held) {
    if (!before.isContainerNode() || before.getNodeType() != held.getNodeType()) {
      boolean same =
          before.toString().equals(held.toString())
              || (before.isNull() && held.isContainerNode() && held.isEmpty());
      return same ? Change.NONE : Change.OTHER;
    }
    Change change = held.size() > before.size() ? Change.GROWN : Change.NONE;
    for (int i = 0; before.isArray() && i < before.size(); i++) {
      change = change.and(compareTrees(before.get(i), held.path(i)));
    }
    for (Map.Entry<String, JsonNode> field : before.properties()) {
      change = change.and(compareTrees(field.getValue(), held.path(field.getKey())));
    }
    return change;
  }

  private Change compareFields(Parts before, Object held) {
    Change change = Change.NONE;
    for (int i = 0; i < before.fields.length && change != Change.OTHER; i++) {
      Change own = compare(before.parts[i], Structure.read(before.fields[i], held));
      if (own != Change.NONE && !knowledge.wasMissing(before.source, before.fields[i])) {
        change = change.and(own);
      }
    }
    return change;
  }

  private Change compareEntries(Parts before, Map<?, ?> held) {
    int more = held.size() - before.parts.length / 2;
    Change change = more == 0 ? Change.NONE : more > 0 ? Change.GROWN : Change.OTHER;
    for (int i = 0; i < before.parts.length && change != Change.OTHER; i += 2) {
      Object key = sourceOf(before.parts[i]);
      change =
          change.and(
              held.containsKey(key) ? compare(before.parts[i + 1], held.get(key)) : Change.OTHER);
    }
    return change;
  }

  private Change compareElements(Parts before, Object held) {
    @Nullable Object[] now = Structure.parts(held).toArray();
    if (now.length < before.parts.length) {
      return Change.OTHER;
    }
    Change size = now.length > before.parts.length ? Change.GROWN : Change.NONE;
    Change inOrder = size;
    for (int i = 0; i < before.parts.length && inOrder != Change.OTHER; i++) {
      inOrder = inOrder.and(compare(before.parts[i], now[i]));
    }
    if (inOrder == size || !hasAll(now, before.parts)) {
      return inOrder;
    }
    return hasOrder(before.source) && hasOrder(held) ? size.and(Change.REORDERED) : size;
  }

  private static boolean hasOrder(Object container) {
    return container instanceof List || container instanceof Deque || container instanceof Object[];
  }

  /** Whether each snapshot has an element of its own that is the same. */
  private boolean hasAll(@Nullable Object[] elements, @Nullable Object[] snapshots) {
    Map<Integer, List<@Nullable Object>> left = new LinkedHashMap<>();
    for (Object element : elements) {
      left.computeIfAbsent(hintOf(element), unused -> new ArrayList<>(1)).add(element);
    }
    for (Object snapshot : snapshots) {
      if (!removeSame(snapshot, left.getOrDefault(hintOf(sourceOf(snapshot)), List.of()))
          && left.values().stream().noneMatch(others -> removeSame(snapshot, others))) {
        return false;
      }
    }
    return true;
  }

  /** Code mostly passes the very objects on. Their own hashes are the application's code. */
  private static int hintOf(@Nullable Object element) {
    return element != null && Structure.of(element.getClass()).kind == Structure.Kind.SCALAR
        ? element.hashCode()
        : System.identityHashCode(element);
  }

  private boolean removeSame(@Nullable Object snapshot, List<@Nullable Object> candidates) {
    for (int i = candidates.size() - 1; i >= 0; i--) {
      if (compare(snapshot, candidates.get(i)) == Change.NONE) {
        candidates.remove(i);
        return true;
      }
    }
    return false;
  }

  /** Returns the value of a snapshot, after taking back what code has changed inside it. */
  @SuppressWarnings("unchecked") // Each container gets back what it held.
  public @Nullable Object restore(@Nullable Object snapshot) throws IllegalAccessException {
    if (!(snapshot instanceof Parts before) || compare(before, before.source) == Change.NONE) {
      return sourceOf(snapshot);
    }
    @Nullable Object[] parts = new Object[before.parts.length];
    for (int i = 0; i < before.fields.length; i++) {
      Field field = before.fields[i];
      if (knowledge.feedsUnstored(before.source, field)
          && !knowledge.wasMissing(before.source, field)
          && compare(before.parts[i], Structure.read(field, before.source)) != Change.NONE) {
        throw new IllegalAccessException(field + " cannot be put back alone");
      }
    }
    for (int i = 0; i < parts.length; i++) {
      parts[i] = restore(before.parts[i]);
    }
    Object value = before.source;
    if (compare(before, value) == Change.NONE) {
      return value;
    }
    if (value instanceof Map<?, ?> map) {
      map.clear();
      for (int i = 0; i < parts.length; i += 2) {
        ((Map<@Nullable Object, @Nullable Object>) map).put(parts[i], parts[i + 1]);
      }
    } else if (value instanceof Collection<?> elements) {
      elements.clear();
      Collections.addAll((Collection<@Nullable Object>) elements, parts);
    } else if (value instanceof Object[] array) {
      System.arraycopy(parts, 0, array, 0, parts.length);
    }
    for (int i = 0; i < before.fields.length; i++) {
      if (!knowledge.wasMissing(value, before.fields[i])) {
        before.fields[i].set(value, parts[i]);
      }
    }
    return value;
  }
}
