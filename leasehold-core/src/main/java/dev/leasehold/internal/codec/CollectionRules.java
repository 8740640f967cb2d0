package dev.leasehold.internal.codec;

import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Properties;
import java.util.SortedMap;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * What a collection does besides holding its elements: where it puts a new one, how it finds one,
 * and how many it takes. Two that agree in this stand for each other, as an {@code ArrayList} and a
 * {@code LinkedList} do.
 *
 * @param sorting its comparator, if that is not the natural order
 * @param habit anything else that sets it apart, in words that follow its name
 */
record CollectionRules(String order, @Nullable Comparator<?> sorting, @Nullable String habit) {
  private static final String SORTED = "sorted";
  private static final String INSERTION = "in the order of insertion";
  private static final CollectionRules UNORDERED = new CollectionRules("in no order", null, null);
  private static final CollectionRules IN_ORDER = new CollectionRules(INSERTION, null, null);

  /** By the class of the collection, or the class that makes its spliterator. */
  private static final Map<String, String> HABITS =
      Map.of(
          "java.util.IdentityHashMap", "finds its keys by identity",
          "java.util.WeakHashMap", "holds its keys weakly",
          "java.util.concurrent.DelayQueue", "holds its elements back until they are due",
          "java.util.Collections$AsLIFOQueue", "is last-in, first-out",
          "kotlin.collections.MapWithDefaultImpl", "has a default",
          "kotlin.collections.MutableMapWithDefaultImpl", "has a default");

  static CollectionRules of(Object container, Structure structure) {
    if (container instanceof List || structure.kind == Structure.Kind.HOLDER) {
      return IN_ORDER;
    }
    if (container instanceof LinkedHashMap<?, ?> map) {
      return isInAccessOrder(map) ? withHabit("is in the order of access") : IN_ORDER;
    }
    if (container instanceof EnumMap || container instanceof EnumSet) {
      return sortedBy(null);
    }
    if (container instanceof SortedMap<?, ?> map) {
      return sortedBy(map.comparator());
    }
    if (container instanceof PriorityQueue<?> queue) {
      return sortedBy(queue.comparator());
    }
    if (container instanceof PriorityBlockingQueue<?> queue) {
      return sortedBy(queue.comparator());
    }
    if (container instanceof BlockingQueue<?> queue
        && queue.remainingCapacity() < Integer.MAX_VALUE - queue.size()) {
      return withHabit("takes at most " + (queue.size() + queue.remainingCapacity()));
    }
    if (container instanceof Properties properties) {
      Properties defaults = (Properties) properties.clone();
      defaults.clear();
      Map<String, String> named = new TreeMap<>();
      defaults.stringPropertyNames().forEach(name -> named.put(name, defaults.getProperty(name)));
      return named.isEmpty()
          ? UNORDERED
          : withHabit("has defaults (digest " + named.hashCode() + ")");
    }
    // An unmodifiable view hands out the spliterator of the collection behind it.
    Spliterator<?> walk =
        (container instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) container)
            .spliterator();
    String name = container.getClass().getName();
    String habit = HABITS.getOrDefault(name, HABITS.get(walk.getClass().getNestHost().getName()));
    if (habit != null) {
      return withHabit(habit);
    }
    if (!structure.frozen && name.startsWith("java.util.Collections$")) {
      return ofWrapper(container);
    }
    if (walk.hasCharacteristics(Spliterator.SORTED)) {
      return sortedBy(walk.getComparator());
    }
    return walk.hasCharacteristics(Spliterator.ORDERED) ? IN_ORDER : UNORDERED;
  }

  /** Whether a field's type says that the order of its elements is part of its value. */
  static boolean declaresOrder(Class<?> type) {
    return !type.isPrimitive()
        && (LinkedHashMap.class.isAssignableFrom(type)
            || LinkedHashSet.class.isAssignableFrom(type)
            || type.getName().startsWith("java.util.Sequenced"));
  }

  private static CollectionRules ofWrapper(Object wrapper) {
    Object inner = Views.wrappedBy(wrapper);
    if (inner == null) {
      return withHabit("is backed by a " + wrapper.getClass().getName());
    }
    Structure structure = Structure.of(inner.getClass());
    return structure.ownClass != null
        ? withHabit("is backed by a " + inner.getClass().getName())
        : of(inner, structure);
  }

  /** The map does not say, so this looks a key up and sees whether it moves. */
  @SuppressWarnings({"unchecked", "ReferenceEquality", "ReturnValueIgnored"})
  private static boolean isInAccessOrder(LinkedHashMap<?, ?> map) {
    Map<Object, Object> probe = (Map<Object, Object>) map;
    if (map.size() < 2) {
      if (map.getClass() != LinkedHashMap.class && Structure.of(map.getClass()).ownClass != null) {
        // Its own put may do anything. It must read back as the same class in any case.
        return false;
      }
      probe = (Map<Object, Object>) map.clone();
      probe.put(UNORDERED, IN_ORDER);
      probe.put(IN_ORDER, IN_ORDER);
    }
    Object first = probe.keySet().iterator().next();
    probe.get(first);
    if (probe.keySet().iterator().next() == first) {
      return false;
    }
    for (int others = probe.size() - 1; others > 0; others--) {
      probe.get(probe.keySet().iterator().next()); // This restores the order.
    }
    return true;
  }

  private static CollectionRules sortedBy(@Nullable Comparator<?> sorting) {
    return new CollectionRules(
        SORTED, Comparator.naturalOrder().equals(sorting) ? null : sorting, null);
  }

  private static CollectionRules withHabit(String habit) {
    return new CollectionRules(INSERTION, null, habit);
  }

  /**
   * Returns what a collection with other rules would do otherwise, or null if nothing.
   *
   * @param fixed nothing can be added to one of them, so where a new element goes is no matter
   */
  @Nullable String lostIn(CollectionRules read, boolean fixed) {
    if (!Objects.equals(habit, read.habit)) {
      return habit != null
          ? " " + habit + ", and does not read back so"
          : " reads back as one that " + read.habit;
    }
    if ((sorting == null) != (read.sorting == null)) {
      return sorting != null
          ? " has a comparator, and reads back without it"
          : " has no comparator, and reads back with one";
    }
    if (fixed || order.equals(read.order) || equals(UNORDERED)) {
      return null;
    }
    return " keeps its elements %s, and reads back keeping them %s. Declare its class"
        .formatted(order, read.order);
  }

  boolean isUnordered() {
    return equals(UNORDERED);
  }

  boolean keepsOrder() {
    return order.equals(INSERTION);
  }

  /** A codec may sort what it writes, so insertion order need not survive where it could have. */
  boolean needsSameOrder(CollectionRules read) {
    return order.equals(SORTED) || (order.equals(INSERTION) && !read.order.equals(INSERTION));
  }
}
