package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All that some code can reach through its fields, static ones too. These are the values that it
 * may treat otherwise than the rest, so they make good samples. Nothing here is stored or compared,
 * so a cache need not be told from a setting.
 */
final class KnownValues {
  private static final int MAX_VALUES = 500_000;

  /** About so many are taken from a collection that the code's digest has in full. */
  private static final int ENOUGH = 64;

  /** The libraries' classes that only hold what they were given. */
  private static final Pattern HOLDERS =
      Pattern.compile(
          "com\\.fasterxml\\.jackson\\.databind\\.node\\.|com\\.google\\.common\\.(collect|base)\\."
              + "|kotlin\\.\\w+$");

  private final Set<Field> read;
  private final Set<Object> digested;
  private final List<Object> found = new ArrayList<>();
  private final Set<Object> met = Collections.newSetFromMap(new IdentityHashMap<>());

  private KnownValues(Set<Field> read, Set<Object> digested) {
    this.read = read;
    this.digested = digested;
  }

  static List<Object> behind(@Nullable Object handler, Set<Field> read, Set<Object> digested) {
    KnownValues all = new KnownValues(read, digested);
    all.add(handler);
    read.forEach(all::addStatic);
    for (int i = 0; i < all.found.size(); i++) {
      try {
        all.open(all.found.get(i));
      } catch (RuntimeException changedMeanwhile) {
        // Another thread is filling it. The other values still make samples.
      }
    }
    return all.found;
  }

  private void add(@Nullable Object value) {
    if (value != null && found.size() < MAX_VALUES && met.add(value)) {
      found.add(value);
    }
  }

  private void addStatic(Field field) {
    try {
      if (Modifier.isStatic(field.getModifiers())
          && !field.isSynthetic()
          && !ConversionCode.isLibrary(field.getDeclaringClass())
          && field.trySetAccessible()) {
        add(field.get(null));
      }
    } catch (IllegalAccessException | LinkageError cannotBeSetUp) {
      // Then the code cannot use it either.
    }
  }

  private void open(Object value) {
    Class<?> type = value.getClass();
    Structure structure = Structure.of(type);
    if (structure.kind == Structure.Kind.SCALAR) {
      return;
    }
    boolean isHolder = type.isHidden() || HOLDERS.matcher(type.getName()).lookingAt();
    structure.readable().stream()
        .filter(field -> isHolder || read.contains(field))
        .forEach(field -> add(Structure.read(field, value)));
    if (value instanceof AtomicReference<?> reference) {
      add(reference.get());
    } else if (value instanceof Map<?, ?> map) {
      int step = stepIn(map, map.size());
      map.forEach(
          (key, held) -> {
            if (isTaken(key, step)) {
              add(key);
              add(held);
            }
          });
    } else {
      Collection<?> elements = HeldSettings.elementsOf(value);
      if (elements != null) {
        int step = stepIn(value, elements.size());
        elements.stream().filter(each -> isTaken(each, step)).forEach(this::add);
        // An element's position may be what is stored.
        IntStream.range(0, elements.size() / step).forEach(this::add);
      }
    }
  }

  private int stepIn(Object container, int size) {
    return digested.contains(container) ? 1 + size / ENOUGH : 1;
  }

  private static boolean isTaken(@Nullable Object element, int step) {
    return step == 1 || (element != null && element.hashCode() % step == 0);
  }
}
