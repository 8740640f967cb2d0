package dev.leasehold.internal.schema;

import static com.fasterxml.jackson.annotation.JsonFormat.Shape.NUMBER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import dev.leasehold.Reinterpreted;
import dev.leasehold.Retired;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is stored for a constant or a subtype means the same to every build. */
class ConstantsTest {
  @JsonFormat(shape = NUMBER)
  enum Two {
    PLAIN,
    EPIC
  }

  @JsonFormat(shape = NUMBER)
  enum Inserted {
    PLAIN,
    RARE,
    EPIC
  }

  @JsonFormat(shape = NUMBER)
  enum Appended {
    PLAIN,
    EPIC,
    RARE
  }

  @JsonFormat(shape = NUMBER)
  enum Replaced {
    PLAIN,
    GRAND
  }

  @JsonFormat(shape = NUMBER)
  enum Declared {
    PLAIN,
    @JsonAlias("EPIC")
    GRAND
  }

  @Test
  void anOrdinalKeepsItsConstant() {
    Builds.of(Two.class).refuses(Inserted.class, "$=1 is RARE in this build, and EPIC");
    Builds.of(Split.class).refuses(Inserted.class, "has been stored as RARE");
    Builds.of(Inserted.class).refuses(Two.class, "$=1");
    Builds.of(Two.class).refuses(Replaced.class, "@JsonAlias");
    Builds.of(Two.class, Appended.class, Two.class, Declared.class, Replaced.class, Two.class);
  }

  enum Original {
    EPIC
  }

  enum Aliased {
    @JsonAlias("EPIC")
    RARE
  }

  enum Split {
    RARE,
    EPIC
  }

  enum Reordered {
    EPIC,
    RARE
  }

  enum AliasMoved {
    RARE,
    @JsonAlias("EPIC")
    GRAND
  }

  @Test
  void anAliasNeverBecomesAnotherConstant() {
    Builds.of(Aliased.class).refuses(Split.class, "$=EPIC", "$=RARE");
    Builds.of(Split.class).refuses(Aliased.class, "$=EPIC", "$=RARE");
    Builds.of(Original.class, Aliased.class, Original.class).refuses(Split.class, "$=EPIC");
    Builds.of(Aliased.class).refuses(AliasMoved.class, "$=GRAND");
    Builds.of(Original.class, Split.class, Reordered.class);
  }

  enum Lenient {
    RARE;

    @JsonCreator
    static Lenient of(String unused) {
      return RARE;
    }
  }

  record Both(
      Aliased helm, Lenient boots, Map<Lenient, Long> purse, AtomicReference<Lenient> ring) {}

  @Test
  void oneEnumsAliasDoesNotHideTheNewConstantOfAnother() {
    assertThat(Builds.of().rewrite(Both.class, "{'helm':'EPIC','ring':'RARE'}"))
        .contains("'helm':'RARE'");
    assertThatThrownBy(() -> Builds.of().read(Both.class, "{'boots':'EPIC'}"))
        .hasMessageContaining("boots");
    assertThatThrownBy(() -> Builds.of().read(Both.class, "{'purse':{'EPIC':7}}"))
        .hasMessageContainingAll("would change", "purse");
    assertThatThrownBy(() -> Builds.of().read(Both.class, "{'ring':'EPIC'}"))
        .hasMessageContaining("ring");
  }

  enum Coded {
    @JsonProperty("a")
    RARE,
    @JsonProperty("b")
    EPIC
  }

  enum Recoded {
    @JsonProperty("b")
    RARE,
    @JsonProperty("a")
    EPIC
  }

  enum Relabelled {
    @JsonProperty("a")
    RARE,
    @JsonProperty("b")
    GRAND
  }

  enum Renamed {
    @JsonProperty("a")
    RARE,
    @JsonProperty("b")
    @JsonAlias("EPIC")
    GRAND
  }

  enum KeepsItsText {
    @JsonProperty("EPIC")
    GRAND
  }

  @Test
  void aCodeGetsANewNameOnlyIfThatIsDeclared() {
    Builds.of(Coded.class).refuses(Relabelled.class, "$=b", "@JsonAlias");
    Builds.of(Coded.class, Renamed.class, Relabelled.class).refuses(Recoded.class, "$=a");
    Builds.of(Original.class, KeepsItsText.class);
  }

  record Gear(Split helm, Split boots) {}

  @Reinterpreted("helm")
  record HalfMerged(Aliased helm, Aliased boots) {}

  @Reinterpreted({"helm", "boots"})
  record Merging(Aliased helm, Aliased boots) {}

  record Merged(Aliased helm, Aliased boots) {}

  @Test
  void twoConstantsBecomeOneWhereThatIsDeclared() {
    Builds.of(Gear.class).refuses(HalfMerged.class, "$.boots");
    Builds.of(Gear.class, Merging.class, Merged.class, Gear.class, Merged.class);
  }

  record Listed<T>(List<Optional<T>> held) {}

  record Keyed<T>(Map<T, Long> held) {}

  record Arrayed<T>(AtomicReference<T[]> held) {}

  record Paired<T>(Map.Entry<String, T> held) {}

  record InEnumSet<T extends Enum<T>>(EnumSet<T> held) {}

  record InEnumMap<T extends Enum<T>>(EnumMap<T, Long> held) {}

  record Wrapped<T>(@JsonValue T held) {}

  record Skipping<T>(@JsonSetter(nulls = Nulls.SKIP) T held) {}

  static final class Delegating<T> {
    public T held;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Delegating(Map<String, T> fields) {
      held = fields.get("held");
    }
  }

  @JsonDeserialize(as = Implemented.class)
  interface Abstract<T> {
    T getHeld();
  }

  static final class Implemented<T> implements Abstract<T> {
    public T held;

    @Override
    public T getHeld() {
      return held;
    }
  }

  record RootWrapped<T>(T held) {}

  @ParameterizedTest
  @ValueSource(
      classes = {
        Listed.class,
        Keyed.class,
        Arrayed.class,
        Paired.class,
        InEnumSet.class,
        InEnumMap.class,
        Wrapped.class,
        Skipping.class,
        Delegating.class,
        Abstract.class,
        RootWrapped.class
      })
  void aMappersOrdinalsAreFoundWhereverTheyAre(Class<?> holder) {
    ObjectMapper mapper =
        new ObjectMapper()
            .registerModule(new Jdk8Module())
            .configure(SerializationFeature.WRAP_ROOT_VALUE, holder == RootWrapped.class)
            .enable(
                SerializationFeature.WRITE_ENUMS_USING_INDEX,
                SerializationFeature.WRITE_ENUM_KEYS_USING_INDEX);
    Builds builds = Builds.of();
    Consumer<Class<?>> open =
        grade ->
            builds.open(
                JsonCodec.of(
                    mapper, mapper.getTypeFactory().constructParametricType(holder, grade)));
    open.accept(Original.class);
    open.accept(Reordered.class);
    assertThatThrownBy(() -> open.accept(Split.class)).hasMessageContaining("=0 is RARE");
  }

  record Numbered(@JsonFormat(shape = NUMBER) Original grade, Original other) {}

  record Renumbered(@JsonFormat(shape = NUMBER) Split grade, Split other) {}

  @Test
  void soAreThoseOfOneField() {
    Builds.of(Numbered.class).refuses(Renumbered.class, "$.grade=0");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(
      @JsonSubTypes.Type(
          value = Sword.class,
          names = {"Sword", "Blade"}))
  interface OldItem {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Sword.class, name = "Sword"),
    @JsonSubTypes.Type(value = Blade.class, name = "Blade")
  })
  interface NewItem {}

  record Sword(int edge) implements OldItem, NewItem {}

  record Blade(int edge) implements NewItem {}

  @Test
  void aSubtypesSecondNameNeverBecomesAnotherSubtype() {
    Builds.of(OldItem.class).refuses(NewItem.class, "$<Blade>", "$<Sword>");
  }

  sealed interface Pet {
    @JsonTypeName("a")
    record Cat(int age) implements Pet {}

    @JsonTypeName("b")
    record Dog(int age) implements Pet {}
  }

  sealed interface Swapped {
    @JsonTypeName("b")
    record Cat(int age) implements Swapped {}

    @JsonTypeName("a")
    record Dog(int age) implements Swapped {}
  }

  @Test
  void twoSubtypesDoNotSwapTheirIds() {
    Builds.of(Pet.class).refuses(Swapped.class, "$<a> and <b>");
  }

  record Prize(Aliased helm, Split boots) {}

  record Prizes(
      @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY) List<Prize> all) {}

  @JsonDeserialize(as = Helm.class)
  interface Reward {}

  record Helm(Aliased grade) implements Reward {}

  @Test
  void anAliasReadsBesideANamesakeAndBehindAnInterface() {
    assertThat(Builds.of().read(Prizes.class, "{'all':[{'helm':'EPIC','boots':'RARE'}]}").all())
        .containsExactly(new Prize(Aliased.RARE, Split.RARE));
    assertThat(Builds.of().read(Reward.class, "{'grade':'EPIC'}"))
        .isEqualTo(new Helm(Aliased.RARE));
  }

  static final class Ordinal extends StdConverter<Enum<?>, Integer> {
    @Override
    @SuppressWarnings("EnumOrdinal")
    public Integer convert(Enum<?> constant) {
      return constant.ordinal();
    }
  }

  record Cards(@JsonSerialize(contentConverter = Ordinal.class) List<Original> all) {}

  record MoreCards(@JsonSerialize(contentConverter = Ordinal.class) List<Split> all) {}

  @Test
  void aConverterOfElementsHidesNoOrdinal() {
    Builds.of(Cards.class).refuses(MoreCards.class, "$.all[]=0");
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Row(Two grade, int wear) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @Retired("wear")
  record ReusedRow(Two grade, int gems) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @Retired("wear")
  record RegradedRow(Inserted grade) {}

  @Test
  void retiringAPlaceOfAnArrayNeitherFreesItNorExcusesAnother() {
    Builds.of(Row.class).refuses(ReusedRow.class, "$[1] is gems");
    Builds.of(Row.class).refuses(RegradedRow.class, "$[0]=1");
  }

  record Coins(long coins) {}

  record Gold(@JsonAlias("coins") long gold) {}

  record GoldAndCoins(long gold, long coins) {}

  @Test
  void norDoesAFieldsFormerName() {
    Builds.of(Coins.class, Gold.class, Coins.class)
        .refuses(GoldAndCoins.class, "$.gold", "$.coins");
  }
}
