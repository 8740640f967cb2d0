package dev.leasehold.internal.value;

import static dev.leasehold.internal.value.Writes.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Reinterpreted;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one process wrote every other can read, whatever its JDK, time zone or hash order. */
@Isolated
class EveryProcessReadsTest {
  /** Reads the stored text, and writes it again. */
  private static <V> V read(Class<V> type, String stored) {
    Codec<V> codec = Codecs.json(type);
    Writes.stored(Writes.update(codec, json(stored), value -> value));
    return json(stored).decode(codec);
  }

  private static void assertUnreadable(Class<?> type, String stored) {
    assertThatThrownBy(() -> json(stored).decode(Codecs.json(type)))
        .isInstanceOf(CodecException.class);
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class)
  static class Item {
    public String name;
    private int wear;

    public int getWear() {
      return wear;
    }

    public void setWear(int wear) {
      this.wear = Math.min(wear, 1);
    }
  }

  /** This process meets "a" before "b". The stored texts are those of one that met "b" first. */
  static class Player {
    public HashMap<String, Item> worn = new HashMap<>();
    public List<Item> bag = new ArrayList<>();
    public HashSet<Item> loved = new HashSet<>();
  }

  @Test
  void objectsMayBeNumberedInAnotherOrder() {
    Player player =
        read(
            Player.class,
            "{'worn':{'b':{'@id':1,'name':'boots','wear':0},'a':{'@id':2,'name':'axe','wear':0}},"
                + "'bag':[1,2],'loved':[2,{'@id':3,'name':'ring','wear':0},1]}");
    assertThat(player.bag).containsExactly(player.worn.get("b"), player.worn.get("a"));
    assertThat(player.loved).hasSize(3);
  }

  @Test
  void anObjectMayBeWrittenWholeInAnotherPlace() {
    Player player =
        read(
            Player.class,
            "{'worn':{'b':{'@id':1,'name':'staff','wear':0},'a':1},'bag':[1],'loved':[]}");
    assertThat(player.worn.get("a")).isSameAs(player.worn.get("b"));
  }

  @Test
  void aChangeInsideSuchAnObjectIsTakenBack() {
    Player player =
        read(
            Player.class,
            "{'worn':{'b':{'@id':1,'name':'staff','wear':2},'a':1},'bag':[{'@id':2,'name':'x'}]}");
    assertThat(player.worn.get("a").getWear()).isEqualTo(2);
  }

  static class Unit {
    public int health;
    public Item weapon;
  }

  /** Its units have no hash of their own, so each decoding has them in another order. */
  static class Army {
    public HashSet<Unit> units = new HashSet<>();
  }

  @Test
  void aSetWhoseOrderIsNeverTheSameMayShareObjects() {
    for (int round = 0; round < 50; round++) {
      Army army = new Army();
      Item weapon = null;
      for (int i = 0; i < 12; i++) {
        if (i % 3 == 0) {
          weapon = new Item();
          weapon.name = "axe" + i;
        }
        Unit unit = new Unit();
        unit.health = i % 2;
        unit.weapon = weapon;
        army.units.add(unit);
      }
      Codec<Army> codec = Codecs.json(Army.class);
      assertThat(Value.of(codec.encode(army)).decode(codec).units).hasSize(12);
    }
  }

  record Unique(List<String> v) {
    Unique {
      v = List.copyOf(new HashSet<>(v));
    }
  }

  record Salted(List<String> v) {
    Salted {
      v = List.copyOf(Set.copyOf(v));
    }
  }

  static final class Tags {
    private final Set<String> all;

    @JsonCreator
    Tags(List<String> all) {
      this.all = new HashSet<>(all);
    }

    @JsonValue
    List<String> all() {
      return new ArrayList<>(all);
    }
  }

  record Tagged(Tags v) {}

  @Reinterpreted("v")
  record MeantToBeSalted(List<String> v) {
    MeantToBeSalted {
      v = List.copyOf(Set.copyOf(v));
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {Unique.class, Salted.class, Tagged.class})
  void aListThatIsMadeFromASetReadsInAnyOrder(Class<?> type) {
    for (String order : List.of("['a','b','c']", "['c','b','a']", "['b','a','c']")) {
      assertThat(json("{'v':" + order + "}").decode(Codecs.json(type))).isNotNull();
      assertThat(read(Tagged.class, "{'v':" + order + "}").v.all).hasSize(3);
      assertThat(read(MeantToBeSalted.class, "{'v':" + order + "}").v).hasSize(3);
    }
    assertUnreadable(type, "{'v':['a','b','a']}");
  }

  static final class Roles {
    private final Set<String> names;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Roles(String text) {
      names = Set.copyOf(List.of(text.split(",")));
    }

    @JsonValue
    String text() {
      return String.join(",", names);
    }
  }

  static final class Printed {
    private final Set<String> names = new HashSet<>();

    public String getV() {
      return names.toString();
    }

    public void setV(String text) {
      names.addAll(List.of(text.substring(1, text.length() - 1).split(", ")));
    }
  }

  record Account(Roles v) {}

  record SortedText(String v) {
    SortedText {
      v = String.join(",", Stream.of(v.split(",")).sorted().toList());
    }
  }

  @Test
  void aTextThatIsJoinedFromASetReadsInAnyOrder() {
    for (String order : List.of("a-1,b,c", "c,b,a-1", "b,a-1,c")) {
      assertThat(read(Account.class, "{'v':'" + order + "'}").v.names).hasSize(3);
      assertThat(read(Roles.class, "'" + order + "'").names).hasSize(3);
      assertThat(read(Printed.class, "{'v':'[" + order.replace(",", ", ") + "]'}").names)
          .hasSize(3);
    }
    assertUnreadable(Account.class, "{'v':'a,b,a'}");
    assertUnreadable(SortedText.class, "{'v':'b,a'}");
  }

  @SuppressWarnings("JavaUtilDate")
  record Pass(
      @JsonFormat(pattern = "dd MMM yyyy") LocalDate until,
      @JsonFormat(pattern = "EEEE, d MMMM yyyy HH:mm") List<Date> uses,
      String note) {}

  private static Codec<Pass> passesIn(Locale locale) {
    return Codecs.json(
        new ObjectMapper().registerModule(new JavaTimeModule()).setLocale(locale), Pass.class);
  }

  @Test
  void aDateWithNamesReadsInEveryLocale() {
    List<Codec<Pass>> processes =
        Stream.of(Locale.US, Locale.GERMANY, Locale.FRANCE, Locale.JAPAN, Locale.UK)
            .map(EveryProcessReadsTest::passesIn)
            .toList();
    for (int month = 1; month <= 12; month++) {
      LocalDate day = LocalDate.of(2027, month, 7);
      Pass pass =
          new Pass(
              day,
              List.of(Date.from(day.atStartOfDay().toInstant(ZoneOffset.UTC))),
              "07 März 2027");
      for (Codec<Pass> writer : processes) {
        byte[] stored = Value.encode(writer, pass).bytes();
        for (Codec<Pass> reader : processes) {
          assertThat(Value.of(stored).decodeWhole(reader)).isEqualTo(pass);
        }
      }
    }
  }

  record Due(@JsonFormat(pattern = "d MMMM yyyy") LocalDate day) {}

  record English(@JsonFormat(pattern = "d MMMM yyyy", locale = "en") LocalDate day) {}

  @Test
  void aNameThatLocalesDisagreeOnIsNotGuessed() {
    assertThatThrownBy(() -> Codecs.json(Due.class))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("locale = ");
    assertThat(read(English.class, "{'day':'7 März 2027'}").day).isEqualTo("2027-03-07");
    // It is October in Croatian, and November in Polish.
    assertUnreadable(English.class, "{'day':'7 listopada 2027'}");
    assertUnreadable(English.class, "{'day':'31 Februar 2027'}");
  }

  record Birthday(java.sql.Date day) {}

  @Test
  void aSqlDateReadsInEveryZone() {
    TimeZone before = TimeZone.getDefault();
    try {
      for (String zone : List.of("America/Los_Angeles", "UTC", "Asia/Tokyo")) {
        TimeZone.setDefault(TimeZone.getTimeZone(zone));
        assertThat(read(Birthday.class, "{'day':'2027-01-07'}").day.getTime())
            .isEqualTo(Instant.parse("2027-01-07T00:00:00Z").toEpochMilli());
      }
    } finally {
      TimeZone.setDefault(before);
    }
  }

  record Raid(ZonedDateTime starts) {}

  @Test
  void aZonedTimeReadsAfterItsZonesRulesHaveChanged() {
    // Mexico City still had summer time in the rules of 2021.
    Raid raid = read(Raid.class, "{'starts':'2030-07-01T12:00:00-05:00[America/Mexico_City]'}");
    assertThat(raid.starts.toInstant()).isEqualTo("2030-07-01T17:00:00Z");
  }

  record Prices(
      double next,
      @JsonFormat(shape = JsonFormat.Shape.STRING) double shown,
      Map<Double, String> tiers) {}

  /** The first of each pair is what JDK 17 prints, and the second what later ones do. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.9999999999999998E23", "2.0E23",
        "9.999999999999999E22", "1.0E23",
        "2.29052324282634035E18", "2.2905232428263404E18"
      })
  void aDoubleReadsAsEveryJdkPrintsIt(String text) {
    Prices prices =
        read(Prices.class, "{'next':%1$s,'shown':'%1$s','tiers':{'%1$s':'a'}}".formatted(text));
    assertThat(prices.next).isEqualTo(Double.parseDouble(text));
    assertThat(prices.tiers).containsOnlyKeys(prices.next);
  }
}
