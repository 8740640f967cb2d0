package dev.leasehold.internal.codec.json;

import dev.leasehold.CodecException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one stored object that this build does not know. It holds nothing that keeps the
 * decoded object, or its class, alive.
 *
 * @param type the name of the object's class
 * @param root whether the object was a whole value
 * @param identity a digest of the fields that its class's {@code Identity} names, or 0
 * @param referents a digest of the objects to which the fields may refer by their ids
 * @param unset the class's fields that the stored object lacked, and that an unknown one could be
 *     under another name
 */
record UnknownFields(
    Source source,
    String type,
    boolean root,
    long identity,
    List<Node> fields,
    long referents,
    List<String> unset) {

  /** Names a stored object: its bytes, compared by identity, and its number among their holders. */
  record Source(byte[] stored, int index) {}

  /**
   * Returns the fields that a stored object lacks, and that an unknown one could be. If the class
   * leaves out empty fields, a missing one is normal, and only a write that sets it is in doubt.
   *
   * @throws CodecException if such a field would read as its default
   */
  static List<String> unset(BoundClass bound, Node stored, Node seen, List<Node> unknown) {
    List<String> unset = new ArrayList<>(0);
    List<String> present = stored.children.stream().map(f -> bound.currentName(f.name)).toList();
    for (BoundClass.Property property : bound.readable.values()) {
      for (Node field : present.contains(property.name()) ? List.<Node>of() : unknown) {
        if (couldBe(field, kindOf(property.type()))) {
          if (seen.field(property.name()) != null) {
            throw perhapsRenamed(seen.type(), field.name, property.name());
          }
          unset.add(property.name());
        }
      }
    }
    return unset;
  }

  /** Any scalar may be a reference, and ids are given anew at each write. */
  static long referents(List<Node> fields, Map<String, Long> objectIds) {
    return objectIds.isEmpty()
        ? 0
        : fields.stream()
            .flatMap(Node::all)
            .mapToLong(f -> objectIds.getOrDefault(f.text, 0L))
            .sum();
  }

  /** Returns the kind of JSON that a type takes, or null if it could be any. */
  private static Node.@Nullable Kind kindOf(Class<?> type) {
    if (type == boolean.class || type == Boolean.class) {
      return Node.Kind.TRUTH;
    }
    if (type == String.class || type == char.class || type == UUID.class) {
      return Node.Kind.TEXT;
    }
    return type.isPrimitive() || Number.class.isAssignableFrom(type) ? Node.Kind.NUMBER : null;
  }

  private static boolean couldBe(Node field, Node.@Nullable Kind kind) {
    return kind == null
        || kind == field.kind
        || !field.isScalar()
        || field.kind == Node.Kind.NULL
        || (kind == Node.Kind.NUMBER && field.text.matches("-?[0-9.]+"));
  }

  static CodecException perhapsRenamed(Class<?> type, String stored, String known) {
    return new CodecException(
        String.format(
            "A stored %1$s has the unknown field '%2$s' and lacks '%3$s', which may be the same"
                + " field under another name. If so, put @JsonAlias(\"%2$s\") on '%3$s'. If '%2$s'"
                + " is no longer used, put @Retired(\"%2$s\") on the class",
            type.getName(), stored, known),
        null);
  }

  /** Returns the failure of a write that leaves these fields no sure place. */
  CodecException doubt() {
    return new CodecException(
        "A newer build gave a "
            + type
            + " the fields "
            + fields.stream().map(field -> field.name).toList()
            + ", which this build does not know, and this write leaves no sure place for them."
            + " A newer build can make it, or one whose class says with @Identity which objects"
            + " are the same thing. If no build uses the fields any more, list them in @Retired",
        null);
  }
}
