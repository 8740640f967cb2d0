package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Steps through two trees whose elements cannot be paired, with all the nodes of one path. */
final class Pools {
  private Pools() {}

  /** An object is none even if it is written as an array, since it may have gained a field. */
  static boolean isContainer(Node seen) {
    return seen.source instanceof Collection
        || seen.source instanceof Map
        || seen.source instanceof JsonNode
        || seen.type().isArray();
  }

  static List<Node> childrenOf(List<Node> nodes) {
    List<Node> children = new ArrayList<>();
    nodes.forEach(node -> children.addAll(node.children));
    return children;
  }

  static Map<String, List<Node>> byName(List<Node> objects, UnaryOperator<String> naming) {
    Map<String, List<Node>> fields = new HashMap<>();
    for (Node field : childrenOf(objects)) {
      fields.computeIfAbsent(naming.apply(field.name), unused -> new ArrayList<>()).add(field);
    }
    return fields;
  }
}
