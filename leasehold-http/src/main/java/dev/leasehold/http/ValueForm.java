package dev.leasehold.http;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.internal.access.TokenList;
import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.codec.OutsideBytes;
import dev.leasehold.internal.codec.OwnCodecs;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.UnknownFields;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.OutsideValues;
import dev.leasehold.internal.version.VersionedCodec;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How clients see the values of one codec: as their JSON, or else as their bytes in Base64. */
final class ValueForm<V> {
  /** The codecs that are not JSON, but whose values have a plain form in it. */
  private static final Map<Codec<?>, Class<?>> SCALARS =
      Map.of(
          Codecs.string(), String.class, Codecs.int64(), Long.class, Codecs.bool(), Boolean.class);

  /** A client's value. {@code fields} is null unless it is JSON. */
  record Received<V>(V value, @Nullable BodyFields fields) {}

  /** That of its JSON, or null if clients see bytes. */
  final @Nullable Layout layout;

  private final Codec<V> codec;

  /** The codec of what clients see. */
  private final Codec<V> shown;

  /** The size of the largest value that a client has been shown, or 0. Races only lower it. */
  private volatile int largestBytes;

  @SuppressWarnings("unchecked") // Each scalar's codec is filed with its own class.
  ValueForm(Codec<V> codec) {
    this.codec = codec;
    // Clients see the newest version, with no mark.
    Codec<?> plain = VersionedCodec.plainOf(codec);
    Class<?> scalar = SCALARS.get(plain);
    shown = (Codec<V>) (scalar == null ? plain : Codecs.json(scalar));
    layout = shown instanceof JsonCodec<V> json ? Layout.of(json.outline()) : null;
  }

  /** Whether it is that of a procedure with no argument, or with no result. */
  boolean isNone() {
    return codec.equals(Codecs.none());
  }

  boolean isJson() {
    return codec.kind().equals(JsonCodec.KIND);
  }

  /** Returns a value as a tree for a client. */
  @Nullable Object show(@Nullable V value) {
    if (value == null) {
      return null;
    }
    return layout == null
        ? Base64.getEncoder().encodeToString(encode(value))
        : WideNumbers.outward(Json.parse(encode(value)), layout);
  }

  /** Returns the same, written out. */
  byte[] json(@Nullable V value) {
    byte[] json = Json.write(show(value));
    if (json.length > largestBytes) {
      largestBytes = json.length;
    }
    return json;
  }

  int largestBytes() {
    return largestBytes;
  }

  /** Returns a tree for stored bytes, or null unless this build can read all of them. */
  @Nullable Object showStored(byte[] bytes) {
    try {
      Schema.Reading<V> reading = OwnCodecs.read(codec, bytes);
      return reading.unknown() == null ? show(reading.value()) : null;
    } catch (RuntimeException unreadable) {
      return null;
    }
  }

  private byte[] encode(V value) {
    return OutdatedTypes.excusing(OutdatedTypes.Excuse.ALL, () -> shown.encode(value));
  }

  /** Makes a value of a client's tree, which it changes. It has passed the checks of any write. */
  Received<V> receive(@Nullable Object tree) {
    if (tree == null) {
      throw Fault.BAD_VALUE.because("A value must not be null. DELETE removes a key");
    }
    if (layout == null) {
      return new Received<>(checked(fromBase64(tree)), null);
    }
    BodyFields fields = new BodyFields(tree, layout);
    V value = checked(Json.write(WideNumbers.inward(tree, layout)));
    if (fields.hasOtherNames()) {
      fields.requireKeptIn(Json.parse(encode(value)));
    }
    return new Received<>(value, fields);
  }

  private static byte[] fromBase64(Object tree) {
    try {
      if (tree instanceof String text) {
        return Base64.getDecoder().decode(text);
      }
    } catch (IllegalArgumentException notBase64) {
      // It gets the same answer as any other JSON.
    }
    throw Fault.BAD_VALUE.because(
        "This codec is not JSON, so send a string of its bytes in Base64");
  }

  private V checked(byte[] bytes) {
    Schema.Reading<V> reading;
    try {
      reading = OutsideBytes.read(shown, bytes);
    } catch (CodecException e) {
      throw BadValues.of(e);
    }
    UnknownFields unknown = reading.unknown();
    if (unknown != null) {
      throw BadValues.of(unknown);
    }
    try {
      var unused = OutsideValues.checked(codec, reading.value());
    } catch (CodecException e) {
      throw Fault.BAD_VALUE.because(String.valueOf(e.getMessage()));
    } catch (IllegalArgumentException e) {
      throw Fault.TOO_LARGE.because(String.valueOf(e.getMessage()));
    }
    return reading.value();
  }

  /** Returns where a present value has set fields that a client's leaves out. */
  Set<String> droppedBy(Received<V> received, @Nullable V present) {
    BodyFields fields = received.fields;
    return present == null || fields == null || !fields.leavesAnyOut()
        ? Set.of()
        : fields.droppedFrom(Json.parse(encode(present)));
  }

  /**
   * Returns a value's entity tag, with its quotes. It is of the contents, since their bytes may
   * differ between members: in the order of a set, in a cipher's text, or by an unset field.
   */
  String tagOf(V value) {
    OptionalLong digest =
        value instanceof byte[]
            ? OptionalLong.empty()
            : Digest.ofState(
                value,
                shown instanceof JsonCodec<V> json ? json::storedFields : Comparison.ALL_FIELDS,
                layout != null,
                field -> false);
    String tag =
        digest.isPresent()
            ? HexFormat.of().toHexDigits(digest.getAsLong())
            : TokenList.sha256(encode(value));
    return '"' + tag + '"';
  }
}
