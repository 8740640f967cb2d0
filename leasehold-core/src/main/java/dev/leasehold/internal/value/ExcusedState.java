package dev.leasehold.internal.value;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.MissingFields;
import dev.leasehold.internal.codec.Noise;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.SteadyPieces;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.JsonForms;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the fields that need not read back, since accessors or a codec may store them all the
 * same. Each value is encoded and decoded first, which empties its caches. Only the {@link Noise}
 * between two decodings of the stored value is passed over.
 */
final class ExcusedState<V> {
  /** Two decodings may agree on a random flag. So many do so once in a billion times. */
  private static final int DECODINGS_AGAINST_CHANCE = 30;

  private final Codec<V> codec;
  private final Function<Class<?>, Field[]> kept;

  private final Map<Class<?>, Field[]> all = new HashMap<>();

  /** Whether any of the classes met so far has an excused field. */
  private boolean hasExcused;

  ExcusedState(Codec<V> codec) {
    this.codec = codec;
    kept = Sameness.keptBy(codec);
  }

  /** Gives the fields that must read back, and notes the others. */
  Field[] keptIn(Class<?> type) {
    Field[] fields = keptOrAll(type);
    hasExcused |= allIn(type).length > fields.length;
    return fields;
  }

  /** An excused field may hold a helper that is never stored, and that the mapper rejects. */
  private Field[] keptOrAll(Class<?> type) {
    try {
      return kept.apply(type);
    } catch (IllegalArgumentException noBean) {
      return Comparison.ALL_FIELDS.apply(type);
    }
  }

  /** Takes two values in which a comparison by {@link #keptIn} has found no difference. */
  @Nullable String difference(V value, V read, Value stored, boolean inOrder) {
    if (!hasExcused) {
      return null;
    }
    byte[] theirs = ifWritable(() -> encode(read, inOrder));
    byte[] ours = ifWritable(() -> encode(value, inOrder));
    if (Arrays.equals(ours, theirs)) {
      return null;
    }
    V first = theirs == null ? null : ifWritable(() -> decode(theirs));
    V compared = ours == null ? null : ifWritable(() -> decode(ours));
    if (first == null || compared == null) {
      return first == null && compared == null ? null : " differs in a part that cannot be written";
    }
    String difference =
        inOrder
            ? Comparison.differenceOrOrder(compared, first, this::allIn)
            : Comparison.differenceInAnyOrder(compared, first, this::allIn);
    if (difference == null) {
      return null;
    }
    MissingFields.awaitClockTick();
    Supplier<V> anew =
        () -> decode(encode(decode(Objects.requireNonNull(stored.bytes())), inOrder));
    V second = anew.get();
    Noise noise = new Noise(first, List.of(second), this::allIn, inOrder);
    difference = noise.differenceOf(compared);
    if (difference != null && !noise.isEmpty()) {
      List<V> more = Stream.generate(anew).limit(DECODINGS_AGAINST_CHANCE).toList();
      difference = new Noise(first, more, this::allIn, inOrder).differenceOf(compared);
    }
    if (difference == null) {
      // One text or array may hold both noise and state. If the bytes have no noise, they show it.
      byte[] before = encode(first, false);
      boolean differs =
          Arrays.equals(before, encode(second, false))
              ? isEncodedOtherwise(compared, first, before)
              : lacksAny(new SteadyPieces(first, second, this::allIn), compared, anew, inOrder);
      return differs ? " differs in what is stored of it" : null;
    }
    return !inOrder && ours != null && differsOnlyInCaches(ours, compared, first)
        ? null
        : difference;
  }

  /**
   * Where the bytes cannot be sorted, a cache may follow an order that does not count. It is known
   * for a cache if the value encodes as before with the other's in its place.
   */
  private boolean differsOnlyInCaches(byte[] bytes, V decoded, V other) {
    V trial = decode(bytes);
    byte[] before = encode(trial, false);
    return new Transplant(this::keptOrAll).giveExcused(trial, decoded, other)
        && Comparison.differenceInAnyOrder(trial, other, this::allIn) == null
        && Arrays.equals(before, encode(trial, false));
  }

  /** Chance may have made a piece look steady, or given the compared value a rare one. */
  private boolean lacksAny(SteadyPieces pieces, V compared, Supplier<V> anew, boolean inOrder) {
    V again = compared;
    for (int i = 0; i < DECODINGS_AGAINST_CHANCE; i++) {
      if (pieces.areAllIn(compared) || pieces.areAllIn(again)) {
        return false;
      }
      again = decode(encode(compared, inOrder));
      pieces.keepThoseOf(anew.get());
    }
    return true;
  }

  private boolean isEncodedOtherwise(V compared, V first, byte[] firstEncoded) {
    byte[] before = firstEncoded;
    byte[] bytes = encode(compared, false);
    // Code may list a hash set in another order for each decoding.
    if (Contents.holdUnordered(first, this::allIn)) {
      before = before.clone();
      bytes = bytes.clone();
      Arrays.sort(before);
      Arrays.sort(bytes);
    }
    return !Arrays.equals(before, bytes);
  }

  private static <T> @Nullable T ifWritable(Supplier<T> step) {
    try {
      return step.get();
    } catch (CodecException readOnlyInThisBuild) {
      return null;
    }
  }

  private Field[] allIn(Class<?> type) {
    return all.computeIfAbsent(
        type,
        unused ->
            Stream.concat(Arrays.stream(keptOrAll(type)), Structure.of(type).declared().stream())
                .distinct()
                .toArray(Field[]::new));
  }

  /** A cache may follow the order of the bytes, so they are sorted unless order counts. */
  private byte[] encode(V value, boolean inOrder) {
    if (!inOrder && codec instanceof JsonCodec<V> json) {
      return JsonForms.withSortedContents(json, Objects.requireNonNull(value));
    }
    return codec instanceof Schema<V> schema
        ? schema.write(value)
        : Value.encodeBytes(codec, value);
  }

  private V decode(byte[] bytes) {
    return Objects.requireNonNull(Value.of(bytes).decodeWhole(codec));
  }
}
