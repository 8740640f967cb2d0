package dev.leasehold.internal.value;

import static dev.leasehold.internal.value.Writes.assertInDoubt;
import static dev.leasehold.internal.value.Writes.call;
import static dev.leasehold.internal.value.Writes.json;
import static dev.leasehold.internal.value.Writes.stored;
import static dev.leasehold.internal.value.Writes.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Identity;
import dev.leasehold.Retired;
import dev.leasehold.Transfer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An old build changes what a newer one stored. Names that start with x are the newer build's. */
class UnknownFieldsTest {
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Item(String name, int count) {}

  record Player(long gold, Item hand, List<Item> bag, Map<String, Item> slots) {
    Player withHand(Item item) {
      return new Player(gold, item, bag, slots);
    }

    Player withBag(Item... items) {
      return new Player(gold, hand, List.of(items), slots);
    }
  }

  private static final Codec<Player> PLAYER = Codecs.json(Player.class);
  private static final Codec<Item> ITEM = Codecs.json(Item.class);
  private static final String SWORD = "{'name':'sword','count':1,'x':9}";
  private static final String PLAIN_SWORD = "{'name':'sword','count':1,'x':0}";
  private static final String STICK = "{'name':'stick','count':1,'x':0}";

  private static String player(String hand, String... bag) {
    return "{'gold':1,'hand':" + hand + ",'bag':[" + String.join(",", bag) + "],'slots':{},'x':7}";
  }

  private static Effect update(String stored, UnaryOperator<Player> update) {
    return Writes.update(PLAYER, json(stored), update);
  }

  private static <V> String updated(Class<V> type, String stored, UnaryOperator<V> update) {
    return stored(Writes.update(Codecs.json(type), json(stored), update)).get(0);
  }

  /** Puts what an old build would write if it had never read the key. */
  private static Effect put(String stored, String next) {
    return Writes.put(PLAYER, json(stored), json(next.replaceAll(",'x':\\d", "")));
  }

  @Test
  void fieldsFollowAnObjectWhereverItMoves() {
    assertThat(
            stored(update(player(STICK, SWORD), p -> p.withHand(p.bag().get(0)).withBag(p.hand()))))
        .containsExactly(player(SWORD, STICK));
  }

  @Test
  void twinsThatDifferOnlyInUnknownFieldsKeepTheirOwn() {
    assertThat(stored(update(player("null", SWORD, PLAIN_SWORD), p -> p.withBag(p.bag().get(1)))))
        .containsExactly(player("null", PLAIN_SWORD));
  }

  @Test
  void anObjectThatIsRebuiltFromItsOwnTextIsInDoubt() {
    assertInDoubt(update(player(SWORD), p -> p.withHand(new Item(p.hand().name(), 2))));
  }

  @Test
  void soIsOneThatIsRebuiltFromAnObjectOfAnEarlierCall() {
    Item mailed = json(player(SWORD)).decode(PLAYER).hand();
    Player next = new Player(0, new Item(mailed.name(), 2), List.of(), Map.of());
    assertInDoubt(Writes.update(PLAYER, Value.ABSENT, absent -> next));
    assertInDoubt(update(player("null"), p -> next));
    assertThatThrownBy(() -> Value.encode(ITEM, next.hand())).hasMessageContaining("newer build");
  }

  record Wand(List<Integer> charges) {}

  record Mage(Wand wand) {}

  @Test
  void aListShowsThatAsAStringDoes() {
    Codec<Mage> codec = Codecs.json(Mage.class);
    Wand earlier = json("{'wand':{'charges':[1],'x':9}}").decode(codec).wand();
    assertInDoubt(Writes.update(codec, Value.ABSENT, m -> new Mage(new Wand(earlier.charges()))));
  }

  @Test
  void aTwinWithoutTheFieldsDoesNotExplainARebuiltObject() {
    String bag = player("null", SWORD, "{'name':'sword','count':1}");
    assertInDoubt(update(bag, p -> p.withBag(new Item("sword", 1))));
  }

  @Test
  void aValuesOwnFieldsStayWithItsKeyWhateverElseChanges() {
    assertThat(updated(Item.class, SWORD, item -> new Item("stick", 2)))
        .isEqualTo("{'name':'stick','count':2,'x':9}");
    assertThat(updated(Item.class, SWORD, item -> new Item(item.name(), 2)))
        .isEqualTo("{'name':'sword','count':2,'x':9}");
  }

  @Test
  void anotherObjectInTheSamePlaceNeverGetsThem() {
    assertInDoubt(update(player(SWORD), p -> p.withHand(new Item("stick", 1))));
    assertInDoubt(update(player(SWORD), p -> p.withHand(new Item("sword", 1))));
    assertInDoubt(update(player(SWORD), p -> p.withBag(new Item(p.hand().name(), 1))));
  }

  @Test
  void objectsMayComeOrGo() {
    assertThat(stored(update(player(SWORD, STICK), p -> p.withHand(null))))
        .containsExactly(player("null", STICK));
    assertThat(stored(update(player(SWORD), p -> p.withBag(new Item("sword", 1)))))
        .containsExactly(player(SWORD, "{'name':'sword','count':1}"));
  }

  @Test
  void aTradeCarriesThemToTheOtherKey() {
    Transfer<Player, Player, Void, Item> trade =
        new Transfer<>(
            "trade",
            1,
            Codecs.none(),
            ITEM,
            (from, to, unused) -> {
              Item sold = from.get().hand();
              from.set(from.get().withHand(null));
              to.set(to.get().withBag(sold));
              return sold;
            });
    Effect effect = call(trade, Value.ABSENT, PLAYER, json(player(SWORD)), json(player(STICK)));
    assertThat(stored(effect)).containsExactly(player("null"), player(STICK, SWORD));
    assertThat(text(effect.result())).isEqualTo(SWORD);
  }

  @Test
  void wholeValuesThatSwapKeysTakeTheirFieldsAlongAndGainNone() {
    Transfer<Item, Item, Void, Void> swap =
        new Transfer<>(
            "swap",
            1,
            Codecs.none(),
            Codecs.none(),
            (a, b, unused) -> {
              Item first = a.get();
              a.set(b.get());
              b.set(first);
              return null;
            });
    String older = "{'name':'rock','count':1}";
    assertThat(stored(call(swap, Value.ABSENT, ITEM, json(SWORD), json(older))))
        .containsExactly(older, SWORD);
  }

  @Test
  void theyFollowAnObjectOutOfOneCallAndIntoAnother() {
    Item read = json(player(SWORD)).decode(PLAYER).hand();
    assertThat(text(Value.encode(ITEM, read))).isEqualTo(SWORD);
    assertThat(stored(update(player("null"), p -> p.withHand(read))))
        .containsExactly(player(SWORD));
  }

  private static Effect withArgument(Command.Body<Player, Item, Void> body) {
    Command<Player, Item, Void> command = new Command<>("c", 1, ITEM, Codecs.none(), body);
    return call(command, json(SWORD), PLAYER, json(player("null")));
  }

  @Test
  void anArgumentsFieldsAreStoredOrTheCallIsLeftToANewerBuild() {
    assertThat(
            stored(
                withArgument(
                    (cell, item) -> {
                      cell.set(cell.get().withHand(item));
                      return null;
                    })))
        .containsExactly(player(SWORD));
    assertInDoubt(withArgument((cell, item) -> null));
  }

  @Test
  void aResultThatIsTheNewValueShowsItsFields() {
    Command<Player, Void, Player> disarm =
        new Command<>(
            "disarm",
            1,
            Codecs.none(),
            PLAYER,
            (cell, unused) -> {
              cell.set(cell.get().withHand(null));
              return cell.get();
            });
    assertThat(text(call(disarm, Value.ABSENT, PLAYER, json(player(SWORD))).result()))
        .isEqualTo(player("null"));
  }

  @Test
  void aPutKeepsThoseOfItsKeyAndOfTheObjectsThatWereRead() {
    Value before = json(player(SWORD, STICK));
    Player read = before.decode(PLAYER);
    Value next = Value.encode(PLAYER, read.withBag(read.bag().get(0), new Item("rock", 1)));
    assertThat(stored(Writes.put(PLAYER, before, next)))
        .containsExactly(player(SWORD, STICK, "{'name':'rock','count':1}"));
    assertThat(stored(put(player(SWORD), player("null")))).containsExactly(player("null"));
    assertInDoubt(put(player(SWORD, STICK), player(SWORD, STICK)));
    assertInDoubt(put(player(SWORD, STICK), player(STICK, SWORD)));
    assertInDoubt(put(player("null", SWORD, PLAIN_SWORD), player("null", SWORD)));
  }

  @Test
  void aCompareAndSetFailsIfAnUnknownFieldThatItReadHasChanged() {
    Value expected = Value.encode(PLAYER, json(player(SWORD)).decode(PLAYER));
    assertThat(json(" " + player(SWORD)).matches(PLAYER, expected)).isTrue();
    assertThat(json(player(PLAIN_SWORD)).matches(PLAYER, expected)).isFalse();
    Value built = Value.encode(PLAYER, new Player(1, new Item("sword", 1), List.of(), Map.of()));
    assertThat(json(player(PLAIN_SWORD)).matches(PLAYER, built)).isTrue();
  }

  @Identity("serial")
  record Gun(long serial, int ammo) {}

  @Identity
  record Position(int at) {}

  @Identity
  record Rack(List<Gun> guns) {}

  record Soldier(Position position, Rack rack) {}

  @Test
  void aClassCanSayWhichObjectsAreTheSameThing() {
    assertThat(
            updated(
                Soldier.class,
                "{'position':{'at':1,'x':1},'rack':{'guns':[{'serial':1,'ammo':5,'x':2},"
                    + "{'serial':2,'ammo':5,'x':3}],'x':4}}",
                s -> new Soldier(new Position(2), new Rack(List.of(new Gun(3, 5), new Gun(1, 4))))))
        .isEqualTo(
            "{'position':{'at':2,'x':1},'rack':{'guns':[{'serial':3,'ammo':5},"
                + "{'serial':1,'ammo':4,'x':2}],'x':4}}");
  }

  record Squad(List<Position> posts, Map<String, Position> camps) {}

  @Test
  void aPartIsKnownByItsNameAndNotByItsPositionInAList() {
    String squad = "{'posts':[{'at':1,'x':1}],'camps':{'a':{'at':%d,'x':2}}}";
    assertThat(
            updated(
                Squad.class,
                squad.formatted(1),
                s -> new Squad(s.posts(), Map.of("a", new Position(2)))))
        .isEqualTo(squad.formatted(2));
    assertInDoubt(
        Writes.update(
            Codecs.json(Squad.class),
            json(squad.formatted(1)),
            s -> new Squad(List.of(new Position(2)), s.camps())));
  }

  static final class Pet {
    public int age;
  }

  static final class Stable {
    public HashSet<Pet> pets = new HashSet<>();
  }

  @Test
  void mutableObjectsKeepThemInSetsThatReorder() {
    String pets =
        IntStream.range(0, 30)
            .mapToObj(i -> "{'age':" + i + ",'x':" + i + "}")
            .collect(Collectors.joining(","));
    String after =
        updated(
            Stable.class,
            "{'pets':[" + pets + "]}",
            stable -> {
              stable.pets.forEach(pet -> pet.age += 100);
              return stable;
            });
    for (int i = 0; i < 30; i++) {
      assertThat(after).contains("{'age':" + (100 + i) + ",'x':" + i + "}");
    }
  }

  static final class Ring {
    public List<String> gems = new ArrayList<>();
  }

  static final class Casket {
    public HashSet<Ring> rings = new HashSet<>();
  }

  @Test
  void soDoThoseThatDifferOnlyInHowMuchTheyHold() {
    List<String> rings =
        IntStream.range(0, 12)
            .mapToObj(n -> "{'gems':" + Collections.nCopies(n, "'ruby'") + ",'x':" + n + "}")
            .map(ring -> ring.replace(" ", ""))
            .toList();
    assertThat(updated(Casket.class, "{'rings':" + rings + "}", casket -> casket)).contains(rings);
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class)
  static final class Relic {
    public String name;
  }

  static final class Vault {
    public List<Relic> relics;
    public long gold;
  }

  private static Effect changeVault(String unknown, Consumer<Vault> change) {
    return Writes.update(
        Codecs.json(Vault.class),
        json("{'relics':[{'@id':1,'name':'a'},{'@id':2,'name':'b'}],'gold':0,'x':" + unknown + "}"),
        vault -> {
          change.accept(vault);
          return vault;
        });
  }

  @Test
  void anIdInAnUnknownFieldNeverComesToMeanAnotherObject() {
    assertInDoubt(changeVault("1", vault -> Collections.reverse(vault.relics)));
    assertInDoubt(changeVault("[2]", vault -> vault.relics.remove(1)));
    assertInDoubt(changeVault("{'@id':3,'name':'c'}", vault -> vault.relics.add(new Relic())));
    assertThat(stored(changeVault("1", vault -> vault.gold++)).get(0)).endsWith("'gold':1,'x':1}");
    assertThat(stored(changeVault("1", vault -> vault.relics.remove(1))))
        .containsExactly("{'relics':[{'@id':1,'name':'a'}],'gold':0,'x':1}");
    assertThat(stored(changeVault("9", vault -> vault.relics.remove(0))))
        .containsExactly("{'relics':[{'@id':1,'name':'b'}],'gold':0,'x':9}");
  }

  record Charms(Set<Item> charms) {}

  @Test
  void aSetWhoseElementsThisBuildWouldMergeIsNotWritten() {
    Value twins = json("{'charms':[" + SWORD + "," + PLAIN_SWORD + "]}");
    assertInDoubt(Writes.update(Codecs.json(Charms.class), twins, c -> c));
  }

  record Purse(long gold) {}

  record AliasedPurse(@JsonAlias("coins") long gold) {}

  @Retired("coins")
  record NewPurse(long gold) {}

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record SparsePurse(long gold) {}

  @Test
  void aFieldThatMayHaveBeenRenamedIsNotReadAsZero() {
    for (String stored : List.of("{'coins':500}", "{'coins':0}", "{'wallet':{'gold':500}}")) {
      assertThatThrownBy(() -> json(stored).decode(Codecs.json(Purse.class)))
          .isInstanceOf(CodecException.class)
          .hasMessageContaining("@JsonAlias");
    }
    assertThatThrownBy(() -> updated(SparsePurse.class, "{'coins':500}", p -> new SparsePurse(1)))
        .hasMessageContaining("@JsonAlias");
    assertThat(updated(Purse.class, "{'motto':'hi'}", p -> new Purse(1)))
        .isEqualTo("{'gold':1,'motto':'hi'}");
  }

  @Test
  void aFormerNameIsNotKeptTwiceAndARetiredFieldIsDropped() {
    assertThat(
            updated(AliasedPurse.class, "{'coins':1,'x':1}", p -> new AliasedPurse(p.gold() + 1)))
        .isEqualTo("{'gold':2,'x':1}");
    assertThat(updated(NewPurse.class, "{'coins':1,'gold':2,'x':1}", p -> p))
        .isEqualTo("{'gold':2,'x':1}");
  }

  @Test
  void numbersKeepEveryDigit() {
    String numbers = "'x':[0.1234567890123456789012345,-0.0,1.10,1e400,123456789012345678901234]";
    assertThat(updated(Purse.class, "{'gold':1," + numbers + "}", p -> new Purse(2)))
        .isEqualTo("{'gold':2," + numbers + "}");
  }

  record Coin(int worth) {
    private static final Coin ONE = new Coin(1);

    @JsonCreator
    static Coin of(@JsonProperty("worth") int worth) {
      return worth == 1 ? ONE : new Coin(worth);
    }
  }

  record Jar(Coin coin) {}

  @Test
  void anObjectThatManyValuesShareCarriesNothingToTheOthers() {
    assertInDoubt(
        Writes.update(Codecs.json(Jar.class), json("{'coin':{'worth':1,'x':1}}"), jar -> jar));
    assertThat(updated(Jar.class, "{'coin':{'worth':2,'x':1}}", jar -> jar))
        .isEqualTo("{'coin':{'worth':2,'x':1}}");
    assertThat(updated(Jar.class, "{'coin':{'worth':1}}", jar -> jar))
        .isEqualTo("{'coin':{'worth':1}}");
  }

  record Hero(String heroName, Item leftHand, Item rightHand) {}

  @Test
  void anApplicationsMapperHasTheSameProtection() {
    ObjectMapper mapper =
        new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT);
    String hero = "{'hero_name':'ada','left_hand':%s,'right_hand':%s,'x':1}";
    assertThat(
            stored(
                Writes.update(
                    Codecs.json(mapper, Hero.class),
                    json(hero.formatted(SWORD, STICK)),
                    h ->
                        new Hero(
                            "bo", /* leftHand= */ h.rightHand(), /* rightHand= */ h.leftHand()))))
        .containsExactly(hero.formatted(STICK, SWORD).replace("ada", "bo"));
  }

  @Test
  void bytesThatAreNotJsonAreNotOverwritten() {
    for (String stored : List.of("{'gold':", "{'bag':[", "rubbish")) {
      assertThat(put(stored, player("null")).cause()).isInstanceOf(CodecException.class);
    }
  }
}
