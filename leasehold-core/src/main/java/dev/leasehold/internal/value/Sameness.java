package dev.leasehold.internal.value;

import dev.leasehold.Codec;
import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.MissingFields;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.version.VersionedCodec;
import java.lang.reflect.Field;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Says whether two values are the same. Equal values can differ in their bytes, and a type's {@code
 * equals} may compare only an id, so their fields decide.
 */
public final class Sameness {
  private Sameness() {}

  /**
   * Whether a stored value is the one that a compare-and-set expects.
   *
   * @param inOrder the order of the expected value's sets and maps counts
   * @throws dev.leasehold.CodecException if this build cannot see all of the stored value
   */
  public static boolean matches(Codec<?> codec, Value stored, Value expected, boolean inOrder) {
    byte[] bytes = stored.bytes();
    byte[] wanted = expected.bytes();
    if (bytes == null || wanted == null || Arrays.equals(bytes, wanted)) {
      return Arrays.equals(bytes, wanted);
    }
    Object value = Objects.requireNonNull(expected.decodeWhole(codec));
    return change(codec, value, stored, inOrder) == null
        || differsOnlyInFreshDefaults(codec, value, bytes, inOrder);
  }

  @SuppressWarnings("unchecked") // The values are the codec's.
  private static <V> boolean differsOnlyInFreshDefaults(
      Codec<V> codec, Object value, byte[] stored, boolean inOrder) {

    MissingFields first = new MissingFields(() -> Value.of(stored).decodeWhole(codec));
    ExcusedState<V> excused = new ExcusedState<>(codec);
    // Only a key that lacks the very fields that differ waits for the clock.
    if (first.value == null
        || first.isEmpty()
        || !Comparison.areSameBut(value, first.value, excused::keptIn, inOrder, first.all())) {
      return false;
    }
    MissingFields.awaitClockTick();
    MissingFields second = new MissingFields(() -> Value.of(stored).decodeWhole(codec));
    List<MissingFields.Place> fresh = first.differingFrom(second);
    return Comparison.areSameBut(
            value, first.value, excused::keptIn, inOrder, MissingFields.among(fresh))
        && excused.difference((V) value, (V) first.value, Value.of(stored), inOrder) == null;
  }

  /**
   * Whether an expected value has a set or a map that keeps an order, as one that was read does. A
   * {@code Map.of} has none, although its bytes do.
   */
  public static boolean hasOrder(Codec<?> codec, @Nullable Object expected) {
    return Contents.holdOrder(expected, keptBy(codec));
  }

  /**
   * Returns how an object differs from a stored value, or null if it does not. The order of a
   * linked set or map counts, unless storing that value again would not keep it.
   */
  static @Nullable String change(Codec<?> codec, Object value, Value stored) {
    return change(codec, value, stored, true);
  }

  @SuppressWarnings("unchecked") // The value is one of the codec's.
  private static <V> @Nullable String change(
      Codec<V> codec, Object value, Value stored, boolean inOrder) {
    V read = stored.decodeWhole(codec);
    ExcusedState<V> excused = new ExcusedState<>(codec);
    String change =
        inOrder
            ? Comparison.differenceOrOrder(value, read, excused::keptIn)
            : Comparison.difference(value, read, excused::keptIn);
    if (read == null) {
      return change;
    }
    if (change != null) {
      if (!inOrder || Comparison.difference(value, read, excused::keptIn) != null) {
        return change;
      }
      V again = Value.of(Value.encodeBytes(codec, read)).decodeWhole(codec);
      if (Comparison.differenceOrOrder(read, again, keptBy(codec)) == null) {
        return change;
      }
    }
    return excused.difference((V) value, read, stored, inOrder && change == null);
  }

  /** Returns how what was read back differs from what was written, or null if it does not. */
  public static @Nullable String difference(Codec<?> codec, Object written, @Nullable Object read) {
    Type declared =
        VersionedCodec.plainOf(codec) instanceof JsonCodec<?> json ? json.type() : Object.class;
    return Comparison.difference(written, read, keptBy(codec), declared);
  }

  static Function<Class<?>, Field[]> keptBy(Codec<?> codec) {
    return VersionedCodec.plainOf(codec) instanceof JsonCodec<?> json
        ? json.keptFields
        : Comparison.ALL_FIELDS;
  }
}
