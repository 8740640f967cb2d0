package dev.leasehold.internal.schema;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Reinterpreted;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A missing field stands for the same in every build, whatever else their code does. */
class DefaultsTest {
  record Plain(String name) {}

  record Tagged(String name, List<String> tags) {
    Tagged {
      tags = tags == null ? List.of() : tags;
    }
  }

  record Checked(String name, List<String> tags) {
    Checked {
      if (name.length() < 3) {
        throw new IllegalArgumentException(name + " is too short");
      }
      tags = tags == null ? List.of() : tags;
    }
  }

  static final Set<String> BANNED = new HashSet<>();

  record Screened(String name, List<String> tags) {
    Screened {
      tags = tags == null ? List.of() : tags;
      screen(name, tags);
    }
  }

  private static void screen(String name, List<String> tags) {
    List<String> words = new ArrayList<>(tags);
    words.add(name);
    if (words.stream().anyMatch(BANNED::contains)) {
      throw new IllegalArgumentException("banned");
    }
  }

  record Starter(String name, List<String> tags) {
    Starter {
      if (name.length() < 3) {
        throw new IllegalArgumentException(name + " is too short");
      }
      tags = tags == null ? List.of("new") : tags;
    }
  }

  @Test
  void aCheckNeitherChangesADefaultNorHidesAChange() {
    Builds.of(Plain.class, Tagged.class, Checked.class, Screened.class);
    Builds.of(Plain.class, Checked.class, Tagged.class);
    Builds.of(Plain.class, Checked.class).refuses(Starter.class, "$.tags", "[\"new\"]");
  }

  @Test
  void anOldBuildKnowsTheDefaultOfACheckedClass() {
    assertThat(
            Builds.of(Plain.class, Checked.class).rewrite(Plain.class, "{'name':'axe','tags':[]}"))
        .isEqualTo("{'name':'axe'}");
  }

  @Test
  void aFieldIsUnsetHoweverItsMapperSpacesIt() {
    SchemaEntry entry = Builds.of(Plain.class, Tagged.class).entry;
    assertThat(new StoredFields(entry, Builds.json("{'tags' : [ ]}")).setAt("$.tags")).isEmpty();
    assertThat(new StoredFields(entry, Builds.json("{'tags' : [ '' ]}")).setAt("$.tags"))
        .hasSize(1);
  }

  static final class Vast {
    public String name;
    public double mass = Double.parseDouble("2e23");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.0E23", "1.9999999999999998E23"})
  void andWhicheverJdkPrintsIt(String digits) {
    assertThat(
            Builds.of(Plain.class, Vast.class)
                .rewrite(Plain.class, "{'name':'axe','mass':" + digits + "}"))
        .isEqualTo("{'name':'axe'}");
  }

  @JsonInclude(NON_DEFAULT)
  static final class Quiet {
    public int volume = 5;

    Quiet copy(int most) {
      Quiet copy = new Quiet();
      copy.volume = Math.min(volume, most);
      return copy;
    }
  }

  @JsonInclude(NON_DEFAULT)
  static final class Loud {
    public int volume = 8;
  }

  static class Keeps {
    public Quiet options = new Quiet();
  }

  static final class Copies extends Keeps {
    public void setOptions(Quiet given) {
      options = given.copy(100);
    }
  }

  static final class Caps extends Keeps {
    public void setOptions(Quiet given) {
      options = given.copy(3);
    }
  }

  static final class CopiesLoud {
    public Loud options = new Loud();

    public void setOptions(Loud given) {
      options.volume = given.volume;
    }
  }

  @Test
  void aHolderThatCopiesAnObjectDoesNotHideItsDefault() {
    Builds builds = Builds.of(Copies.class);
    assertThat(builds.write(Copies.class, new Copies()))
        .as("what 0.7.2 can read")
        .isEqualTo("{'options':{}}");
    builds.refuses(CopiesLoud.class, "$.options.volume", "as 8", "as 5");
  }

  @Test
  void aLaterHolderCannotChangeAFieldThatWasLeftOut() {
    assertThat(Builds.of(Keeps.class).read(Caps.class, "{'options':{}}").options.volume)
        .isEqualTo(5);
  }

  @Test
  void aReadingFailsIfTwoHoldersMayMeanDifferentThings() {
    assertThatThrownBy(() -> Builds.of(Copies.class).read(Caps.class, "{'options':{}}"))
        .hasMessageContainingAll("options", "@Reinterpreted");
  }

  @Test
  void aBuildStoresWhatAnEarlierHolderMightFill() {
    assertThat(Builds.of(Caps.class).write(Keeps.class, new Keeps()))
        .isEqualTo("{'options':{'volume':5}}");
  }

  @Test
  void theFirstBuildsHolderStillFillsAMissingField() {
    assertThat(Builds.of().read(Caps.class, "{'options':{}}").options.volume).isEqualTo(3);
  }

  record Bag(List<Plain> items) {}

  record Slotted(String name, int slot) {}

  record CopyingBag(List<Slotted> items) {
    CopyingBag {
      items = items == null ? List.of(new Slotted("sword", 1)) : items;
      items = items.stream().map(item -> new Slotted(item.name(), item.slot())).toList();
    }
  }

  record FillingBag(List<Slotted> items) {
    FillingBag {
      items =
          items.stream()
              .map(item -> item.slot() == 0 ? new Slotted(item.name(), 3) : item)
              .toList();
    }
  }

  record CountingBag(List<Slotted> items) {
    CountingBag {
      items = items.stream().map(item -> new Slotted(item.name(), item.name().length())).toList();
    }
  }

  @Test
  void anAddedFieldCanBeUnsetUnlessAHolderFillsIt() {
    String without = "{'items':[{'name':'axe'}]}";
    String unset = "{'items':[{'name':'axe','slot':0}]}";
    assertThat(Builds.of(Bag.class, CopyingBag.class).rewrite(Bag.class, unset)).isEqualTo(without);
    assertThatThrownBy(() -> Builds.of(Bag.class, CopyingBag.class).read(FillingBag.class, without))
        .hasMessageContaining("@Reinterpreted");

    Slotted filled = new Slotted("axe", 3);
    assertThat(Builds.of(Bag.class).read(FillingBag.class, without).items())
        .containsExactly(filled);
    assertThat(Builds.of(Bag.class).read(CountingBag.class, without).items())
        .containsExactly(filled);
    assertThatThrownBy(() -> Builds.of(Bag.class, FillingBag.class).read(Bag.class, unset))
        .hasMessageContaining("slot");
  }

  /** These two stand for one class in two JVMs, each of which has listed a set. */
  record OneOrder(String name, List<String> tags) {
    OneOrder {
      tags = tags == null ? List.of("a", "b") : tags;
    }
  }

  record OtherOrder(String name, List<String> tags) {
    OtherOrder {
      tags = tags == null ? List.of("b", "a") : tags;
    }
  }

  @Test
  void aDefaultInAnotherOrderReadsInTheFirst() {
    assertThat(
            Builds.of(Plain.class, OneOrder.class).read(OtherOrder.class, "{'name':'axe'}").tags())
        .containsExactly("a", "b");
  }

  record Mono(int volume) {}

  record Stereo(int volume, int balance) {}

  static final class WithMono {
    public String name;
    public Mono sound = new Mono(5);
  }

  static final class WithStereo {
    public String name;
    public Stereo sound = new Stereo(5, 0);
  }

  static final class Unbalanced {
    public String name;
    public Stereo sound = new Stereo(5, 1);
  }

  @Test
  void aDefaultStaysTheSameWhenItsClassGainsAFieldThatItLeavesUnset() {
    Builds.of(Plain.class, WithMono.class, WithStereo.class, WithMono.class)
        .refuses(Unbalanced.class, "$.sound");
  }

  @Reinterpreted("volume")
  static final class MeantLoud {
    public int volume = 8;
  }

  static final class Louder {
    public int volume = 11;
  }

  @Test
  void oneDeclaredChangeExcusesNoOther() {
    Builds.of(Quiet.class, MeantLoud.class, Loud.class, Quiet.class)
        .refuses(Louder.class, "$.volume");
  }

  static final class Fixed {
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public int volume = 8;
  }

  @Test
  void aFieldThatWasLeftOutDoesNotBecomeReadOnly() {
    Builds.of(Quiet.class).refuses(Fixed.class, "$.volume");
  }

  static final class Renamed {
    @JsonAlias("volume")
    public int level = 5;
  }

  static final class RenamedLoud {
    @JsonAlias("volume")
    public int level = 8;
  }

  @Test
  void aRenamedFieldKeepsItsDefault() {
    Builds.of(Quiet.class, Renamed.class).refuses(RenamedLoud.class, "$.level");
  }

  record Hashed(String name, Set<String> tags) {
    Hashed {
      tags = Set.copyOf(tags);
    }
  }

  record CheckedHashed(String name, Set<String> tags) {
    CheckedHashed {
      Objects.checkIndex(2, name.length());
      tags = Set.copyOf(tags);
    }
  }

  @Test
  void aCheckDoesNotHideThatAConstructorDropsAnOrder() {
    Builds.of(Hashed.class, CheckedHashed.class);
    Builds.of(Tagged.class).refuses(CheckedHashed.class, "$.tags", "'set'");
  }

  @Test
  void whatTheSamplesOfRelease08MissedIsRecordedAtTheUpgrade() {
    String name = "{'step':'FIELD','name':'name','kinds':['text'],'unset':'null'},";
    Builds.after08(name + "{'step':'FIELD','name':'tags','kinds':['list']}")
        .then(CheckedHashed.class);
    Builds builds =
        Builds.after08(
                name + "{'step':'FIELD','name':'tags','kinds':['list'],'notes':['LEFT_OUT']}")
            .then(Checked.class);
    assertThat(builds.entry.field("$.tags").unset())
        .as("which 0.8.0 compares with its own")
        .isNull();
    builds.refuses(Starter.class, "$.tags");
  }

  static final class SkipsNulls {
    @JsonSetter(nulls = Nulls.SKIP)
    public String weapon = "axe";
  }

  static final class SkipsNullsForBow {
    @JsonSetter(nulls = Nulls.SKIP)
    public String weapon = "bow";
  }

  @Test
  void aClassWhoseFieldsRelease08CouldNotSeeKeepsItsDefaultAtTheUpgrade() {
    String weapon =
        "{'step':'FIELD','name':'weapon','kinds':['text'],'unset':'null','notes':['LEFT_OUT']}";
    Builds builds = Builds.after08(weapon + ",{'step':'ANY','name':''}");
    assertThat(builds.read(SkipsNulls.class, "{}").weapon).isEqualTo("axe");
    builds.refuses(SkipsNullsForBow.class, "$.weapon");
    Builds.after08(weapon).refuses(SkipsNulls.class, "$.weapon");
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Row(int id, int count) {}

  @Test
  void withoutItsEntryABuildReadsOnlyWhatIsSpeltOut() {
    assertThat(readsWithoutEntry(Quiet.class, "{'volume':6}")).isTrue();
    assertThat(readsWithoutEntry(ConstantsTest.Split.class, "'EPIC'")).isTrue();
    assertThat(readsWithoutEntry(Quiet.class, "{}")).isFalse();
    assertThat(readsWithoutEntry(Louder.class, "{}")).isFalse();
    assertThat(readsWithoutEntry(Row.class, "[1,2]")).isFalse();
    assertThat(readsWithoutEntry(ConstantsTest.Two.class, "1")).isFalse();
  }

  private static boolean readsWithoutEntry(Class<?> build, String stored) {
    return new TableSchema("t", (JsonCodec<?>) Codecs.json(build))
        .readsWithoutEntry(Builds.json(stored));
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static class ShortBan {
    public Duration length = Duration.ofHours(1);
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static class LongBan {
    public Duration length = Duration.ofHours(9);
  }

  @Test
  void aDefaultThatCannotBeWrittenIsLeftOutAndGuarded() {
    Builds builds = Builds.of();
    Codec<ShortBan> codec = builds.open(Codecs.json(new ObjectMapper(), ShortBan.class));
    assertThatThrownBy(() -> builds.open(Codecs.json(new ObjectMapper(), LongBan.class)))
        .hasMessageContaining("leaves out $.length");
    assertThat(Builds.text(codec.encode(new ShortBan()))).isEqualTo("{}");
    assertThat(builds.read(ShortBan.class, "{}").length).hasHours(1);
  }
}
