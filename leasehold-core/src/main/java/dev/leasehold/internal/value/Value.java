package dev.leasehold.internal.value;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Limits;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.codec.OwnCodecs;
import dev.leasehold.internal.codec.PlainCodecs;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.codec.UnknownFields;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.JsonForms;
import dev.leasehold.internal.schema.VersionEntries;
import dev.leasehold.internal.version.VersionMark;
import dev.leasehold.internal.version.VersionedCodec;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One state of a key: its bytes, which never change, and their decoding if it can be shared.
 *
 * <p>No write rests on a value that has fields which this build does not know. Such a value leaves
 * this class in one way, {@link #decode}, whose {@link Source} notes its types in {@link
 * OutdatedTypes}, and {@link #encode} refuses those. Everything that writes uses {@link
 * #decodeWhole}, which refuses the value.
 */
public final class Value {
  public static final Value ABSENT = new Value(null, false);

  public static final int TRAIT_BITS = 3;

  /** A plain store to a volatile field would wait for all earlier stores of the thread. */
  private static final VarHandle DECODED = decodedField();

  private final byte @Nullable [] bytes;

  /** Whether this process made the bytes, so that they mean nothing that it does not know. */
  final boolean encodedHere;

  private volatile @Nullable Object decoded;

  /**
   * Whether a decoding has found nothing unknown or changed in its bytes. Threads may race to set
   * it, since all of them find the same.
   */
  private boolean checked;

  /** What {@link HeapGauge} has said of it, or 0. */
  int heapBytes;

  private Value(byte @Nullable [] bytes, boolean encodedHere) {
    this.bytes = bytes;
    this.encodedHere = encodedHere;
  }

  private static VarHandle decodedField() {
    try {
      return MethodHandles.lookup().findVarHandle(Value.class, "decoded", Object.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The field is this class's own", e);
    }
  }

  public static Value of(byte @Nullable [] bytes) {
    return bytes == null ? ABSENT : new Value(bytes, false);
  }

  /**
   * Encodes a value, an argument or a result.
   *
   * @throws CodecException if it would not read back as it is, or may be a copy of an object that
   *     this build has seen only in part
   * @throws IllegalArgumentException if it is too large
   */
  public static <V> Value encode(Codec<V> codec, @Nullable V value) {
    if (value == null) {
      return ABSENT;
    } else if (codec instanceof VersionedCodec<V> versioned) {
      Value plain = encode(versioned.plain, value);
      return plain.restated(versioned.marked(Objects.requireNonNull(plain.bytes)));
    }
    OutdatedTypes.requireNoneIn(codec, value, Sameness.keptBy(codec));
    // Readers share the copy, so the bytes are made from it: another thread may be changing the
    // value.
    V copy = codec instanceof JsonCodec<V> json ? json.readBack(value) : null;
    Value encoded = sized(encodeBytes(codec, copy == null ? value : copy));
    if (copy == null) {
      encoded.requireReadsBack(codec, value);
      return encoded;
    }
    requireSame(codec, value, copy);
    encoded.checked = true;
    encoded.share(codec, copy);
    return encoded;
  }

  /** Whatever a codec throws is its failure, and not that of the function whose value it is. */
  static <V> byte[] encodeBytes(Codec<V> codec, V value) {
    try {
      return codec.encode(value);
    } catch (CodecException e) {
      throw e;
    } catch (Exception e) {
      throw new CodecException("A value cannot be encoded: " + e, e);
    }
  }

  private <V> void requireReadsBack(Codec<V> codec, V value) {
    List<UnknownFields> unknown = new ArrayList<>(0);
    V read;
    try {
      read = decodeBytes(codec, unknown::add);
    } catch (CodecException e) {
      throw new CodecException("The value could not be read back. " + e.getMessage(), e);
    }
    // This comes first, since it names the cause if a subclass has written further fields.
    requireSame(codec, value, read);
    if (!unknown.isEmpty()) {
      throw unknown.get(0).refusal();
    }
  }

  private static void requireSame(Codec<?> codec, Object value, @Nullable Object read) {
    String difference = Sameness.difference(codec, value, read);
    if (difference != null) {
      throw new CodecException(
          "The value would not read back as it was written: "
              + value.getClass().getName()
              + difference,
          null);
    }
  }

  private static Value sized(byte[] bytes) {
    if (ExpiryHeader.startsWithMark(bytes)) {
      throw new IllegalArgumentException(
          "An encoded value must not start with the 12 bytes that mark a time to live");
    }
    return new Value(withinLimit(bytes), true);
  }

  private static byte[] withinLimit(byte[] bytes) {
    if (bytes.length > Limits.MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "An encoded value may hold at most "
              + Limits.MAX_VALUE_BYTES
              + " bytes, not "
              + bytes.length);
    }
    return bytes;
  }

  /**
   * Returns a number that two processes' codecs share only if each keeps exactly the fields that
   * the other keeps, or 0 if that cannot be told. One can then run the other's puts.
   */
  public static long model(Codec<?> codec) {
    if (codec instanceof VersionedCodec<?> versioned) {
      return VersionEntries.modelOf(versioned);
    }
    return codec instanceof JsonCodec<?> json ? json.model() : 0;
  }

  public byte @Nullable [] bytes() {
    return bytes;
  }

  public int size() {
    return bytes == null ? 0 : bytes.length;
  }

  /** Returns the size of what the codec made. */
  public int bareSize() {
    return expires() ? size() - ExpiryHeader.BYTES : size();
  }

  /** Returns when it expires, or {@link ExpiryHeader#NEVER}. */
  public long expiresMillis() {
    return ExpiryHeader.millis(bytes);
  }

  public boolean expires() {
    return expiresMillis() != ExpiryHeader.NEVER;
  }

  /** Whether its time is up. Nobody may be told so until its removal has been committed. */
  public boolean isDue(Clock clock) {
    long millis = expiresMillis();
    return millis != ExpiryHeader.NEVER && millis <= clock.expiryMillis();
  }

  /** Returns the same contents with another expiry time. */
  public Value expiringAt(long millis) {
    if (bytes == null || millis == expiresMillis()) {
      return this;
    }
    byte[] encoded = ExpiryHeader.strip(bytes);
    return restore(
        millis == ExpiryHeader.NEVER ? encoded : withinLimit(ExpiryHeader.add(encoded, millis)),
        decoded,
        traits());
  }

  /** Returns the same contents and expiry time, as the bytes of another version. */
  public Value restated(byte[] encoded) {
    return restore(withinLimit(encoded), decoded, traits()).expiringAt(expiresMillis());
  }

  /** Returns the same JSON with white space after it, which does not count against its limit. */
  public Value followedBy(byte[] space) {
    byte[] longer = Arrays.copyOf(Objects.requireNonNull(bytes), size() + space.length);
    System.arraycopy(space, 0, longer, size(), space.length);
    return restore(longer, decoded, traits());
  }

  /** Returns the same contents with no expiry time, so that its bytes are the codec's alone. */
  public Value bare() {
    return expiringAt(ExpiryHeader.NEVER);
  }

  /**
   * Returns the value for a read, shared if it is immutable and otherwise a fresh copy. What is
   * shared is decoded or copied, never the object of a writer, who might still hold a list inside
   * it.
   */
  @SuppressWarnings("unchecked") // A process has one codec for each table.
  public <V> @Nullable V decode(Codec<V> codec, Source source) {
    Object shared = decoded;
    return shared != null
        ? (V) shared
        : decodeBytes(codec, unknown -> source.missed(codec, unknown));
  }

  /** The same for bytes that are not from the store, such as an argument that was just encoded. */
  public <V> @Nullable V decode(Codec<V> codec) {
    return decode(codec, unknown -> OutdatedTypes.read(codec, unknown, Source.NO_TABLE, "a value"));
  }

  /**
   * Returns the value for a write, or as a procedure's argument or result.
   *
   * @throws CodecException if it has fields that this build does not know
   */
  public <V> @Nullable V decodeWhole(Codec<V> codec) {
    return decode(
        codec,
        unknown -> {
          throw unknown.refusal();
        });
  }

  /** Shows any unknown fields to {@code guard} first. A value that has some is never shared. */
  @SuppressWarnings("unchecked") // A process has one codec for each table.
  <V> @Nullable V decode(Codec<V> codec, Consumer<UnknownFields> guard) {
    Object shared = decoded;
    return shared != null ? (V) shared : decodeBytes(codec, guard);
  }

  /** Returns a decoding that has filled no cache, such as that of a hash code. A shared one may. */
  public @Nullable Object decodeUnused(Codec<?> codec) {
    Object shared = decoded;
    return shared != null && Contents.arePlain(shared) ? shared : of(bytes).decode(codec);
  }

  /** Returns the same value with no shared decoding. */
  public Value undecoded() {
    return decoded == null ? this : restore(bytes, null, traits());
  }

  /** Returns the decoding that all share, if there is one yet. */
  public @Nullable Object shared() {
    return decoded;
  }

  /** Returns all else that is known of it, in {@link #TRAIT_BITS} bits. */
  public int traits() {
    return (checked ? 2 : 0) | (encodedHere ? 1 : 0);
  }

  /** Puts a value together again, so that an idle key need not keep this object. */
  public static Value restore(byte @Nullable [] bytes, @Nullable Object shared, int traits) {
    if (bytes == null) {
      return ABSENT;
    }
    Value value = new Value(bytes, (traits & 1) != 0);
    value.checked = (traits & 2) != 0;
    if (shared != null) {
      DECODED.setRelease(value, shared);
    }
    return value;
  }

  /** Whether a decoding has checked its bytes, so that later ones need not. */
  public boolean isChecked() {
    return checked;
  }

  /** Whether {@link #decode} returns the same object to all. */
  public boolean isShared() {
    return decoded != null;
  }

  private <V> @Nullable V decodeBytes(Codec<V> codec, Consumer<UnknownFields> guard) {
    if (bytes == null) {
      return null;
    }
    byte[] encoded = ExpiryHeader.strip(bytes);
    V value;
    UnknownFields unknown;
    try {
      if (codec instanceof Schema<V> schema) {
        Schema.Reading<V> reading = schema.read(encoded, checked);
        value = reading.value();
        unknown = reading.unknown();
        checked = unknown == null;
      } else if (codec instanceof VersionedCodec<V> versioned) {
        value = versioned.read(encoded, checked);
        unknown = null;
        checked = true;
      } else if (VersionMark.hasHeader(encoded) && !PlainCodecs.takesAnyBytes(codec)) {
        throw JsonCodec.ofLaterVersion("a declared version", 0);
      } else {
        Schema.Reading<V> reading = OwnCodecs.read(codec, encoded);
        value = reading.value();
        unknown = reading.unknown();
      }
    } catch (CodecException e) {
      throw e;
    } catch (Exception e) {
      // A codec in Kotlin can throw a checked one.
      throw new CodecException("A value of " + bytes.length + " bytes cannot be decoded: " + e, e);
    }
    if (unknown == null) {
      share(codec, value);
    } else {
      guard.accept(unknown);
    }
    return value;
  }

  private <V> void share(Codec<V> codec, @Nullable V value) {
    if (value != null && codec.isImmutable(value)) {
      DECODED.setRelease(this, value);
    }
  }

  /**
   * Returns bytes that stand for this value in every JVM, in whatever order its maps and sets were
   * written. They are its own bytes unless it holds one with several entries.
   */
  public Value canonical(Codec<?> codec) {
    if (bytes == null) {
      return this;
    }
    if (codec instanceof JsonCodec<?> json) {
      byte[] sorted = JsonForms.canonical(json, bytes, () -> Objects.requireNonNull(decode(json)));
      return Arrays.equals(sorted, bytes) ? this : of(sorted);
    }
    Object value = decodeUnused(codec);
    OptionalLong digest = value == null ? OptionalLong.empty() : Digest.ifUnordered(value);
    return digest.isEmpty() ? this : ofDigest(digest.getAsLong());
  }

  /**
   * Returns bytes that stand for this value although its codec writes it differently each time, as
   * a cipher does. Returns null for any other value.
   */
  public <V> @Nullable Value contentsIfEncodingVaries(Codec<V> codec) {
    V value = decode(codec);
    if (value == null) {
      return null;
    }
    byte[] again = encodeBytes(codec, value);
    if (Arrays.equals(again, bytes) || Arrays.equals(again, encodeBytes(codec, value))) {
      return null;
    }
    // Earlier releases sum this too, so it has no more fields than theirs.
    OptionalLong digest =
        Digest.ofFieldsInUse(
            of(bytes).decode(codec), Sameness.keptBy(codec), codec instanceof JsonCodec);
    return digest.isEmpty() ? null : ofDigest(digest.getAsLong());
  }

  /** Returns a digest of the objects that it decodes to, unless one of them cannot be read. */
  public OptionalLong digestOfState(Codec<?> codec) {
    Object value = of(bytes).decode(codec);
    return codec instanceof JsonCodec<?> json
        ? Digest.ofFieldsInUse(value, json::storedFields, true)
        : Digest.ofFieldsInUse(value, Sameness.keptBy(codec), false);
  }

  private static Value ofDigest(long digest) {
    return of(ByteBuffer.allocate(Long.BYTES).putLong(digest).array());
  }

  public static void put(Buffer out, Value value) {
    Wire.putOptionalBytes(out, value.bytes);
  }

  public static Value get(Buffer in) {
    return of(Wire.getOptionalBytes(in));
  }

  @Override
  public String toString() {
    return bytes == null ? "absent" : bytes.length + " bytes";
  }
}
