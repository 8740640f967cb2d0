package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.Digest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Settings that may refer to each other in circles. Their digest depends neither on the order in
 * which they were found, nor on whether equal ones are one object. See journal/forms.md.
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

    private long labelWithClass() {
      return object == null
          ? label
          : label + Digest.ofText(object.getClass().getName().replaceAll("\\$\\$Lambda.*", ""));
    }
  }

  private final List<Node> nodes = new ArrayList<>();

  /** The first is the root. */
  Node add() {
    Node node = new Node(nodes.size());
    nodes.add(node);
    return node;
  }

  HeldSettings.Found sum() {
    long[] digests = digests(node -> node.label);
    // The root's own digest reaches only as deep as there were rounds.
    long all = folded(digests[0], Arrays.stream(digests).distinct().sorted().toArray());
    return new HeldSettings.Found(all, objects(digests));
  }

  /** Each round looks one step further from every node, until that tells no more of them apart. */
  private long[] digests(ToLongFunction<Node> labelOf) {
    long[] labels = nodes.stream().mapToLong(labelOf).toArray();
    long[] digests = labels;
    long kinds;
    do {
      kinds = Arrays.stream(digests).distinct().count();
      digests = further(labels, digests);
    } while (Arrays.stream(digests).distinct().count() > kinds);
    return digests;
  }

  private long[] further(long[] labels, long[] digests) {
    long[] next = new long[digests.length];
    for (Node node : nodes) {
      long[] parts = node.parts.stream().mapToLong(part -> digests[part.index]).toArray();
      if (!node.isOrdered) {
        Arrays.sort(parts);
      }
      next[node.index] = folded(labels[node.index], parts);
    }
    return next;
  }

  /** What holds no setting at any depth has the digest 0. */
  private static long folded(long first, long[] rest) {
    if (first == 0 && Arrays.stream(rest).allMatch(each -> each == 0)) {
      return 0;
    }
    return Arrays.stream(rest).reduce(first, (sum, each) -> Digest.mix(sum + 1, each));
  }

  private List<Object> objects(long[] digests) {
    long[] withClasses = digests(Node::labelWithClass);
    Comparator<Node> steady =
        Comparator.<Node>comparingLong(node -> digests[node.index])
            .thenComparingLong(node -> withClasses[node.index]);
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
        next.addAll(node.isOrdered ? node.parts : node.parts.stream().sorted(steady).toList());
      }
    }
    return objects;
  }
}
