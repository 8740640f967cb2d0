package dev.leasehold.lab.history;

import dev.leasehold.lab.history.Violation.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Checks that all keys' orders join into one that fits real time, which is strict serializability.
 *
 * <p>Only transfers tie keys together. Each other call is folded into the times between which its
 * key's transfers must lie, so the graph has a node for each transfer alone. Every node then gets
 * the earliest time that its predecessors allow, and the history is right if none is too late.
 */
final class Transfers {
  private static final int MAX_CYCLE_SHOWN = 6;

  private static final class Node {
    final Call call;
    final List<Node> next = new ArrayList<>(2);
    Bound earliest;
    @Nullable Bound latest;
    int waitingFor;
    int keysWithIt;
    int keysWithoutIt;

    Node(Call call, Bound earliest) {
      this.call = call;
      this.earliest = earliest;
    }
  }

  private final Timeline timeline;
  private final Map<Long, Node> byOperation = new ConcurrentHashMap<>();
  private final Collection<Node> joints = new ConcurrentLinkedQueue<>();

  Transfers(Timeline timeline) {
    this.timeline = timeline;
  }

  /**
   * Adds a key's order.
   *
   * @param chain its versions, each with the bounds that all of the key's calls put on it
   * @param writes those among them that have no place can take effect only after the final read
   */
  void add(List<Version> chain, Collection<Write> writes) {
    Node last = null;
    Bound earliest = null;
    for (Version version : chain) {
      List<Node> step = new ArrayList<>(0);
      for (Write write : version.madeBy) {
        if (write.sent.isTransfer()) {
          step.add(place(write, last, earliest, version.existedBy));
        }
      }
      last = step.isEmpty() ? last : join(step);
      earliest = version.lastedUntil;
    }
    for (Write write : writes) {
      if (!write.placed && write.isUnknown() && write.sent.isTransfer()) {
        place(write, last, earliest, null);
      }
    }
  }

  private Node place(
      Write write, @Nullable Node after, @Nullable Bound earliest, @Nullable Bound latest) {
    Node node =
        byOperation.computeIfAbsent(
            write.sent.operation(),
            unused -> new Node(write.telling(), new Bound(timeline.start(write.sent), write.sent)));
    synchronized (node) {
      node.earliest = Bound.later(earliest, node.earliest);
      if (latest == null) {
        node.keysWithoutIt++;
      } else {
        node.keysWithIt++;
        node.latest = Bound.earlier(node.latest, latest);
      }
    }
    if (after != null) {
      link(after, node);
    }
    return node;
  }

  /** Returns a node that follows all of these, which have no order among themselves. */
  private Node join(List<Node> step) {
    Node first = step.get(0);
    if (step.size() == 1) {
      return first;
    }
    var joint = new Node(first.call, new Bound(Long.MIN_VALUE, first.call));
    joints.add(joint);
    step.forEach(node -> link(node, joint));
    return joint;
  }

  private static void link(Node from, Node to) {
    synchronized (from) {
      from.next.add(to);
    }
    synchronized (to) {
      to.waitingFor++;
    }
  }

  /** Runs once every key has been added. */
  void check(Ledger ledger, Findings findings) {
    List<Node> nodes = new ArrayList<>(byOperation.values());
    nodes.addAll(joints);
    var ready = new ArrayDeque<>(nodes.stream().filter(node -> node.waitingFor == 0).toList());
    for (Node node = ready.poll(); node != null; node = ready.poll()) {
      boolean fits = checkTime(node, ledger, findings);
      for (Node next : node.next) {
        // A time that is already reported is not passed on, or one fault would be told many times.
        if (fits) {
          next.earliest = Bound.later(next.earliest, node.earliest);
        }
        if (--next.waitingFor == 0) {
          ready.add(next);
        }
      }
    }
    reportCycle(nodes.stream().filter(node -> node.waitingFor > 0).toList(), findings);
  }

  private static boolean checkTime(Node node, Ledger ledger, Findings findings) {
    boolean half = node.keysWithIt == 1 && node.keysWithoutIt == 1;
    if (node.latest == null || node.earliest.nanos() <= node.latest.nanos()) {
      if (half) {
        ledger.addDoubt(node.call); // It landed between the two final reads.
      }
      return true;
    }
    findings.add(
        half ? Kind.TORN_TRANSFER : Kind.NOT_SERIALIZABLE,
        "a transfer had taken effect when the first call ended, and not when the last began",
        node.latest.call(),
        node.call,
        node.earliest.call());
    return false;
  }

  /**
   * Each node that is left waits for another, so going back from any of them leads into a cycle.
   */
  private static void reportCycle(List<Node> left, Findings findings) {
    if (left.isEmpty()) {
      return;
    }
    Map<Node, Node> previous = new HashMap<>();
    left.forEach(node -> node.next.forEach(next -> previous.put(next, node)));
    Set<Node> path = new LinkedHashSet<>();
    Node node = left.get(0);
    while (path.add(node)) {
      node = Objects.requireNonNull(previous.get(node));
    }
    Node first = node;
    List<Node> cycle = path.stream().dropWhile(each -> each != first).toList();
    findings.add(
        cycle.stream().anyMatch(each -> each.keysWithoutIt > 0)
            ? Kind.TORN_TRANSFER
            : Kind.NOT_SERIALIZABLE,
        "in a ring of %d transfers, each took effect after the next".formatted(cycle.size()),
        cycle.stream().limit(MAX_CYCLE_SHOWN).map(each -> each.call).toArray(Call[]::new));
  }
}
