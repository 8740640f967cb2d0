package dev.leasehold.internal.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.net.URI;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.Collection;
import java.util.Date;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A 64-bit digest of an object's contents that is the same in every JVM, in whatever order its sets
 * and maps iterate.
 */
public final class Digest {
  private static final int MAX_DEPTH = 200;
  private static final int NANOS_PER_MILLI = 1_000_000;

  private final Function<Class<?>, Field[]> kept;
  private final int levels;
  private boolean whole = true;
  private boolean unordered;
  private boolean skipsUnset;
  private boolean declared;
  private boolean encodesMessages;

  private Digest(Function<Class<?>, Field[]> kept, int levels) {
    this.kept = kept;
    this.levels = levels;
  }

  /**
   * Returns the digest of a value that holds a set or a map of several entries. Returns nothing for
   * any other value, whose bytes will do, and for one with a part that cannot be read.
   */
  public static OptionalLong ifUnordered(Object value) {
    Digest digest = new Digest(type -> Structure.of(type).state, MAX_DEPTH);
    long sum = digest.of(value, 0);
    return digest.whole && digest.unordered ? OptionalLong.of(sum) : OptionalLong.empty();
  }

  /**
   * Returns a digest that a field which is null, or primitive and zero, does not change. Returns
   * nothing for a value with a part that cannot be read.
   *
   * @param declared only a subtype can stand where another class could, as in JSON
   */
  public static OptionalLong ofFieldsInUse(
      @Nullable Object value, Function<Class<?>, Field[]> kept, boolean declared) {
    // Stored receipts hold the digests of the messages that can be read by their fields.
    OptionalLong byFields = ofFieldsInUse(value, kept, declared, false);
    return byFields.isPresent() ? byFields : ofFieldsInUse(value, kept, declared, true);
  }

  private static OptionalLong ofFieldsInUse(
      @Nullable Object value,
      Function<Class<?>, Field[]> kept,
      boolean declared,
      boolean encodesMessages) {
    Digest digest = new Digest(kept, MAX_DEPTH);
    digest.encodesMessages = encodesMessages;
    digest.skipsUnset = true;
    digest.declared = declared;
    long sum = digest.of(value, 0);
    return digest.whole ? OptionalLong.of(sum) : OptionalLong.empty();
  }

  /** Digests the top levels of a value, leaving out what cannot be read. */
  static long ofLevels(@Nullable Object value, int levels, Function<Class<?>, Field[]> kept) {
    return new Digest(kept, levels).of(value, 0);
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

  @SuppressWarnings("JavaUtilDate") // Applications' values may hold one.
  private long of(@Nullable Object value, int depth) {
    whole &= depth <= levels;
    if (value == null || depth > levels || (levels == MAX_DEPTH && !whole)) {
      return 0;
    }
    Structure structure = Structure.of(value.getClass());
    if (structure.kind == Structure.Kind.SCALAR) {
      if (value instanceof Enum<?> constant) {
        // A constant's body is a class whose full name is a number that the compiler gives it.
        Class<?> type = skipsUnset ? constant.getDeclaringClass() : value.getClass();
        return mix(ofText(nameOf(type)), ofText(constant.name()));
      }
      return mix(ofText(nameOf(value.getClass())), ofText(value.toString()));
    }
    byte[] message = encodesMessages && structure.equalsIsComplete ? MessageBytes.of(value) : null;
    if (message != null) {
      return mix(ofText(value.getClass().getName()), ofText(new String(message, ISO_8859_1)));
    }
    if (structure.kind == Structure.Kind.OBJECT) {
      whole &= structure.open && structure.serialized.length == 0;
      whole &= skipsUnset || Arrays.stream(structure.compared).noneMatch(Field::isSynthetic);
      long sum = ofText(nameOf(value.getClass()));
      for (Field field : kept.apply(value.getClass())) {
        Object part = Structure.read(field, value);
        if (!skipsUnset || !isUnset(field, part)) {
          sum += mix(ofText(field.getName()), of(part, depth + 1));
        }
      }
      return sum;
    }
    if (structure.kind != Structure.Kind.OPAQUE) {
      whole &= structure.compared.length == 0 || structure.ownClass == null;
      return ofParts(value, Structure.parts(value), depth + 1);
    }
    if (value.getClass().isArray()) {
      return ofText(Arrays.deepToString(new Object[] {value}));
    }
    if (value instanceof Number || value instanceof URI || value instanceof Locale) {
      return ofText(value.toString());
    }
    if (value instanceof Date date) {
      // A java.sql.Date has no instant, and a program need not have the module java.sql.
      boolean precise = date.getClass().getName().equals("java.sql.Timestamp");
      int nanos = precise ? date.toInstant().get(ChronoField.NANO_OF_SECOND) % NANOS_PER_MILLI : 0;
      return nanos == 0 ? date.getTime() : mix(date.getTime(), nanos);
    }
    if (skipsUnset) {
      // A bare object, such as a lock, has no state.
      return value.getClass() == Object.class ? 0 : ofSerialForm(value);
    }
    whole = false;
    return 0;
  }

  /** The JDK's other objects show their state only so, as they do to {@link HiddenState}. */
  private long ofSerialForm(Object value) {
    try {
      return ofText(Arrays.toString(new SerialForm(value, held -> true).bytes));
    } catch (IOException notSerializable) {
      whole = false;
      return 0;
    }
  }

  /** Stored receipts hold digests by simple names. A full one tells namesakes apart. */
  private String nameOf(Class<?> type) {
    return skipsUnset && (!declared || isSubtype(type)) ? type.getName() : type.getSimpleName();
  }

  private static boolean isSubtype(Class<?> type) {
    return (type.getSuperclass() != null && !Structure.isOfJdk(type.getSuperclass()))
        || !Arrays.stream(type.getInterfaces()).allMatch(Structure::isOfJdk);
  }

  private static boolean isUnset(Field field, @Nullable Object part) {
    return Objects.equals(Array.get(Array.newInstance(field.getType(), 1), 0), part);
  }

  /** Each kind starts from a number of its own. Stored receipts hold these digests. */
  private long ofParts(Object container, Collection<?> parts, int depth) {
    boolean set = container instanceof Set;
    boolean map = container instanceof Map;
    unordered |= (set || map) && parts.size() > 1;
    long sum =
        map || container instanceof Map.Entry ? 4 : set ? 3 : container instanceof Optional ? 1 : 2;
    for (Object part : parts) {
      long next = of(part, depth);
      sum = map ? sum + next : set ? sum + mix(3, next) : mix(sum, next);
    }
    return sum;
  }
}
