package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Structure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the unknown fields inside a retired one. Its class may drop, add and reorder elements, but
 * must not lose what a newer build has given to those that stay.
 */
final class UnpairedFields {
  private final JsonCodec<?> codec;
  private final List<RoundTrip.Holder> found = new ArrayList<>();

  private UnpairedFields(JsonCodec<?> codec) {
    this.codec = codec;
  }

  static List<RoundTrip.Holder> in(JsonCodec<?> codec, Node stored, Node seen) {
    UnpairedFields search = new UnpairedFields(codec);
    search.visit(List.of(stored), List.of(seen));
    return search.found;
  }

  private void visit(List<Node> allStored, List<Node> allSeen) {
    List<Node> seen = allSeen.stream().filter(node -> !node.isScalar()).toList();
    if (seen.isEmpty()) {
      return;
    }
    Node first = seen.get(0);
    List<Node> stored = allStored.stream().filter(node -> node.kind == first.kind).toList();
    if (seen.stream().anyMatch(Pools::isContainer)) {
      visit(Pools.childrenOf(stored), Pools.childrenOf(seen));
      return;
    }
    Map<String, List<Node>> written = Pools.byName(seen, name -> name);
    stored = stored.stream().filter(object -> !isOfDroppedType(object, written)).toList();
    if (seen.stream().allMatch(node -> node.source != null)) {
      List<BoundClass> classes = classesLike(seen);
      for (Node object : stored) {
        List<Node> unknown = new ArrayList<>(object.children);
        unknown.removeIf(
            field ->
                written.containsKey(field.name)
                    || classes.stream().anyMatch(c -> c.holdsAnyName || c.declares(field.name)));
        if (!unknown.isEmpty()) {
          found.add(
              new RoundTrip.Holder(
                  object, classes.size() == 1 ? first.type() : Object.class, unknown));
        }
      }
    }
    Pools.byName(stored, codec.bound(first.type())::currentName)
        .forEach((name, fields) -> visit(fields, written.getOrDefault(name, List.of())));
  }

  /** Whether a stored object names a subtype of which none has stayed. */
  private boolean isOfDroppedType(Node stored, Map<String, List<Node>> written) {
    for (String name : codec.binding.typeIdNames) {
      Node id = stored.field(name);
      List<Node> stayed = written.get(name);
      if (id != null
          && stayed != null
          && stayed.stream()
              .noneMatch(
                  other ->
                      id.text.equals(other.text)
                          || codec.binding.areSynonyms(id.text, other.text))) {
        return true;
      }
    }
    return false;
  }

  /** A dropped element may be of any class that shares a parent with those that stay. */
  private List<BoundClass> classesLike(List<Node> seen) {
    List<Class<?>> classes = new ArrayList<>();
    seen.stream().map(Node::type).distinct().forEach(classes::add);
    List<Class<?>> family = new ArrayList<>();
    classes.forEach(type -> addWithParents(type, family));
    for (Class<?> type : codec.binding.classes) {
      if (!classes.contains(type) && family.stream().anyMatch(p -> p.isAssignableFrom(type))) {
        classes.add(type);
      }
    }
    return classes.stream().map(codec::bound).toList();
  }

  /** Only a parent that some field is declared as can stand for its classes. */
  private void addWithParents(@Nullable Class<?> type, List<Class<?>> family) {
    if (type != null && !Structure.isOfJdk(type)) {
      if (codec.binding.classes.contains(type)) {
        family.add(type);
      }
      addWithParents(type.getSuperclass(), family);
      Arrays.stream(type.getInterfaces()).forEach(parent -> addWithParents(parent, family));
    }
  }
}
