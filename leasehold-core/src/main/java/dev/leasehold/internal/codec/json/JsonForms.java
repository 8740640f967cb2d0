package dev.leasehold.internal.codec.json;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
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
    return normalize(codec, tree) ? tree.toBytes() : bytes;
  }

  /**
   * Returns canonical JSON without the fields that are null, or primitive and zero, as a build that
   * lacks them would write it. One stays if this build would read another value without it. A field
   * with aliases has the first of its names, which is the same before and after a rename.
   */
  public static byte[] lasting(JsonCodec<?> codec, Object value) {
    Node whole = codec.writing(() -> codec.trace(value).tree());
    Set<Place> unset = new LinkedHashSet<>();
    for (Node object : objectsIn(whole)) {
      object.children.stream()
          .filter(field -> isUnset(codec, object, field))
          .forEach(field -> unset.add(new Place(object.type(), field.name)));
    }
    Node tree =
        unset.isEmpty()
            ? whole
            : Place.editWhereHarmless(
                codec,
                value,
                unset,
                (object, place) ->
                    object.children.removeIf(
                        field -> field.name.equals(place.name()) && isUnset(codec, object, field)));
    for (Node object : objectsIn(tree)) {
      BoundClass bound = codec.bound(object.type());
      object.children.replaceAll(field -> field.named(bound.firstName(field.name)));
    }
    normalize(codec, tree);
    return tree.toBytes();
  }

  /**
   * Returns a value's JSON with its sets and maps sorted. Unlike the canonical form, it can be
   * decoded, since every field keeps its place.
   */
  public static byte[] withSortedContents(JsonCodec<?> codec, Object value) {
    Node tree = codec.writing(() -> codec.trace(value).tree());
    // An object with an id is written whole where it comes first.
    if (Collections.disjoint(tree.names(), codec.binding.idNames)) {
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

  private static List<Node> objectsIn(Node tree) {
    return tree.all().filter(node -> node.kind == Node.Kind.OBJECT && node.source != null).toList();
  }

  private static boolean isUnset(JsonCodec<?> codec, Node object, Node field) {
    BoundClass.Property property = codec.bound(object.type()).readable.get(field.name);
    return property != null
        && (field.kind == Node.Kind.NULL || (property.type().isPrimitive() && field.isEmpty()));
  }

  /**
   * Takes out of a tree what can differ between two processes, and returns whether there was any.
   */
  private static boolean normalize(JsonCodec<?> codec, Node tree) {
    boolean trimmed = false;
    for (Node node : tree.all().filter(node -> node.source != null).toList()) {
      BoundClass bound = codec.bound(node.type());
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
