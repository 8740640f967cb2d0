package dev.leasehold.internal.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.net.URI;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Date;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A 64-bit digest of an object's contents that is the same in every JVM, in whatever order its sets
 * and maps iterate. A large part that many paths lead to is digested once for each depth.
 */
public final class Digest {
  private static final int MAX_DEPTH = 200;
  private static final int NANOS_PER_MILLI = 1_000_000;
  private static final Set<Object> ZEROS =
      Set.of(false, (byte) 0, (short) 0, (char) 0, 0, 0L, 0f, 0d);

  /** A part that takes fewer steps is digested again whenever it is met. */
  private static final int STEPS_WORTH_KEEPING = 256;

  /** The digests of a class's names, and whether it can stand where another class could. */
  private record Names(long full, long simple, boolean isSubtype) {}

  private static final PerClass<Names> NAMES =
      new PerClass<>(
          type -> new Names(ofText(type.getName()), ofText(type.getSimpleName()), isSubtype(type)));

  private final Function<Class<?>, Field[]> kept;
  private final int levels;

  /** The digests of the large parts met so far. */
  private final List<Map<Object, Long>> byDepth = new ArrayList<>(0);

  /** The same for large serial forms, which count as one step at any depth. */
  private @Nullable IdentityHashMap<Object, Long> bySerialForm;

  /** How many objects, elements and characters it has met. */
  private long steps;

  private long mostSteps = Long.MAX_VALUE;
  private boolean takesAddedFields;
  private boolean takesOrder;
  private boolean whole = true;
  private boolean unordered;
  private boolean skipsUnset;
  private boolean declared;
  private boolean encodesMessages;
  private boolean takesFractionsByBits;
  private Predicate<Field> countsIfUnset = field -> false;

  private Digest(Function<Class<?>, Field[]> kept, int levels) {
    this.kept = kept;
    this.levels = levels;
  }

  /**
   * Returns the digest of a value that holds a set or a map of several entries. Returns nothing for
   * any other value, whose bytes will do, and for one with a part that cannot be read.
   */
  public static OptionalLong ifUnordered(Object value) {
    if (PlainFields.isPlain(value)) {
      return OptionalLong.empty();
    }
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
    OptionalLong byFields = new Digest(kept, MAX_DEPTH).inUse(value, declared, false);
    return byFields.isPresent()
        ? byFields
        : new Digest(kept, MAX_DEPTH).inUse(value, declared, true);
  }

  private OptionalLong inUse(@Nullable Object value, boolean declared, boolean encodesMessages) {
    this.encodesMessages = encodesMessages;
    this.declared = declared;
    skipsUnset = true;
    long sum = of(value, 0);
    return whole ? OptionalLong.of(sum) : OptionalLong.empty();
  }

  /**
   * As {@link #ofFieldsInUse}, but the same on every JDK, however that prints a fraction.
   *
   * @param hasDefault says of which fields null or zero is a value like any other
   */
  public static OptionalLong ofState(
      @Nullable Object value,
      Function<Class<?>, Field[]> kept,
      boolean declared,
      Predicate<Field> hasDefault) {
    Digest digest = new Digest(kept, MAX_DEPTH);
    digest.takesFractionsByBits = true;
    digest.countsIfUnset = hasDefault;
    return digest.inUse(value, declared, true);
  }

  /** As {@link #ofState}, but the order of a set or a map counts if it is that of insertion. */
  public static OptionalLong ofStateAndOrder(
      Object value, Function<Class<?>, Field[]> kept, boolean declared) {
    Digest digest = new Digest(kept, MAX_DEPTH);
    digest.takesFractionsByBits = true;
    digest.takesOrder = true;
    return digest.inUse(value, declared, true);
  }

  /**
   * As {@link #ofState}, with {@code transient} fields and those that a collection adds. They may
   * lead to half the program, so it returns nothing past so many objects, elements and characters.
   */
  public static OptionalLong ofAllFields(@Nullable Object value, long mostSteps) {
    Digest digest =
        new Digest(type -> Structure.of(type).declared().toArray(Field[]::new), MAX_DEPTH);
    digest.takesFractionsByBits = true;
    digest.takesAddedFields = true;
    digest.mostSteps = mostSteps;
    return digest.inUse(value, false, true);
  }

  /** Digests the top levels of a value, leaving out what cannot be read. */
  static long ofLevels(@Nullable Object value, int levels, Function<Class<?>, Field[]> kept) {
    return new Digest(kept, levels).of(value, 0);
  }

  /**
   * The same for the many elements of one collection. What they share, such as a reference back to
   * their holder, is digested once.
   */
  static ToLongFunction<@Nullable Object> ofLevelsOfMany(
      int levels, Function<Class<?>, Field[]> kept) {
    Digest digest = new Digest(kept, levels);
    return value -> digest.of(value, 0);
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
    whole &= depth <= levels;
    if (value == null || depth > levels || (levels == MAX_DEPTH && !whole)) {
      return 0;
    }
    Structure structure = Structure.of(value.getClass());
    boolean isScalar = structure.kind == Structure.Kind.SCALAR;
    Long known = isScalar || depth >= byDepth.size() ? null : byDepth.get(depth).get(value);
    if (known != null) {
      return known;
    }
    long before = steps;
    steps += 1 + lengthOf(value, structure);
    if (steps > mostSteps) {
      whole = false;
      return 0;
    }
    long digest = ofUnknown(value, structure, depth);
    if (!isScalar && steps - before >= STEPS_WORTH_KEEPING) {
      while (byDepth.size() <= depth) {
        byDepth.add(new IdentityHashMap<>(2));
      }
      byDepth.get(depth).put(value, digest);
    }
    return digest;
  }

  private static long lengthOf(Object value, Structure structure) {
    return switch (structure.kind) {
      case SCALAR -> value instanceof String text ? text.length() : 0;
      case OBJECT -> structure.fields.length;
      case OPAQUE, HOLDER -> value.getClass().isArray() ? Array.getLength(value) : 0;
      case SEQUENCE, SET, MAP -> Snapshots.sizeOf(value);
    };
  }

  @SuppressWarnings("JavaUtilDate") // Applications' values may hold one.
  private long ofUnknown(Object value, Structure structure, int depth) {
    if (structure.kind == Structure.Kind.SCALAR) {
      if (value instanceof Enum<?> constant) {
        // A constant's body is a class whose full name is a number that the compiler gives it.
        Class<?> type = skipsUnset ? constant.getDeclaringClass() : value.getClass();
        return mix(ofName(type), ofText(constant.name()));
      } else if (takesFractionsByBits && (value instanceof Double || value instanceof Float)) {
        return mix(
            value instanceof Float ? 6 : 5,
            Double.doubleToLongBits(((Number) value).doubleValue()));
      } else if (takesFractionsByBits && value instanceof OptionalDouble held && held.isPresent()) {
        return mix(1, of(held.getAsDouble(), depth));
      }
      return mix(ofName(value.getClass()), ofText(value.toString()));
    }
    byte[] message = encodesMessages && structure.equalsIsComplete ? MessageBytes.of(value) : null;
    if (message != null) {
      return mix(ofText(value.getClass().getName()), ofText(new String(message, ISO_8859_1)));
    }
    if (structure.kind == Structure.Kind.OBJECT) {
      whole &= structure.open && structure.serialized.length == 0;
      whole &= skipsUnset || Arrays.stream(structure.compared).noneMatch(Field::isSynthetic);
      return ofFields(value, depth);
    }
    if (structure.kind != Structure.Kind.OPAQUE) {
      whole &= structure.compared.length == 0 || structure.ownClass == null;
      long parts = ofParts(value, Structure.parts(value), depth + 1);
      return takesAddedFields && structure.addsFieldsToCollection
          ? mix(parts, ofFields(value, depth))
          : parts;
    }
    if (takesFractionsByBits && (value instanceof double[] || value instanceof float[])) {
      return IntStream.range(0, Array.getLength(value))
          .mapToLong(i -> of(Array.get(value, i), depth))
          .reduce(ofText(value.getClass().getName()), Digest::mix);
    } else if (value.getClass().isArray()) {
      String type = takesFractionsByBits ? value.getClass().getName() : "";
      return ofText(type + Arrays.deepToString(new Object[] {value}));
    }
    if (value instanceof Number || value instanceof URI || value instanceof Locale) {
      return ofText(value.toString());
    }
    if (value instanceof Date date) {
      // A java.sql.Date has no instant, and a program need not have the module java.sql.
      boolean precise = date.getClass().getName().equals("java.sql.Timestamp");
      int nanos = precise ? date.toInstant().get(ChronoField.NANO_OF_SECOND) % NANOS_PER_MILLI : 0;
      // Otherwise the epoch's digest is that of null, as in the receipts of earlier releases.
      return nanos == 0 && !takesFractionsByBits ? date.getTime() : mix(date.getTime(), nanos);
    }
    if (skipsUnset) {
      // A bare object, such as a lock, has no state.
      return value.getClass() == Object.class ? 0 : ofSerialForm(value);
    }
    whole = false;
    return 0;
  }

  private long ofFields(Object value, int depth) {
    long sum = ofName(value.getClass());
    for (Field field : kept.apply(value.getClass())) {
      Object part = Structure.read(field, value);
      if (!skipsUnset || !isUnset(field, part) || countsIfUnset.test(field)) {
        sum += mix(ofText(field.getName()), of(part, depth + 1));
      }
    }
    return sum;
  }

  /** The JDK's other objects show their state only so, as they do to {@link HiddenState}. */
  private long ofSerialForm(Object value) {
    Long known = bySerialForm == null ? null : bySerialForm.get(value);
    if (known != null) {
      return known;
    }
    try {
      byte[] bytes = new SerialForm(value, held -> true).bytes;
      long digest = ofText(Arrays.toString(bytes));
      if (bytes.length >= STEPS_WORTH_KEEPING) {
        if (bySerialForm == null) {
          bySerialForm = new IdentityHashMap<>(2);
        }
        bySerialForm.put(value, digest);
      }
      return digest;
    } catch (IOException notSerializable) {
      whole = false;
      return 0;
    }
  }

  /** Stored receipts hold digests by simple names. A full one tells namesakes apart. */
  private long ofName(Class<?> type) {
    Names names = NAMES.get(type);
    return skipsUnset && (!declared || names.isSubtype) ? names.full : names.simple;
  }

  private static boolean isSubtype(Class<?> type) {
    return (type.getSuperclass() != null && !Structure.isOfJdk(type.getSuperclass()))
        || !Arrays.stream(type.getInterfaces()).allMatch(Structure::isOfJdk);
  }

  /** Whether a field holds null, or is primitive and zero. */
  public static boolean isUnset(Field field, @Nullable Object part) {
    return part == null || (field.getType().isPrimitive() && ZEROS.contains(part));
  }

  /** Each kind starts from a number of its own. Stored receipts hold these digests. */
  private long ofParts(Object container, Collection<?> parts, int depth) {
    boolean set = container instanceof Set;
    boolean map = container instanceof Map;
    boolean hasChoice = (set || map) && parts.size() > 1;
    unordered |= hasChoice;
    boolean inOrder = !(set || map) || (takesOrder && hasChoice && Contents.keepsOrder(container));
    long sum =
        map || container instanceof Map.Entry ? 4 : set ? 3 : container instanceof Optional ? 1 : 2;
    for (Object part : parts) {
      long next = of(part, depth);
      sum = inOrder ? mix(sum, next) : sum + (map ? next : mix(3, next));
    }
    return sum;
  }
}
