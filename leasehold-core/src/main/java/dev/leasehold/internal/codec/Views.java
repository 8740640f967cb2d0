package dev.leasehold.internal.codec;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the collections that show another's elements. Such a view reads back as a collection of its
 * own, so a value must not hold both.
 */
@SuppressWarnings("ReferenceEquality") // Views share the very objects.
final class Views {
  /** The JDK's classes that show another collection, and tell nobody which. */
  private static final Pattern CLOSED =
      Pattern.compile(
          "java\\.util\\.(?!Immutable|Collections\\$).*"
              + "(Sub(List|Map)|KeySet|Values|ValueCollection|EntrySet|View|\\$\\d).*");

  private static final Pattern WRAPPER =
      Pattern.compile(
          "java\\.util\\.(Arrays\\$ArrayList|Collections\\$"
              + "(Unmodifiable|Synchronized|Checked|SetFromMap|SequencedSetFromMap|AsLIFO).*)");

  /** How a class may show another collection. */
  enum Sort {
    NONE,
    /** Its serial form has what it wraps. */
    WRAPPER,
    /** It is a library's, and has what it shows in a field. */
    OPEN,
    CLOSED,
    /** A part of a sorted set has the class of a whole one. */
    SORTED_SET
  }

  private Views() {}

  static Sort sortOf(Class<?> type) {
    String name = type.getName();
    if (!Structure.isOfJdk(type)) {
      return name.startsWith("kotlin.collections.Reversed") || name.startsWith("com.google.common.")
          ? Sort.OPEN
          : Sort.NONE;
    }
    if (WRAPPER.matcher(name).matches()) {
      return Sort.WRAPPER;
    }
    if (CLOSED.matcher(name).matches()) {
      return Sort.CLOSED;
    }
    return NavigableSet.class.isAssignableFrom(type) ? Sort.SORTED_SET : Sort.NONE;
  }

  /** Returns the collection or array that a wrapper shows, or null if it does not say. */
  static @Nullable Object wrappedBy(Object wrapper) {
    try {
      return new SerialForm(wrapper, held -> false)
          .parts.stream()
              .filter(part -> part != wrapper)
              .filter(part -> part instanceof Object[] || isCollection(part))
              .filter(part -> part instanceof Map || !(wrapper instanceof Map))
              .findFirst()
              .orElse(null);
    } catch (IOException notSerializable) {
      return null;
    }
  }

  /**
   * Returns one of the views that shows, or may show, one of the others, or null if none does.
   *
   * @param changeable all objects of the value that can change, in a set by identity
   */
  static @Nullable Object findShared(
      List<Object> views, Set<Object> changeable, DeclaredElements declared) {
    IdentityHashMap<Object, Object> viewsByBacking = new IdentityHashMap<>();
    ClosedViews closed = new ClosedViews(declared);
    for (Object view : views) {
      for (Object shown : chainFrom(view)) {
        if (shown != view && changeable.contains(shown)) {
          return view;
        }
        // Two views that cannot write agree for ever, whatever they show.
        Object rival = shown == view ? null : viewsByBacking.putIfAbsent(shown, view);
        if (rival != null && (changeable.contains(rival) || changeable.contains(view))) {
          return view;
        }
        if (isClosed(shown)) {
          closed.add(new ClosedView(shown, view));
        }
      }
    }
    return closed.findShowingOneOf(changeable);
  }

  /** Returns a collection, what it shows if it is a view, and so on. */
  static List<Object> chainFrom(Object view) {
    List<Object> chain = new ArrayList<>(List.of(view));
    for (int i = 0; i < chain.size(); i++) {
      for (Object behind : behind(chain.get(i))) {
        if (chain.stream().noneMatch(known -> known == behind)) {
          chain.add(behind);
        }
      }
    }
    return chain;
  }

  private static List<Object> behind(Object view) {
    Structure structure = Structure.of(view.getClass());
    List<Object> shown = new ArrayList<>(1);
    Object wrapped = structure.view == Sort.WRAPPER ? wrappedBy(view) : null;
    if (wrapped != null && !(wrapped instanceof Object[] array && array.length == 0)) {
      shown.add(wrapped);
    }
    if (view instanceof ConcurrentHashMap.KeySetView<?, ?> keys) {
      shown.add(keys.getMap());
    }
    for (Field field : structure.view == Sort.OPEN ? structure.fields : new Field[0]) {
      Object held = Structure.read(field, view);
      if (held != null && !Structure.isTransient(field) && isCollection(held)) {
        shown.add(held);
      }
    }
    shown.removeIf(held -> isCollection(held) && isFixed(held));
    return shown;
  }

  private static boolean isFixed(Object collection) {
    Structure structure = Structure.of(collection.getClass());
    return structure.frozen && structure.view == Sort.NONE;
  }

  static boolean isClosed(Object view) {
    return switch (Structure.of(view.getClass()).view) {
      case CLOSED -> !(view instanceof ConcurrentHashMap.KeySetView);
      case SORTED_SET -> ((Set<?>) view).iterator().getClass().getName().contains("SubMap");
      default -> false;
    };
  }

  static boolean isCollection(Object value) {
    return value instanceof Collection || value instanceof Map;
  }
}
