package dev.leasehold.internal.codec;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDateTime;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that a decoded value takes, by HotSpot's layout of objects. The JDK's
 * collections cannot be looked into, so they are priced by their usual make-up.
 */
public final class HeapSize {
  static final int HEADER_BYTES = 12;
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int REFERENCE_BYTES =
      System.getProperty("java.vm.compressedOopsMode") != null ? 4 : 8;

  /** What a JDK object that cannot be looked into is taken to hold, besides itself. */
  private static final int HIDDEN_BYTES = 32;

  private final Set<Object> counted = Collections.newSetFromMap(new IdentityHashMap<>());
  private final ArrayDeque<Pair> toCount = new ArrayDeque<>();

  private record Pair(Object value, @Nullable Object twin) {}

  private HeapSize() {}

  /**
   * Returns the bytes that belong to one value alone.
   *
   * @param twin another decoding of the same bytes, if there is one. What both hold, such as an
   *     entry of a catalogue, belongs to neither.
   */
  public static long of(Object value, @Nullable Object twin) {
    HeapSize size = new HeapSize();
    size.add(value, twin);
    long bytes = 0;
    for (Pair next = size.toCount.poll(); next != null; next = size.toCount.poll()) {
      bytes += size.count(next.value, next.twin);
    }
    return bytes;
  }

  public static long ofBytes(int length) {
    return aligned(ARRAY_HEADER_BYTES + (long) length);
  }

  /** Returns the size of an object with so many references and so many bytes of other fields. */
  public static long ofObject(int references, int otherBytes) {
    return aligned(HEADER_BYTES + (long) references * REFERENCE_BYTES + otherBytes);
  }

  static long aligned(long bytes) {
    return (bytes + 7) & -8;
  }

  static int slotBytes(Class<?> type) {
    if (!type.isPrimitive()) {
      return REFERENCE_BYTES;
    }
    if (type == long.class || type == double.class) {
      return 8;
    }
    if (type == int.class || type == float.class) {
      return 4;
    }
    return type == short.class || type == char.class ? 2 : 1;
  }

  @SuppressWarnings("ReferenceEquality") // Sharing is a matter of identity.
  private void add(@Nullable Object value, @Nullable Object twin) {
    if (value != null && value != twin && !(value instanceof Enum) && counted.add(value)) {
      boolean alike = twin != null && twin.getClass() == value.getClass();
      toCount.add(new Pair(value, alike ? twin : null));
    }
  }

  private long count(Object value, @Nullable Object twin) {
    Structure structure = Structure.of(value.getClass());
    if (structure.kind == Structure.Kind.SCALAR || structure.kind == Structure.Kind.OPAQUE) {
      return structure.shallowBytes + hiddenBytes(value);
    }
    if (structure.kind == Structure.Kind.OBJECT) {
      for (Field field : structure.fields) {
        if (!field.getType().isPrimitive()) {
          add(Structure.read(field, value), twin == null ? null : Structure.read(field, twin));
        }
      }
      return structure.shallowBytes;
    }
    if (value instanceof Map<?, ?> map) {
      // A parser's table of names lends the same keys to both twins, but only for a while.
      map.keySet().forEach(key -> add(key, null));
    }
    Collection<?> parts = contents(value);
    Iterator<?> others = twin == null ? Collections.emptyIterator() : contents(twin).iterator();
    parts.forEach(part -> add(part, others.hasNext() ? others.next() : null));
    return structure.shallowBytes + containerBytes(structure, value, parts.size());
  }

  private static Collection<?> contents(Object container) {
    return container instanceof Map<?, ?> map ? map.values() : Structure.parts(container);
  }

  private static long containerBytes(Structure structure, Object container, int size) {
    if (structure.kind == Structure.Kind.HOLDER) {
      return container instanceof Object[] ? (long) size * REFERENCE_BYTES : 0;
    }
    boolean hashed = structure.kind == Structure.Kind.MAP || structure.kind == Structure.Kind.SET;
    if (container instanceof FrozenList
        || container.getClass().getName().startsWith("java.util.ImmutableCollections$")) {
      return references((structure.kind == Structure.Kind.MAP ? 4L : hashed ? 2L : 1L) * size);
    }
    if (!hashed) {
      // A wrapped ArrayList, which starts with room for ten and grows by half.
      return ofObject(1, 8) + (size == 0 ? 0 : references(Math.max(10, size + size / 4)));
    }
    // A wrapped LinkedHashMap and its views, whose table is a power of two and 3/4 full at most.
    long slots = Math.max(16, Long.highestOneBit(size * 4L / 3) * 2);
    return ofObject(6, 17)
        + 4 * ofObject(1, 0)
        + (size == 0 ? 0 : references(slots))
        + size * ofObject(5, 4);
  }

  private static long hiddenBytes(Object value) {
    if (value instanceof String text) {
      boolean wide = text.chars().anyMatch(c -> c > 0xFF);
      return ofBytes(wide ? 2 * text.length() : text.length());
    }
    if (value.getClass().isArray()) {
      return aligned(
          (long) Array.getLength(value) * slotBytes(value.getClass().getComponentType()));
    }
    if (value instanceof BigInteger || value instanceof BigDecimal) {
      BigInteger digits =
          value instanceof BigDecimal number ? number.unscaledValue() : (BigInteger) value;
      return ofBytes(digits.bitLength() / 8);
    }
    if (value.getClass().getName().endsWith("DateTime")) {
      // A date and a time, and for one with a zone or an offset, a third object that holds both.
      return (value instanceof LocalDateTime ? 2 : 3) * ofObject(0, 8);
    }
    return Structure.of(value.getClass()).kind == Structure.Kind.OPAQUE ? HIDDEN_BYTES : 0;
  }

  private static long references(long count) {
    return aligned(ARRAY_HEADER_BYTES + count * REFERENCE_BYTES);
  }
}
