package dev.leasehold.internal.codec.json;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Says whether decoding has added elements to what is stored. It only counts, so it needs no
 * pairing of elements, and sees those whose form differs at each decoding.
 *
 * <p>Padding adds nothing: what is null, 0, false or empty reads as a new field does. A set has no
 * padding.
 */
final class Growth {
  private final JsonCodec<?> codec;

  Growth(JsonCodec<?> codec) {
    this.codec = codec;
  }

  /** Whether a decoded node itself has more elements than the stored one. */
  boolean isIn(Node stored, Node seen) {
    return (Pools.isContainer(seen) || codec.bound(seen.type()).holdsAnyName)
        && hasMore(List.of(stored), List.of(seen));
  }

  /** Whether it has more at any depth. */
  boolean isBelow(Node stored, Node seen) {
    return isBelow(List.of(stored), List.of(seen));
  }

  /** Takes all the nodes that one path leads to. */
  private boolean isBelow(List<Node> stored, List<Node> all) {
    List<Node> seen = all.stream().filter(node -> !node.isScalar()).toList();
    if (seen.isEmpty()) {
      return false;
    }
    if (seen.stream().allMatch(Pools::isContainer)) {
      return hasMore(stored, seen) || isBelow(Pools.childrenOf(stored), Pools.childrenOf(seen));
    }
    if (seen.stream().allMatch(node -> codec.bound(node.type()).holdsAnyName)
        && hasMore(stored, seen)) {
      return true;
    }
    Map<String, List<Node>> before =
        Pools.byName(stored, codec.bound(seen.get(0).type())::currentName);
    for (Map.Entry<String, List<Node>> field : Pools.byName(seen, name -> name).entrySet()) {
      List<Node> had = before.getOrDefault(field.getKey(), List.of());
      // Where a stored object lacks the field, its default is no addition.
      if (had.size() >= field.getValue().size() && isBelow(had, field.getValue())) {
        return true;
      }
    }
    return false;
  }

  private boolean hasMore(List<Node> stored, List<Node> seen) {
    List<Node> before = Pools.childrenOf(stored);
    List<Node> after = Pools.childrenOf(seen);
    for (Class<?> type : seen.stream().map(Node::type).distinct().toList()) {
      BoundClass bound = codec.bound(type);
      if (bound.holdsAnyName) {
        before.removeIf(field -> isOwn(bound, field.name));
        after.removeIf(field -> isOwn(bound, field.name));
      }
    }
    return after.size() > before.size()
        && (seen.get(0).source instanceof Set || countFilled(after) > countFilled(before));
  }

  /** Whether a name is the class's, and no key of its map of further fields. */
  private boolean isOwn(BoundClass bound, String name) {
    return bound.declares(name)
        || bound.written.contains(name)
        || codec.binding.typeIdNames.contains(name);
  }

  private static long countFilled(List<Node> elements) {
    return elements.stream().filter(each -> !each.isEmpty()).count();
  }
}
