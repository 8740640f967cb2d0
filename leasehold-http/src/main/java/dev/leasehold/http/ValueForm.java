package dev.leasehold.http;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Limits;
import dev.leasehold.internal.access.TokenList;
import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.FieldTrees;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.codec.OutsideBytes;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.UnknownFields;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.OutsideValues;
import dev.leasehold.internal.version.VersionedCodec;
import java.lang.reflect.Field;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How clients see the values of one codec: as their JSON, or else as their bytes in Base64. */
final class ValueForm<V> {
  /** The codecs that are not JSON, but whose values have a plain form in it. */
  private static final Map<Codec<?>, Class<?>> SCALARS =
      Map.of(
          Codecs.string(), String.class, Codecs.int64(), Long.class, Codecs.bool(), Boolean.class);

  /** A value of this size takes about a millisecond to write as JSON. */
  private static final int LARGE_BYTES = 64 << 10;

  /** A tree can take twenty times the bytes of its value, so few large ones exist at once. */
  private static final Semaphore LARGE_TREES = new Semaphore(Limits.MAX_VALUE_BYTES, true);

  /**
   * A client's value.
   *
   * @param tree the fields that the client has named, or null if nothing shows them
   * @param mayLeaveOut false if it is sure to name every field
   */
  record Received<V>(V value, @Nullable Object tree, boolean mayLeaveOut) {}

  /** That of its JSON, or null if clients see bytes. */
  final @Nullable Layout layout;

  /** The declared version that clients see, which is "0" for a codec with none. */
  final String version;

  private final Codec<V> codec;

  /** The codec of what clients see. */
  private final Codec<V> shown;

  /** It rises at once and falls slowly. Races only make it a worse guess. */
  private volatile long likelyCost;

  @SuppressWarnings("unchecked") // Each scalar's codec is filed with its own class.
  ValueForm(Codec<V> codec) {
    this.codec = codec;
    version = codec instanceof VersionedCodec<V> all ? "" + all.range.newest() : "0";
    Codec<?> plain = VersionedCodec.plainOf(codec);
    Class<?> scalar = SCALARS.get(plain);
    shown = (Codec<V>) (scalar == null ? plain : Codecs.json(scalar));
    layout = shown instanceof JsonCodec<V> json ? Layout.of(json.outline()) : null;
  }

  /** Whether it is that of a procedure with no argument, or with no result. */
  boolean isNone() {
    return codec.equals(Codecs.none());
  }

  boolean isVersioned() {
    return codec instanceof VersionedCodec;
  }

  boolean isJson() {
    return codec.kind().equals(JsonCodec.KIND);
  }

  /** Returns a value as a part of a tree for a client. */
  Json.@Nullable Written show(@Nullable V value) {
    return value == null ? null : new Json.Written(json(value));
  }

  private @Nullable Object treeFor(byte[] encoded) {
    return layout == null
        ? Base64.getEncoder().encodeToString(encoded)
        : WideNumbers.outward(Json.parse(encoded), layout);
  }

  /** Returns a value as JSON for a client. */
  byte[] json(@Nullable V value) {
    if (value == null) {
      return Json.write(null);
    }
    byte[] bytes = encode(value);
    long cost = bytes.length <= LARGE_BYTES ? 0 : Capacity.costOf(bytes);
    long faded = likelyCost - likelyCost / 8;
    if (cost > 0 || faded > 0) {
      likelyCost = Math.max(cost, faded > LARGE_BYTES ? faded : 0);
    }
    if (cost == 0) {
      return Json.write(treeFor(bytes));
    }
    int size = Math.min(bytes.length, Limits.MAX_VALUE_BYTES);
    LARGE_TREES.acquireUninterruptibly(size);
    try {
      return Json.write(treeFor(bytes));
    } finally {
      LARGE_TREES.release(size);
    }
  }

  /** Returns the memory that writing its next value may take, or 0 if recent ones were small. */
  long likelyCost() {
    return likelyCost;
  }

  /** The same for a value that is at hand, and may be a small one among large. */
  long likelyCost(V value) {
    long cost = likelyCost;
    return cost == 0 || Digest.ofAllFields(value, Capacity.SMALL_BYTES / 8).isPresent() ? 0 : cost;
  }

  /** Returns a tree for stored bytes, or null unless this build can read all of them. */
  @Nullable Object showStored(byte[] bytes) {
    try {
      Schema.Reading<V> reading = OutsideBytes.read(codec, bytes);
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
      byte[] bytes = fromBase64(tree);
      V value = checked(bytes);
      boolean hasFields =
          !(value instanceof byte[])
              && Structure.of(value.getClass()).kind != Structure.Kind.SCALAR;
      return new Received<>(value, fieldsIn(bytes), hasFields);
    }
    BodyFields fields = new BodyFields(tree, layout);
    Object stored = WideNumbers.inward(tree, layout);
    V value = checked(Json.write(stored));
    if (fields.hasOtherNames()) {
      fields.requireKeptIn(treeOf(value));
    }
    return new Received<>(value, stored, fields.mayLeaveOut());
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
      reading = OutsideBytes.readFromClient(shown, bytes);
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

  /**
   * Returns a digest of what a client has sent, if decoding that again may give another value.
   * Otherwise it returns null.
   */
  @Nullable String digestIfUnsteady(Received<V> received) {
    if (layout == null) {
      return null;
    }
    var search =
        new Walk() {
          boolean varies;

          @Override
          void object(Map<String, @Nullable Object> fields, Layout holder) {
            varies = varies || holder.variesFor(fields);
          }
        };
    search.through(received.tree, layout);
    return search.varies ? TokenList.sha256(Json.writeSorted(received.tree)) : null;
  }

  /** Returns the fields that a value has, or null if its codec does not show them. */
  private @Nullable Object treeOf(V value) {
    return fieldsIn(encode(value));
  }

  private @Nullable Object fieldsIn(byte[] bytes) {
    return layout != null
        ? Json.parse(bytes)
        : shown instanceof FieldTrees trees ? trees.treeOf(bytes) : null;
  }

  /** Says what a client's value may lose of a present one, or returns null if that is nothing. */
  @Nullable String lossBy(Received<V> received, @Nullable V present) {
    if (present == null || !received.mayLeaveOut) {
      return null;
    } else if (received.tree == null) {
      return tagOf(present, true).equals(tagOf(received.value, true))
          ? null
          : "Nothing shows whether a value in this table's format leaves out a field";
    }
    Layout root = Objects.requireNonNullElse(layout, Layout.OPAQUE);
    Place top = new Place();
    Parts body = new Parts(received.tree, root, top);
    Set<String> dropped =
        DroppedFields.in(
            new Parts(treeOf(present), root, top),
            body,
            () -> layout == null ? body : new Parts(treeOf(received.value), root, top));
    if (dropped.isEmpty()) {
      return null;
    }
    return "It would lose "
        + dropped
        + (layout == null
            ? ", since a field that is cleared cannot be told from one that is left out, unless the bytes spell out its default"
            : ", unless it names them in every object that it changes or adds");
  }

  /**
   * Returns a value's entity tag, with its quotes. It is of the contents, since their bytes may
   * differ between members: in the order of a hashed set, in a cipher's text, or by an unset field.
   *
   * @param isUpgraded false while members of 0.12.0 may have to match it, whose tags have neither
   *     an order nor a version
   */
  String tagOf(V value, boolean isUpgraded) {
    Function<Class<?>, Field[]> kept =
        shown instanceof JsonCodec<V> json ? json::storedFields : Comparison.ALL_FIELDS;
    OptionalLong digest = OptionalLong.empty();
    if (!(value instanceof byte[])) {
      digest =
          isUpgraded
              ? Digest.ofStateAndOrder(value, kept, layout != null)
              : Digest.ofState(value, kept, layout != null, field -> false);
    }
    String tag =
        digest.isPresent()
            ? HexFormat.of().toHexDigits(digest.getAsLong())
            : TokenList.sha256(encode(value));
    return '"' + tag + (isUpgraded && isVersioned() ? "v" + version : "") + '"';
  }
}
