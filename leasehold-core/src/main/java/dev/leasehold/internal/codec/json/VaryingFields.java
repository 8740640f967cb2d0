package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Digest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Finds the fields in which two encodings of one set differ, as encrypted ones do. Its elements may
 * come in any order and cannot be paired, so each field's contents are summed over all of them.
 */
final class VaryingFields {
  private VaryingFields() {}

  /** Names each by its class and itself. Returns none if the sets differ outside their objects. */
  static List<String> in(Node one, Node other) {
    Map<String, Long> first = new HashMap<>();
    Map<String, Long> second = new HashMap<>();
    return digest(one, first) != digest(other, second)
        ? List.of()
        : first.keySet().stream()
            .filter(at -> !Objects.equals(first.get(at), second.get(at)))
            .toList();
  }

  /** Returns a digest of what is in no object, and adds what is in one to its field's sum. */
  private static long digest(Node node, Map<String, Long> fields) {
    boolean object = node.kind == Node.Kind.OBJECT && !(node.source instanceof Map);
    long own = Digest.ofText(node.text);
    for (Node child : node.children) {
      long part = Digest.mix(Digest.ofText(child.name), digest(child, fields));
      if (object) {
        fields.merge(node.type().getName() + "." + child.name, part, Long::sum);
      } else {
        own += part;
      }
    }
    return own;
  }
}
