package dev.leasehold.internal.codec;

import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One of the JDK's views, and all that can be told of what it shows without its elements. */
@SuppressWarnings("ReferenceEquality") // Views share the very objects.
final class ClosedView {
  final Object closed;

  /** The collection of the value that is it or wraps it. */
  final Object held;

  private final Class<?> host;

  /** The map that a sorted map's range shows, which its serial form has. */
  private final @Nullable Object backing;

  /** The same keys or values in the other direction, on a JDK that has such views. */
  private final @Nullable Object reversed;

  ClosedView(Object closed, Object held) {
    this.closed = closed;
    this.held = held;
    host = closed.getClass().getNestHost();
    backing = closed instanceof NavigableMap ? Views.wrappedBy(closed) : null;
    reversed = host.getName().equals("java.util.LinkedHashMap") ? reversed(closed) : null;
  }

  private static @Nullable Object reversed(Object view) {
    try {
      return Class.forName("java.util.SequencedCollection").getMethod("reversed").invoke(view);
    } catch (ReflectiveOperationException beforeJdk21) {
      return null;
    }
  }

  boolean mayShow(Object other) {
    if (held == other || backing != null) {
      return backing == other;
    }
    if ((host.getName().endsWith("HashMap")
            || (host == AbstractMap.class && !isSortedValues(other)))
        && other instanceof Map<?, ?> map
        && host.isInstance(map)
        && Structure.of(map.getClass()).ownClass == null) {
      // Such a map has no ranges, and makes each of its views once.
      return is(map.keySet()) || is(map.values()) || is(map.entrySet());
    }
    return host.isInstance(other)
        || (host == AbstractList.class && other instanceof Object[])
        || (closed instanceof NavigableSet && other instanceof NavigableMap)
        || host.getName().startsWith("java.util.ReverseOrder");
  }

  private boolean is(Object view) {
    return view == closed || view == reversed;
  }

  /** The values of a tree map's range have the class that any map's may have. */
  private boolean isSortedValues(Object other) {
    return host == AbstractMap.class && other instanceof TreeMap && !(closed instanceof Set);
  }

  /** Takes a collection that it may show, and says whether it may show only a part of that. */
  boolean mayBeRangeOf(Object other) {
    if (closed instanceof NavigableSet<?> set && host == TreeMap.class) {
      return set.iterator().getClass().getName().contains("SubMap");
    }
    return closed instanceof NavigableSet
        || isSortedValues(other)
        || closed.getClass().getName().matches(".*(SubMap|SkipListMap).*");
  }
}
