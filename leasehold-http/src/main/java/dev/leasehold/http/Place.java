package dev.leasehold.http;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a part stands in a tree. Each place exists once below its root, and is compared by
 * identity. It holds only its last step, since a long name may stand above many parts.
 */
final class Place {
  /** Stands for any element of a list. */
  private static final Integer EACH = -1;

  private final @Nullable Place parent;
  private final Object step;
  private @Nullable Map<Object, Place> children;

  /** Makes a root. */
  Place() {
    this(null, "");
  }

  private Place(@Nullable Place parent, Object step) {
    this.parent = parent;
    this.step = step;
  }

  /** Follows names and numbers of elements. A pattern is the same for all elements of a list. */
  Place below(List<Object> steps, boolean asPattern) {
    Place place = this;
    for (Object each : steps) {
      place = place.child(asPattern && each instanceof Integer ? EACH : each);
    }
    return place;
  }

  private Place child(Object next) {
    if (children == null) {
      children = new HashMap<>(2);
    }
    return children.computeIfAbsent(next, unused -> new Place(this, next));
  }

  /** Returns it as in {@code $.items[2].price}. */
  @Override
  public String toString() {
    return parent == null
        ? "$"
        : parent + (step instanceof Integer ? "[" + step + "]" : "." + step);
  }
}
