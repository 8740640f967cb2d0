package dev.leasehold.internal.codec.json;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Comparison;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** Takes unset fields out of a value's tree, but for those that say which subtype an object is. */
final class Trimming {
  private record Cut(Node object, Node field) {}

  private Trimming() {}

  static void trim(JsonCodec<?> codec, Object value, Node tree, BiPredicate<Node, Node> isUnset) {
    List<Cut> doubtful = new ArrayList<>();
    List<Cut> sure = new ArrayList<>();
    for (Node object : JsonForms.objectsIn(tree)) {
      for (Node field : object.children) {
        if (isUnset.test(object, field)) {
          (mayDecideClass(codec.binding, object, field) ? doubtful : sure)
              .add(new Cut(object, field));
        }
      }
    }
    if (!doubtful.isEmpty() && !cutIfHarmless(codec, value, tree, doubtful)) {
      // Sorted, so that every process keeps the same one of two fields that would each do.
      Map<String, List<Cut>> byField = new TreeMap<>();
      for (Cut cut : doubtful) {
        String field = cut.field.name + " " + cut.object.type().getName();
        byField.computeIfAbsent(field, unused -> new ArrayList<>()).add(cut);
      }
      byField.values().forEach(cuts -> cutIfHarmless(codec, value, tree, cuts));
    }
    sure.forEach(cut -> cut.object.children.remove(cut.field));
  }

  /** Nothing reads without a required field, but one that is null or zero is no type id. */
  private static boolean mayDecideClass(Binding binding, Node object, Node field) {
    ObjectShape shape = binding.objects.get(object.type());
    boolean required =
        shape != null && shape.byName.get(field.name) instanceof Property own && own.required;
    return binding instanceof MapperBinding
        && (!required || field.kind == Node.Kind.TEXT || !field.isEmpty());
  }

  /** Returns what takes the last unset fields out of each object that is stored as an array. */
  static Runnable ofRows(Binding binding, Node tree) {
    List<Cut> cuts = new ArrayList<>();
    for (Node row : tree.all().filter(node -> node.kind == Node.Kind.ARRAY).toList()) {
      ObjectShape shape = binding.objects.get(row.type());
      if (shape == null || !shape.isRow || row.children.size() != shape.properties.length) {
        continue;
      }
      for (int i = shape.properties.length - 1; i >= 0; i--) {
        DefaultValue unset = shape.properties[i].missing.initialValue();
        if (unset == null || !unset.isHeldBy(row.children.get(i))) {
          break;
        }
        cuts.add(new Cut(row, row.children.get(i)));
      }
    }
    return () -> cuts.forEach(cut -> cut.object.children.remove(cut.field));
  }

  private static boolean cutIfHarmless(
      JsonCodec<?> codec, Object value, Node tree, Collection<Cut> cuts) {
    Runnable undo = undoFor(cuts.stream().map(Cut::object).distinct().toList());
    cuts.forEach(cut -> cut.object.children.remove(cut.field));
    boolean harmless = readsAs(codec, tree, value);
    if (!harmless) {
      undo.run();
    }
    return harmless;
  }

  /** Returns what gives some nodes their present children back. */
  static Runnable undoFor(List<Node> nodes) {
    List<List<Node>> before = nodes.stream().map(node -> List.copyOf(node.children)).toList();
    return () -> {
      for (int i = 0; i < nodes.size(); i++) {
        nodes.get(i).children.clear();
        nodes.get(i).children.addAll(before.get(i));
      }
    };
  }

  static boolean readsAs(JsonCodec<?> codec, Node tree, Object value) {
    try {
      Object read = codec.read(tree.toBytes(), true).value();
      // A set that has an order differs from one that has none, but not the other way round.
      return Comparison.differenceInAnyOrder(read, value, codec.keptFields) == null;
    } catch (CodecException needsThem) {
      return false;
    }
  }
}
