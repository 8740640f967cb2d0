package dev.leasehold.internal.codec.json;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/** Says whether two pieces of JSON hold the same value, whatever order their writers chose. */
public final class JsonForms {
  private JsonForms() {}

  /** Returns the same bytes for equal values. They are the given ones, if order cannot vary. */
  public static byte[] canonical(JsonCodec<?> codec, byte[] bytes, Supplier<Object> decoding) {
    if (!codec.binding.reorders && !codec.mayWriteMore()) {
      return codec.asRequest(bytes, decoding);
    }
    Node tree = codec.trace(decoding.get());
    return normalize(codec, tree) ? tree.toBytes() : codec.asRequest(bytes, decoding);
  }

  /**
   * Returns canonical JSON without the fields that hold their defaults, as a build that lacks them
   * would write it. A field with aliases has the first of its names, which is the same before and
   * after a rename.
   */
  public static byte[] lasting(JsonCodec<?> codec, Object value, LastingForm form) {
    Node tree = form == LastingForm.BY_NAME ? codec.traceState(value) : codec.trace(value);
    Runnable digestTexts =
        form == LastingForm.BY_NAME ? ShownSets.dropOrders(codec, value, tree) : () -> {};
    Runnable trimRows =
        form == LastingForm.BY_NAME ? Trimming.ofRows(codec.binding, tree) : () -> {};
    Trimming.trim(
        codec,
        value,
        tree,
        (object, field) ->
            (form != LastingForm.WITHOUT_ZEROS || isZero(codec.binding.bound(object.type()), field))
                && isUnset(codec, object, field, form));
    digestTexts.run();
    trimRows.run();
    for (Node object : objectsIn(tree)) {
      BoundClass bound = codec.binding.bound(object.type());
      if (form == LastingForm.BY_NAME) {
        object.children.removeIf(field -> bound.shown.contains(field.name));
      }
      object.children.replaceAll(field -> field.named(bound.firstName(field.name)));
    }
    normalize(codec, tree);
    if (form == LastingForm.BY_NAME) {
      objectsIn(tree)
          .forEach(object -> object.children.sort(Comparator.comparing(field -> field.name)));
    }
    return tree.toBytes();
  }

  /**
   * Returns a value's JSON with its sets and maps sorted. Unlike the canonical form, it can be
   * decoded, since every field keeps its place.
   */
  public static byte[] withSortedContents(JsonCodec<?> codec, Object value) {
    Node tree = codec.trace(value);
    // An object with an id is written whole where it comes first.
    if (!codec.binding.hasObjectIds) {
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

  static List<Node> objectsIn(Node tree) {
    return tree.all().filter(node -> node.kind == Node.Kind.OBJECT && node.source != null).toList();
  }

  private static boolean isUnset(JsonCodec<?> codec, Node object, Node field, LastingForm form) {
    ObjectShape shape = codec.binding.objects.get(object.type());
    for (ObjectShape part :
        shape == null ? List.<ObjectShape>of() : shape.withUnwrapped().toList()) {
      if (!(part.byName.get(field.name) instanceof Property own)) {
        continue;
      }
      DefaultValue unset =
          form == LastingForm.BY_NAME
              ? own.missing.initialValue()
              : own.sampled.observedBeside(Objects.requireNonNull(object.source));
      if (unset != null) {
        return unset.isHeldBy(field);
      }
    }
    return isZero(codec.binding.bound(object.type()), field);
  }

  private static boolean isZero(BoundClass bound, Node field) {
    BoundClass.Property property = bound.readable.get(field.name);
    return property != null
        && (field.kind == Node.Kind.NULL || (property.type().isPrimitive() && field.isEmpty()));
  }

  /**
   * Takes out of a tree what can differ between two processes, and returns whether there was any.
   */
  private static boolean normalize(JsonCodec<?> codec, Node tree) {
    boolean trimmed = false;
    for (Node node : tree.all().filter(node -> node.source != null).toList()) {
      BoundClass bound = codec.binding.bound(node.type());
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
    BoundClass bound = codec.binding.bound(node.type());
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
