package dev.leasehold.internal.version;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Migration;
import dev.leasehold.internal.schema.SchemaEntry;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class VersionedCodecTest {
  record Item(String kind) {}

  record Player(long coins, List<Item> items) {}

  enum Rank {
    LOW,
    HIGH
  }

  sealed interface Node permits Leaf, Branch {}

  record Leaf(Rank rank) implements Node {}

  record Branch(Map<String, Node> children, Item first, Item second) implements Node {}

  private static final Migration RENAME =
      Migration.json(
          1,
          json -> json.set("coins", json.remove("gold")),
          json -> json.set("gold", json.remove("coins")));

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private static Codec<Player> players(Migration... migrations) {
    return Codecs.versioned(Codecs.json(Player.class), migrations);
  }

  @Test
  void theMarksNeverChange() {
    assertThat(players(RENAME).encode(new Player(5, List.of())))
        .isEqualTo(json("{'@leasehold.v':1,'coins':5,'items':[]}"));
    assertThat(Codecs.versioned(Codecs.string(), 258).encode("a"))
        .isEqualTo(HexFormat.of().parseHex("ffc0a7e25d19b4f6c38e00020000010261"));

    Codec<List<Long>> list = Codecs.versioned(Codecs.json(new TypeReference<List<Long>>() {}), 12);
    assertThat(list.encode(List.of(5L)))
        .isEqualTo(json("{'@leasehold.v':12,'@leasehold.value':[5]}"));
    assertThat(list.decode(list.encode(List.of(5L)))).containsExactly(5L);
    Codec<Map<String, Long>> map =
        Codecs.versioned(Codecs.json(new TypeReference<Map<String, Long>>() {}), 1);
    assertThat(map.decode(map.encode(Map.of()))).isEmpty();
  }

  @Test
  void theEntrysVersionsAndTheWordsOfALayoutNeverChange() {
    byte[] sample =
        json(
            "{'format':1,'versions':{'written':2,'target':2,'oldest':2,'newest':2,'changes':2,"
                + "'layouts':{'2':{'$':'one-of by @type','$<Branch>':'object','$<Branch>.children':'map',"
                + "'$<Branch>.children[]':'like $','$<Branch>.first':'object',"
                + "'$<Branch>.first.kind':'text','$<Branch>.second':'like $<Branch>.first',"
                + "'$<Leaf>':'object','$<Leaf>.rank':'text','$<Leaf>.rank=HIGH':'HIGH',"
                + "'$<Leaf>.rank=LOW':'LOW'}}},'places':[[]]}");
    VersionedCodec<Node> codec = new VersionedCodec<>(Codecs.json(Node.class), 2, List.of());
    SchemaEntry entry =
        SchemaEntry.NONE.with(new Versions(2, 2, 2, 2, 2, Map.of(2, codec.layout), Map.of()));

    assertThat(entry.toBytes()).asString().isEqualTo(new String(sample, UTF_8));
    assertThat(SchemaEntry.of(sample)).isEqualTo(entry);
  }

  @Test
  void aMarkSurvivesAnEditorAndABrokenOneIsRefused() {
    assertThat(players(RENAME).decode(json("{\n 'coins' : 5,\n '@leasehold.v' : 1\n}")).coins)
        .isEqualTo(5);
    for (String version : List.of("0", "-1", "'1'", "1.5", "99999999999", "null")) {
      assertThatThrownBy(
              () -> players(RENAME).decode(json("{'@leasehold.v':" + version + ",'coins':5}")))
          .hasMessageContaining("must be from 1");
    }
  }

  @Test
  void aTextThatLooksLikeTheMarkIsNone() {
    assertThat(players(RENAME).decode(json("{'gold':5,'items':[{'kind':'@leasehold.v'}]}")))
        .isEqualTo(new Player(5, List.of(new Item("@leasehold.v"))));
  }

  @Test
  void aCodecWithoutVersionsReadsNoPartOfALaterOne() {
    assertThatThrownBy(() -> Codecs.json(Player.class).decode(json("{'@leasehold.v':1,'coins':5}")))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("leasehold migrate");
  }

  @Test
  void whatTheFunctionsLeaveAloneKeepsEveryDigit() {
    record Exact(double zero, double tiny, float third, long id, BigDecimal price, String text) {}
    Exact exact =
        new Exact(
            -0.0,
            4.9e-324,
            1 / 3f,
            Long.MIN_VALUE,
            new BigDecimal("0.123456789012345678900"),
            "\uD83D\uDE00");
    Codec<Exact> plain = Codecs.json(Exact.class);

    assertThat(
            Codecs.versioned(plain, Migration.json(1, json -> {}, json -> {}))
                .decode(plain.encode(exact)))
        .isEqualTo(exact);
  }

  @Test
  void aFunctionUpThatLosesAFieldIsRefusedUnlessThatIsDeclared() {
    byte[] stored = json("{'coins':5,'items':[{'kind':'axe','rune':3}]}");
    Migration dropping =
        Migration.json(
            1,
            json -> json.get("items").forEach(item -> ((ObjectNode) item).remove("rune")),
            json -> {});

    assertThatThrownBy(() -> players(dropping).decode(stored))
        .hasMessageContainingAll("$.items[].rune is missing", "discarding");
    assertThatThrownBy(() -> players(dropping.discarding("$.rune")).decode(stored))
        .isInstanceOf(CodecException.class);
    assertThat(players(dropping.discarding("$.items[].*")).decode(stored).items).hasSize(1);
    assertThatThrownBy(() -> players(Migration.json(1, json -> {}, json -> {})).decode(stored))
        .hasMessageContainingAll("rune", "no place");
  }

  @Test
  void aConversionThatTheClassCannotReadNamesTheStoredVersionAndTheFunction() {
    VersionedCodec<Player> codec = (VersionedCodec<Player>) players(RENAME);

    assertThatThrownBy(() -> codec.convert(json("{'items':[]}"), null, 1))
        .hasMessageContainingAll("It is of version 0", "function up", "coins");
  }

  @Test
  void aFieldThatTheClassWouldIgnoreIsRefused() {
    @JsonIgnoreProperties(ignoreUnknown = true)
    record Lax(long coins) {}
    Codec<Lax> codec = Codecs.versioned(Codecs.json(Lax.class), RENAME);

    assertThatThrownBy(() -> codec.decode(json("{'gold':5,'title':'Sir'}")))
        .hasMessageContaining("title");
  }

  @Test
  void soIsOneBetweenClasses() {
    record Two(long gold, long gems) {}
    record One(long gold) {}
    Migration step =
        Migration.of(
            1,
            Codecs.json(Two.class),
            Codecs.json(One.class),
            two -> new One(two.gold),
            one -> new Two(one.gold, 0));
    byte[] stored = json("{'gold':5,'gems':1}");

    assertThatThrownBy(() -> Codecs.versioned(Codecs.json(One.class), step).decode(stored))
        .hasMessageContaining("gems");
    assertThat(Codecs.versioned(Codecs.json(One.class), step.discarding("$")).decode(stored).gold)
        .isEqualTo(5);
  }

  @Test
  void severalMigrationsRunInTheOrderOfTheirVersions() {
    Migration doubling =
        Migration.json(
            2,
            json -> json.put("coins", json.get("coins").asLong() * 2),
            json -> json.put("coins", json.get("coins").asLong() / 2));

    assertThat(players(doubling, RENAME).decode(json("{'gold':5}")).coins).isEqualTo(10);
    assertThat(players(doubling).decode(json("{'@leasehold.v':1,'coins':5}")).coins).isEqualTo(10);
    assertThatThrownBy(() -> players(doubling).decode(json("{'gold':5}")))
        .hasMessageContaining("dropped the migration");
  }

  @Test
  void aDeclarationWithAGapOrARepeatIsRefused() {
    for (int version : List.of(0, 1, 3)) {
      assertThatThrownBy(() -> players(RENAME, Migration.json(version, json -> {})))
          .isInstanceOf(IllegalArgumentException.class);
    }
    assertThatThrownBy(() -> players()).isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> Codecs.versioned(Codecs.string(), RENAME))
        .hasMessageContaining("Migration.of");
  }

  static final class Hero {
    public int level;
    public int lives = 3;
  }

  @Test
  void aMigratedValueIsStoredAsItsClassWritesIt() {
    Migration addsLives = Migration.json(1, json -> {}, json -> json.remove("lives"));
    var codec = (VersionedCodec<Hero>) Codecs.versioned(Codecs.json(Hero.class), addsLives);
    assertThat(codec.convert(json("{'level':2}"), null, 1).bytes())
        .isEqualTo(json("{'@leasehold.v':1,'level':2,'lives':3}"));
  }

  @Test
  void oneThatStopsAtAnEarlierVersionKeepsWhatALaterOneDiscards() {
    Migration idle = Migration.json(1, json -> {}, json -> {});
    Migration dropsFame =
        Migration.json(2, json -> json.remove("fame"), json -> json.put("fame", 0))
            .discarding("$.fame");
    var codec = (VersionedCodec<Hero>) Codecs.versioned(Codecs.json(Hero.class), idle, dropsFame);
    assertThat(codec.convert(json("{'level':2,'fame':7}"), null, 1).bytes())
        .isEqualTo(json("{'@leasehold.v':1,'level':2,'fame':7}"));
  }

  @Test
  void aFormerNameThatAlsoOccursElsewhereStopsNoMigration() {
    record Thing(String name) {}
    record Owner(
        @JsonAlias("name") String nick, @JsonAlias("items") List<Thing> bag, String title) {}
    Codec<Owner> codec =
        Codecs.versioned(Codecs.json(Owner.class), Migration.json(1, json -> {}, json -> {}));
    assertThat(codec.decode(json("{'name':'Ada','items':[{'name':'axe'}],'title':'name'}")))
        .isEqualTo(new Owner("Ada", List.of(new Thing("axe")), "name"));
  }

  @Test
  void anIndentedOrEmptyObjectKeepsItsFieldsBesideTheMark() {
    ObjectMapper indenting = new ObjectMapper().enable(SerializationFeature.INDENT_OUTPUT);
    Codec<Item> codec = Codecs.versioned(Codecs.json(indenting, Item.class), 1);
    byte[] stored = codec.encode(new Item("axe"));
    assertThat(JsonTrees.read(stored).path("kind").asText()).isEqualTo("axe");
    assertThat(codec.decode(stored)).isEqualTo(new Item("axe"));
    assertThat(VersionMark.MEMBER.add(1, json("{ }"))).isEqualTo(json("{'@leasehold.v':1}"));
    assertThat(codec.decode(json("{'@leasehold.v':1,'@leasehold.value':{\n'kind':'axe'}}")))
        .isEqualTo(new Item("axe"));
  }

  @Test
  void aNumberThatTheFunctionsLeaveAloneKeepsItsText() {
    record Stats(Map<String, Object> all) {}
    Codec<Stats> plain = Codecs.json(new ObjectMapper(), Stats.class);
    Stats stats = new Stats(Map.of("damage", 12345678.0));
    Codec<Stats> codec = Codecs.versioned(plain, Migration.json(1, json -> {}, json -> {}));
    assertThat(codec.decode(plain.encode(stats))).isEqualTo(stats);
  }

  enum Metal {
    @JsonAlias("COPPER")
    BRONZE
  }

  record Renamed(@JsonAlias("gold") long coins, Metal metal, long fame) {}

  private static Codec<Renamed> renamed(Consumer<ObjectNode> up, Consumer<ObjectNode> down) {
    return Codecs.versioned(Codecs.json(Renamed.class), Migration.json(1, up, down));
  }

  private static Consumer<ObjectNode> adding(long coins) {
    return json -> {
      if (json.has("coins") && json.path("metal").asText().equals("BRONZE")) {
        json.put("coins", json.get("coins").asLong() + coins);
      }
    };
  }

  @Test
  void aFunctionUpThatPassesOverAFormerNameIsRefused() {
    Codec<Renamed> codec = renamed(adding(10), adding(-10));
    assertThat(codec.decode(json("{'coins':5,'metal':'BRONZE'}")).coins).isEqualTo(15);
    assertThatThrownBy(() -> codec.decode(json("{'gold':5,'metal':'BRONZE'}")))
        .hasMessageContainingAll("left gold", "former name");
    assertThatThrownBy(() -> codec.decode(json("{'coins':5,'metal':'COPPER'}")))
        .hasMessageContainingAll("left COPPER", "former name");
  }

  @Test
  void oneThatDoesNotCareForThatNamePasses() {
    Codec<Renamed> codec =
        renamed(
            json -> json.set("fame", json.remove("xp")),
            json -> json.set("xp", json.remove("fame")));
    assertThat(codec.decode(json("{'gold':5,'metal':'COPPER','xp':2}")))
        .isEqualTo(new Renamed(5, Metal.BRONZE, 2));
  }
}
