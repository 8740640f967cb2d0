package dev.leasehold.internal.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Reinterpreted;
import dev.leasehold.Retired;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.Value;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Builds open one table in turn. JSON is spelt with single quotes. */
class SchemaEntryTest {
  private SchemaEntry entry = SchemaEntry.NONE;

  @SuppressWarnings("unchecked")
  private <V> Codec<V> open(Class<V> type) {
    TableSchema schema = new TableSchema("t", (JsonCodec<V>) Codecs.json(type));
    entry = SchemaEntry.of(schema.addedTo(entry).toBytes());
    schema.learn(entry);
    return (Codec<V>) schema.codec;
  }

  private void openAll(Class<?>... builds) {
    entry = SchemaEntry.NONE;
    List.of(builds).forEach(this::open);
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private static String text(byte[] json) {
    return new String(json, UTF_8).replace('"', '\'');
  }

  private <V> String rewritten(Class<V> build, String stored) {
    Codec<V> codec = open(build);
    return text(Value.encode(codec, Value.of(json(stored)).decodeWhole(codec)).bytes());
  }

  private void assertClash(Class<?> one, Class<?> other, String path) {
    for (Class<?>[] order : new Class<?>[][] {{one, other}, {other, one}}) {
      assertThatThrownBy(() -> openAll(order))
          .isInstanceOf(CodecException.class)
          .hasMessageContaining(path);
    }
  }

  record Gold(long gold) {}

  record SmallGold(int gold) {}

  record RoughGold(float gold) {}

  record GoldAsTime(Instant gold) {}

  @Reinterpreted("gold")
  record GoldAsText(String gold) {}

  enum Spell {
    FIRE,
    ICE
  }

  record SpellSet(EnumSet<Spell> spells) {}

  record SpellList(List<Spell> spells) {}

  static final class ComputedGold {
    public String name;

    @JsonProperty
    public long getGold() {
      return 10;
    }
  }

  @Test
  void aNameKeepsItsKindUnlessTheChangeIsMeant() {
    assertClash(Gold.class, GoldAsTime.class, "$.gold");
    assertClash(Gold.class, RoughGold.class, "$.gold");
    assertClash(SpellSet.class, SpellList.class, "$.spells");
    assertClash(Gold.class, ComputedGold.class, "$.gold");
    assertClash(Gold.class, String.class, "Give the table a new name");
    openAll(Gold.class, SmallGold.class, GoldAsText.class, Gold.class);
    assertThat(entry.field("$.gold").kinds()).containsExactlyInAnyOrder("number", "text");
  }

  record SparseLives(long gold, @JsonInclude(JsonInclude.Include.NON_DEFAULT) long lives) {}

  record NoLives(long gold, long lives) {}

  static final class ThreeLives {
    public long gold;
    public long lives = 3;
  }

  @Test
  void aFieldThatAnyBuildLeavesOutHasOneDefault() {
    assertClash(SparseLives.class, ThreeLives.class, "$.lives");
    assertThatThrownBy(() -> openAll(NoLives.class, ThreeLives.class, SparseLives.class))
        .hasMessageContaining("$.lives");
    assertThatThrownBy(() -> openAll(NoLives.class, SparseLives.class, ThreeLives.class))
        .hasMessageContaining("$.lives");
  }

  record Coins(long coins) {}

  record AliasedGold(@JsonAlias("coins") long gold) {}

  record AliasedTime(@JsonAlias("coins") Instant gold) {}

  @Retired("coins")
  record OtherGold(long gold) {}

  @Test
  void aRenameMustBeDeclaredAndNoBuildStoresBothNames() {
    assertClash(Coins.class, Gold.class, "@JsonAlias");
    assertClash(Coins.class, AliasedTime.class, "Instant");
    openAll(Coins.class, AliasedGold.class);
    assertThat(rewritten(Coins.class, "{'coins':5}")).isEqualTo("{'coins':5}");
    assertThat(rewritten(Gold.class, "{'gold':5}")).isEqualTo("{'gold':5}");
    openAll(Coins.class, OtherGold.class);
    assertThat(rewritten(Gold.class, "{'gold':5,'coins':0}")).isEqualTo("{'gold':5}");
  }

  @Test
  void anOldBuildLeavesOutAnUnsetFieldWhoseDefaultMustThenStay() {
    openAll(Gold.class, ThreeLives.class);
    assertThat(rewritten(Gold.class, "{'gold':1,'lives':3}")).isEqualTo("{'gold':1}");
    assertThatThrownBy(() -> rewritten(Gold.class, "{'gold':1,'lives':0}"))
        .hasMessageContainingAll("lives", "does not know");
    assertThatThrownBy(() -> open(NoLives.class)).hasMessageContaining("$.lives");
    entry = entry.retiring("$.lives");
    assertThatThrownBy(() -> open(NoLives.class)).hasMessageContaining("$.lives");
    open(ThreeLives.class);
    assertThat(rewritten(Gold.class, "{'gold':1,'lives':3}")).isEqualTo("{'gold':1}");

    assertThatThrownBy(() -> openAll(ThreeLives.class, Gold.class, NoLives.class))
        .hasMessageContaining("$.lives");
    openAll(ThreeLives.class, NoLives.class);
    assertThatThrownBy(() -> rewritten(Gold.class, "{'gold':1,'lives':3}"))
        .hasMessageContaining("does not know");
  }

  @Retired("lives")
  record Deathless(long gold) {}

  record GoldAndCoins(long gold, long coins) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Stack(int id, int count) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Shifted(int id, int level, int count) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Longer(int id, @JsonAlias("count") int amount, int level) {}

  @Test
  void aNewFieldTakesNoNameOrPlaceThatAnotherBuildUses() {
    assertThatThrownBy(() -> openAll(Deathless.class, NoLives.class))
        .hasMessageContainingAll("$.lives", "@Retired");
    openAll(NoLives.class, Deathless.class, NoLives.class);
    assertClash(AliasedGold.class, GoldAndCoins.class, "$.coins");
    assertClash(Stack.class, Shifted.class, "$[1]");
    openAll(Stack.class, Longer.class, Stack.class);
  }

  record Purses(Gold hand, Gold bank) {}

  record SplitPurses(NoLives hand, Gold bank) {}

  record Chain(Chain next) {}

  record LongerChain(LongerChain next, long links) {}

  @Test
  void aClassMayBeSplitOrHoldItself() {
    openAll(Purses.class, SplitPurses.class);
    String split = "{'hand':{'gold':1,'lives':0},'bank':{'gold':2}}";
    assertThat(rewritten(SplitPurses.class, split)).isEqualTo(split);
    assertThat(entry.field("$.bank.lives")).isNull();

    openAll(Chain.class, LongerChain.class);
    SchemaEntry full = entry;
    String chain = "{'next':{'next':null,'links':0},'links':0}";
    assertThat(rewritten(Chain.class, chain)).isEqualTo("{'next':{'next':null}}");
    open(LongerChain.class);
    assertThat(entry).as("after both builds have come back").isEqualTo(full);
  }

  sealed interface Item {}

  record Sword(int edge) implements Item {}

  record Bag(List<Item> held) implements Item {}

  record Hero(Map<String, Item> slots, Map<String, Object> extras) {}

  @Test
  void fieldsThatNoBuildHasAreFoundAtAnyDepth() {
    open(Hero.class);
    byte[] hero =
        json(
            "{'note':1,'extras':{'a':{'b':1}},'slots':{'back':{'held':[{'edge':1,'@type':'Sword'},"
                + "{'@type':'Sword','rune':2}],'@type':'Bag'}}}");
    assertThat(new StoredFields(entry, hero).strangers())
        .containsExactly("$.note", "$.slots{}<Bag>.held[]<Sword>.rune");
  }

  @Test
  void aFieldThatWasRetiredIsNoStranger() {
    byte[] exported = json("{'gold':1,'lives':7}");
    openAll(Deathless.class);
    assertThat(new StoredFields(entry, exported).strangers()).isEmpty();
    openAll(NoLives.class, Deathless.class);
    assertThat(new StoredFields(entry, exported).strangers()).isEmpty();
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  @JsonSubTypes(@JsonSubTypes.Type(value = Cat.class, name = "Cat"))
  interface Pet {}

  record Cat(int lives) implements Pet {}

  @Test
  void aFieldIsFoundInAWrappedSubtypeOrSaidToBeHidden() {
    open(Pet.class);
    assertThat(text(new StoredFields(entry, json("{'Cat':{'lives':9}}")).without("$<Cat>.lives")))
        .isEqualTo("{'Cat':{}}");
    assertThat(new StoredFields(entry, json("['Cat',{'x':9}]")).strangers())
        .containsExactly("$<Cat>.x");
    assertThat(new StoredFields(entry, json("{'lives':9}")).hides("$<Cat>.lives")).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'gold':1.50,'lives':7}            | {'gold':1.50}
          { 'lives' : 7 , 'gold':'é' }       | { 'gold':'é' }
          {'lives':'é\\''}                   | {}
          {'a':null,'lives':[{}],'gold':1e3} | {'a':null,'gold':1e3}
          {'lives':1,'lives':2,'gold':1}     | {'gold':1}
          {'gold':{'lives':7},'lives':0}     | {'gold':{'lives':7},'lives':0}
          """)
  void cuttingOutAFieldThatIsSetChangesNoOtherByte(String before, String after) {
    openAll(Gold.class, NoLives.class);
    assertThat(text(new StoredFields(entry, json(before)).without("$.lives"))).isEqualTo(after);
  }

  @Test
  void formatOneOpensAndIsStillWritten() {
    String sample =
        "{'format':1,'places':[[{'step':'VALUE','name':'','holds':1,'kinds':['object']}],"
            + "[{'step':'FIELD','name':'gold','kinds':['number'],'aliases':['coins'],'unset':'0'},"
            + "{'step':'FIELD','name':'lives','kinds':['number'],'unset':'0',"
            + "'notes':['ADDED','LEFT_OUT']}]]}";
    entry = SchemaEntry.of(json(sample));
    assertThat(text(entry.toBytes())).isEqualTo(sample);
    open(SparseLives.class);
    assertEntryIs(
        """
        {'format':1,'places':[
        [{'step':'VALUE','name':'','holds':1,'kinds':['object']},
        {'step':'IGNORED','name':'TAKES:','kinds':['whole']},
        {'step':'IGNORED','name':'FORM:','kinds':[' is plain']}],
        [{'step':'FIELD','name':'gold','kinds':['number'],'aliases':['coins'],'unset':'0'},
        {'step':'IGNORED','name':'DEFAULT:gold','kinds':['constant'],'unset':'0'},
        {'step':'FIELD','name':'lives','kinds':['number'],'unset':'0','notes':['ADDED','LEFT_OUT']},
        {'step':'IGNORED','name':'DEFAULT:lives','kinds':['constant'],'unset':'0'},
        {'step':'IGNORED','name':'TAKES:gold','kinds':['Long']},
        {'step':'IGNORED','name':'TAKES:lives','kinds':['Long','null']},
        {'step':'IGNORED','name':'FORM:gold','kinds':[' is plain'],'aliases':['gold']},
        {'step':'IGNORED','name':'FORM:(details) gold','kinds':[' (packing) is plain']},
        {'step':'IGNORED','name':'FORM:lives','kinds':[' is plain'],'aliases':['lives']},
        {'step':'IGNORED','name':'FORM:(details) lives','kinds':[' (packing) is plain']}]]}
        """);
    openAll(AliasedGold.class, SparseLives.class);
    assertEntryIs(
        """
        {'format':1,'held':['$.lives'],'places':[
        [{'step':'VALUE','name':'','holds':1,'kinds':['object']},
        {'step':'IGNORED','name':'TAKES:','kinds':['whole']},
        {'step':'IGNORED','name':'FORM:','kinds':[' is plain']}],
        [{'step':'FIELD','name':'gold','kinds':['number'],'aliases':['coins'],'unset':'0'},
        {'step':'IGNORED','name':'DEFAULT:gold','kinds':['constant'],'unset':'0'},
        {'step':'IGNORED','name':'TAKES:gold','kinds':['Long']},
        {'step':'FIELD','name':'lives','kinds':['number'],'unset':'0','notes':['ADDED','LEFT_OUT']},
        {'step':'IGNORED','name':'DEFAULT:lives','kinds':['constant'],'unset':'0'},
        {'step':'IGNORED','name':'TAKES:lives','kinds':['Long','null']},
        {'step':'IGNORED','name':'FORM:gold','kinds':[' is plain'],'aliases':['gold']},
        {'step':'IGNORED','name':'FORM:(details) gold','kinds':[' (packing) is plain']},
        {'step':'IGNORED','name':'FORM:lives','kinds':[' is plain'],'aliases':['lives']},
        {'step':'IGNORED','name':'FORM:(details) lives','kinds':[' (packing) is plain']}]]}
        """);
    assertThat(text(entry.retiring("$.x").toBytes()))
        .contains("'retirements':1,'retired':['$.x'],'held'");
    assertThat(text(Rollout.allowing(entry.toBytes(), "$.lives")))
        .isEqualTo(text(entry.toBytes()).replace("'held':['$.lives'],", ""));
  }

  private void assertEntryIs(String lines) {
    String sample = lines.replace("\n", "");
    assertThat(SchemaEntry.of(json(sample))).isEqualTo(entry);
    assertThat(text(entry.toBytes())).isEqualTo(sample);
  }

  record Mage(Spell spell) {}

  record Wizard(@JsonAlias("spell") Spell charm) {}

  @Test
  void theLinesOfRelease09OpenAndAreStillWritten() {
    String remark = "'kinds':['constant'],'unset':'null'},";
    String sample =
        "{'format':1,'places':[[{'step':'VALUE','name':'','holds':1,'kinds':['object']},"
            + "{'step':'IGNORED','name':'FORM:','kinds':[' is plain']}],"
            + "[{'step':'FIELD','name':'spell','holds':2,'kinds':['text'],'unset':'null'},"
            + ("{'step':'IGNORED','name':'DEFAULT:spell'," + remark)
            + "{'step':'FIELD','name':'charm','holds':2,'kinds':['text'],'aliases':['spell'],'unset':'null'},"
            + ("{'step':'IGNORED','name':'DEFAULT:charm'," + remark)
            + "{'step':'IGNORED','name':'RENAMED:charm','kinds':['FIELD'],'aliases':['spell']},"
            + "{'step':'IGNORED','name':'FORM:spell','kinds':[' is plain'],'aliases':['spell']},"
            + "{'step':'IGNORED','name':'FORM:charm','kinds':[' is plain'],'aliases':['charm','spell']}]"
            + ",[{'step':'IGNORED','name':'CONSTANT:FIRE','kinds':['FIRE']},"
            + "{'step':'IGNORED','name':'CONSTANT:ICE','kinds':['ICE']}]"
            + "]}";
    openAll(Mage.class, Wizard.class);
    assertEntryIs(
        """
        {'format':1,'places':[
        [{'step':'VALUE','name':'','holds':1,'kinds':['object']},
        {'step':'IGNORED','name':'TAKES:','kinds':['whole']},
        {'step':'IGNORED','name':'FORM:','kinds':[' is plain']}],
        [{'step':'FIELD','name':'spell','holds':2,'kinds':['text'],'unset':'null'},
        {'step':'IGNORED','name':'DEFAULT:spell','kinds':['constant'],'unset':'null'},
        {'step':'IGNORED','name':'TAKES:spell','kinds':['all','null']},
        {'step':'FIELD','name':'charm','holds':2,'kinds':['text'],'aliases':['spell'],'unset':'null'},
        {'step':'IGNORED','name':'DEFAULT:charm','kinds':['constant'],'unset':'null'},
        {'step':'IGNORED','name':'RENAMED:charm','kinds':['FIELD'],'aliases':['spell']},
        {'step':'IGNORED','name':'TAKES:charm','kinds':['all','null']},
        {'step':'IGNORED','name':'FORM:spell','kinds':[' is plain'],'aliases':['spell']},
        {'step':'IGNORED','name':'FORM:(details) spell','kinds':[' (packing) is plain']},
        {'step':'IGNORED','name':'FORM:charm','kinds':[' is plain'],'aliases':['charm','spell']},
        {'step':'IGNORED','name':'FORM:(details) charm','kinds':[' (packing) is plain']}],
        [{'step':'IGNORED','name':'CONSTANT:FIRE','kinds':['FIRE']},
        {'step':'IGNORED','name':'CONSTANT:ICE','kinds':['ICE']}]]}
        """);
    assertThat(SchemaEntry.of(json(sample))).isEqualTo(withoutLinesOf010());
    assertThat(text(withoutLinesOf010().toBytes())).isEqualTo(sample);
  }

  private SchemaEntry withoutLinesOf010() {
    return without(withoutLinesOf011(), line -> line.step() == Line.Step.TAKES);
  }

  private SchemaEntry withoutLinesOf011() {
    return without(entry, line -> List.copyOf(line.kinds()).equals(List.of(" (packing) is plain")));
  }

  private static SchemaEntry without(SchemaEntry entry, Predicate<Line> isLater) {
    return new SchemaEntry(
        entry.places().stream()
            .map(lines -> lines.stream().filter(isLater.negate()).toList())
            .toList(),
        entry.rollout());
  }

  record Level(Integer level) {}

  @Test
  void theLinesOfRelease010OpenAndAreStillWritten() {
    String sample =
        "{'format':1,'places':[[{'step':'VALUE','name':'','holds':1,'kinds':['object']},"
            + "{'step':'IGNORED','name':'TAKES:','kinds':['whole']},"
            + "{'step':'IGNORED','name':'FORM:','kinds':[' is plain']}],"
            + "[{'step':'FIELD','name':'level','kinds':['number'],'unset':'null'},"
            + "{'step':'IGNORED','name':'DEFAULT:level','kinds':['constant'],'unset':'null'},"
            + "{'step':'IGNORED','name':'TAKES:level','kinds':['Integer','null']},"
            + "{'step':'IGNORED','name':'FORM:level','kinds':[' is plain'],'aliases':['level']}]]}";
    openAll(Level.class);
    assertThat(SchemaEntry.of(json(sample))).isEqualTo(withoutLinesOf011());
    assertThat(text(withoutLinesOf011().toBytes())).isEqualTo(sample);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{",
        "{'format':2,'places':[[]]}",
        "{'format':1,'places':[]}",
        "{'format':1,'places':[[{'step':'VALUE','name':'','holds':1}]]}"
      })
  void anyOtherEntryIsRefused(String stored) {
    assertThatThrownBy(() -> SchemaEntry.of(json(stored)))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining(SchemaEntry.TABLE);
  }
}
