package dev.leasehold.http;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Which fields a client's value has, and so which ones a write would drop without its knowing. */
final class BodyFields {
  private record Name(Layout holder, String name) {}

  private final Layout root;
  private final Set<Layout> classes = new HashSet<>();

  /** A client that names a field in one object knows it, even if it leaves it out of another. */
  private final Set<Layout.Field> named = new HashSet<>();

  /** The names that are no fields, but hold something, each with its first place. */
  private final Map<Name, String> others = new HashMap<>();

  BodyFields(@Nullable Object body, Layout root) {
    this.root = root;
    new Walk() {
      @Override
      void object(Map<String, @Nullable Object> fields, Layout layout) {
        classes.add(layout);
        fields.forEach(
            (name, content) -> {
              Layout.Field field = layout.byName.get(name);
              if (field != null) {
                named.add(field);
              } else if (!isEmpty(content)) {
                others.computeIfAbsent(new Name(layout, name), unused -> place() + "." + name);
              }
            });
      }
    }.through(body, root);
  }

  private static boolean isEmpty(@Nullable Object content) {
    return content == null
        || List.of(false, "", "0", new Json.Numeral("0"), List.of(), Map.of()).contains(content);
  }

  boolean hasOtherNames() {
    return !others.isEmpty();
  }

  /**
   * Throws if the codec has passed over a name, as it does for a retired or an ignored field.
   *
   * @param kept the body, after the codec has read and written it
   */
  void requireKeptIn(@Nullable Object kept) {
    Map<Name, String> lost = new HashMap<>(others);
    new Walk() {
      @Override
      void object(Map<String, @Nullable Object> fields, Layout layout) {
        fields.keySet().forEach(name -> lost.remove(new Name(layout, name)));
      }
    }.through(kept, root);
    if (!lost.isEmpty()) {
      throw Fault.BAD_VALUE.because("The class does not store " + new TreeSet<>(lost.values()));
    }
  }

  boolean leavesAnyOut() {
    return classes.stream().anyMatch(layout -> !named.containsAll(layout.fields.values()));
  }

  /** Returns where a present value has set the fields that the body leaves out, once for each. */
  Set<String> droppedFrom(@Nullable Object present) {
    Map<Layout.Field, String> dropped = new HashMap<>();
    new Walk() {
      @Override
      void object(Map<String, @Nullable Object> fields, Layout layout) {
        if (!classes.contains(layout)) {
          return;
        }
        fields.forEach(
            (name, content) -> {
              Layout.Field field = layout.fields.get(name);
              if (field != null && !named.contains(field) && field.wouldLose(content)) {
                dropped.computeIfAbsent(field, unused -> place() + "." + name);
              }
            });
      }
    }.through(present, root);
    return new TreeSet<>(dropped.values());
  }
}
