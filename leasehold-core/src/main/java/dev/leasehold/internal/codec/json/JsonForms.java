package dev.leasehold.internal.codec.json;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Says whether two pieces of JSON hold the same value, whatever order their writers chose. */
public final class JsonForms {
  private JsonForms() {}

  /** Returns the same bytes for equal values. They are the given ones, if order cannot vary. */
  public static byte[] canonical(JsonCodec<?> codec, byte[] bytes, Supplier<Object> decoding) {
    if (!codec.binding.reorders && !codec.mayWriteMore()) {
      return codec.asRequest(bytes, decoding);
    }
    Node tree = codec.trace(decoding.get());
    return normalize(codec, tree) ? tree.toBytes() : codec.asRequest(bytes, decoding);
  }

  /**
   * Returns a value's JSON with its sets and maps sorted. Unlike the canonical form, it can be
   * decoded, since every field keeps its place.
   */
  public static byte[] withSortedContents(JsonCodec<?> codec, Object value) {
    Node tree = codec.trace(value);
    // An object with an id is written whole where it comes first.
    if (!codec.binding.hasObjectIds) {
      for (Node node : tree.all().toList()) {
        if (node.source instanceof Map) {
          node.children.sort(Comparator.comparing(entry -> entry.name));
        } else if (node.source instanceof Set) {
          node.children.sort(Comparator.comparingLong(Node::digest));
        }
      }
    }
    return tree.toBytes();
  }

  /**
   * Takes out of a tree what can differ between two processes, and returns whether there was any.
   */
  static boolean normalize(JsonCodec<?> codec, Node tree) {
    boolean trimmed = false;
    for (Node node : tree.all().filter(node -> node.source != null).toList()) {
      BoundClass bound = codec.binding.bound(node.type());
      trimmed |= node.children.removeIf(field -> bound.isOptional(field.name));
    }
    return sort(codec, tree) || trimmed;
  }

  /** Sorts whatever has no order of its own, and returns whether there was any such thing. */
  private static boolean sort(JsonCodec<?> codec, Node node) {
    boolean sorted = false;
    for (Node child : node.children) {
      sorted |= sort(codec, child);
    }
    if (node.children.size() < 2) {
      return sorted;
    }
    if (node.kind == Node.Kind.ARRAY) {
      if (node.source instanceof Set) {
        node.children.sort(Comparator.comparingLong(Node::digest));
      }
      return sorted || node.source instanceof Set;
    }
    BoundClass bound = codec.binding.bound(node.type());
    List<Node> loose = new ArrayList<>(node.children);
    loose.removeIf(field -> bound.hasFixedPlace(field.name));
    if (loose.size() < 2) {
      return sorted;
    }
    node.children.removeIf(field -> !bound.hasFixedPlace(field.name));
    loose.sort(Comparator.comparing(field -> field.name));
    node.children.addAll(loose);
    return true;
  }
}
