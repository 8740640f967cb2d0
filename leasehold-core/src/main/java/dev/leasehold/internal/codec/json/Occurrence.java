package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One object of a write's input or output, and its place there. */
final class Occurrence {
  /** A class, and a digest of something about one of its objects. */
  record Mark(Class<?> type, long digest) {}

  final Node node;
  final BoundClass bound;

  /** The number of its key in the write, or a negative one for the argument and the result. */
  final int cell;

  final boolean root;

  /**
   * What the {@code Identity} of its class says that it is, or null if nothing does. A part is
   * known by its name in its holder, and by that holder's identity or key.
   */
  final @Nullable Mark identity;

  /** An input's unknown fields, or those that an output is to be written with. */
  @Nullable UnknownFields unknown;

  /** For an input: it is still in some key's value, or has been succeeded there. */
  boolean survives;

  private Occurrence(Node node, BoundClass bound, int cell, boolean root, long place) {
    this.node = node;
    this.bound = bound;
    this.cell = cell;
    this.root = root;
    long digest = bound.isPart() ? place : bound.identityOf(node);
    identity = digest == 0 ? null : new Mark(node.type(), digest);
  }

  /** Lists a tree's objects, each before those inside it. */
  static List<Occurrence> allOf(JsonCodec<?> codec, Node tree, int cell) {
    List<Occurrence> occurrences = new ArrayList<>();
    add(occurrences, codec, tree, cell, true, Digest.mix(1, cell));
    return occurrences;
  }

  /** A place is 0 where only a position in an array, or an object with no identity, leads to it. */
  private static void add(
      List<Occurrence> occurrences,
      JsonCodec<?> codec,
      Node node,
      int cell,
      boolean root,
      long place) {
    long within = node.kind == Node.Kind.ARRAY ? 0 : place;
    if (node.kind == Node.Kind.OBJECT && !(node.source instanceof Map)) {
      Occurrence found = new Occurrence(node, codec.bound(node.type()), cell, root, place);
      occurrences.add(found);
      within = found.identity != null ? found.identity.digest : root ? place : 0;
    }
    for (Node child : node.children) {
      if (!child.isScalar()) {
        long inside = within == 0 ? 0 : Digest.mix(within, Digest.ofText(child.name));
        add(occurrences, codec, child, cell, false, inside);
      }
    }
  }

  Class<?> type() {
    return node.type();
  }

  /** Is equal for objects that this build cannot tell apart. */
  Mark contents() {
    return new Mark(type(), node.digest());
  }

  /** Is equal for objects that no build can tell apart. */
  Mark allContents() {
    long fields = unknown == null ? 0 : Node.digestOf(unknown.fields());
    return new Mark(type(), Digest.mix(node.digest(), fields));
  }
}
