package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Structure;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes the order out of a set or a map that a getter shows as something else, such as a list. */
final class ShownSets {
  private ShownSets() {}

  /**
   * Marks the lists that are sets, and returns the rest of the work, after which the tree no longer
   * reads.
   */
  static Runnable dropOrders(JsonCodec<?> codec, Object value, Node tree) {
    Map<Property, List<Node>> lists = new LinkedHashMap<>();
    List<Runnable> texts = new ArrayList<>();
    for (Node object : JsonForms.objectsIn(tree)) {
      ObjectShape shape = codec.binding.objects.get(object.type());
      for (Node field : object.children) {
        if (shape == null || !(shape.byName.get(field.name) instanceof Property property)) {
          continue;
        }
        Object state = convertedBy(property, Objects.requireNonNull(object.source));
        if (state != null && field.kind == Node.Kind.ARRAY && field.children.size() > 1) {
          lists.computeIfAbsent(property, unused -> new ArrayList<>()).add(field);
        } else if (state != null && field.kind == Node.Kind.TEXT && isBagOfScalars(state)) {
          texts.add(
              () -> Collections.replaceAll(object.children, field, digestOf(codec, state, field)));
        }
      }
    }
    for (List<Node> shown : lists.values()) {
      if (readsInAnyOrder(codec, value, tree, shown)) {
        shown.forEach(list -> list.source = Set.of());
      }
    }
    return () -> texts.forEach(Runnable::run);
  }

  /** Returns the set or map that a property's getter converts, if there is one. */
  private static @Nullable Object convertedBy(Property property, Object holder) {
    if (property.getter == null || property.backing.size() != 1) {
      return null;
    }
    Object state = Structure.read(property.backing.get(0), holder);
    return state instanceof Set || state instanceof Map ? state : null;
  }

  /** A list's order may say something that its elements do not, such as a map's keys. */
  private static boolean readsInAnyOrder(
      JsonCodec<?> codec, Object value, Node tree, List<Node> lists) {
    Comparator<Node> rising = Comparator.comparing(Node::toBytes, Arrays::compare);
    Runnable undo = Trimming.undoFor(lists);
    boolean same = true;
    for (Comparator<Node> order : List.of(rising, rising.reversed())) {
      lists.forEach(list -> list.children.sort(order));
      same = same && Trimming.readsAs(codec, tree, value);
    }
    undo.run();
    return same;
  }

  private static boolean isBagOfScalars(Object state) {
    Stream<?> parts =
        state instanceof Map<?, ?> map
            ? Stream.concat(map.keySet().stream(), map.values().stream())
            : ((Set<?>) state).stream();
    return Contents.isUnordered(state)
        && parts.allMatch(
            part -> part == null || Structure.of(part.getClass()).kind == Structure.Kind.SCALAR);
  }

  private static Node digestOf(JsonCodec<?> codec, Object state, Node shown) {
    OptionalLong digest = Digest.ofFieldsInUse(state, Comparison.ALL_FIELDS, true);
    if (digest.isEmpty()) {
      return shown;
    }
    byte[] digits = Long.toString(digest.getAsLong()).getBytes(StandardCharsets.UTF_8);
    return codec.writing(() -> Node.parse(digits, Map.of())).named(shown.name);
  }
}
