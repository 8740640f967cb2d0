package dev.leasehold.internal.schema;

import static dev.leasehold.internal.schema.Builds.json;
import static dev.leasehold.internal.schema.Builds.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Reinterpreted;
import dev.leasehold.Retired;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.KeptResults;
import dev.leasehold.internal.value.Value;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One build writes an argument, a result or an event, and another reads it. */
class LegendTest {
  private final OpenSchemas schemas = new OpenSchemas();

  @SuppressWarnings("unchecked")
  private static Value written(Object payload) {
    Codec<Object> codec = Codecs.json((Class<Object>) payload.getClass());
    return PayloadType.withLegend(codec, Value.of(Value.encode(codec, payload).bytes()));
  }

  private <T> T read(Object payload, Class<T> reader) {
    return schemas.read(Codecs.json(reader), written(payload), Source.ONLY_COPY);
  }

  private void assertRefused(Object payload, Class<?> reader, String... words) {
    assertThatThrownBy(() -> read(payload, reader))
        .isInstanceOf(CodecException.class)
        .hasMessageContainingAll(words);
  }

  @JsonFormat(shape = Shape.NUMBER)
  enum Kind {
    SWORD,
    SHIELD
  }

  @JsonFormat(shape = Shape.NUMBER)
  enum Inserted {
    @JsonAlias("SWORD")
    BLADE,
    DAGGER,
    SHIELD
  }

  record Kinds(List<Kind> all) {}

  record InsertedKinds(List<Inserted> all) {}

  @Reinterpreted("all")
  record MeantKinds(List<Inserted> all) {}

  record Numbers(List<Integer> all) {}

  @Test
  void onlyAPayloadThatHoldsAMovedOrdinalIsRefused() {
    Kinds both = new Kinds(List.of(Kind.SWORD, Kind.SWORD, Kind.SHIELD));
    assertThat(read(new Kinds(List.of(Kind.SWORD)), InsertedKinds.class).all)
        .containsExactly(Inserted.BLADE);
    assertRefused(both, InsertedKinds.class, "$.all[]", "constant 1 is DAGGER");
    assertThat(read(both, MeantKinds.class).all).endsWith(Inserted.DAGGER);
    assertThat(read(both, Numbers.class).all).containsExactly(0, 0, 1);
  }

  @JsonInclude(Include.NON_DEFAULT)
  static class Parcel {
    public int count = 1;
  }

  static class RenamedParcel {
    @JsonAlias("count")
    public int amount = 10;
  }

  @Test
  void aDefaultCountsWhereItsFieldIsLeftOutUnderAnyName() {
    Parcel two = new Parcel();
    two.count = 2;
    assertThat(read(two, RenamedParcel.class).amount).isEqualTo(2);
    assertRefused(new Parcel[] {two, new Parcel()}, RenamedParcel[].class, "$[].amount");
  }

  record DayFirst(@JsonFormat(pattern = "dd/MM/yyyy") LocalDate day) {}

  record MonthFirst(@JsonFormat(pattern = "MM/dd/yyyy") LocalDate day) {}

  @Reinterpreted("day")
  record MeantMonthFirst(@JsonFormat(pattern = "MM/dd/yyyy") LocalDate day) {}

  record AnyText(String day) {}

  @Test
  void anotherFormIsRefusedUnlessATableHasAdmittedBoth() {
    DayFirst second = new DayFirst(LocalDate.of(2027, 1, 2));
    assertRefused(second, MonthFirst.class, "$.day", "form");
    assertThat(read(second, AnyText.class).day).isEqualTo("02/01/2027");

    TableSchema table = new TableSchema("t", (JsonCodec<?>) Codecs.json(MonthFirst.class));
    table.learn(Builds.of(DayFirst.class, MeantMonthFirst.class).entry);
    schemas.add(table);
    assertThat(read(second, MonthFirst.class).day).isEqualTo("2027-02-01");
  }

  @JsonFormat(shape = Shape.ARRAY)
  record Price(int gold, int gems) {}

  @JsonFormat(shape = Shape.ARRAY)
  record SwappedPrice(int gems, int gold) {}

  @Test
  void swappedPlacesOfAnArrayAreRefused() {
    assertRefused(new Price(1, 2), SwappedPrice.class, "$[0]", "gems");
  }

  @JsonFormat(shape = Shape.ARRAY)
  record LongerPrice(int gold, int gems, int tax) {}

  @Test
  void anAddedPlaceIsPassedOverOnlyWhileItIsUnset() {
    assertThat(read(new LongerPrice(1, 2, 0), Price.class)).isEqualTo(new Price(1, 2));
    assertRefused(new LongerPrice(1, 2, 3), Price.class, "[2]");
  }

  record Brief(@JsonProperty("a") int gold, @JsonProperty("b") int gems) {}

  record Crossed(@JsonProperty("b") int gold, @JsonProperty("a") int gems) {}

  record Letters(int a, int b) {}

  sealed interface Coin {
    @JsonTypeName("1")
    record Gold(int count) implements Coin {}

    @JsonTypeName("2")
    record Gems(int count) implements Coin {}
  }

  sealed interface CrossedCoin {
    @JsonTypeName("2")
    record Gold(int count) implements CrossedCoin {}

    @JsonTypeName("1")
    record Gems(int count) implements CrossedCoin {}
  }

  @Test
  void aStoredNameThatHasGoneToAnotherFieldOrSubtypeIsRefused() {
    assertRefused(new Brief(1, 2), Crossed.class, "$.a", "gems");
    assertThat(read(new Brief(1, 2), Letters.class)).isEqualTo(new Letters(1, 2));
    assertRefused(new Coin[] {new Coin.Gold(1)}, CrossedCoin[].class, "$[]<1>", "gems");
  }

  record Order(String item) {}

  static class GrownOrder {
    public String item = "sword";
    public int count = 1;
    public int discount;
  }

  @Test
  void aFieldOfNoTablesClassIsPassedOverOnlyWhileItIsUnset() {
    GrownOrder none = new GrownOrder();
    none.count = 0;
    GrownOrder cheap = new GrownOrder();
    cheap.discount = 1;
    assertThat(read(new GrownOrder(), Order.class)).isEqualTo(new Order("sword"));
    assertRefused(none, Order.class, "[count]");
    assertRefused(new GrownOrder[] {new GrownOrder(), cheap}, Order[].class, "[discount]");
  }

  record Zero(int number) {}

  @Test
  void aRenamedFieldIsNotTakenForAnUnsetOne() {
    assertRefused(new Zero(0), Parcel.class, "number", "count");
  }

  @JsonInclude(Include.NON_NULL)
  record Sample(
      Kind kind, Parcel parcel, DayFirst date, Price price, String note, GrownOrder order) {}

  @Test
  void theStoredFormatIsUnchanged() {
    String json =
        "{'kind':1,'parcel':{},'date':{'day':'02/01/2027'},'price':[1,2],"
            + "'order':{'item':'sword','count':1,'discount':0}}";
    String legend =
        """
        0110101111011100100101010100010000111101011110111001001010101000111001111001011110111101
        0010011101100110100011010110101111001001100111010001000001101101000110011010001101011010
        1111010001111011110101100010110011000001001010100101110100000001110010001100011101011011
        1101110011100000100111001011111001101111100110111100100011111101001111010000011100100101
        000000101010000011100001011001110101100011010111110000111110100000000100101100101101
        """;
    String stored = json + legend.replace("\n", "").replace('0', ' ').replace('1', '\t');
    DayFirst date = new DayFirst(LocalDate.of(2027, 1, 2));
    Value sample =
        written(
            new Sample(Kind.SHIELD, new Parcel(), date, new Price(1, 2), null, new GrownOrder()));

    // Release 0.10.0 wrote that. The one fact that has been added is read first.
    int mark = stored.length() - 40;
    String added = "1100010001011000101101101".replace('0', ' ').replace('1', '\t');
    assertThat(text(sample.bytes()))
        .isEqualTo(stored.substring(0, mark) + added + stored.substring(mark));
    assertThat(
            schemas.read(Codecs.json(Sample.class), Value.of(json(stored)), Source.ONLY_COPY).date)
        .isEqualTo(date);
    assertThat(text(Legend.strip(sample).bytes())).isEqualTo(json);
    assertThat(KeptResults.keeperOf(sample)).isNegative();
  }

  @Test
  void aTextThatOnlyEndsLikeOneKeepsItsEnd() {
    String text = text(written(new Zero(0)).bytes()).replace("{'number':0}", "5 swords");
    assertThat(text(Legend.strip(Value.of(json(text))).bytes())).isEqualTo(text);
  }

  record Wand(String item, Integer uses, Boolean bound) {}

  static class Staff {
    public String item;
    public Integer uses = 0;
  }

  @Test
  void aZeroOrANullIsSetUnlessItIsTheDefault() {
    assertThat(read(new Wand("a", null, null), Order.class)).isEqualTo(new Order("a"));
    assertRefused(new Wand("a", 0, null), Order.class, "[uses]");
    assertRefused(new Wand("a", null, false), Order.class, "[bound]");
    Staff staff = new Staff();
    assertThat(read(staff, Order.class)).isEqualTo(new Order(null));
    staff.uses = null;
    assertRefused(staff, Order.class, "[uses]");
  }

  private <T> T readForProcedure(Object payload, Class<T> reader) {
    return schemas.readForProcedure(Codecs.json(reader), written(payload), Source.ONLY_COPY);
  }

  private void assertProcedureRefuses(Object payload, Class<?> reader) {
    assertThatThrownBy(() -> readForProcedure(payload, reader))
        .hasMessageContaining("another sense");
  }

  record PlainDay(LocalDate day) {}

  @Test
  void aProceduresClassKeepsItsFormsUnderAnyName() {
    LocalDate day = LocalDate.of(2027, 1, 2);
    assertProcedureRefuses(new DayFirst(day), AnyText.class);
    assertProcedureRefuses(new PlainDay(day), DayFirst.class);
    assertThat(readForProcedure(new GrownOrder(), Order.class)).isEqualTo(new Order("sword"));
  }

  sealed interface OnlyGems {
    @JsonTypeName("1")
    record Gems(int count) implements OnlyGems {}
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(
      @JsonSubTypes.Type(
          value = Ducats.class,
          names = {"1", "Gold"}))
  interface Money {}

  record Ducats(int count) implements Money {}

  enum Arm {
    SWORD
  }

  enum SplitArm {
    @JsonProperty("LONG")
    SWORD,
    @JsonProperty("SWORD")
    DAGGER
  }

  enum RenamedArm {
    @JsonProperty("SWORD")
    BLADE
  }

  record Moved(@JsonProperty("a") int gems) {}

  @Test
  void soIsAStoredNameThatHasPassedOn() {
    Coin[] gold = {new Coin.Gold(1)};
    assertProcedureRefuses(gold, OnlyGems[].class);
    assertThat(readForProcedure(gold, Money[].class)).containsExactly(new Ducats(1));
    assertProcedureRefuses(Arm.values(), SplitArm[].class);
    assertThat(readForProcedure(Arm.values(), RenamedArm[].class))
        .containsExactly(RenamedArm.BLADE);
    assertThat(readForProcedure(SplitArm.values(), SplitArm[].class)).isEqualTo(SplitArm.values());
    assertProcedureRefuses(new Brief(100, 0), Moved.class);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(value = Gold.class, name = "1"))
  interface FormerMoney {}

  record Gold(int count) implements FormerMoney {}

  @JsonFormat(shape = Shape.ARRAY)
  record RenamedPrice(@JsonAlias("gold") int ducats, int gems) {}

  @JsonFormat(shape = Shape.NUMBER)
  enum Merged {
    @JsonAlias("SWORD")
    SHIELD
  }

  @Test
  void theBuildBeforeADeclaredRenameReadsWhatTheNextWrote() {
    assertThat(readForProcedure(new Money[] {new Ducats(1)}, FormerMoney[].class))
        .containsExactly(new Gold(1));
    assertThat(readForProcedure(new Inserted[] {Inserted.BLADE}, Kind[].class))
        .containsExactly(Kind.SWORD);
    assertThat(readForProcedure(new RenamedPrice(1, 2), Price.class)).isEqualTo(new Price(1, 2));
    assertProcedureRefuses(Merged.values(), Kind[].class);
  }

  record Sale(String id, String seller) {}

  @Retired("id")
  record Payee(@JsonProperty("seller") String id) {}

  @Test
  void aConsumerMayCallAFieldAsTheWriterCallsAnother() {
    assertThat(read(new Sale("1", "ada"), Payee.class)).isEqualTo(new Payee("ada"));
  }

  @Test
  void aShortenedLegendHasNoFactForEachZeroAndStillKeepsIt() {
    Wand[] wands = new Wand[1000];
    Arrays.fill(wands, new Wand("a", 0, null));
    Value lean = Legend.shorten(written(wands));
    assertThat(lean.size() - Legend.strip(lean).size()).isLessThan(100);
    assertThatThrownBy(() -> schemas.read(Codecs.json(Order[].class), lean, Source.ONLY_COPY))
        .hasMessageContaining("uses");
  }

  record Note(String text) {}

  record Blob(byte[] text) {}

  record Queued(List<List<Integer>> all) {}

  record Hashed(List<HashSet<Integer>> all) {}

  @Reinterpreted("all")
  record MeantHashed(List<HashSet<Integer>> all) {}

  @Test
  void aKindThatReadsTheSameJsonOtherwiseIsRefused() {
    assertProcedureRefuses(new Note("gold"), Blob.class);
    assertProcedureRefuses(new Blob(new byte[] {1}), Note.class);
    Queued queued = new Queued(List.of(List.of(), List.of(9, 3)));
    assertProcedureRefuses(queued, Hashed.class);

    Hashed hashed = new Hashed(List.of(new HashSet<>(), new HashSet<>(List.of(9, 3))));
    assertThat(readForProcedure(hashed, Hashed.class)).isEqualTo(hashed);
    assertThat(readForProcedure(hashed, Queued.class).all.get(1)).containsOnly(9, 3);
    assertThat(readForProcedure(queued, MeantHashed.class).all).isEqualTo(hashed.all);
    assertThat(readForProcedure(new Queued(List.of(List.of(9))), Hashed.class).all).hasSize(1);
    assertThat(read(queued, Hashed.class)).as("a consumer's own class").isEqualTo(hashed);
  }

  record Stock(Map<String, Integer> counts, Set<String> tags) {}

  record CopiedStock(Map<String, Integer> counts, Set<String> tags) {
    CopiedStock {
      counts = Map.copyOf(counts);
      tags = Set.copyOf(tags);
    }
  }

  record HashedStock(HashMap<String, Integer> counts, HashSet<String> tags) {}

  @Test
  void aMapOrASetMayBecomeAnyOther() {
    Stock stock = new Stock(Map.of("a", 1, "b", 2), Set.of("x", "y"));
    assertThat(readForProcedure(stock, CopiedStock.class).counts).isEqualTo(stock.counts);
    assertThat(readForProcedure(stock, HashedStock.class).tags).isEqualTo(stock.tags);
  }

  @JsonFormat(shape = Shape.NUMBER)
  enum Other {
    BLADE
  }

  record Armed(Kind kind, Other other) {}

  record RenamedArmed(Inserted kind, Other other) {}

  @Test
  void aNamesakeInAnotherEnumIsNoMerge() {
    assertThat(readForProcedure(new RenamedArmed(Inserted.BLADE, Other.BLADE), Armed.class).kind)
        .isEqualTo(Kind.SWORD);
  }

  @Test
  void aLegendOfRelease010NamesNoKinds() {
    Value stored = Value.of(json("{'text':'AQ=='}")).followedBy(new Legend(0, List.of()).toBytes());
    assertThat(schemas.readForProcedure(Codecs.json(Blob.class), stored, Source.ONLY_COPY).text)
        .containsExactly(1);
  }

  @JsonFormat(shape = Shape.ARRAY)
  @Retired("tax")
  record UntaxedPrice(int gold, int gems) {}

  @Test
  void aRetiredPlaceIsDropped() {
    LongerPrice[] prices = {
      new LongerPrice(1, 2, 3), new LongerPrice(1, 2, 0), new LongerPrice(1, 2, 4)
    };
    assertThat(read(prices, UntaxedPrice[].class)).hasSize(3).containsOnly(new UntaxedPrice(1, 2));
  }

  @Test
  void aLongArrayIsNotHeldWholeAndEachOfItsCodesStillCounts() {
    List<Kind> all = new ArrayList<>(Collections.nCopies(100_000, Kind.SWORD));
    all.add(Kind.SHIELD);
    assertRefused(new Kinds(all), InsertedKinds.class, "constant 1 is DAGGER");
    Codec<Kinds> codec = Codecs.json(Kinds.class);
    Meanings found =
        new Meanings(PayloadType.of((JsonCodec<?>) codec), codec.encode(new Kinds(all)));
    assertThat(found.stored.collections.get(0).parts()).hasSize(4);
  }
}
