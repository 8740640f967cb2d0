package dev.leasehold;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.internal.codec.PlainCodecs;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.version.VersionedCodec;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The codecs that come with the library. Two of the same kind and class are equal. */
public final class Codecs {
  private Codecs() {}

  /** Byte arrays, copied on the way in and on the way out. */
  public static Codec<byte[]> bytes() {
    return PlainCodecs.BYTES;
  }

  /**
   * Any table's stored bytes, for a tool that looks into tables or mends them. It has no
   * {@linkplain Codec#kind kind} to record, and no table refuses it, so <b>nothing checks what it
   * writes</b>.
   */
  public static Codec<byte[]> raw() {
    return PlainCodecs.RAW;
  }

  /** Text as UTF-8. Half of a surrogate pair is refused. */
  public static Codec<String> string() {
    return PlainCodecs.STRING;
  }

  /** A number as eight bytes, highest first. */
  public static Codec<Long> int64() {
    return PlainCodecs.INT64;
  }

  /** A truth value as one byte. */
  public static Codec<Boolean> bool() {
    return PlainCodecs.BOOL;
  }

  /** For a procedure that takes no argument or gives no result. */
  public static Codec<Void> none() {
    return PlainCodecs.NONE;
  }

  /**
   * A record, bean, sealed hierarchy or Kotlin data class as JSON, through Jackson 2, whose
   * annotations apply. A write fails unless every field reads back as it was, apart from those that
   * are {@code transient} or that an annotation ignores.
   *
   * <p>A record's {@code List}, {@code Set} and {@code Map} components are decoded as unmodifiable.
   * A value that has only final fields, holding those, primitives, strings, enums, {@code
   * java.time} values and other such objects, is shared by all readers. Anything else is decoded
   * for each read.
   *
   * <p>Decoding runs constructors and setters, and then sees to it that each field holds what was
   * stored. A class's field that they have changed is put back. A record's cannot be, so reading
   * fails: see {@link Reinterpreted}. A value with stored fields that this class does not have can
   * be read, but not written, so an old build does not damage what a newer one wrote.
   *
   * <p>These are the exact rules. If a change by the last three is meant, list the field in {@link
   * Reinterpreted}.
   *
   * <ol>
   *   <li>Every field must read back. Only {@code transient}, {@code @JsonIgnore} on the field,
   *       {@code @JsonIgnoreProperties} or {@code @JsonIgnoreType} excuses one. In Kotlin, so do
   *       {@code @get:JsonIgnore} and {@code @delegate:Transient}.
   *   <li>State never comes from outside the value, as from a clock, a random number or a static
   *       field that can change. The codec reads your class files to see that.
   *   <li>Constructors and setters cannot change stored state. A read fails if they change a field
   *       from which an unstored one is worked out. If they only add elements, or reorder a
   *       record's list, the value can be read but not written.
   *   <li>What a serializer or a format converts must encode to what was stored, though another
   *       spelling of it is read. An {@code Instant} with another offset can be read but not
   *       written. A text that differs at each write, as a cipher's does, is not checked, so its
   *       key can be rotated.
   *   <li>Decoding changes nothing that your program shares. If a factory returns a constant, a
   *       value reads as that very object while it has the stored state, and otherwise as a copy.
   *       So compare such objects by id or with {@code equals}. A Kotlin {@code data object} is
   *       treated alike. A plain {@code object} whose stored constants differ reads as itself and
   *       cannot be written, and one with mutable parts reads as a copy.
   * </ol>
   *
   * <p>A write is refused if the value has any of these:
   *
   * <ul>
   *   <li>A field with no getter, or state in a Kotlin delegate, that would read back otherwise.
   *   <li>A subclass in its unsealed parent's place, or a {@code Long}, a {@code Double} or a
   *       record in a field of the type {@code Object}.
   *   <li>One object in two places, if it can change or has no {@code equals}, unless it has
   *       {@code @JsonIdentityInfo}.
   *   <li>A view of another of its collections. A {@code subList} counts even if it is empty.
   *   <li>A collection that would lose its class's fields, its sorting, its bound or its defaults.
   *       Make a {@code TreeMap}, {@code TreeSet}, {@code PriorityQueue}, {@code EnumMap} or {@code
   *       EnumSet} in the field's initialiser.
   *   <li>A set whose elements' {@code hashCode} covers a {@code @JsonBackReference}.
   *   <li>An object whose state Jackson does not store, such as a {@code Random}, or a multimap
   *       without its module.
   *   <li>A map keyed by a record, a null {@code Optional}, a class that cannot be constructed, or
   *       one whose module does not open it to {@code dev.leasehold}.
   * </ul>
   *
   * <p>The codec itself is refused for an abstract type that lists no classes, a class name as a
   * type id, a date pattern with names or weeks and no locale, or another JSON library's annotation
   * without Jackson 2's beside it. Your mapper may sort a set or a map, unless it is declared as a
   * {@code LinkedHashSet} or {@code LinkedHashMap}.
   *
   * <p>Kotlin needs no module. Default values fill missing fields, {@code isBanned} is stored as
   * {@code banned}, and sealed types need JVM target 17. A value class is stored as what it wraps,
   * but as an object where Kotlin boxes it.
   *
   * @throws IllegalArgumentException if the type cannot be stored rightly, with the change that
   *     mends it. For example, a stored getter reads a clock (see {@link Stored}), a field that is
   *     not stored is filled from one, or the JSON would not say which subclass it holds
   */
  public static <V> Codec<V> json(Class<V> type) {
    return JsonCodec.of(null, type);
  }

  /** Like {@link #json(Class)}, for a generic type. It is slow to make, so keep it. */
  public static <V> Codec<V> json(TypeReference<V> type) {
    return JsonCodec.of(null, type.getType());
  }

  /**
   * Like {@link #json(Class)}, with the same checks and the same care of unknown fields, through
   * the application's own mapper. The codec works on a copy of the mapper, and is slow to make, so
   * keep it.
   */
  public static <V> Codec<V> json(ObjectMapper mapper, Class<V> type) {
    return JsonCodec.of(Objects.requireNonNull(mapper, "mapper"), type);
  }

  /** Like {@link #json(ObjectMapper, Class)}, for a generic type. */
  public static <V> Codec<V> json(ObjectMapper mapper, TypeReference<V> type) {
    return JsonCodec.of(Objects.requireNonNull(mapper, "mapper"), type.getType());
  }

  /**
   * A codec whose values record their version. It reads every version that its migrations lead
   * from. A table, a topic and a command's timers are each stored in one version, which {@code
   * leasehold migrate} switches. Until then this build stores the earlier version, and refuses a
   * write that the earlier version cannot hold.
   *
   * <p>The builds of one version are compared as those of a class without versions are, and must
   * also have the same fields. No check sees what a number means or what your own codec does, so
   * <b>declare a new version for every change</b> to what is stored or what it means.
   *
   * @param newest the codec of the last migration's version
   * @throws IllegalArgumentException unless each migration leads to the next version
   */
  public static <V> Codec<V> versioned(Codec<V> newest, Migration... migrations) {
    return new VersionedCodec<>(newest, 0, Stream.of(migrations).map(each -> each.step).toList());
  }

  /** The same once every migration has been dropped. It reads and writes only that version. */
  public static <V> Codec<V> versioned(Codec<V> codec, int version) {
    return new VersionedCodec<>(codec, version, List.of());
  }
}
