package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.ArgumentFields;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.Value;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The objects that a request's arguments decode to, and digests of their fields. */
final class ArgumentState {
  private final Codec<?> codec;
  private final ArgumentFields fields;
  private final List<Value> values;
  private final ToLongFunction<Value> checksum;
  private final List<@Nullable Object> objects = new ArrayList<>(2);
  private final Set<Class<?>> classes = new HashSet<>();
  private long stored;
  private boolean isReadable = true;

  /** The checksum of its bytes stands for a value whose fields cannot be read. */
  ArgumentState(Codec<?> codec, List<Value> values, ToLongFunction<Value> checksum) {
    this.codec = codec;
    this.values = values;
    this.checksum = checksum;
    fields = new ArgumentFields(codec);
    for (Value value : values) {
      stored = Digest.mix(stored, read(value));
    }
  }

  private long read(Value value) {
    try {
      Object object = decodeAnew(value);
      objects.add(object);
      var unused = Contents.find(object, fields::stored, this::noteClass);
      OptionalLong digest = digest(object, fields::stored);
      isReadable &= digest.isPresent();
      return digest.orElseGet(() -> checksum.applyAsLong(value.canonical(codec)));
    } catch (CodecException unreadable) {
      // Whoever needs the argument reports that.
      isReadable = false;
      return checksum.applyAsLong(value);
    }
  }

  private boolean noteClass(Object part) {
    if (Structure.of(part.getClass()).kind == Structure.Kind.OBJECT) {
      classes.add(part.getClass());
    }
    return false;
  }

  /** False if bytes stand for some value in the digests. */
  boolean isReadable() {
    return isReadable;
  }

  /** Whether a field may be stored that {@link #storedDigest} leaves out. */
  boolean mayStoreMore() {
    return differ(fields::stored, fields::possiblyStored);
  }

  /** Whether a field may be stored that a fingerprint's sum of the contents leaves out. */
  boolean hasUnsummedFields() {
    return differ(fields::summed, fields::possiblyStored);
  }

  /** Whether the same call may have stored something else under other settings. */
  boolean hasAdjustedFields() {
    return differ(fields::stored, fields::given);
  }

  private boolean differ(Function<Class<?>, Field[]> some, Function<Class<?>, Field[]> others) {
    for (Class<?> type : classes) {
      if (some.apply(type).length != others.apply(type).length) {
        return true;
      }
    }
    return false;
  }

  int storedDigest() {
    return (int) stored;
  }

  /** Covers all that may be stored, so only equal arguments share it. */
  long wholeDigest() {
    long whole = 0;
    for (Value value : values) {
      whole = Digest.mix(whole, wholeDigestOf(value).orElseGet(() -> checksum.applyAsLong(value)));
    }
    return whole;
  }

  /** Returns nothing if each decoding has another, since the bytes may still repeat. */
  private OptionalLong wholeDigestOf(Value value) {
    try {
      OptionalLong first = digest(decodeAnew(value), fields::possiblyStored);
      OptionalLong second = digest(decodeAnew(value), fields::possiblyStored);
      return first.equals(second) ? first : OptionalLong.empty();
    } catch (RuntimeException unreadable) {
      // A transient field may hold anything, such as a collection that another thread is changing.
      return OptionalLong.empty();
    }
  }

  /** Covers only what the caller decides, so equal calls in one form share it. */
  OptionalLong givenDigest() {
    return objects.size() == values.size()
        ? Digest.withoutNames(objects, fields::given)
        : OptionalLong.empty();
  }

  private OptionalLong digest(@Nullable Object object, Function<Class<?>, Field[]> counted) {
    return Digest.ofFieldsInUse(object, counted, codec instanceof JsonCodec);
  }

  /** A shared decoding may have filled its caches since. */
  private @Nullable Object decodeAnew(Value value) {
    return Value.of(value.bytes()).decode(codec);
  }
}
