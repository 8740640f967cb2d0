package dev.leasehold.internal.protocol;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A queue in which groups of items take turns, so that a long line of one group holds up no other.
 * Within a group the oldest item comes first.
 */
public final class FairQueue<T> {
  private final Function<T, Object> groupOf;

  /** In the order of their turns. None is empty. */
  private final Map<Object, Deque<T>> lines = new LinkedHashMap<>();

  private int size;

  public FairQueue(Function<T, Object> groupOf) {
    this.groupOf = groupOf;
  }

  public int size() {
    return size;
  }

  public int sizeOf(Object group) {
    Deque<T> line = lines.get(group);
    return line == null ? 0 : line.size();
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public void add(T item) {
    lineOf(item).addLast(item);
    size++;
  }

  /** Puts an item back, ahead of its group's others. */
  public void addFirst(T item) {
    lineOf(item).addFirst(item);
    size++;
  }

  private Deque<T> lineOf(T item) {
    return lines.computeIfAbsent(groupOf.apply(item), group -> new ArrayDeque<>());
  }

  /** Returns the item whose turn it is, and leaves it there. */
  public T element() {
    return lines.values().iterator().next().element();
  }

  public T remove() {
    Map.Entry<Object, Deque<T>> first = lines.entrySet().iterator().next();
    Deque<T> line = first.getValue();
    T item = line.remove();
    size--;
    if (line.isEmpty()) {
      lines.remove(first.getKey());
    } else if (lines.size() > 1) {
      lines.put(first.getKey(), lines.remove(first.getKey()));
    }
    return item;
  }

  public void removeIf(Predicate<T> unwanted) {
    lines.values().forEach(line -> line.removeIf(unwanted));
    lines.values().removeIf(Deque::isEmpty);
    size = lines.values().stream().mapToInt(Deque::size).sum();
  }
}
