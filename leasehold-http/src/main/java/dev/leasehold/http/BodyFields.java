package dev.leasehold.http;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Whether a client's value has other names than its class's fields, or fewer. */
final class BodyFields {
  private record Name(Layout holder, String name) {}

  private final Layout root;

  /** The names that are no fields, but hold something, each with its first place. */
  private final Map<Name, String> others = new HashMap<>();

  private boolean mayLeaveOut;

  BodyFields(@Nullable Object body, Layout root) {
    this.root = root;
    new Walk() {
      @Override
      void object(Map<String, @Nullable Object> fields, Layout layout) {
        mayLeaveOut = mayLeaveOut || layout.hasUnlistedFields || !layout.areAllIn(fields.keySet());
        fields.forEach(
            (name, content) -> {
              if (layout.sort == Layout.Sort.OBJECT
                  && !layout.byName.containsKey(name)
                  && !Json.isEmpty(content)
                  && !"0".equals(content)) {
                others.computeIfAbsent(new Name(layout, name), unused -> place() + "." + name);
              }
            });
      }

      @Override
      void opaqueArray(List<@Nullable Object> elements, Layout layout) {
        // An array in a field of any type is a list, and no row.
        mayLeaveOut = mayLeaveOut || !layout.outline.kind().equals("any");
      }
    }.through(body, root);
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

  /** False if the body is sure to name every field. */
  boolean mayLeaveOut() {
    return mayLeaveOut;
  }
}
