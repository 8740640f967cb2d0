package dev.leasehold.internal.codec.json;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A field that is not stored passes the check of a write if its initialiser gives the same again.
 * {@code LocalDate.now()} does so until midnight. So a time of our era must be stored.
 *
 * <p>The era is fixed, so that no class is accepted on one day and refused on the next.
 */
public final class UnstoredTimes {
  private static final int FIRST_YEAR = 2024;
  private static final int LAST_YEAR = 2089;
  private static final long FIRST_SECOND = 1_704_067_200L;
  private static final long LAST_SECOND = 3_786_912_000L;
  private static final long ROUND_SECONDS = 100_000_000;

  private UnstoredTimes() {}

  static boolean mayHoldOne(Field field) {
    Class<?> type = field.getType();
    return List.of(long.class, Long.class, int.class, Integer.class, Date.class).contains(type)
        || Temporal.class.isAssignableFrom(type);
  }

  /**
   * Throws {@link CodecException} if a value has one. It must have read back from the bytes.
   *
   * @return whether it must be read back again, since a tick of the clock may have hidden one
   */
  public static boolean requireNoneIn(JsonCodec<?> codec, Object value, byte[] bytes) {
    if (codec.binding.mayOmitTimes
        && Contents.find(value, codec.keptFields, part -> !doubtfulIn(codec, part).isEmpty())
            != null) {
      Field lost = codec.writing(() -> Optional.ofNullable(findIn(codec, bytes))).orElse(null);
      if (lost != null) {
        throw new CodecException(
            "The value would not read back as it was written: "
                + lost.getDeclaringClass().getName()
                + "."
                + lost.getName()
                + " holds a time that is not stored, so each read would take its initialiser's."
                + " Put @JsonProperty and @JsonInclude(ALWAYS) on it, or make it static or transient",
            null);
      }
      return Contents.find(
              value, codec.keptFields, part -> !codec.bound(part.getClass()).unnamed.isEmpty())
          != null;
    }
    return false;
  }

  /** Returns an object's fields that hold a time, and are not known to be stored. */
  private static List<Field> doubtfulIn(JsonCodec<?> codec, Object part) {
    BoundClass bound = codec.bound(part.getClass());
    List<Field> fields = new ArrayList<>(bound.omittedIfInitial.keySet());
    fields.addAll(bound.unnamed);
    fields.removeIf(field -> !isOfOurEra(Structure.read(field, part)));
    return fields;
  }

  private static @Nullable Field findIn(JsonCodec<?> codec, byte[] bytes) throws IOException {
    Object copy = Objects.requireNonNull(codec.binding.read(bytes).value());
    for (Node object : codec.trace(copy).tree().all().toList()) {
      if (object.source != null && object.kind == Node.Kind.OBJECT) {
        Field lost = findIn(codec, copy, object.source, name -> object.field(name) != null);
        if (lost != null) {
          return lost;
        }
      }
    }
    return null;
  }

  /** Searches one object of a copy, and those whose fields are stored among its own. */
  private static @Nullable Field findIn(
      JsonCodec<?> codec, Object copy, Object holder, Predicate<String> isStored)
      throws IOException {
    BoundClass bound = codec.bound(holder.getClass());
    for (Field field : doubtfulIn(codec, holder)) {
      String name = bound.omittedIfInitial.get(field);
      if (name != null ? !isStored.test(name) : isOnlyInitial(codec, copy, holder, field)) {
        return field;
      }
    }
    for (Map.Entry<Field, UnaryOperator<String>> each : bound.unwrappedFields.entrySet()) {
      Object inner = Structure.read(each.getKey(), holder);
      Field lost =
          inner == null
              ? null
              : findIn(codec, copy, inner, name -> isStored.test(each.getValue().apply(name)));
      if (lost != null) {
        return lost;
      }
    }
    return null;
  }

  /**
   * A hash or an end that is worked out from stored fields is another in an object without them.
   */
  private static boolean isOnlyInitial(JsonCodec<?> codec, Object copy, Object holder, Field field)
      throws IOException {
    Object blank = codec.binding.blank(holder.getClass());
    Object initial = blank == null ? null : Structure.read(field, blank);
    if (isOfOurEra(initial) && !isWritten(codec, copy, holder, field)) {
      return Objects.equals(initial, Structure.read(field, holder));
    }
    if (blank == null && changesWithNextTick(codec, copy, holder, field)) {
      return true;
    }
    codec.bound(holder.getClass()).unnamed.remove(field);
    return false;
  }

  /** This shows only milliseconds and finer times, since a write cannot wait for a second. */
  private static boolean changesWithNextTick(
      JsonCodec<?> codec, Object copy, Object holder, Field field) throws IOException {
    Object time = Structure.read(field, holder);
    Predicate<Object> hasIt =
        part ->
            holder.getClass().isInstance(part) && Objects.equals(time, Structure.read(field, part));
    if (Contents.find(copy, codec.keptFields, hasIt) == null) {
      return false; // A getter has made the holder.
    }
    FreshDefaults.awaitClockTick();
    Object later = Objects.requireNonNull(codec.binding.read(codec.binding.write(copy)).value());
    codec.binding.write(later); // A getter may fill the field, as it has in the copy.
    return Contents.find(later, codec.keptFields, hasIt) == null;
  }

  /** Accessors or a serializer may store it under any name, so this changes it in a copy to see. */
  private static boolean isWritten(JsonCodec<?> codec, Object copy, Object holder, Field field)
      throws IOException {
    byte[] before = codec.binding.write(copy);
    Object time = Objects.requireNonNull(Structure.read(field, holder));
    try {
      field.set(holder, earlierThan(time));
      try {
        return !Arrays.equals(before, codec.binding.write(copy));
      } finally {
        field.set(holder, time);
      }
    } catch (IllegalAccessException | IOException cannotBeTried) {
      return true;
    }
  }

  private static Object earlierThan(Object time) {
    if (time instanceof Temporal point) {
      return point instanceof Instant
          ? point.minus(400, ChronoUnit.DAYS)
          : point.minus(1, ChronoUnit.YEARS);
    }
    if (time instanceof Long number) {
      return number / 2;
    }
    return time instanceof Integer number ? number / 2 : Date.from(Instant.EPOCH);
  }

  /** A number counts as seconds or milliseconds since 1970, unless it looks like a limit. */
  @SuppressWarnings("JavaUtilDate") // The application has chosen it.
  private static boolean isOfOurEra(@Nullable Object held) {
    if (held instanceof Temporal point && point.isSupported(ChronoField.YEAR)) {
      long year = point.getLong(ChronoField.YEAR);
      return year >= FIRST_YEAR && year <= LAST_YEAR;
    }
    long number =
        held instanceof Instant instant
            ? instant.getEpochSecond()
            : held instanceof Date date
                ? date.getTime()
                : held instanceof Number any ? any.longValue() : 0;
    long seconds = number > LAST_SECOND ? number / 1000 : number;
    return seconds >= FIRST_SECOND
        && seconds < LAST_SECOND
        && seconds % ROUND_SECONDS != 0
        && Long.bitCount(number) > 1
        && Long.bitCount(number + 1) > 1;
  }
}
