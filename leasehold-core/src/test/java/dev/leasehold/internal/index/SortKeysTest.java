package dev.leasehold.internal.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.leasehold.store.IndexQuery;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortKeysTest {
  private static final List<String> ASCENDING =
      List.of(
          ("false true -1e300 -9223372036854775809 -9223372036854775808 -100 -11 -10.5 -10 -1.01 -1"
                  + " -0.001 0 1e-300 0.5 1 1.0001 9 10 100 101 9007199254740992 9007199254740993 1e300"
                  + " '' '\\u0000' '1' '10' '2027-01-01T09:59:59.999Z' '2027-01-01T10:00:00Z'"
                  + " '2027-01-01T12:00:00.000000001+02:00' '2027-01-01T10:00:00.5Z'"
                  + " '2027-01-01T11:00:01+01:00[Europe/Paris]' '2027-01-01T02:00:02-08:00'"
                  + " '9999-12-31T23:59:59Z' '+99999-01-01T00:00:00Z' '+1000000000-12-31T23:59:59.999999999Z'"
                  + " 'Z' 'a' 'a\\u0000' 'ab' '\\u00e9' '\\uffff' '\\ud83d\\ude00'")
              .split(" "));

  private static byte[] entry(String json, String... fields) {
    return new EntryMaker(List.of(Definition.of("t", fields)))
        .read(json.replace('\'', '"').getBytes(UTF_8))
        .entry(0, new byte[] {'k'});
  }

  private static byte[] entryOf(String value, String field) {
    return entry("{'v':" + value + "}", field);
  }

  @Test
  void valuesSortAsUsersExpectInEitherDirection() {
    for (int i = 1; i < ASCENDING.size(); i++) {
      String low = ASCENDING.get(i - 1);
      String high = ASCENDING.get(i);
      assertThat(Arrays.compareUnsigned(entryOf(low, "v"), entryOf(high, "v")))
          .as("%s and %s", low, high)
          .isNegative();
      assertThat(Arrays.compareUnsigned(entryOf(low, "-v"), entryOf(high, "-v"))).isPositive();
      for (String field : List.of("v", "-v")) {
        byte[] entry = entryOf(high, field);
        assertThat(Definition.of("t", field).nameIn(entry)).isEqualTo("k");
      }
    }
  }

  @Test
  void anyTwoNumbersCompareAsDecimalsDo() {
    Random random = new Random(3);
    for (int i = 0; i < 20_000; i++) {
      BigDecimal one =
          BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(5) - 1);
      BigDecimal other = BigDecimal.valueOf(random.nextInt(4001) - 2000, random.nextInt(3));
      int order = Arrays.compareUnsigned(entryOf("" + one, "v"), entryOf("" + other, "v"));
      assertThat(Integer.signum(order)).as("%s and %s", one, other).isEqualTo(one.compareTo(other));
      String field = i % 2 == 0 ? "v" : "-v";
      assertThat(Definition.of("t", field).firstNumberIn(entryOf("" + one, field)))
          .isEqualByComparingTo(one);
    }
  }

  @Test
  void otherSpellingsAreEqual() {
    assertThat(entryOf("500", "v")).isEqualTo(entryOf("5.00e2", "v"));
    assertThat(entryOf("-0.0", "v")).isEqualTo(entryOf("0", "v"));
    assertThat(entryOf("'2027-01-01T10:00:10Z'", "v"))
        .isEqualTo(entryOf("'2027-01-01T10:00:10.000+00:00'", "v"))
        .isEqualTo(entryOf("'2027-01-01T10:00:10.000Z'", "v"));
  }

  /** PostgreSQL stores these bytes. */
  @Test
  void theFormatIsFixed() {
    String json = "{'a':'x','b':-12.5,'c':true,'d':'2027-01-01T10:00:00.50Z'}";
    assertThat(HexFormat.of().formatHex(entry(json, "a", "b", "-c", "d")))
        .isEqualTo(
            "317a00"
                + "2185fbf1cbfe00"
                + "edff"
                + "31343234392f32332f32335633323c32323c323230370100"
                + "6b");
    assertThat(Definition.of("a/b", "$.x.y|z", "-w").name())
        .isEqualTo("leasehold.index/x.y|z,-w/a/b");
    assertThat(Definition.named("leasehold.index/x.y|z,-w/a/b"))
        .isEqualTo(Definition.of("a/b", "x.y|z", "-w"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{'v':null}",
        "{'v':[1]}",
        "{'v':{'v':1}}",
        "{'w':{'v':1}}",
        "[1]",
        "5",
        "",
        "{'v",
        "\0\0\0"
      })
  void aValueWithoutTheFieldHasNoEntry(String json) {
    assertThat(entry(json, "v")).isNull();
  }

  @Test
  void aFieldMayBeNestedOrHaveSeveralPlaces() {
    byte[] five = entryOf("5", "v");
    assertThat(entry("{'x':[{'gold':1}],'wallet':{'a':{},'gold':5}}", "wallet.gold|gold"))
        .isEqualTo(five);
    assertThat(entry("{'wallet':null,'gold':5}", "wallet.gold|gold")).isEqualTo(five);
    assertThat(entry("{'gold':1,'wallet':{'gold':5}}", "wallet.gold|gold")).isEqualTo(five);
  }

  @Test
  void noEntryIsLongerThanAStoreExpects() {
    String text = "'" + "\u20ac".repeat(5000) + "'";
    assertThat(entry("{'a':" + text + "}", "a", "a", "a", "a").length - 1 + 1024)
        .isEqualTo(IndexQuery.MOST_ENTRY_BYTES);
    assertThat(entryOf("1".repeat(1001), "v")).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"v", "-v"})
  void aRangeHoldsJustTheValuesOfItsTypeBetweenItsBounds(String field) {
    assertThat(selected(field, all -> all.where(10))).containsExactly("10");
    assertThat(selected(field, all -> all.bounded(-1, true, true).bounded(1.0, false, false)))
        .containsExactly("-1", "-0.001", "0", "1e-300", "0.5");
    assertThat(selected(field, all -> all.bounded(9007199254740992L, true, false)))
        .containsExactly("9007199254740993", "1e300");
    assertThat(selected(field, all -> all.bounded(Long.MIN_VALUE, false, true))).hasSize(3);
    assertThat(selected(field, all -> all.bounded(true, false, false))).containsExactly("false");
    assertThat(selected(field, all -> all.startingWith("a")))
        .containsExactly("'a'", "'a\\u0000'", "'ab'");
    assertThat(selected(field, all -> all.startingWith("")))
        .allMatch(value -> value.startsWith("'"))
        .hasSize(20);
    Instant ten = Instant.parse("2027-01-01T10:00:00Z");
    assertThat(
            selected(
                field,
                all -> all.bounded(ten, true, false).bounded(ten.plusSeconds(1), false, true)))
        .hasSize(3);
  }

  private static List<String> selected(String field, UnaryOperator<Selection> narrowing) {
    IndexQuery query = narrowing.apply(Selection.all(Definition.of("t", field))).query(null, 1);
    return ASCENDING.stream().filter(value -> query.covers(entryOf(value, field))).toList();
  }

  @Test
  void whatCannotBeAskedIsRefused() {
    Selection all = Selection.all(Definition.of("t", "v"));
    String foreign = Selection.all(Definition.of("t", "w")).cursor(new byte[] {1});
    Stream.<Runnable>of(
            () -> all.where(null),
            () -> all.where(Duration.ZERO),
            () -> all.where(Double.NaN),
            () -> all.where("x".repeat(256)),
            () -> all.where(1).where(2),
            () -> all.bounded(1, true, true).where(2),
            () -> all.bounded(1, true, true).bounded("2", false, true),
            () -> all.query("not a cursor", 1),
            () -> all.query(foreign, 1),
            () -> all.query(null, 1001),
            () -> Definition.of("t"),
            () -> Definition.of("t", "a", "b", "c", "d", "e"),
            () -> Definition.of("t", "a..b"),
            () -> Definition.of("t", "a,b"),
            () -> Definition.of("t", "items[0]"))
        .forEach(call -> assertThatIllegalArgumentException().isThrownBy(call::run));
  }
}
