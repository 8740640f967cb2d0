package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Digest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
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
      return bytes;
    }
    Node tree = codec.writing(() -> codec.trace(decoding.get()).tree());
    boolean trimmed = false;
    for (Node node : tree.all().filter(node -> node.source != null).toList()) {
      BoundClass bound = codec.bound(node.type());
      trimmed |= node.children.removeIf(field -> bound.isOptional(field.name));
    }
    return sort(codec, tree.withUnknownFields(node -> Attachments.OBJECTS.of(node.source)))
            || trimmed
        ? tree.toBytes()
        : bytes;
  }

  /**
   * Whether the unknown fields that were read with an expected value are still stored. If not, a
   * newer build has changed them, and a value built from the expected one would undo that.
   */
  public static boolean keepsUnknownFieldsOf(JsonCodec<?> codec, byte[] stored, byte[] expected) {
    Map<Long, Integer> left = new HashMap<>();
    count(codec, stored, 1, left);
    count(codec, expected, -1, left);
    return left.values().stream().allMatch(count -> count >= 0);
  }

  private static void count(JsonCodec<?> codec, byte[] bytes, int each, Map<Long, Integer> counts) {
    codec
        .inspect(bytes)
        .unknownFields(bytes)
        .forEach(
            (holder, unknown) ->
                counts.merge(
                    Digest.mix(holder.digest(), Node.digestOf(unknown.fields())),
                    each,
                    Integer::sum));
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
    BoundClass bound = codec.bound(node.type());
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
