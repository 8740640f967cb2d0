package dev.leasehold.internal.codec.json;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;

/**
 * The stored digits of the numbers that this JDK prints otherwise. Both texts are one float, but a
 * build that has made the field a double reads two numbers, so a write keeps the stored one.
 */
final class StoredDigits {
  private record Printed(String field, String text) {}

  private final Map<Printed, String> stored = new HashMap<>();

  /** Takes two scalars that are the same to this build. */
  void note(Node before, Node seen) {
    if (before.kind == Node.Kind.NUMBER
        && seen.kind == Node.Kind.NUMBER
        && !before.text.equals(seen.text)
        && new BigDecimal(before.text).compareTo(new BigDecimal(seen.text)) != 0) {
      stored.putIfAbsent(new Printed(seen.name, seen.text), before.text);
    }
  }

  /** Those that it has already stay. */
  void addAll(StoredDigits others) {
    others.stored.forEach(stored::putIfAbsent);
  }

  boolean isEmpty() {
    return stored.isEmpty();
  }

  /** Returns a copy of a tree with the stored digits. */
  Node restoredIn(Node tree) {
    return tree.kind == Node.Kind.NUMBER
        ? tree.saying(stored.getOrDefault(new Printed(tree.name, tree.text), tree.text))
        : tree.holding(tree.children.stream().map(this::restoredIn).toList());
  }
}
