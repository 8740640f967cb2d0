package dev.leasehold.internal.codec;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Properties;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.DelayQueue;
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
record Discipline(Order order, @Nullable Comparator<?> sorting, @Nullable String habit) {
  enum Order {
    NONE("in no order"),
    INSERTION("in the order of insertion"),
    SORTED("sorted");

    private final String words;

    Order(String words) {
      this.words = words;
    }
  }

  private static final Discipline UNORDERED = new Discipline(Order.NONE, null, null);
  private static final Discipline IN_ORDER = new Discipline(Order.INSERTION, null, null);

  static Discipline of(Object container, Structure structure) {
    if (structure.kind == Structure.Kind.LIST || container instanceof LinkedHashSet) {
      return IN_ORDER;
    }
    if (structure.frozen) {
      return ofElements(container, structure);
    }
    if (container instanceof LinkedHashMap<?, ?> map) {
      return isInAccessOrder(map) ? withHabit("is in the order of access") : IN_ORDER;
    }
    if (container instanceof HashMap || container instanceof HashSet) {
      return UNORDERED;
    }
    if (container instanceof EnumMap || container instanceof EnumSet) {
      return sortedBy(null);
    }
    if (container instanceof SortedMap<?, ?> map) {
      return sortedBy(map.comparator());
    }
    if (container instanceof SortedSet<?> set) {
      return sortedBy(set.comparator());
    }
    if (container instanceof PriorityQueue<?> queue) {
      return sortedBy(queue.comparator());
    }
    if (container instanceof PriorityBlockingQueue<?> queue) {
      return sortedBy(queue.comparator());
    }
    if (container instanceof DelayQueue) {
      return withHabit("holds its elements back until they are due");
    }
    if (container instanceof BlockingQueue<?> queue) {
      long capacity = (long) queue.size() + queue.remainingCapacity();
      return capacity < Integer.MAX_VALUE ? withHabit("takes at most " + capacity) : IN_ORDER;
    }
    if (container instanceof Properties properties) {
      return ofProperties(properties);
    }
    String name = container.getClass().getName();
    if (name.startsWith("java.util.Collections$")) {
      return name.endsWith("AsLIFOQueue")
          ? withHabit("is last-in, first-out")
          : ofWrapper(container);
    }
    return ofElements(container, structure);
  }

  /** An unmodifiable view hands out the spliterator of the collection behind it. */
  private static Discipline ofElements(Object container, Structure structure) {
    Spliterator<?> walk =
        structure.kind == Structure.Kind.MAP
            ? ((Map<?, ?>) container).keySet().spliterator()
            : ((Collection<?>) container).spliterator();
    if (walk.hasCharacteristics(Spliterator.SORTED)) {
      return sortedBy(walk.getComparator());
    }
    if (walk.hasCharacteristics(Spliterator.ORDERED)) {
      return IN_ORDER;
    }
    String maker = walk.getClass().getName();
    if (maker.startsWith("java.util.IdentityHashMap")) {
      return withHabit("finds its keys by identity");
    }
    return maker.startsWith("java.util.WeakHashMap")
        ? withHabit("holds its keys weakly")
        : UNORDERED;
  }

  /** A synchronized or checked wrapper shows what it wraps only to a stream that serializes it. */
  private static Discipline ofWrapper(Object wrapper) {
    Object[] wrapped = new Object[1];
    try (ObjectOutputStream out =
        new ObjectOutputStream(OutputStream.nullOutputStream()) {
          {
            enableReplaceObject(true);
          }

          @Override
          @SuppressWarnings("ReferenceEquality")
          protected @Nullable Object replaceObject(Object part) {
            if (part != wrapper
                && wrapped[0] == null
                && (part instanceof Collection || part instanceof Map)) {
              wrapped[0] = part;
            }
            return part == wrapper ? part : null;
          }
        }) {
      out.writeObject(wrapper);
    } catch (IOException notSerializable) {
      // It then counts as a class of its own.
    }
    Object inner = wrapped[0];
    Structure structure = inner == null ? null : Structure.of(inner.getClass());
    return inner == null || structure == null || structure.ownClass != null
        ? withHabit("is backed by a " + (inner == null ? wrapper : inner).getClass().getName())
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
      probe.put(Order.NONE, Order.NONE);
      probe.put(Order.SORTED, Order.SORTED);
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

  private static Discipline ofProperties(Properties properties) {
    Properties onlyDefaults = (Properties) properties.clone();
    onlyDefaults.clear();
    Map<String, String> defaults = new TreeMap<>();
    onlyDefaults.stringPropertyNames().forEach(n -> defaults.put(n, onlyDefaults.getProperty(n)));
    return defaults.isEmpty()
        ? UNORDERED
        : withHabit("has defaults (digest " + Digest.ofText(defaults.toString()) + ")");
  }

  private static Discipline sortedBy(@Nullable Comparator<?> sorting) {
    return new Discipline(
        Order.SORTED, Comparator.naturalOrder().equals(sorting) ? null : sorting, null);
  }

  private static Discipline withHabit(String habit) {
    return new Discipline(Order.INSERTION, null, habit);
  }

  /**
   * Returns what a collection with another discipline would do otherwise, or null if nothing.
   *
   * @param fixed nothing can be added to one of them, so where a new element goes is no matter
   */
  @Nullable String lostIn(Discipline read, boolean fixed) {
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
    return fixed || order == read.order || order == Order.NONE
        ? null
        : " keeps its elements "
            + order.words
            + ", and reads back keeping them "
            + read.order.words
            + ". Declare its class";
  }

  /** A codec may sort what it writes, so insertion order need not survive where it could have. */
  boolean needsSameOrder(Discipline read) {
    return order == Order.SORTED || (order == Order.INSERTION && read.order != Order.INSERTION);
  }
}
