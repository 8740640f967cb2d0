package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Comparison;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;

/** One field of one class, in all objects of a value. */
record Place(Class<?> type, String name) {
  /**
   * Returns a value's tree, edited in each of the places where it still reads as that value.
   *
   * @param edit is given each object of a place's class
   */
  static Node editWhereHarmless(
      JsonCodec<?> codec, Object value, Collection<Place> places, BiConsumer<Node, Place> edit) {
    Node tree = edited(codec, value, places, edit);
    if (places.isEmpty() || readsAs(codec, tree, value)) {
      return tree;
    }
    Set<Place> harmless = new HashSet<>();
    for (Place place : places) {
      harmless.add(place);
      if (!readsAs(codec, edited(codec, value, harmless, edit), value)) {
        harmless.remove(place);
      }
    }
    return edited(codec, value, places.stream().filter(harmless::contains).toList(), edit);
  }

  private static Node edited(
      JsonCodec<?> codec, Object value, Collection<Place> places, BiConsumer<Node, Place> edit) {
    Node tree = codec.writing(() -> codec.trace(value).tree());
    for (Node object : tree.all().filter(node -> node.kind == Node.Kind.OBJECT).toList()) {
      for (Place place : places) {
        if (place.type == object.type()) {
          edit.accept(object, place);
        }
      }
    }
    return tree;
  }

  static boolean readsAs(JsonCodec<?> codec, Node tree, Object value) {
    try {
      Object read = codec.binding.read(tree.toBytes()).value();
      return Comparison.difference(value, read, codec.keptFields) == null;
    } catch (IOException | RuntimeException notRead) {
      return false;
    }
  }

  /** Whether a node is an object of this class that does not have this field. */
  boolean isMissingIn(Node object) {
    return object.kind == Node.Kind.OBJECT
        && object.type() == type
        && object.children.stream().noneMatch(field -> field.name.equals(name));
  }
}
