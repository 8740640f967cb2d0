package dev.leasehold.internal.codec;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.NotSerializableException;
import java.io.Serializable;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether what a value's bytes decode to behaves as the value does. There are four rules.
 *
 * <ol>
 *   <li>An application's object has the same class, and the same in every field. Its {@code equals}
 *       is not asked, since many compare only an id.
 *   <li>A collection has the same contents and the same {@link CollectionRules}.
 *   <li>An object that can be told from its copy is one object afterwards if it was one before, and
 *       no collection is one of another's {@link Views}.
 *   <li>What cannot be looked into must be shown to be the same: see {@link HiddenState}.
 * </ol>
 */
@SuppressWarnings("ReferenceEquality") // Identity is one of the things compared.
public final class Comparison {
  /** For a codec of the application's own, for which only {@code transient} excuses a field. */
  public static final Function<Class<?>, Field[]> ALL_FIELDS = type -> Structure.of(type).compared;

  /** Only this deep does it look for cycles of objects that cannot change, which costs a map. */
  private static final int CYCLE_DEPTH = 64;

  /** Elements of sets are paired by a digest of this many levels. */
  private static final int PAIRING_DEPTH = 2;

  private final Function<Class<?>, Field[]> kept;

  /** What the objects met so far have read back as. A value of records never needs it. */
  private @Nullable IdentityHashMap<Object, Object> copies;

  /** The keys of {@link #copies} in order, so that a pairing that failed can be taken back. */
  private final List<Object> met = new ArrayList<>();

  /** The collections met so far that may show another. */
  private final List<Object> views = new ArrayList<>(0);

  /** The sets and maps that had the order of insertion, and read back in another. */
  private @Nullable Set<Object> reordered;

  /** Whether two sets or maps that both keep the order of insertion must have the same one. */
  private final boolean orderCounts;

  /** Says which fields of which of the read objects are not compared. */
  private @Nullable BiPredicate<Object, Field> passedOver;

  /** Whether the second value may hold an initialiser's hash map, which decodes as a linked one. */
  private boolean hasDefaults;

  private Comparison(Function<Class<?>, Field[]> kept, boolean orderCounts) {
    this.kept = kept;
    this.orderCounts = orderCounts;
  }

  /**
   * Returns where and how the two differ, such as ".bag[2].damage reads back as another value", or
   * null if they do not. It never quotes the data.
   *
   * @param kept gives a class's fields that must read back
   */
  public static @Nullable String difference(
      Object written, @Nullable Object read, Function<Class<?>, Field[]> kept) {
    return difference(written, read, kept, Object.class);
  }

  /** The same, for a value whose declared type is known. */
  public static @Nullable String difference(
      Object written, @Nullable Object read, Function<Class<?>, Field[]> kept, Type declared) {
    if (PlainFields.proveSame(written, read)) {
      return null;
    }
    Comparison comparison = new Comparison(kept, false);
    String difference = comparison.compare(written, read, 0);
    if (difference == null && comparison.reordered != null) {
      difference = new DeclaredOrder(comparison.reordered, kept).lostIn(written, declared);
    }
    return difference != null ? difference : comparison.sharedView(written);
  }

  /** As {@link #difference}, but the order of linked sets and maps counts too. */
  public static @Nullable String differenceOrOrder(
      Object one, @Nullable Object other, Function<Class<?>, Field[]> kept) {
    return new Comparison(kept, true).compare(one, other, 0);
  }

  /** Whether two decodings are the same, but for some fields of the second one's objects. */
  public static boolean areSameBut(
      Object one,
      @Nullable Object other,
      Function<Class<?>, Field[]> kept,
      boolean inOrder,
      BiPredicate<Object, Field> passedOver) {
    Comparison comparison = new Comparison(kept, inOrder);
    comparison.hasDefaults = true;
    comparison.passedOver = passedOver;
    return comparison.compare(one, other, 0) == null;
  }

  /** As {@link #difference}, for two decodings, which may both have a view. */
  public static @Nullable String differenceInAnyOrder(
      Object one, Object other, Function<Class<?>, Field[]> kept) {
    return new Comparison(kept, false).compare(one, other, 0);
  }

  private @Nullable String sharedView(Object written) {
    Object view =
        views.isEmpty() || copies == null
            ? null
            : Views.findShared(views, copies.keySet(), new DeclaredElements(written, kept));
    return view == null
        ? null
        : " has a "
            + view.getClass().getName()
            + " that may be a view of another of its collections, and would read back as a separate"
            + " one. Hold a copy, or compute the view in a method";
  }

  private @Nullable String compare(@Nullable Object written, @Nullable Object read, int depth) {
    if (written == read) {
      return null;
    }
    if (written == null || read == null) {
      return read == null ? " reads back as null" : " is null, and does not read back as null";
    }
    if (written instanceof String || written instanceof Long || written instanceof Integer) {
      return written.equals(read) ? null : changed(written, read);
    }
    if (written instanceof SimpleImmutableEntry<?, ?> entry
        && read instanceof Map.Entry<?, ?> twin) {
      String key = compare(entry.getKey(), twin.getKey(), depth);
      String value = key == null ? compare(entry.getValue(), twin.getValue(), depth) : null;
      return key != null ? ".key" + key : value == null ? null : ".value" + value;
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
            + " once and refer to it by an id or an index, or copy it, or make it a record";
      }
    }
    return switch (structure.kind) {
      case SCALAR -> written.equals(read) ? null : changed(written, read);
      case OPAQUE ->
          written instanceof Comparator
              ? comparators(written, read, depth + 1)
              : HiddenState.difference(structure, written, read);
      case OBJECT -> objects(structure, written, read, depth + 1);
      default -> containers(structure, other, written, read, depth + 1);
    };
  }

  private static boolean isEmptyArray(Object value) {
    return value.getClass().isArray() && Array.getLength(value) == 0;
  }

  private @Nullable String objects(Structure structure, Object written, Object read, int depth) {
    if (structure.equalsIsComplete && written.equals(read)) {
      return null;
    }
    if (structure.isJson) {
      return written.equals(read) || written.toString().equals(read.toString())
          ? nodesIn((JsonNode) written, read, depth)
          : changed(written, read);
    }
    if (structure.lazy != null && structure.lazy.isInstance(read)) {
      return lazyValues(structure.lazy, written, read, depth);
    }
    if (written.getClass() != read.getClass()) {
      return changed(written, read);
    }
    String difference = fields(kept.apply(written.getClass()), written, read, depth);
    if (difference == null && structure.serialized.length > 0) {
      difference = serialStates(structure, written, read, depth);
    }
    if (difference != null || structure.open) {
      return difference;
    }
    return structure.closedByModule
        ? serialForms(written, read, depth)
        : HiddenState.difference(structure, written, read);
  }

  /** The text of a tree shows neither a node that is in two places, nor that a NaN is no text. */
  private @Nullable String nodesIn(JsonNode written, Object read, int depth) {
    if (!(read instanceof JsonNode twin)) {
      return null;
    }
    if (written.isNumber() && twin.isTextual()) {
      return changed(written, read);
    }
    Iterator<String> names = written.fieldNames();
    for (int i = 0; i < written.size(); i++) {
      String name = written.isObject() ? names.next() : null;
      JsonNode part = name != null ? written.get(name) : written.get(i);
      JsonNode other = name != null ? twin.path(name) : twin.path(i);
      String difference =
          part.isContainerNode() ? compare(part, other, depth) : nodesIn(part, other, depth);
      if (difference != null) {
        return "[" + i + "]" + difference;
      }
    }
    return null;
  }

  private @Nullable String fields(Field[] fields, Object written, Object read, int depth) {
    for (Field field : fields) {
      if (passedOver != null && passedOver.test(read, field)) {
        continue;
      }
      Object one = Structure.read(field, written);
      Object other = Structure.read(field, read);
      String difference = compare(one, other, depth);
      if (difference == null && CollectionRules.declaresOrder(field.getType())) {
        difference = orderOf(one, other, depth);
      }
      if (difference != null) {
        return "." + field.getName() + difference;
      }
    }
    return null;
  }

  /** Compares the order of two sets or maps that are otherwise the same. */
  private @Nullable String orderOf(@Nullable Object written, @Nullable Object read, int depth) {
    return written == null
            || read == null
            || inOrder(Structure.parts(written), Structure.parts(read), depth) == null
        ? null
        : " reads back in another order";
  }

  /** A lazy value is a cache only as long as making it anew gives the same. */
  private @Nullable String lazyValues(Class<?> lazy, Object written, Object read, int depth) {
    try {
      Method isMade = lazy.getMethod("isInitialized");
      Method value = lazy.getMethod("getValue");
      if (!(Boolean) isMade.invoke(written) && !(Boolean) isMade.invoke(read)) {
        return null;
      }
      String difference = compare(value.invoke(written), value.invoke(read), depth);
      return difference == null
          ? null
          : difference
              + ". A lazy value is not stored. Make it a plain property, or mark it"
              + " @delegate:Transient if it is a cache";
    } catch (ReflectiveOperationException e) {
      return " is a lazy value that cannot be made again";
    }
  }

  /**
   * A class that serializes itself may keep its state in transient fields, beside its caches, as
   * Guava's do. What it builds from its serial form has only the state.
   */
  private @Nullable String serialStates(
      Structure structure, Object written, Object read, int depth) {
    try {
      SerialForm one = new SerialForm(written, held -> false);
      SerialForm other = new SerialForm(read, held -> false);
      int start = met.size();
      if (Arrays.equals(one.bytes, other.bytes) && inOrder(one.parts, other.parts, depth) == null) {
        return null;
      }
      forgetSince(start);
      if (structure.definesEquals
          && one.parts.stream()
              .allMatch(part -> Structure.of(part.getClass()).kind == Structure.Kind.SCALAR)
          && written.equals(read)) {
        return null;
      }
      Object rebuilt = one.rebuild();
      Object otherRebuilt = other.rebuild();
      Structure form = Structure.of(rebuilt.getClass());
      return rebuilt.getClass() == otherRebuilt.getClass()
              && (form == structure
                      ? fields(form.serialized, rebuilt, otherRebuilt, depth)
                      : compare(rebuilt, otherRebuilt, depth))
                  == null
          ? null
          : " is a " + written.getClass().getName() + ", and reads back with other contents";
    } catch (NotSerializableException refused) {
      // Its class refuses to be serialized, so its transient fields mean what they say.
      return null;
    } catch (IOException notRebuilt) {
      return " is a " + written.getClass().getName() + ", whose state cannot be checked";
    }
  }

  /** An application's {@code equals} is not asked even if its module hides its fields. */
  private @Nullable String serialForms(Object written, Object read, int depth) {
    try {
      return sameSerialForm(written, read, held -> false, depth) ? null : changed(written, read);
    } catch (IOException notSerializable) {
      return HiddenState.unreadable(written);
    }
  }

  private boolean sameSerialForm(Object written, Object read, Predicate<Object> own, int depth)
      throws IOException {
    SerialForm one = new SerialForm(written, own);
    SerialForm other = new SerialForm(read, own);
    return Arrays.equals(one.bytes, other.bytes) && inOrder(one.parts, other.parts, depth) == null;
  }

  /** The JDK's comparators show the functions that they are made of only in their serial form. */
  private @Nullable String comparators(Object written, Object read, int depth) {
    Predicate<Object> own =
        held -> held instanceof Serializable && Structure.isOfJdk(held.getClass());
    try {
      return sameSerialForm(written, read, own, depth) ? null : changed(written, read);
    } catch (IOException notSerializable) {
      return written.equals(read) ? null : changed(written, read);
    }
  }

  private @Nullable String containers(
      Structure structure, Structure other, Object written, Object read, int depth) {
    if (structure.kind != other.kind
        || (structure.ownClass != null && structure.ownClass != other.ownClass)) {
      return changed(written, read);
    }
    if (structure.view != Views.Sort.NONE) {
      views.add(written);
    }
    CollectionRules after = CollectionRules.of(read, other);
    CollectionRules before =
        hasDefaults && after.isUnordered() ? after : CollectionRules.of(written, structure);
    String difference = before.lostIn(after, structure.frozen || other.frozen);
    if (difference != null || !sameOrder(before.sorting(), after.sorting(), depth)) {
      return difference != null
          ? difference
          : " has a comparator, and reads back with another. Use the initialiser's own";
    }
    Collection<?> parts = Structure.parts(written);
    Collection<?> readParts = Structure.parts(read);
    if (parts.size() != readParts.size()) {
      return " has " + parts.size() + " elements, and reads back with " + readParts.size();
    }
    int start = met.size();
    difference = inOrder(parts, readParts, depth);
    if (difference != null && (written instanceof Set || written instanceof Map)) {
      forgetSince(start);
      difference = inAnyOrder(parts, readParts, depth);
      if (difference == null && orderCounts && before.keepsOrder() && after.keepsOrder()) {
        return " is in another order";
      }
      if (difference == null && before.needsSameOrder(after)) {
        return " reads back in another order, as a " + read.getClass().getName();
      }
      if (difference == null && before.keepsOrder()) {
        if (reordered == null) {
          reordered = Collections.newSetFromMap(new IdentityHashMap<>());
        }
        reordered.add(written);
      }
    }
    if (difference == null && !findsItsOwn(read) && findsItsOwn(written)) {
      return " reads back unable to find its own elements. Their hashCode or order must not rest on"
          + " a field that is set later, such as a reference back to their holder";
    }
    boolean hasFields =
        (structure.compared.length > 0 && structure.ownClass != null)
            || (structure.addsFieldsToCollection && structure == other);
    return difference != null || !hasFields
        ? difference
        : fields(kept.apply(written.getClass()), written, read, depth);
  }

  private static boolean findsItsOwn(Object container) {
    Set<?> keys =
        container instanceof Map<?, ?> map
            ? map.keySet()
            : container instanceof Set<?> set ? set : Set.of();
    try {
      for (Object key : keys) {
        boolean scalar =
            key == null
                || key instanceof String
                || Structure.of(key.getClass()).kind == Structure.Kind.SCALAR;
        if (!scalar && !keys.contains(key)) {
          return false;
        }
      }
      return true;
    } catch (RuntimeException | StackOverflowError hashGoesInCircles) {
      return false;
    }
  }

  private boolean sameOrder(@Nullable Comparator<?> one, @Nullable Comparator<?> other, int depth) {
    return one == null || other == null || compare(one, other, depth) == null;
  }

  private @Nullable String inOrder(Collection<?> written, Collection<?> read, int depth) {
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

  /** Pairs the parts of two sets or two maps that do not iterate alike. */
  private @Nullable String inAnyOrder(Collection<?> written, Collection<?> read, int depth) {
    Map<Long, List<@Nullable Object>> unpaired = new HashMap<>();
    ToLongFunction<@Nullable Object> digest = Digest.ofLevelsOfMany(PAIRING_DEPTH, kept);
    read.forEach(
        part ->
            unpaired.computeIfAbsent(look(part, digest), unused -> new ArrayList<>(1)).add(part));
    for (Object part : written) {
      List<@Nullable Object> alike = unpaired.getOrDefault(look(part, digest), List.of());
      int start = met.size();
      int at = alike.size() - 1;
      while (at >= 0 && compare(part, alike.get(at), depth) != null) {
        forgetSince(start);
        at--;
      }
      if (at < 0) {
        List<@Nullable Object> left =
            alike.isEmpty() ? unpaired.values().stream().flatMap(List::stream).toList() : alike;
        return "[an element]"
            + Objects.requireNonNullElse(compare(part, left.get(0), depth), " does not read back");
      }
      alike.remove(at);
    }
    return null;
  }

  private static long look(@Nullable Object part, ToLongFunction<@Nullable Object> digest) {
    Object key = part instanceof SimpleImmutableEntry<?, ?> entry ? entry.getKey() : part;
    return key instanceof String ? key.hashCode() : digest.applyAsLong(key);
  }

  private void forgetSince(int start) {
    while (copies != null && met.size() > start) {
      copies.remove(met.remove(met.size() - 1));
    }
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
