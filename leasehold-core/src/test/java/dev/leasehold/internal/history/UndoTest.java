package dev.leasehold.internal.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.History;
import dev.leasehold.Limits;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UndoTest {
  private static byte[] inventory(long gold, IntStream items, long seen) {
    String bag =
        items
            .mapToObj(item -> "{\"kind\":\"sword\",\"serial\":" + item * 7919 + "}")
            .collect(Collectors.joining(","));
    return "{\"gold\":%d,\"bag\":[%s],\"seen\":%d}".formatted(gold, bag, seen).getBytes(UTF_8);
  }

  @Test
  void anyValueComesBackFromAnyOther() {
    Random random = new Random(1);
    for (int round = 0; round < 50_000; round++) {
      byte[] before = new byte[random.nextInt(round % 100 == 0 ? 20_000 : 200)];
      int letters = 1 << random.nextInt(9);
      for (int i = 0; i < before.length; i++) {
        before[i] = (byte) random.nextInt(letters);
      }
      ByteArrayOutputStream pieces = new ByteArrayOutputStream();
      for (int left = random.nextInt(6); left > 0; left--) {
        int from = random.nextBoolean() ? 0 : random.nextInt(before.length + 1);
        int rest = before.length - from;
        pieces.write(before, from, random.nextBoolean() ? rest : random.nextInt(rest + 1));
        random.ints(random.nextInt(3), 0, letters).forEach(pieces::write);
      }
      byte[] after = pieces.toByteArray();
      assertThat(Undo.apply(Undo.of(before, after, false), after)).isEqualTo(before);
      assertThat(Undo.apply(Undo.of(after, before, false), before)).isEqualTo(after);
    }
  }

  @Test
  void changesThatLieFarApartTakeFewBytes() {
    byte[] before = inventory(95, IntStream.range(1, 17), 1_700_000_000);
    byte[] after = inventory(1095, IntStream.range(1, 17).filter(i -> i != 9), 1_700_000_321);
    assertThat(before.length).isGreaterThan(512);
    assertThat(Undo.of(before, after, false).length).isLessThan(70);
  }

  @Test
  void theLargestValueWithAChangeAtEachEndTakesFewBytes() {
    byte[] before = new byte[Limits.MAX_VALUE_BYTES];
    new Random(2).nextBytes(before);
    byte[] after = Arrays.copyOfRange(before, 3, before.length - 5);
    byte[] undo = Undo.of(before, after, false);
    assertThat(undo.length).isLessThan(40);
    assertThat(Arrays.equals(Undo.apply(undo, after), before)).isTrue();
  }

  @Test
  void anAbsentKeyIsNotAnEmptyValue() {
    byte[] made = Undo.of(null, new byte[0], false);
    assertThat(Undo.apply(made, new byte[0])).isNull();
    assertThat(Undo.left(made, new byte[0])).isTrue();
    assertThat(Undo.left(made, null)).isFalse();
    assertThat(Undo.apply(Undo.of(new byte[0], null, false), null)).isEmpty();
  }

  @Test
  void theStoredFormsOpen() {
    byte[] after = "123456789".getBytes(UTF_8);
    byte[] delta = HexFormat.of().parseHex("02" + "e3069283" + "046162" + "1101");
    assertThat(Undo.left(delta, after)).isTrue();
    assertThat(Undo.standsAlone(delta)).isFalse();
    assertThat(Undo.apply(delta, after)).asString(UTF_8).isEqualTo("ab23456789");
    assertThat(Undo.apply(HexFormat.of().parseHex("01e30692836162"), null))
        .asString(UTF_8)
        .isEqualTo("ab");
    assertThat(Undo.apply(HexFormat.of().parseHex("00e3069283"), after)).isNull();
  }

  @Test
  void theStoredFormsThatRuleOutTimersOpenAndNoOlderOneSaysSo() {
    byte[] after = "123456789".getBytes(UTF_8);
    byte[] before = "ab23456789".getBytes(UTF_8);
    byte[] delta = HexFormat.of().parseHex("02e3069283" + "00" + "0461621101");
    byte[] whole = HexFormat.of().parseHex("01e3069283" + "61623233343536373839");
    byte[] absent = HexFormat.of().parseHex("00e3069283" + "00");

    assertThat(Undo.withoutTimers(before, after, false)).isEqualTo(delta);
    assertThat(Undo.withoutTimers(before, after, true)).isEqualTo(whole);
    assertThat(Undo.withoutTimers(null, after, false)).isEqualTo(absent);
    assertThat(List.of(delta, whole, absent))
        .allMatch(undo -> Undo.leftTimersAlone(new History.Id(64, 1), undo))
        .map(Undo::standsAlone)
        .containsExactly(false, true, true);
    assertThat(Undo.apply(delta, after)).isEqualTo(before);
    assertThat(Undo.apply(whole, null)).isEqualTo(before);
    assertThat(Undo.apply(absent, null)).isNull();
    assertThat(
            List.of(
                Undo.of(before, after, false),
                Undo.of(new byte[3], null, false),
                Undo.of(new byte[0], after, false),
                Undo.of(null, after, false)))
        .noneMatch(undo -> Undo.leftTimersAlone(new History.Id(64, 1), undo));
    assertThat(List.of(whole, Undo.of(new byte[3], after, true)))
        .noneMatch(undo -> Undo.leftTimersAlone(new History.Id(63, 1), undo));
  }

  @Test
  void aRecordTellsTheTruthOfTimersAtEveryPlaceAndSomeAreWhole() {
    for (int size : new int[] {8, 1500, 9000}) {
      byte[] value = new byte[size];
      int wholeValues = 0;
      for (int version = 1; version <= 64 * 65; version++) {
        History.Id id = new History.Id(version, 0);
        byte[] plain = Undo.withoutTimers(value, value, WholeValues.isDue(id, size, true));
        byte[] timed = Undo.of(value, value, WholeValues.isDue(id, size, false));
        assertThat(Undo.leftTimersAlone(id, plain)).isTrue();
        assertThat(Undo.leftTimersAlone(id, timed)).isFalse();
        wholeValues += Undo.standsAlone(plain) ? 1 : 0;
      }
      assertThat(wholeValues).isGreaterThanOrEqualTo(4);
    }
  }
}
