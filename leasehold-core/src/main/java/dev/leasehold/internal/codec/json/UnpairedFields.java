package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Structure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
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
    if (seen.stream().allMatch(this::isIdAndObject)) {
      visit(underTheirIds(stored), underTheirIds(seen));
      return;
    }
    Map<String, List<Node>> written = Pools.byName(seen, name -> name);
    stored = new ArrayList<>(stored);
    stored.removeIf(object -> isOfDroppedType(object, written));
    for (Class<?> type : seen.stream().map(Node::type).distinct().toList()) {
      List<Node> alike = seen.stream().filter(node -> node.type() == type).toList();
      Predicate<Node> isOfType = namesClassOf(alike.get(0));
      compare(stored.stream().filter(isOfType).toList(), alike, List.of(codec.bound(type)));
      stored.removeIf(isOfType);
    }
    compare(stored, seen, classesLike(seen));
  }

  /** Takes the classes of which the stored objects may be. */
  private void compare(List<Node> stored, List<Node> seen, List<BoundClass> classes) {
    Class<?> first = seen.get(0).type();
    Map<String, List<Node>> written = Pools.byName(seen, name -> name);
    if (seen.stream().allMatch(node -> node.source != null)) {
      for (Node object : stored) {
        List<Node> unknown = new ArrayList<>(object.children);
        unknown.removeIf(
            field ->
                written.containsKey(field.name)
                    || classes.stream().anyMatch(c -> c.holdsAnyName || c.declares(field.name)));
        if (!unknown.isEmpty()) {
          found.add(
              new RoundTrip.Holder(object, classes.size() == 1 ? first : Object.class, unknown));
        }
      }
    }
    Pools.byName(stored, codec.bound(first)::currentName)
        .forEach((name, fields) -> visit(fields, written.getOrDefault(name, List.of())));
  }

  /** Returns a test of whether a stored object's type id is that of a seen object's class. */
  private Predicate<Node> namesClassOf(Node seen) {
    BoundClass bound = codec.bound(seen.type());
    Set<String> aliases = codec.binding.synonyms.getOrDefault(seen.type(), Set.of());
    if (bound.isWrappedWithId && !seen.name.isEmpty()) {
      return stored -> stored.name.equals(seen.name) || aliases.contains(stored.name);
    }
    for (Node id : seen.source == null ? List.<Node>of() : seen.children) {
      if (codec.binding.typeIdNames.contains(id.name) && bound.mayBeTypeId(id.name)) {
        return stored -> {
          Node own = stored.field(id.name);
          return own != null && (own.text.equals(id.text) || aliases.contains(own.text));
        };
      }
    }
    return stored -> false;
  }

  private boolean isIdAndObject(Node seen) {
    return seen.kind == Node.Kind.ARRAY
        && seen.children.size() == 2
        && seen.children.get(0).kind == Node.Kind.TEXT
        && codec.bound(seen.children.get(1).type()).isWrappedWithId;
  }

  private static List<Node> underTheirIds(List<Node> pairs) {
    return pairs.stream()
        .filter(pair -> pair.children.size() == 2)
        .map(pair -> pair.children.get(1).named(pair.children.get(0).text))
        .toList();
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

  /**
   * Without a type id, a dropped element may be of any class that shares a parent with those that
   * stay.
   */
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
