package dev.leasehold.internal.codec.json;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The objects of a stored tree, and of its decoding, that {@code JsonIdentityInfo} has given ids.
 * Jackson writes such an object whole where it first meets it, and numbers them in that order. So
 * both can differ between two processes whose hash maps iterate otherwise.
 */
final class ObjectIds {
  private final Set<String> idNames;

  /** Each scope numbers its objects by itself, so several may share an id. */
  private final Map<String, List<Node>> stored = new HashMap<>();

  private final Map<String, List<Node>> seen = new HashMap<>();

  /** The fields that hold such an object somewhere, and may hold its id elsewhere. */
  private final Set<String> holding = new HashSet<>();

  /** The fields that both trees have. */
  private final Set<String> common;

  ObjectIds(Node storedTree, Node seenTree, Set<String> idNames) {
    this.idNames = idNames;
    add(storedTree, stored);
    add(seenTree, seen);
    common = storedTree.names();
    common.retainAll(seenTree.names());
  }

  /** Returns whether the node has an id, or holds one that has. */
  private boolean add(Node node, Map<String, List<Node>> byId) {
    boolean any = false;
    for (Node child : node.children) {
      if (isId(child)) {
        byId.computeIfAbsent(child.text, unused -> new ArrayList<>(1)).add(node);
        any = true;
      }
      any |= add(child, byId);
    }
    if (any) {
      holding.add(node.name);
    }
    return any;
  }

  boolean isId(Node field) {
    return field.isScalar() && idNames.contains(field.name);
  }

  boolean variesWithIds(String name) {
    return idNames.contains(name) || (!name.isEmpty() && holding.contains(name));
  }

  boolean isStoredReference(Node scalar) {
    return scalar.kind != Node.Kind.NULL && stored.containsKey(scalar.text);
  }

  List<Node> seenReferents(Node scalar) {
    return seen.getOrDefault(scalar.text, List.of());
  }

  /** Whether a stored id, and a seen id or object, stand for objects with the same own contents. */
  boolean referToAlike(Node reference, Node other) {
    List<Node> candidates = other.isScalar() ? seenReferents(other) : List.of(unwrapped(other));
    return stored.getOrDefault(reference.text, List.of()).stream()
        .anyMatch(one -> candidates.stream().anyMatch(twin -> look(one) == look(twin)));
  }

  private long look(Node object) {
    return object.look(name -> common.contains(name) && !variesWithIds(name), Set.of(), 0);
  }

  /** A wrapper that names a subtype has the object as its last part. */
  Node unwrapped(Node object) {
    return object.children.isEmpty() || object.children.stream().anyMatch(this::isId)
        ? object
        : object.children.get(object.children.size() - 1);
  }
}
