package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One JSON object of a write's input or output, and its place there. */
final class Spot {
  final JsonCodec<?> codec;
  final Node node;

  /** The number of its key in the write, or a negative one for the argument and the result. */
  final int cell;

  /** The object that holds it by name, or null at the root and in an array. */
  final @Nullable Spot holder;

  final boolean root;

  /** A digest of the way to it, through elements and entries that are named by their contents. */
  final long place;

  /** An input's unknown fields, or those that an output is to be written with. */
  Attachments.@Nullable Attachment unknown;

  /** For an input: it is still in some key's value, or has been succeeded there. */
  boolean survives;

  /** For an output: the input that it is, or that it succeeds. */
  @Nullable Spot predecessor;

  private Spot(
      JsonCodec<?> codec, Node node, int cell, @Nullable Spot holder, boolean root, long place) {
    this.codec = codec;
    this.node = node;
    this.cell = cell;
    this.holder = holder;
    this.root = root;
    this.place = place;
  }

  /** Lists a tree's objects, each before those inside it. */
  static List<Spot> allOf(JsonCodec<?> codec, Node tree, int cell) {
    List<Spot> spots = new ArrayList<>();
    add(spots, codec, tree, cell, null, true, cell);
    return spots;
  }

  private static void add(
      List<Spot> spots,
      JsonCodec<?> codec,
      Node node,
      int cell,
      @Nullable Spot holder,
      boolean root,
      long place) {
    Spot spot = null;
    if (node.kind == Node.Kind.OBJECT) {
      spot = new Spot(codec, node, cell, holder, root, place);
      spots.add(spot);
    }
    boolean entries = spot == null || node.source instanceof Map;
    for (Node child : node.children) {
      if (!child.isScalar()) {
        long way = Digest.mix(place, Digest.ofText(child.name));
        boolean byContents = entries && child.kind == Node.Kind.OBJECT;
        add(
            spots,
            codec,
            child,
            cell,
            spot,
            false,
            byContents ? Digest.mix(way, child.digest()) : way);
      }
    }
  }

  Class<?> type() {
    return node.source instanceof Map ? Map.class : node.type();
  }

  Members members() {
    return codec.members(node.type());
  }

  /** Is equal for objects that this build cannot tell apart. */
  Contents contents() {
    return new Contents(type(), node.digest());
  }

  record Contents(Class<?> type, long digest) {}

  /** Returns what its {@link Identity} says it is, or null if that names no fields. */
  @Nullable Contents identity() {
    List<String> names = members().identity;
    if (names == null || names.isEmpty()) {
      return null;
    }
    List<Node> fields = node.children.stream().filter(f -> names.contains(f.name)).toList();
    return new Contents(type(), Node.digestOf(fields));
  }

  /** Whether it is known by its place alone: it says so, or it only holds other objects. */
  boolean isPart() {
    List<String> names = members().identity;
    if (names != null) {
      return names.isEmpty();
    }
    return node.source instanceof Map
        || (!node.children.isEmpty() && node.children.stream().noneMatch(Node::isScalar));
  }

  /** Whether the two agree in all that could name a thing: text, and numbers called ids. */
  boolean isNamedLike(Spot other) {
    return type() == other.type()
        && agreesInNames(node, other.node)
        && agreesInNames(other.node, node);
  }

  private static boolean agreesInNames(Node one, Node other) {
    for (Node field : one.children) {
      String name = field.name;
      if (field.kind == Node.Kind.TEXT
          || name.equals("id")
          || name.endsWith("Id")
          || name.endsWith("_id")) {
        Node counterpart = other.field(name);
        if (counterpart == null || counterpart.digest() != field.digest()) {
          return false;
        }
      }
    }
    return true;
  }
}
