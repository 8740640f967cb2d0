package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.leasehold.internal.codec.code.ConversionCode;
import dev.leasehold.internal.codec.code.SettingTexts;
import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/** The values that a sample can have in one place: fixed ones, and then those that code knows. */
final class SampleLeaves {
  /** An int may be a size or an exponent, with which a larger one would fill the heap. */
  private static final BigDecimal MAX_INT = BigDecimal.valueOf(100_000);

  /** The first are those that {@link SampleValues} starts from: three small, and three large. */
  private static final List<BigDecimal> NUMBERS =
      Stream.of(
              "12 6 3 60000 30000 90000 0 1 -1 25 99 255 1999 18629 -12345 720720000 1625097599999"
                  .concat(" 0.5 2.5 -1.375 1234.56789")
                  .split(" "))
          .map(BigDecimal::new)
          .toList();

  private static final Map<Class<?>, Function<BigDecimal, Object>> AS_NUMBER =
      Map.of(
          Byte.class, BigDecimal::byteValue,
          Short.class, BigDecimal::shortValue,
          Integer.class, number -> number.min(MAX_INT).max(MAX_INT.negate()).intValue(),
          Long.class, BigDecimal::longValue,
          Float.class, BigDecimal::floatValue,
          Double.class, BigDecimal::doubleValue,
          BigInteger.class, BigDecimal::toBigInteger,
          BigDecimal.class, number -> number);

  /** They have both seasons, two centuries, and days whose weeks each locale counts differently. */
  private static final List<ZonedDateTime> TIMES =
      Stream.of(
              "2021-02-03T16:05:06.789Z",
              "2021-07-04T23:45:00Z",
              "2022-01-01T00:15:30Z",
              "2021-01-03T12:00:00Z",
              "2018-12-31T08:00:00Z",
              "1987-10-11T04:05:06Z")
          .map(ZonedDateTime::parse)
          .toList();

  private final Collection<Object> known;
  private final Map<Class<?>, List<?>> byClass = new HashMap<>();

  SampleLeaves(Collection<Object> known) {
    this.known = known;
  }

  /** For an application's class, the list starts with the constructors that can make one. */
  List<?> of(Class<?> type) {
    return byClass.computeIfAbsent(ScalarShape.boxed(type), this::find);
  }

  private List<?> find(Class<?> type) {
    Function<BigDecimal, Object> asNumber = AS_NUMBER.get(type);
    if (type.isEnum()) {
      return List.of(type.getEnumConstants());
    } else if (asNumber != null) {
      Stream<BigDecimal> more = known.stream().flatMap(SampleLeaves::numberIn).sorted();
      return Stream.concat(NUMBERS.stream(), more).map(asNumber).distinct().toList();
    } else if (!ConversionCode.isLibrary(type)) {
      return Stream.concat(constructorsOf(type), known.stream().filter(type::isInstance)).toList();
    }
    Map<String, Object> more = new TreeMap<>();
    for (Object each : known) {
      String text =
          type.isInstance(each) && !(each instanceof Class) ? SettingTexts.of(each) : null;
      if (text != null) {
        more.putIfAbsent(text, each);
      }
    }
    return Stream.concat(fixed(type), more.values().stream()).distinct().toList();
  }

  private static Stream<Object> fixed(Class<?> type) {
    List<Object> all = new ArrayList<>(List.of("abc", "kq", "xyz", "EUR", "JPY", "42", ""));
    all.addAll(List.of("Ada, Zo\u00eb & co_1/2?", 12L, true, false, 'a', 'Z', '7'));
    all.add(UUID.fromString("01234567-89ab-4def-8123-456789abcdef"));
    all.addAll(List.of(Locale.US, Locale.FRANCE, ZoneId.of("UTC"), URI.create("urn:a:b")));
    all.addAll(List.of(Currency.getInstance("EUR"), Currency.getInstance("JPY")));
    all.addAll(List.of(BitSet.valueOf(new long[] {11}), new TextNode("abc")));
    TIMES.stream()
        .map(time -> LeafSamples.sampleOf(type, time))
        .filter(Objects::nonNull)
        .forEach(all::add);
    return all.stream().filter(type::isInstance);
  }

  /** A number may be a limit, so the next one counts too. */
  private static Stream<BigDecimal> numberIn(Object value) {
    if (!AS_NUMBER.containsKey(value.getClass())
        || !(Math.abs(((Number) value).doubleValue()) < 1e15)) {
      return Stream.of();
    }
    BigDecimal number = new BigDecimal(value.toString());
    return Stream.of(number, number.add(BigDecimal.ONE));
  }

  private Stream<Constructor<?>> constructorsOf(Class<?> type) {
    Stream<Class<?>> named =
        known.stream().filter(Class.class::isInstance).map(each -> (Class<?>) each);
    return Stream.concat(Stream.of(type), named.filter(type::isAssignableFrom))
        .flatMap(SampleLeaves::withPermitted)
        .distinct()
        .filter(each -> !Modifier.isAbstract(each.getModifiers()) && !each.isEnum())
        .<Constructor<?>>flatMap(each -> Stream.of(each.getDeclaredConstructors()))
        .filter(each -> !each.isSynthetic() && each.trySetAccessible())
        .sorted(
            Comparator.<Constructor<?>>comparingInt(each -> -each.getParameterCount())
                .thenComparing(Constructor::toString));
  }

  private static Stream<Class<?>> withPermitted(Class<?> type) {
    return type.isSealed()
        ? Stream.concat(
            Stream.of(type),
            Stream.of(type.getPermittedSubclasses()).flatMap(SampleLeaves::withPermitted))
        : Stream.of(type);
  }
}
