package dev.leasehold.internal.value;

import static dev.leasehold.internal.value.Writes.json;
import static dev.leasehold.internal.value.Writes.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonManagedReference;
import com.fasterxml.jackson.annotation.JsonMerge;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Reinterpreted;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Decoding writes only into objects that it has made, and still gives what is stored. */
class SharedObjectsTest {
  /** Reads some JSON, and sees that a write gives the same again. */
  private static <V> V read(Class<V> type, String stored) {
    Codec<V> codec = Codecs.json(type);
    V value = json(stored).decodeWhole(codec);
    assertThat(text(Value.encode(codec, value))).isEqualTo(stored);
    return value;
  }

  static final class Wallet {
    static final Wallet EMPTY = new Wallet(0, 0);
    public final long gold;
    public final long gems;

    private Wallet(long gold, long gems) {
      this.gold = gold;
      this.gems = gems;
    }

    @JsonCreator
    static Wallet of(@JsonProperty("gold") long gold, @JsonProperty("gems") long gems) {
      return gold == 0 ? EMPTY : new Wallet(gold, gems);
    }
  }

  @Test
  void aFieldThatAFactoryOverlooksIsNotPutIntoItsConstant() {
    Wallet ada = read(Wallet.class, "{'gold':0,'gems':500}");
    Wallet bo = read(Wallet.class, "{'gold':0,'gems':2}");
    assertThat(List.of(ada.gems, bo.gems, Wallet.EMPTY.gems)).containsExactly(500L, 2L, 0L);
    assertThat(read(Wallet.class, "{'gold':0,'gems':0}")).isSameAs(Wallet.EMPTY);
  }

  @JsonDeserialize(builder = Purse.Builder.class)
  static final class Purse {
    static final Purse EMPTY = new Purse(0);
    public final long gems;

    Purse(long gems) {
      this.gems = gems;
    }

    static final class Builder {
      private long gems;

      public Builder withGems(long gems) {
        this.gems = gems;
        return this;
      }

      public Purse build() {
        return gems < 10 ? EMPTY : new Purse(gems);
      }
    }
  }

  @Test
  void norIntoABuilders() {
    assertThat(read(Purse.class, "{'gems':5}").gems).isEqualTo(5);
    assertThat(Purse.EMPTY.gems).isZero();
  }

  static class Priced {
    public final String id;
    public final int price;

    Priced(String id, int price) {
      this.id = id;
      this.price = price;
    }
  }

  static final class Kind extends Priced {
    static final Map<String, Kind> ALL = Map.of("potion", new Kind());

    private Kind() {
      super("potion", 9);
    }

    @JsonCreator
    static Kind of(@JsonProperty("id") String id) {
      return ALL.get(id);
    }
  }

  @Test
  void aCatalogueGivesItsOwnObjectUnlessAnotherStateIsStored() {
    assertThat(read(Kind.class, "{'id':'potion','price':5}").price).isEqualTo(5);
    assertThat(Kind.of("potion").price).isEqualTo(9);
    assertThat(read(Kind.class, "{'id':'potion','price':9}")).isSameAs(Kind.of("potion"));
  }

  @Reinterpreted("price")
  static final class Repriced extends Priced {
    static final Map<String, Repriced> ALL = Map.of("potion", new Repriced());

    private Repriced() {
      super("potion", 9);
    }

    @JsonCreator
    static Repriced of(@JsonProperty("id") String id) {
      return ALL.get(id);
    }
  }

  @Test
  void aRetiredFieldFollowsTheCatalogue() {
    Repriced read = json("{'id':'potion','price':5}").decodeWhole(Codecs.json(Repriced.class));
    assertThat(read).isSameAs(Repriced.of("potion"));
    assertThat(read.price).isEqualTo(9);
  }

  /** Its rule for nulls leaves all of its reading to Jackson. */
  static final class Rune {
    static final Map<String, Rune> ALL = Map.of("fire", new Rune());
    public String id = "fire";

    @JsonSetter(nulls = Nulls.SKIP)
    public int power = 9;

    @JsonCreator
    static Rune of(@JsonProperty("id") String id) {
      return ALL.get(id);
    }
  }

  @Test
  void soItIsWhereJacksonReadsTheObject() {
    assertThat(read(Rune.class, "{'id':'fire','power':5}").power).isEqualTo(5);
    assertThat(Rune.of("fire").power).isEqualTo(9);
    assertThat(read(Rune.class, "{'id':'fire','power':9}")).isSameAs(Rune.of("fire"));
  }

  static final class Kit {
    static final Kit STARTER = new Kit();
    private final List<String> items = new ArrayList<>(List.of("stick"));

    @JsonCreator
    static Kit starter() {
      return STARTER;
    }

    public List<String> getItems() {
      return items;
    }

    public void setItems(List<String> given) {
      items.clear();
      items.addAll(given);
    }
  }

  @Test
  void aSetterChangesNoPartOfASharedObject() {
    assertThat(((JsonCodec<?>) Codecs.json(Kit.class)).outline().members()).hasSize(1);
    assertThat(read(Kit.class, "{'items':['sword']}").items).containsExactly("sword");
    assertThat(Kit.STARTER.items).containsExactly("stick");
  }

  static final class Bag {
    static final List<String> NONE = new ArrayList<>();
    static final Map<String, Integer> NO_MORE = new LinkedHashMap<>();
    private final List<String> held = NONE;
    private final List<String> locked = Collections.synchronizedList(NONE);
    @JsonAnyGetter @JsonAnySetter final Map<String, Integer> more = NO_MORE;

    public List<String> getItems() {
      return held;
    }

    public List<String> getKeys() {
      return locked;
    }
  }

  @Test
  void storedElementsAreNotAddedToAStaticDefault() {
    Bag bag =
        json("{'items':['sword'],'keys':['red'],'luck':1}").decodeWhole(Codecs.json(Bag.class));
    assertThat(Bag.NONE).isEmpty();
    assertThat(Bag.NO_MORE).isEmpty();
    assertThat(bag.held).containsExactly("sword");
    assertThat(bag.locked).containsExactly("red");
    assertThat(bag.more).isEqualTo(Map.of("luck", 1));
  }

  static final class Sound {
    static final Sound USUAL = new Sound();
    public int volume = 5;
  }

  static final class Options {
    static final Map<String, Integer> NO_KEYS = new LinkedHashMap<>();
    @JsonMerge public Sound sound = Sound.USUAL;
    @JsonMerge public Map<String, Integer> keys = NO_KEYS;
  }

  static final class Profile {
    @JsonMerge public Options options = new Options();
  }

  @Test
  void nothingIsMergedIntoOne() {
    String options = "{'sound':{'volume':1},'keys':{'jump':32}}";
    assertThat(read(Options.class, options).sound.volume).isEqualTo(1);
    assertThat(read(Profile.class, "{'options':" + options + "}").options.keys).hasSize(1);
    assertThat(Sound.USUAL.volume).isEqualTo(5);
    assertThat(Options.NO_KEYS).isEmpty();
  }

  static final class Badge {
    static final AtomicInteger COUNT = new AtomicInteger();
    static final Map<String, Badge> ALL = Map.of("gold", new Badge("gold"));
    @JsonValue final String name;
    final int number;

    private Badge(String name) {
      this.name = name;
      number = COUNT.incrementAndGet();
    }

    @JsonCreator
    static Badge of(String name) {
      return ALL.get(name);
    }
  }

  @Test
  void aWriteTriesOutNoFieldOfASharedObject() {
    assertThat(read(Badge.class, "'gold'").number).isEqualTo(1);
  }

  static final class Pet {
    public int age;
    transient Keeper keeper;
  }

  static final class Keeper {
    public Pet pet;
    public int level;

    @JsonCreator
    static Keeper of(@JsonProperty("pet") Pet pet) {
      if (pet.age > 1 && pet.keeper != null) {
        throw new IllegalStateException("An old pet takes no new keeper");
      }
      pet.keeper = new Keeper();
      pet.keeper.pet = pet;
      return pet.keeper;
    }
  }

  @Test
  void thePartsOfANewObjectReferBackToIt() {
    for (int age = 1; age <= 2; age++) {
      Keeper keeper = read(Keeper.class, "{'pet':{'age':" + age + "},'level':3}");
      assertThat(keeper.pet.keeper).isSameAs(keeper);
    }
  }

  static final class Follower {
    public String name;
    transient Party party;
    final transient List<Party> listeners = new ArrayList<>();
  }

  static final class Party {
    private Follower leader;
    private List<Follower> others;
    public int level;

    @JsonCreator
    static Party of(@JsonProperty("members") List<Follower> members) {
      Party party = new Party();
      for (Follower each : members) {
        each.party = each.party == null ? party : each.party;
        each.listeners.add(party);
      }
      party.leader = members.remove(0);
      party.others = members;
      return party;
    }

    public List<Follower> getMembers() {
      List<Follower> all = new ArrayList<>(others);
      all.add(0, leader);
      return all;
    }
  }

  @Test
  void aCreatorIsGivenWhatIsStoredOnlyOnce() {
    Party party = read(Party.class, "{'members':[{'name':'ada'},{'name':'bo'}],'level':3}");
    for (Follower each : party.getMembers()) {
      assertThat(each.party).isSameAs(party);
      assertThat(each.listeners).containsExactly(party);
    }
  }

  static final class Mixer {
    static final Map<String, Sound> USUAL = Map.of("music", new Sound());
    @JsonMerge public Map<String, Sound> sounds = new LinkedHashMap<>(USUAL);
  }

  @Test
  void nothingIsMergedIntoTheSharedValuesOfANewMap() {
    assertThat(read(Mixer.class, "{'sounds':{'music':{'volume':1}}}").sounds).hasSize(1);
    assertThat(Mixer.USUAL.get("music").volume).isEqualTo(5);
  }

  static final class Slot {
    static final Slot EMPTY = new Slot("");
    public final String item;
    @JsonBackReference public Knight owner;

    Slot(String item) {
      this.item = item;
    }

    @JsonCreator
    static Slot of(@JsonProperty("item") String item) {
      return item.isEmpty() ? EMPTY : new Slot(item);
    }
  }

  static final class Knight {
    @JsonManagedReference public Slot hand;
  }

  @Test
  void noConstantIsMadeToReferBackToItsHolder() {
    Knight knight = read(Knight.class, "{'hand':{'item':''}}");
    assertThat(knight.hand.owner).isSameAs(knight);
    assertThat(Slot.EMPTY.owner).isNull();
  }

  static final class Land {
    static final Land NOWHERE = new Land();
    public String name = "";

    @JsonCreator
    static Land of(@JsonProperty("name") String name) {
      return name.isEmpty() ? NOWHERE : new Land();
    }
  }

  static final class Estate {
    static final Estate NONE = new Estate(Land.NOWHERE);
    public final Land land;
    public long rent;

    Estate(Land land) {
      this.land = land;
    }

    @JsonCreator
    static Estate of(@JsonProperty("land") Land land) {
      return Land.NOWHERE.equals(land) ? NONE : new Estate(land);
    }
  }

  static final class Claim {
    static final Claim NONE = new Claim(Land.NOWHERE, 0);
    public final Land land;
    public final long price;

    Claim(Land land, long price) {
      this.land = land;
      this.price = price;
    }

    @JsonCreator
    static Claim of(@JsonProperty("land") Land land, @JsonProperty("price") long price) {
      return Land.NOWHERE.equals(land) ? NONE : new Claim(land, price);
    }
  }

  @Test
  void aConstantThatIsChosenByAnArgumentsIdentityIsNotFilled() {
    assertThat(read(Estate.class, "{'land':{'name':''},'rent':500}").rent).isEqualTo(500);
    assertThat(read(Claim.class, "{'land':{'name':''},'price':500}").price).isEqualTo(500);
    assertThat(List.of(Estate.NONE.rent, Claim.NONE.price)).containsOnly(0L);
  }
}
