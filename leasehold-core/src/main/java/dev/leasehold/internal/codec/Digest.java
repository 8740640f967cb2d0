package dev.leasehold.internal.codec;

import java.lang.reflect.Field;
import java.net.URI;
import java.util.Arrays;
import java.util.Collection;
import java.util.Date;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A 64-bit digest of an object's contents that is the same in every JVM, in whatever order its sets
 * and maps iterate.
 */
public final class Digest {
  private static final int MAX_DEPTH = 200;

  private final Comparison.Rules rules;
  private final int levels;
  private final boolean mustBeWhole;
  private boolean whole = true;
  private boolean unordered;

  private Digest(Comparison.Rules rules, int levels, boolean mustBeWhole) {
    this.rules = rules;
    this.levels = levels;
    this.mustBeWhole = mustBeWhole;
  }

  /**
   * Returns the digest of a value that holds a set or a map of several entries. Returns nothing for
   * any other value, whose bytes will do, and for one with a part that cannot be read.
   */
  public static OptionalLong ifUnordered(Object value) {
    Digest digest = new Digest(Comparison.ALL_FIELDS, MAX_DEPTH, true);
    long sum = digest.of(value, 0);
    return digest.whole && digest.unordered ? OptionalLong.of(sum) : OptionalLong.empty();
  }

  /** Digests the top levels of a value, leaving out what cannot be read. */
  static long ofLevels(@Nullable Object value, int levels, Comparison.Rules rules) {
    return new Digest(rules, levels, false).of(value, 0);
  }

  /** Adds a number to a digest. The order of additions matters. */
  public static long mix(long sum, long next) {
    long mixed = (sum * 0x9E3779B97F4A7C15L + next + 1) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 31)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 29);
  }

  public static long ofText(String text) {
    long digest = text.length();
    for (int i = 0; i < text.length(); i++) {
      digest = mix(digest, text.charAt(i));
    }
    return mix(digest, 0);
  }

  private long of(@Nullable Object value, int depth) {
    if (value == null || (mustBeWhole && !whole)) {
      return 0;
    }
    if (depth > levels) {
      whole = false;
      return 0;
    }
    Structure structure = Structure.of(value.getClass());
    int below = depth + 1;
    return switch (structure.kind) {
      case SCALAR ->
          mix(
              ofText(value.getClass().getSimpleName()),
              ofText(value instanceof Enum<?> constant ? constant.name() : value.toString()));
      case OPAQUE -> ofOpaque(value);
      case PRIMITIVE_ARRAY -> ofText(Arrays.deepToString(new Object[] {value}));
      case ARRAY -> inOrder(Arrays.asList((Object[]) value), below);
      case OPTIONAL -> mix(1, of(((Optional<?>) value).orElse(null), below));
      case LIST, OTHER_COLLECTION -> inOrder((Collection<?>) value, below);
      case SET -> ofSet((Set<?>) value, below);
      case MAP -> ofMap((Map<?, ?>) value, below);
      case OBJECT -> ofObject(structure, value, below);
    };
  }

  @SuppressWarnings("JavaUtilDate") // Applications' values may hold one.
  private long ofOpaque(Object value) {
    if (value instanceof Date date) {
      return date.getTime();
    }
    if (value instanceof Number || value instanceof URI || value instanceof Locale) {
      return ofText(value.toString());
    }
    whole = false;
    return 0;
  }

  private long inOrder(Collection<?> elements, int depth) {
    long digest = 2;
    for (Object element : elements) {
      digest = mix(digest, of(element, depth));
    }
    return digest;
  }

  private long ofSet(Set<?> set, int depth) {
    unordered |= set.size() > 1;
    long sum = 3;
    for (Object element : set) {
      sum += mix(3, of(element, depth));
    }
    return sum;
  }

  private long ofMap(Map<?, ?> map, int depth) {
    unordered |= map.size() > 1;
    long sum = 4;
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      sum += mix(mix(4, of(entry.getKey(), depth)), of(entry.getValue(), depth));
    }
    return sum;
  }

  private long ofObject(Structure structure, Object value, int depth) {
    whole &= structure.open;
    long sum = ofText(value.getClass().getSimpleName());
    for (Field field : rules.keptFields(value.getClass(), structure)) {
      sum += mix(ofText(field.getName()), of(Structure.read(field, value), depth));
    }
    return sum;
  }
}
