package dev.leasehold.internal.value;

import static dev.leasehold.internal.value.Writes.assertRefused;
import static dev.leasehold.internal.value.Writes.json;
import static dev.leasehold.internal.value.Writes.stored;
import static dev.leasehold.internal.value.Writes.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.RefusedException;
import dev.leasehold.Reinterpreted;
import dev.leasehold.Retired;
import dev.leasehold.Stored;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A build uses a stored value only if it can give every stored field back. */
class ReproductionTest {
  enum Rarity {
    @JsonAlias("PLAIN")
    COMMON,
    RARE
  }

  enum Lenient {
    UNKNOWN;

    @JsonCreator
    static Lenient of(String unused) {
      return UNKNOWN;
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, defaultImpl = Junk.class)
  @JsonSubTypes(
      @JsonSubTypes.Type(
          value = Junk.class,
          names = {"junk", "rubbish"}))
  interface Thing {}

  record Junk() implements Thing {}

  record Tags(Set<String> v) {}

  record Count(long v) {}

  record Ratio(double v) {}

  record Score(float v) {}

  record Ban(Instant v) {}

  record Slots(Map<Integer, String> v) {}

  record Sword(Lenient v) {}

  record Gem(Rarity v) {}

  record Hand(Thing v) {}

  record Level(int v) {
    Level {
      v = Math.min(v, 50);
    }
  }

  record Levels(List<Level> v) {}

  record Entity(int id, int level) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Entity entity && entity.id == id;
    }

    @Override
    public int hashCode() {
      return id;
    }

    Entity capped() {
      return new Entity(id, Math.min(level, 50));
    }
  }

  record Slot(Entity v) {
    Slot {
      v = v.capped();
    }
  }

  record Entities(List<Entity> v) {
    Entities {
      v = v.stream().map(Entity::capped).toList();
    }
  }

  record Sorted(List<String> v) {
    Sorted {
      v = v == null ? List.of() : v.stream().sorted().toList();
    }
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Motto(String v) {
    Motto {
      v = v.length() > 3 ? "" : v;
    }
  }

  static final class Scattered {
    public HashSet<String> v = new HashSet<>();
  }

  static final class Roster {
    private final Set<String> names = new HashSet<>();

    public List<String> getV() {
      return new ArrayList<>(names);
    }

    public void setV(List<String> all) {
      names.addAll(all);
    }
  }

  static final class Ladder {
    public Set<String> tags;
    private List<String> v;

    public List<String> getV() {
      return v;
    }

    public void setV(List<String> all) {
      v = all.stream().sorted().toList();
    }
  }

  record Starter(List<String> v) {
    Starter {
      v = v.contains("sword") ? v : Stream.concat(v.stream(), Stream.of("sword")).toList();
    }
  }

  static final class Merged {
    private final Map<String, Integer> v = new HashMap<>(Map.of("sword", 1));

    public Map<String, Integer> getV() {
      return v;
    }

    public void setV(Map<String, Integer> more) {
      v.putAll(more);
    }
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @JsonPropertyOrder({"x", "y"})
  static final class Point {
    public int x;
    public int y;
  }

  record Padded(List<Integer> v) {
    Padded {
      v = v.size() > 1 ? v : List.of(v.get(0), 0);
    }
  }

  record Spot(Point v) {}

  record Wallet(Map<String, Long> v) {
    Wallet {
      v = new TreeMap<>(v);
      v.putIfAbsent("gold", 0L);
    }
  }

  static Stream<Arguments> changed() {
    return Stream.of(
        Arguments.of(Tags.class, "['sword','sword']"),
        Arguments.of(Count.class, "null"),
        Arguments.of(Count.class, "'007'"),
        Arguments.of(Ratio.class, "9007199254740993"),
        Arguments.of(Ratio.class, "0.1234567890123456789"),
        Arguments.of(Ratio.class, "1e-400"),
        Arguments.of(Score.class, "1.23456789E8"),
        Arguments.of(Score.class, "1.6777217E7"),
        Arguments.of(Ban.class, "1801440000000"),
        Arguments.of(Slots.class, "{'1':'a','01':'b'}"),
        Arguments.of(Sword.class, "'MYTHIC'"),
        Arguments.of(Hand.class, "{'@type':'bow','range':30}"),
        Arguments.of(Level.class, "60"),
        Arguments.of(Levels.class, "[{'v':1},{'v':60}]"),
        Arguments.of(Slot.class, "{'id':1,'level':60}"),
        Arguments.of(Entities.class, "[{'id':1,'level':60}]"),
        Arguments.of(Motto.class, "'onward'"),
        Arguments.of(Scattered.class, "['a','b','a']"));
  }

  static Stream<Arguments> givenBack() {
    return Stream.of(
        Arguments.of(Spot.class, "[1]", "[1,0]"),
        Arguments.of(Count.class, "'5'", "5"),
        Arguments.of(Ratio.class, "5", "5.0"),
        Arguments.of(Ban.class, "'2027-01-05T12:00:10.000Z'", "'2027-01-05T12:00:10Z'"),
        Arguments.of(Gem.class, "'PLAIN'", "'COMMON'"),
        Arguments.of(Hand.class, "{'@type':'rubbish'}", "{'@type':'junk'}"),
        Arguments.of(Entities.class, "[{'id':1,'level':9}]", "[{'id':1,'level':9}]"),
        Arguments.of(Sorted.class, "null", "[]"),
        Arguments.of(Scattered.class, "['b','a']", "['a','b']"),
        Arguments.of(Roster.class, "['b','a']", "['a','b']"),
        // What JDK 17 prints for a float, and what later ones print.
        Arguments.of(Score.class, "1.23456792E8", Float.toString(123456792f)),
        Arguments.of(Score.class, "1.2345679E8", Float.toString(123456792f)));
  }

  private static <V> String rewritten(Codec<V> codec, String stored) {
    return stored(Writes.update(codec, json(stored), value -> value)).get(0);
  }

  @ParameterizedTest
  @MethodSource("changed")
  void whatDecodingWouldChangeIsNeitherReadNorOverwritten(Class<?> type, String field) {
    String stored = "{'v':" + field + "}";
    assertThatThrownBy(() -> json(stored).decode(Codecs.json(type)))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("would change what is stored in");
    assertThat(Writes.put(Codecs.json(type), json(stored), json("{}")).cause())
        .isInstanceOf(CodecException.class);
    ObjectMapper mapper = new ObjectMapper().registerModule(new JavaTimeModule());
    assertThatThrownBy(() -> json(stored).decode(Codecs.json(mapper, type)))
        .isInstanceOf(CodecException.class);
  }

  record FreshKey(Map<String, String> v) {
    FreshKey {
      v = new HashMap<>(v);
      if (!v.containsValue("sword")) {
        v.put(UUID.randomUUID().toString(), "sword");
      }
    }
  }

  record FreshRune(Set<String> runes) {
    FreshRune {
      runes = runes == null || runes.isEmpty() ? Set.of(UUID.randomUUID().toString()) : runes;
    }
  }

  record FreshInSet(Set<FreshRune> v) {}

  record FreshInField(FreshRune v) {}

  record FirstId(Set<Integer> v) {
    FirstId {
      v = new HashSet<>(v);
      v.add(0);
    }
  }

  record Held(long v) {}

  record InFront(List<Held> v) {
    InFront {
      v = new ArrayList<>(v);
      if (!v.contains(new Held(7))) {
        v.add(0, new Held(7));
      }
    }
  }

  static final class Ids {
    private long[] v;

    public long[] getV() {
      return v;
    }

    public void setV(long[] ids) {
      v = Arrays.copyOf(ids, 2);
      v[1] = 7;
    }
  }

  record Tree(ObjectNode v) {
    Tree {
      v.put("sword", 1);
    }
  }

  record Branch(ArrayNode v) {
    Branch {
      if (v.size() < 2) {
        v.add("sword");
      }
    }
  }

  static final class Loose {
    public int level = 1;
    private final Map<String, Object> further = new TreeMap<>(Map.of("sword", 1));

    @JsonAnyGetter
    Map<String, Object> further() {
      return further;
    }

    @JsonAnySetter
    void add(String name, Object value) {
      further.put(name, value);
    }
  }

  @Test
  void aNewFieldsDefaultIsNoAddedElement() {
    assertThat(rewritten(Codecs.json(Loose.class), "{'sword':2}"))
        .isEqualTo("{'level':1,'sword':2}");
    assertThat(rewritten(Codecs.json(Vault.class), "{'v':[{'mail':'0:ada'}]}")).contains("'new'");
  }

  static final class Tagged {
    public Secret mail;
    public List<String> tags = List.of("new");
  }

  record Vault(Set<Tagged> v) {}

  static Stream<Arguments> grown() {
    return Stream.of(
        Arguments.of(FreshKey.class, "{'1':'potion'}"),
        Arguments.of(FreshInSet.class, "[{'runes':['fire']},{'runes':[]}]"),
        Arguments.of(FreshInField.class, "{'runes':null}"),
        Arguments.of(FirstId.class, "[5]"),
        Arguments.of(InFront.class, "[{'v':1},{'v':2}]"),
        Arguments.of(Ids.class, "[5]"),
        Arguments.of(Padded.class, "[5]"),
        Arguments.of(Wallet.class, "{'gems':5}"),
        Arguments.of(Hotbar.class, "['axe']"),
        Arguments.of(Stash.class, "{'GEAR':['axe']}"),
        Arguments.of(Tree.class, "{'potion':1}"),
        Arguments.of(Branch.class, "['potion']"),
        Arguments.of(Loose.class, "'potion'"),
        Arguments.of(Starter.class, "['potion']"),
        Arguments.of(Starter.class, "[]"),
        Arguments.of(Merged.class, "{'potion':1}"));
  }

  record Unrelated(List<String> names, Map<String, Integer> counts) {}

  @ParameterizedTest
  @MethodSource("grown")
  void whatDecodingOnlyAddsToIsReadButNotOverwritten(Class<?> type, String field) {
    readButDoNotWrite(Codecs.json(type), "{'v':" + field + "}");
    assertThat(Codecs.json(Unrelated.class).encode(new Unrelated(List.of(), Map.of())))
        .isNotEmpty();
  }

  private static <T> void readButDoNotWrite(Codec<T> codec, String stored) {
    assertThat(Writes.put(codec, json(stored), json("{}")).cause())
        .isInstanceOf(CodecException.class);
    T read = json(stored).decode(codec);
    assertThatThrownBy(() -> codec.encode(read))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("without the elements that decoding adds");
  }

  @ParameterizedTest
  @MethodSource("givenBack")
  void anotherSpellingIsTheSameValue(Class<?> type, String field, String written) {
    assertThat(rewritten(Codecs.json(type), "{'v':" + field + "}"))
        .isEqualTo("{'v':" + written + "}");
  }

  @Test
  void aFloatIsAnotherKindThanADoubleSinceJdksPrintItDifferently() {
    assertThat(kindOfField(Score.class)).isNotEqualTo(kindOfField(Ratio.class));
  }

  private static String kindOfField(Class<?> type) {
    return ((JsonCodec<?>) Codecs.json(type)).outline().members().get(0).value().kind();
  }

  @Test
  void aClassGetsItsStoredOrderBackAndARecordThatReordersIsNotOverwritten() {
    String stored = "{'v':['b','a']}";
    assertThat(rewritten(Codecs.json(Ladder.class), stored)).contains("['b','a']");

    assertThatThrownBy(() -> rewritten(Codecs.json(Sorted.class), stored))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("in another order");
  }

  @Test
  void anInstantWithAnOffsetReadsButDoesNotLoseThatOffset() {
    String stored = "{'v':'2027-01-05T12:00:00+01:00'}";
    assertThat(json(stored).decode(Codecs.json(Ban.class)).v).isEqualTo("2027-01-05T11:00:00Z");
    assertThatThrownBy(() -> rewritten(Codecs.json(Ban.class), stored))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("offset");
  }

  @Reinterpreted("v")
  record Capped(int v) {
    Capped {
      v = Math.min(v, 50);
    }
  }

  @Test
  void aClassCanSayThatAChangeIsMeant() {
    assertThat(rewritten(Codecs.json(Capped.class), "{'v':60}")).isEqualTo("{'v':50}");
  }

  sealed interface Ware {}

  record Blade(int edge) implements Ware {}

  record Potion(int sips) implements Ware {}

  @Reinterpreted({"bag", "worn"})
  record Tidy(int level, List<Ware> bag, Map<String, Blade> worn) {
    Tidy {
      bag = bag.stream().filter(Blade.class::isInstance).toList();
      worn = new TreeMap<>(worn);
      worn.putIfAbsent("belt", new Blade(1));
    }
  }

  @Test
  void thatDoesNotRetireTheUnknownFieldsOfItsElements() {
    Codec<Tidy> codec = Codecs.json(Tidy.class);
    BinaryOperator<String> stored =
        (carried, worn) ->
            "{'level':1,'bag':[{'@type':'Potion','sips':2},{'@type':'Blade','edge':3%s}],'worn':{'hand':{'edge':4%s}}}"
                .formatted(carried, worn);
    assertThat(rewritten(codec, stored.apply("", ""))).contains("belt").doesNotContain("Potion");
    assertRefused(Writes.update(codec, json(stored.apply(",'level':9", "")), tidy -> tidy));
    assertRefused(Writes.update(codec, json(stored.apply("", ",'level':9")), tidy -> tidy));
  }

  sealed interface Mail {}

  record Sharp(Blade reward) implements Mail {}

  record Coins(long amount) {}

  record Paid(Coins reward) implements Mail {}

  @Reinterpreted("v")
  record Newest(List<Mail> v) {
    Newest {
      v = List.of(v.get(v.size() - 1));
    }
  }

  @Test
  void aDroppedElementIsNotJudgedByTheClassOfOneThatStays() {
    Codec<Newest> codec = Codecs.json(Newest.class);
    String dropped = "{'v':[{'@type':'Sharp','reward':{'edge':3}},";
    String kept = "{'@type':'Paid','reward':{'amount':5}}]}";
    assertThat(rewritten(codec, dropped + kept)).isEqualTo("{'v':[" + kept);
    assertRefused(Writes.update(codec, json(dropped + kept.replace("5", "5,'tax':1")), v -> v));
  }

  enum Tab {
    GEAR,
    PETS
  }

  record Stash(Map<Tab, List<String>> v) {
    Stash {
      v = new TreeMap<>(v);
      v.putIfAbsent(Tab.PETS, List.of());
    }
  }

  record Hotbar(List<String> v) {
    Hotbar {
      v = v.size() < 2 ? List.of(v.get(0), "") : v;
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind", defaultImpl = Extensible.class)
  static final class Extensible {
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public int schema = 2;

    private final Map<String, Object> further = new TreeMap<>();

    @JsonAnyGetter
    Map<String, Object> further() {
      return further;
    }

    @JsonAnySetter
    void add(String name, Object value) {
      further.put(name, value);
    }
  }

  @Test
  void aNewReadOnlyFieldOrTypeIdIsNoAddedElement() {
    assertThat(rewritten(Codecs.json(Extensible.class), "{'sword':1}"))
        .contains("'kind':", "'schema':2", "'sword':1");
  }

  record Secret(String plain) {
    private static final AtomicInteger NONCE = new AtomicInteger();

    @JsonValue
    String sealed() {
      return NONCE.incrementAndGet() + ":" + plain;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Secret open(String sealed) {
      return new Secret(sealed.substring(sealed.indexOf(':') + 1));
    }
  }

  record Account(Secret mail, float score) {}

  @Test
  void aFieldWhoseFormDiffersEachTimeExcusesOnlyItself() {
    Codec<Account> codec = Codecs.json(Account.class);
    assertThat(rewritten(codec, "{'mail':'0:ada','score':1.0}")).contains(":ada'");
    assertThatThrownBy(() -> rewritten(codec, "{'mail':'0:ada','score':1.6777217E7}"))
        .hasMessageContaining("Account.score");
  }

  static final class Seal extends JsonSerializer<Long> {
    @Override
    public void serialize(Long number, JsonGenerator out, SerializerProvider unused)
        throws IOException {
      out.writeString(new Secret(number.toString()).sealed());
    }
  }

  static final class Open extends JsonDeserializer<Long> {
    @Override
    public Long deserialize(JsonParser in, DeserializationContext unused) throws IOException {
      return Long.valueOf(Secret.open(in.getText()).plain);
    }
  }

  record Safe(@JsonSerialize(using = Seal.class) @JsonDeserialize(using = Open.class) Long gold) {
    Safe {
      gold = Math.min(gold, 50);
    }
  }

  static final class Strongbox {
    @JsonSerialize(using = Seal.class)
    @JsonDeserialize(using = Open.class)
    private long gold;

    public long getGold() {
      return gold;
    }

    public void setGold(long gold) {
      this.gold = Math.min(gold, 50);
    }
  }

  /** Its accessors do the sealing, so its deserializer sees only sealed texts. */
  static final class Diary {
    @Stored(Stored.As.GETTER)
    private String text;

    public String getText() {
      return new Secret(text).sealed();
    }

    public void setText(String sealed) {
      text = Secret.open(sealed).plain;
    }
  }

  @Test
  void norDoesItExcuseChangingWhatIsSealedInIt() {
    for (Class<?> type : List.of(Safe.class, Strongbox.class)) {
      assertThat(rewritten(Codecs.json(type), "{'gold':'0:40'}")).contains(":40'");
    }
    assertThatThrownBy(() -> rewritten(Codecs.json(Safe.class), "{'gold':'0:60'}"))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining(".gold");
    assertThat(rewritten(Codecs.json(Strongbox.class), "{'gold':'0:60'}")).contains(":60'");
    assertThat(rewritten(Codecs.json(Diary.class), "{'text':'0:dear'}")).contains(":dear'");
  }

  record Contacts(Set<Account> all) {}

  @Test
  void norDoesItExcuseLosingTheUnknownFieldsBesideIt() {
    Codec<Contacts> codec = Codecs.json(Contacts.class);
    assertThat(rewritten(codec, "{'all':[{'mail':'0:ada','score':1.0}]}")).contains(":ada'");
    assertThatThrownBy(() -> rewritten(codec, "{'all':[{'mail':'0:ada','score':1.0,'x':1}]}"))
        .hasMessageContaining("Account with the fields [x]");
  }

  record Tool(int wear) {
    public boolean isBroken() {
      return wear > 99;
    }

    @JsonProperty
    public int getLife() {
      return 100 - wear;
    }
  }

  @Test
  void aComputedGetterIsStoredOnlyIfItAsksToBe() {
    for (Codec<Tool> codec :
        List.of(Codecs.json(Tool.class), Codecs.json(new ObjectMapper() {}, Tool.class))) {
      assertThat(text(Value.encode(codec, new Tool(1)))).isEqualTo("{'wear':1,'life':99}");
    }
  }

  @Test
  void theResultOfOneThatAsksIsReplacedByEachWrite() {
    assertThat(rewritten(Codecs.json(Tool.class), "{'wear':1,'life':7}"))
        .isEqualTo("{'wear':1,'life':99}");
  }

  record Hero(long xp, Set<String> tags) {
    public long getLevel() {
      return xp / 100;
    }
  }

  record Party(List<Hero> heroes) {}

  @Test
  void aGetterThatANewerBuildMayHaveMadeAFieldIsNeverDropped() {
    Codec<Hero> codec = Codecs.json(Hero.class);
    Value before = Value.encode(codec, new Hero(700, null));
    assertThat(text(before)).isEqualTo("{'xp':700,'tags':null}");
    assertThat(stored(Writes.put(codec, json("{'xp':500,'tags':null,'level':5}"), before)))
        .containsExactly("{'xp':700,'tags':null,'level':7}");
    assertThat(
            stored(
                Writes.update(
                    Codecs.json(Party.class),
                    json("{'heroes':[{'xp':500,'level':5}]}"),
                    party -> new Party(List.of(new Hero(600, null))))))
        .containsExactly("{'heroes':[{'xp':600,'tags':null,'level':6}]}");
    assertRefused(Writes.update(codec, json("{'xp':500,'tags':null,'level':9}"), hero -> hero));
    assertThat(Value.encode(codec, new Hero(700, null)).canonical(codec).bytes())
        .as("a retry is the same request")
        .isEqualTo(before.canonical(codec).bytes());
  }

  @Retired("rich")
  record Banker(long gold) {
    public boolean isRich() {
      return gold > 100;
    }
  }

  @Test
  void aRetiredGettersResultIsDropped() {
    assertThat(rewritten(Codecs.json(Banker.class), "{'gold':500,'rich':true}"))
        .isEqualTo("{'gold':500}");
  }

  static final class Computes {
    public long xp;

    public long getLevel() {
      return xp / 100;
    }
  }

  static final class Holds {
    public long xp;
    public long level;
  }

  @Test
  void aBuildThatComputesAFieldDoesNotRunThePutsOfOneThatHoldsIt() {
    assertThat(Value.model(Codecs.json(Computes.class)))
        .isNotEqualTo(Value.model(Codecs.json(Holds.class)));
  }

  static final class HoldsMore {
    public long xp;
    public long level;
    @JsonAnySetter @JsonAnyGetter public Map<String, Integer> more = new HashMap<>();
  }

  static final class Lists {
    public Iterable<Holds> all;
  }

  @Test
  void norDoesOneThatMayHoldFieldsWhichItsModelDoesNotShow() {
    assertThat(Value.model(Codecs.json(Holds.class))).isNotZero();
    assertThat(Value.model(Codecs.json(HoldsMore.class))).isZero();
    assertThat(Value.model(Codecs.json(Lists.class))).isZero();
  }

  record Season(@JsonFormat(pattern = "YYYY-'W'ww-e") LocalDate end) {}

  record BritishSeason(
      @JsonFormat(pattern = "YYYY-'W'ww-e", locale = "en_GB") LocalDate end,
      @JsonFormat(pattern = "'wk 'yyyy-MM-dd") LocalDate start) {}

  record EnglishSeason(@JsonFormat(pattern = "YYYY-'W'ww-e", locale = "en") LocalDate end) {}

  record Word(@JsonFormat(pattern = "\\w+") String v) {}

  record Seasons(@JsonFormat(pattern = "YYYY-'W'ww-e") List<LocalDate> ends) {}

  @Test
  void onlyADatesPatternCanHaveAWeek() {
    assertThat(rewritten(Codecs.json(Word.class), "{'v':'ada'}")).isEqualTo("{'v':'ada'}");
    assertThatThrownBy(() -> Codecs.json(Seasons.class)).hasMessageContaining("locale");
  }

  @Test
  void aWeeksNumberNeedsALocale() throws NoSuchFieldException {
    assertThatThrownBy(() -> Codecs.json(Season.class))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("locale");
    JsonFormat british =
        BritishSeason.class.getDeclaredField("end").getAnnotation(JsonFormat.class);
    if (JsonFormat.Value.from(british).getLocale().getCountry().isEmpty()) {
      assertThatThrownBy(() -> Codecs.json(BritishSeason.class))
          .hasMessageContaining("ignores its country");
    } else {
      assertThat(json("{'end':'2027-W11-4'}").decode(Codecs.json(BritishSeason.class)).end)
          .isEqualTo(LocalDate.of(2027, 3, 18));
    }
    assertThat(json("{'end':'2027-W11-4'}").decode(Codecs.json(EnglishSeason.class)).end)
        .isEqualTo(LocalDate.of(2027, 3, 10));
  }

  @Test
  void codeThatCatchesAValuesFailureToReadHasNoOutcome() {
    Command<Level, Void, Void> claim =
        new Command<>(
            "claim",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, unused) -> {
              try {
                cell.get();
                return null;
              } catch (CodecException e) {
                throw new RefusedException("nothing to claim");
              }
            });
    assertThat(Writes.call(claim, Value.ABSENT, Codecs.json(Level.class), json("{'v':60}")).cause())
        .isInstanceOf(CodecException.class);
  }

  static final class Marker {
    @JsonFormat private int xPos;

    public int getXPos() {
      return xPos;
    }
  }

  @Test
  void aFieldThatJacksonStoredUnderTwoNamesIsKeptTheSameUnderBoth() {
    Effect moved =
        Writes.update(
            Codecs.json(Marker.class),
            json("{'xpos':3,'xPos':1}"),
            marker -> {
              marker.xPos++;
              return marker;
            });
    assertThat(stored(moved)).containsExactly("{'xPos':4,'xpos':4}");
  }

  static final class Library {
    public List<String> books = new ArrayList<>();
    private transient List<String> sorted;
    private final transient List<String> lent = new ArrayList<>();

    public List<String> getSorted() {
      if (sorted == null) {
        sorted = new ArrayList<>(books.stream().sorted().toList());
      }
      return sorted;
    }

    public List<String> getLent() {
      return lent;
    }
  }

  @Test
  void aGetterIsFilledOnlyIfItHasNotFilledItself() {
    Library read =
        json("{'books':['b','a'],'sorted':['a','b'],'lent':['c']}")
            .decode(Codecs.json(Library.class));
    assertThat(read.getSorted()).containsExactly("a", "b");
    assertThat(read.getLent()).containsExactly("c");
  }

  @Test
  void aCodecsCheckedExceptionIsACodecException() {
    Codec<String> failing =
        new Codec<>() {
          @Override
          public byte[] encode(String value) {
            return new byte[0];
          }

          @Override
          public String decode(byte[] bytes) {
            return ReproductionTest.<RuntimeException>throwAsKotlinDoes(new IOException("cut"));
          }
        };
    assertThatThrownBy(() -> json("1").decode(failing))
        .isInstanceOf(CodecException.class)
        .hasCauseInstanceOf(IOException.class);
  }

  @SuppressWarnings("unchecked") // That is its purpose.
  private static <T extends Exception> String throwAsKotlinDoes(Exception checked) throws T {
    throw (T) checked;
  }

  record Bank(Map<String, Long> deposits) {}

  @Test
  void aMapsKeyIsWrittenOnlyIfEveryProcessCanParseIt() {
    Bank emoji = new Bank(Map.of("ada🗡", 5L));
    for (Codec<Bank> codec :
        List.of(Codecs.json(Bank.class), Codecs.json(new ObjectMapper(), Bank.class))) {
      assertThat(codec.decode(Value.encode(codec, emoji).bytes())).isEqualTo(emoji);
      assertThatThrownBy(() -> codec.encode(new Bank(Map.of("ada\uD83D", 5L))))
          .isInstanceOf(CodecException.class);
    }
  }
}
