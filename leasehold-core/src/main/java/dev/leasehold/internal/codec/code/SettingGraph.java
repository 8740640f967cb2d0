package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.Digest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Settings that may refer to each other in circles. Their digest depends neither on the order in
 * which they were found, nor on whether equal ones are one object. See journal/values/forms.md.
 */
final class SettingGraph {
  static final class Node {
    final List<Node> parts = new ArrayList<>();

    /** 0 unless it is a setting in itself. */
    long label;

    boolean isOrdered = true;

    /** What {@link #objects} lists for it. */
    @Nullable Object object;

    private final int index;

    private Node(int index) {
      this.index = index;
    }
  }

  private final List<Node> nodes = new ArrayList<>();

  private @Nullable Comparator<Node> steadyOrder;

  /** The first is the root. */
  Node add() {
    Node node = new Node(nodes.size());
    nodes.add(node);
    return node;
  }

  HeldSettings.Found sum() {
    List<Object> objects = objects();
    return new HeldSettings.Found(() -> digest(objects), objects);
  }

  private long digest(List<Object> objects) {
    // A class may be renamed, so it is known by its place among those that are held.
    Map<@Nullable Class<?>, Integer> places = new HashMap<>();
    for (Object each : objects) {
      Class<?> type = ownClassOf(each);
      if (type != null) {
        places.putIfAbsent(type, places.size());
      }
    }
    long[] digests = digests(node -> node.label + places.getOrDefault(ownClassOf(node.object), 0));
    // The root's own digest reaches only as deep as there were rounds.
    return folded(digests[0], sortedAndDistinct(digests));
  }

  private static long[] sortedAndDistinct(long[] digests) {
    long[] all = digests.clone();
    Arrays.sort(all);
    return IntStream.range(0, all.length)
        .filter(i -> i == 0 || all[i] != all[i - 1])
        .mapToLong(i -> all[i])
        .toArray();
  }

  /** Returns null for a library's object, and for a lambda, whose class has no steady place. */
  private static @Nullable Class<?> ownClassOf(@Nullable Object object) {
    if (object == null) {
      return null;
    }
    Class<?> type =
        object instanceof Enum<?> constant ? constant.getDeclaringClass() : object.getClass();
    return type.isHidden() || ConversionCode.isLibrary(type) ? null : type;
  }

  /** Each round looks one step further from every node, until that tells no more of them apart. */
  private long[] digests(ToLongFunction<Node> labelOf) {
    long[] labels = nodes.stream().mapToLong(labelOf).toArray();
    long[] digests = labels;
    int kinds = countDistinct(digests);
    int before;
    do {
      before = kinds;
      digests = further(labels, digests);
      kinds = countDistinct(digests);
    } while (kinds > before);
    return digests;
  }

  /** A stream would box each of them, in every round. */
  private static int countDistinct(long[] digests) {
    long[] slots = new long[Integer.highestOneBit(digests.length) * 4];
    int mask = slots.length - 1;
    int count = 0;
    boolean hasZero = false;
    for (long digest : digests) {
      int slot = Long.hashCode(digest) & mask;
      while (slots[slot] != 0 && slots[slot] != digest) {
        slot = (slot + 1) & mask;
      }
      if (slots[slot] != digest) {
        slots[slot] = digest;
        count++;
      }
      hasZero |= digest == 0;
    }
    return hasZero ? count + 1 : count;
  }

  private long[] further(long[] labels, long[] digests) {
    long[] next = new long[digests.length];
    for (Node node : nodes) {
      long[] parts = new long[node.parts.size()];
      for (int i = 0; i < parts.length; i++) {
        parts[i] = digests[node.parts.get(i).index];
      }
      if (!node.isOrdered) {
        Arrays.sort(parts);
      }
      next[node.index] = folded(labels[node.index], parts);
    }
    return next;
  }

  /** What holds no setting at any depth has the digest 0. */
  private static long folded(long first, long[] rest) {
    long sum = first;
    boolean holdsSetting = first != 0;
    for (long each : rest) {
      sum = Digest.mix(sum + 1, each);
      holdsSetting |= each != 0;
    }
    return holdsSetting ? sum : 0;
  }

  private List<Object> objects() {
    BitSet leading = leadingToObjects();
    List<Object> objects = new ArrayList<>();
    BitSet opened = new BitSet();
    Deque<Node> next = new ArrayDeque<>(nodes.subList(0, 1));
    while (!next.isEmpty()) {
      Node node = next.remove();
      if (node.object != null) {
        objects.add(node.object);
      }
      if (!opened.get(node.index)) {
        opened.set(node.index);
        List<Node> parts = node.parts.stream().filter(part -> leading.get(part.index)).toList();
        next.addAll(
            node.isOrdered || parts.size() < 2
                ? parts
                : parts.stream().sorted(steadyOrder()).toList());
      }
    }
    return objects;
  }

  private BitSet leadingToObjects() {
    BitSet leading = new BitSet();
    int before;
    do {
      before = leading.cardinality();
      for (int i = nodes.size() - 1; i >= 0; i--) {
        boolean leads = nodes.get(i).object != null;
        for (Node part : nodes.get(i).parts) {
          leads |= leading.get(part.index);
        }
        if (leads) {
          leading.set(i);
        }
      }
    } while (leading.cardinality() > before);
    return leading;
  }

  private static long rankOf(Class<?> type) {
    return Digest.ofText(type.getName().replaceAll("\\$\\$Lambda.*", ""));
  }

  private Comparator<Node> steadyOrder() {
    if (steadyOrder == null) {
      Map<Class<?>, Long> ranks = new HashMap<>();
      long[] digests = digests(node -> node.label);
      long[] withClasses =
          digests(
              node ->
                  node.object == null
                      ? node.label
                      : node.label
                          + ranks.computeIfAbsent(node.object.getClass(), SettingGraph::rankOf));
      steadyOrder =
          Comparator.<Node>comparingLong(node -> digests[node.index])
              .thenComparingLong(node -> withClasses[node.index]);
    }
    return steadyOrder;
  }
}
