package dev.leasehold.internal.value;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.MissingFields;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.JsonForms;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the fields that need not read back, since accessors or a codec may store them all the
 * same. Each value is encoded and decoded first, which empties its caches. A field that two
 * decodings of the stored value disagree on, such as the time of loading, is passed over.
 */
final class ExcusedState<V> {
  private final Codec<V> codec;
  private final Function<Class<?>, Field[]> kept;

  /** The excused fields of the classes met so far. */
  private final List<Field> excused = new ArrayList<>(0);

  private final Set<Class<?>> met = new HashSet<>();
  private Set<Field> ignored = Set.of();

  ExcusedState(Codec<V> codec) {
    this.codec = codec;
    kept = Sameness.keptBy(codec);
  }

  /**
   * Leaves some fields that must read back out of its comparisons, since the caller has made them.
   */
  ExcusedState<V> ignoring(Set<Field> compared) {
    ignored = compared;
    return this;
  }

  /** Gives the fields that must read back, and notes the others. */
  Field[] keptIn(Class<?> type) {
    Field[] fields = keptOrAll(type);
    if (met.add(type)) {
      Structure.of(type).declared().stream()
          .filter(field -> !Arrays.asList(fields).contains(field) && !excused.contains(field))
          .forEach(excused::add);
    }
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
    if (excused.isEmpty()) {
      return null;
    }
    try {
      byte[] theirs = encode(read, inOrder);
      byte[] ours = encode(value, inOrder);
      if (Arrays.equals(ours, theirs)) {
        return null;
      }
      Object first = decode(theirs);
      Object compared = decode(ours);
      if (compare(compared, first, field -> true, inOrder) == null) {
        return null;
      }
      MissingFields.awaitClockTick();
      Object second = decode(encode(decode(Objects.requireNonNull(stored.bytes())), inOrder));
      Set<Field> steady = new HashSet<>();
      for (int i = 0; i < excused.size(); i++) {
        steady.add(excused.get(i));
        if (compare(first, second, steady::contains, inOrder) != null) {
          steady.remove(excused.get(i));
        }
      }
      return steady.isEmpty() ? null : compare(compared, first, steady::contains, inOrder);
    } catch (CodecException readOnlyInThisBuild) {
      return null;
    }
  }

  private @Nullable String compare(
      Object one, Object other, Predicate<Field> also, boolean inOrder) {
    Map<Class<?>, Field[]> byClass = new HashMap<>();
    Function<Class<?>, Field[]> fields =
        type -> byClass.computeIfAbsent(type, unused -> fieldsOf(type, also));
    return inOrder
        ? Comparison.differenceOrOrder(one, other, fields)
        : Comparison.differenceInAnyOrder(one, other, fields);
  }

  private Field[] fieldsOf(Class<?> type, Predicate<Field> also) {
    return Stream.concat(
            Arrays.stream(keptIn(type)).filter(field -> !ignored.contains(field)),
            Structure.of(type).declared().stream().filter(also))
        .distinct()
        .toArray(Field[]::new);
  }

  /** A cache may follow the order of the bytes, so they are sorted unless order counts. */
  private byte[] encode(V value, boolean inOrder) {
    if (!inOrder && codec instanceof JsonCodec<V> json) {
      return JsonForms.withSortedContents(json, Objects.requireNonNull(value));
    }
    return codec instanceof Schema<V> schema ? schema.write(value) : codec.encode(value);
  }

  private V decode(byte[] bytes) {
    return Objects.requireNonNull(Value.of(bytes).decodeWhole(codec));
  }
}
