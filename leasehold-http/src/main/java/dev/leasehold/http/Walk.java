package dev.leasehold.http;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Goes through a tree of {@link Json} beside its layout, and may replace its scalars. A part that
 * does not fit its layout counts as opaque, since it is for the codec to judge.
 */
abstract class Walk {
  private final List<Object> steps = new ArrayList<>();

  /** Returns what is to stand in the place of a string, a number or a boolean. */
  Object scalar(Object node, Layout layout) {
    return node;
  }

  /** Sees an object that is not known to be a map, or a row as an object, before its fields. */
  void object(Map<String, @Nullable Object> fields, Layout layout) {}

  /** Sees an array that no layout describes, before its elements. */
  void opaqueArray(List<@Nullable Object> elements, Layout layout) {}

  /** Returns where the walk is, as in {@code $.items[2].price}. */
  final String place() {
    StringBuilder place = new StringBuilder("$");
    steps.forEach(step -> place.append(step instanceof Integer ? "[" + step + "]" : "." + step));
    return place.toString();
  }

  /** Returns the same below a root, or its pattern. */
  final Place placeBelow(Place root, boolean asPattern) {
    return root.below(steps, asPattern);
  }

  @SuppressWarnings("unchecked") // Json makes no other maps and lists.
  final @Nullable Object through(@Nullable Object node, Layout layout) {
    // A failing test for an interface is slow on JDK 17, and every scalar would make two.
    if (node instanceof LinkedHashMap<?, ?> fields) {
      fields((Map<String, @Nullable Object>) fields, layout);
    } else if (node instanceof ArrayList<?> elements) {
      elements((List<@Nullable Object>) elements, layout);
    } else if (node != null) {
      return scalar(node, layout);
    }
    return node;
  }

  private void fields(Map<String, @Nullable Object> fields, Layout declared) {
    String typeProperty = declared.typeProperty;
    Layout layout = typeProperty == null ? declared : declared.at(fields.get(typeProperty));
    if (layout.sort == Layout.Sort.OBJECT || layout.sort == Layout.Sort.OPAQUE) {
      object(fields, layout);
    }
    for (Map.Entry<String, @Nullable Object> field : fields.entrySet()) {
      Layout inner = layout.at(field.getKey());
      String typeBeside = inner.outerTypeProperty;
      inner = typeBeside == null ? inner : inner.at(fields.get(typeBeside));
      field.setValue(step(field.getKey(), field.getValue(), inner));
    }
  }

  private void elements(List<@Nullable Object> elements, Layout layout) {
    List<Layout.Field> places =
        layout.sort == Layout.Sort.ROW ? List.copyOf(layout.fields.values()) : List.of();
    if (layout.sort == Layout.Sort.ROW) {
      Map<String, @Nullable Object> fields = new LinkedHashMap<>();
      for (int i = 0; i < Math.min(places.size(), elements.size()); i++) {
        fields.put(places.get(i).name, elements.get(i));
      }
      object(fields, layout);
    } else if (layout.sort == Layout.Sort.OPAQUE) {
      opaqueArray(elements, layout);
    }
    for (int i = 0; i < elements.size(); i++) {
      Layout inner = i < places.size() ? places.get(i).layout : layout.element();
      if (layout.sort == Layout.Sort.ONE_OF && i == 1) {
        inner = layout.at(elements.get(0));
      }
      Object name = i < places.size() ? places.get(i).name : (Object) i;
      elements.set(i, step(name, elements.get(i), inner));
    }
  }

  private @Nullable Object step(Object name, @Nullable Object node, Layout layout) {
    steps.add(name);
    Object replaced = through(node, layout);
    steps.remove(steps.size() - 1);
    return replaced;
  }
}
