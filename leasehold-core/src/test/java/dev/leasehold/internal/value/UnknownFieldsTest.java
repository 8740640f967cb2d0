package dev.leasehold.internal.value;

import static dev.leasehold.internal.value.Writes.assertRefused;
import static dev.leasehold.internal.value.Writes.call;
import static dev.leasehold.internal.value.Writes.json;
import static dev.leasehold.internal.value.Writes.stored;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.leasehold.Cell;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.RefusedException;
import dev.leasehold.Retired;
import dev.leasehold.Transfer;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.codec.json.Guest;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An old build meets what a newer one stored. Names that start with x are the newer build's. A read
 * of such a field outdates its class in this JVM, so each test that reads one has its own classes.
 */
class UnknownFieldsTest {
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Item(String name) {}

  record Player(long gold, Item hand, List<Item> bag, Map<String, Item> slots) {}

  private static final Codec<Player> PLAYER = Codecs.json(Player.class);
  private static final Codec<Item> ITEM = Codecs.json(Item.class);
  private static final Player EMPTY = new Player(0, null, List.of(), Map.of());
  private static final String WHOLE = "{'gold':1,'hand':{'name':'stick'},'bag':[],'slots':{}}";
  private static final String ENCHANTED = WHOLE.replace("'stick'", "'sword','x':9");

  private static <V> String updated(Class<V> type, String stored, UnaryOperator<V> update) {
    return stored(Writes.update(Codecs.json(type), json(stored), update)).get(0);
  }

  private static Effect transfer(String first, BiConsumer<Cell<Player>, Cell<Player>> body) {
    Transfer<Player, Player, Void, Void> transfer =
        new Transfer<>(
            "t",
            1,
            Codecs.none(),
            Codecs.none(),
            (one, other, unused) -> {
              body.accept(one, other);
              return null;
            });
    return call(transfer, Value.ABSENT, PLAYER, json(first), json(WHOLE));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'gold':1,'hand':null,'bag':[],'slots':{},'x':500}",
        "{'gold':1,'hand':null,'bag':[],'slots':{},'x':null}",
        "{'gold':1,'hand':{'name':'sword','x':false},'bag':[],'slots':{}}",
        "{'gold':1,'hand':null,'bag':[{'name':'sword'},{'name':'sword','x':9}],'slots':{}}",
        "{'gold':1,'hand':null,'bag':[],'slots':{'belt':{'name':'sword','x':[]}}}"
      })
  void noWriteUsesOrReplacesAValueThatHasOne(String stored) {
    assertRefused(Writes.update(PLAYER, json(stored), player -> player));
    assertRefused(Writes.update(PLAYER, json(stored), player -> null));
    assertRefused(Writes.put(PLAYER, json(stored), json(WHOLE)));
    assertRefused(transfer(stored, (one, other) -> one.set(EMPTY)));
    assertRefused(transfer(stored, (one, other) -> other.set(one.get())));
    assertThatThrownBy(() -> Sameness.matches(PLAYER, json(stored), json(WHOLE), false))
        .isInstanceOf(CodecException.class);
    assertThat(updated(Player.class, WHOLE, player -> player))
        .as("other keys, since the program has seen nothing")
        .isEqualTo(WHOLE);
  }

  @Test
  void codeThatCatchesTheRefusalGivesNoOutcomeOfItsOwn() {
    for (Runnable then :
        List.<Runnable>of(
            () -> {},
            () -> {
              throw new RefusedException("no such player");
            },
            () -> {
              throw new IllegalStateException();
            })) {
      assertRefused(
          transfer(
              ENCHANTED,
              (one, other) -> {
                try {
                  one.get();
                } catch (CodecException e) {
                  one.set(null);
                  then.run();
                }
              }));
    }
  }

  @Test
  void aKeyThatTheCodeLeavesAloneIsNoHindrance() {
    assertThat(stored(transfer(ENCHANTED, (one, other) -> other.set(other.get()))))
        .containsExactly(ENCHANTED, WHOLE);
  }

  @Test
  void codeDoesNotDeleteOneUnreadSinceItsCallerMayHaveReadIt() {
    assertRefused(transfer(ENCHANTED, (one, other) -> one.set(null)));
    for (String deletable : List.of(WHOLE, "damaged")) {
      assertThat(stored(transfer(deletable, (one, other) -> one.set(null))))
          .containsExactly("absent", WHOLE);
    }
  }

  @Test
  void noCodeRunsOnAnArgumentThatHasOne() {
    Command<Player, Item, Void> refusing =
        new Command<>(
            "c",
            1,
            ITEM,
            Codecs.none(),
            (cell, item) -> {
              throw new RefusedException("not enough gold");
            });
    assertRefused(call(refusing, json("{'name':'sword','x':9}"), PLAYER, json(WHOLE)));
  }

  record Sword(int wear) {}

  record Knight(long gold, Sword sword) {}

  record Chest(List<Sword> swords) {}

  record Purse(long gold) {}

  @Test
  void aProcessThatHasReadOneWritesNothingThatCanHoldItsClass() {
    Codec<Chest> chests = Codecs.json(Chest.class);
    assertThat(Value.encode(chests, new Chest(List.of(new Sword(1)))).size()).isPositive();
    Value stored = json("{'gold':1,'sword':{'wear':5,'x':9}}");
    Knight read = stored.decode(Codecs.json(Knight.class));
    assertThat(read).isEqualTo(new Knight(1, new Sword(5)));

    assertRefused(Writes.update(Codecs.json(Knight.class), stored, knight -> knight));
    Sword copy = new Sword(read.sword().wear() + 1);
    assertRefused(Writes.update(chests, Value.ABSENT, none -> new Chest(List.of(copy))));
    assertThatThrownBy(() -> Value.encode(Codecs.json(Sword.class), copy))
        .isInstanceOf(CodecException.class)
        .hasMessageContainingAll("Sword", "[x]", "newer build", "@Retired");
    assertThat(updated(Purse.class, "{'gold':1}", p -> new Purse(2))).isEqualTo("{'gold':2}");
  }

  record Squire(String name, long gold) {}

  @Test
  void nothingIsStoredThatCouldHaveBeenMadeFromOne() {
    Codec<Squire> codec = Codecs.json(Squire.class);
    long gold = json("{'name':'ada','gold':70,'x':9}").decode(codec).gold();
    Value bo = json("{'name':'bo','gold':0}");
    Command<Squire, Void, Void> pay =
        new Command<>(
            "pay",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, none) -> {
              cell.set(new Squire(cell.get().name(), gold));
              return null;
            });

    assertRefused(Writes.update(codec, Value.ABSENT, none -> new Squire("countess", gold)));
    assertRefused(Writes.update(codec, bo, squire -> new Squire(squire.name(), gold)));
    assertRefused(call(pay, Value.ABSENT, codec, bo));
  }

  record Page(long gold) {}

  @Test
  void theRefusalEndsOnceEachFieldIsRetiredInItsTableOrFoundToHaveBeenUnset() {
    Codec<Page> codec = Codecs.json(Page.class);
    Supplier<Effect> write = () -> Writes.update(codec, Value.ABSENT, none -> new Page(1));
    json("{'gold':1,'x':0,'xx':9}").decode(codec, Source.ofKey("pages", "ada"));
    json("{'gold':1,'xxx':9}").decode(codec, Source.ofKey("pages", "bo"));

    OutdatedTypes.unset(
        "pages", Set.of(new Guest("0").in(Page.class, "x"), new Guest("0").in(Page.class, "xx")));
    OutdatedTypes.retired("others", field -> true);
    assertThat(write.get().cause()).hasMessageContaining("pages/ada");
    OutdatedTypes.retired("pages", "xx"::equals);
    assertThat(write.get().cause()).hasMessageContaining("pages/bo");
    OutdatedTypes.retired("pages", "xxx"::equals);
    assertThat(stored(write.get())).containsExactly("{'gold':1}");
  }

  record Scroll(int uses) {}

  @Test
  void aProgramThatDecodesOneItselfWritesNothingOfItsClass() {
    Codec<Scroll> codec = Codecs.json(Scroll.class);
    Scroll read = codec.decode(json("{'uses':1,'x':9}").bytes());
    assertThatThrownBy(() -> codec.encode(new Scroll(read.uses() + 1))).hasMessageContaining("[x]");
  }

  static final class Position {
    public int at;
  }

  static final class Tower {
    @JsonUnwrapped public Position position = new Position();
  }

  @Test
  void oneThatMayBelongToAnUnwrappedObjectOutdatesThatToo() {
    Codec<Tower> towers = Codecs.json(Tower.class);
    assertRefused(Writes.update(towers, json("{'at':1,'x':2}"), tower -> tower));
    Position read = json("{'at':1,'x':2}").decode(towers).position;
    assertThatThrownBy(() -> Value.encode(Codecs.json(Position.class), read))
        .isInstanceOf(CodecException.class);
  }

  private record Wrapper<V>(Codec<V> inner, boolean asks) implements Codec<V> {
    @Override
    public byte[] encode(V value) {
      return inner.encode(value);
    }

    @Override
    public V decode(byte[] bytes) {
      return inner.decode(bytes);
    }

    @Override
    public boolean keepsUnknownFields() {
      return asks && inner.keepsUnknownFields();
    }

    @Override
    public boolean hasUnknownFields(V decoded) {
      return asks && inner.hasUnknownFields(decoded);
    }
  }

  record Gem(int carats) {}

  static final class Pouch {
    private final List<Gem> held;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Pouch(List<Gem> gems) {
      held = List.copyOf(gems);
    }

    @JsonValue
    List<Gem> gems() {
      return held;
    }
  }

  record Parcel(boolean hasMore) {}

  private static final class ParcelCodec implements Codec<Parcel> {
    @Override
    public byte[] encode(Parcel parcel) {
      return new byte[1];
    }

    @Override
    public Parcel decode(byte[] bytes) {
      return new Parcel(bytes.length > 1);
    }

    @Override
    public boolean hasUnknownFields(Parcel parcel) {
      return parcel.hasMore();
    }
  }

  @Test
  void aCopyIsFoundWhereItsCodecCannotNameItsType() {
    Gem gem = json("{'carats':1,'x':9}").decode(Codecs.json(Gem.class));
    Parcel parcel = json("12").decode(new ParcelCodec());
    assertRefused(
        Writes.update(new ParcelCodec(), Value.ABSENT, none -> new Parcel(!parcel.hasMore())));
    assertRefused(
        Writes.update(
            new Wrapper<>(Codecs.json(Bundle.class), true),
            Value.ABSENT,
            none -> new Bundle(new Pouch(List.of(gem)))));
    assertRefused(
        Writes.update(
            Codecs.json(Bundle.class), Value.ABSENT, none -> new Bundle(new Pouch(List.of(gem)))));
  }

  record Bundle(Pouch pouch) {}

  record Rod(int charges) {}

  @Test
  void aWrappedCodecOutdatesItsTypesOnlyOnceTheProgramHasReadOne() {
    Codec<Rod> codec = new Wrapper<>(Codecs.json(Rod.class), true);
    assertRefused(Writes.update(codec, json("{'charges':1,'x':9}"), rod -> rod));
    assertThat(stored(Writes.update(codec, json("{'charges':1}"), rod -> rod))).hasSize(1);
    assertThat(json("{'charges':1,'x':9}").decode(codec)).isEqualTo(new Rod(1));
    assertRefused(Writes.update(Codecs.json(Rod.class), json("{'charges':1}"), rod -> rod));
  }

  record Wand(int charges) {}

  record Staff(int charges) {}

  @Test
  void aCodecThatWrapsTheJsonOneDropsNone() {
    Value stored = json("{'charges':1,'x':9}");
    assertRefused(Writes.update(new Wrapper<>(Codecs.json(Wand.class), false), stored, w -> w));
    assertRefused(
        Writes.put(new Wrapper<>(Codecs.json(Staff.class), true), stored, json("{'charges':2}")));
  }

  /** Takes anything after its first byte for a newer build's. */
  private record FirstByte() implements Codec<byte[]> {
    @Override
    public byte[] encode(byte[] value) {
      return value.clone();
    }

    @Override
    public byte[] decode(byte[] bytes) {
      return bytes.clone();
    }

    @Override
    public boolean keepsUnknownFields() {
      return true;
    }

    @Override
    public boolean hasUnknownFields(byte[] decoded) {
      return decoded.length > 1;
    }
  }

  @Test
  void anApplicationsCodecHasTheSameRule() {
    assertRefused(Writes.put(new FirstByte(), json("12"), json("3")));
    assertRefused(Writes.update(new FirstByte(), json("12"), value -> value));
    assertThat(stored(Writes.update(new FirstByte(), json("1"), v -> v))).containsExactly("1");
    assertThat(json("12").decode(new FirstByte())).hasSize(2);
    assertRefused(Writes.update(new FirstByte(), json("1"), value -> value));
  }

  static final class Ring {
    public List<String> gems;
  }

  static final class Casket {
    public HashSet<Ring> rings = new HashSet<>();
  }

  record Charms(Set<Item> charms) {}

  @Test
  void oneIsFoundInASetThatReordersOrMergesItsElements() {
    for (int holder = 0; holder < 12; holder++) {
      int at = holder;
      List<String> rings =
          IntStream.range(0, 12)
              .mapToObj(
                  n -> "{'gems':" + Collections.nCopies(n, "'a'") + (n == at ? ",'x':1}" : "}"))
              .toList();
      assertRefused(
          Writes.update(Codecs.json(Casket.class), json("{'rings':" + rings + "}"), c -> c));
    }
    Value twins = json("{'charms':[{'name':'a','x':1},{'name':'a','x':2}]}");
    assertThat(Writes.update(Codecs.json(Charms.class), twins, c -> c).cause())
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("newer build");
  }

  record AliasedPurse(@JsonAlias("coins") long gold) {}

  @Retired("coins")
  record NewPurse(long gold) {}

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record SparsePurse(long gold) {}

  @Test
  void aFieldThatMayHaveBeenRenamedIsNotReadAsZero() {
    for (String stored : List.of("{'coins':500}", "{'coins':0}", "{'wallet':{'gold':500}}")) {
      for (Class<?> type : List.of(Purse.class, SparsePurse.class)) {
        assertThatThrownBy(() -> json(stored).decode(Codecs.json(type)))
            .isInstanceOf(CodecException.class)
            .hasMessageContaining("@JsonAlias");
      }
    }
    assertThatThrownBy(() -> updated(SparsePurse.class, "{'coins':500}", p -> new SparsePurse(1)))
        .hasMessageContaining("@JsonAlias");
  }

  @Retired("tokens")
  static final class Wallet {
    @JsonAlias("bullion")
    public long gold;
  }

  static final class Trader {
    @JsonUnwrapped(prefix = "my_")
    public Wallet wallet;
  }

  @Test
  void norIsOneOfAnUnwrappedObject() {
    assertThatThrownBy(() -> json("{'my_coins':500}").decode(Codecs.json(Trader.class)))
        .isInstanceOf(CodecException.class)
        .hasMessageContainingAll("my_coins", "my_gold");
    assertThat(updated(Trader.class, "{'my_tokens':500}", t -> t)).isEqualTo("{'my_gold':0}");
  }

  static final class Peddler {
    @JsonUnwrapped public Wallet wallet;
  }

  @Test
  void anUnwrappedObjectsAliasCounts() {
    assertThat(updated(Peddler.class, "{'bullion':500}", p -> p)).isEqualTo("{'gold':500}");
  }

  record Till(long gold) {}

  @Test
  void oneOfAnotherKindIsNoRenamedField() {
    assertRefused(Writes.update(Codecs.json(Till.class), json("{'motto':'hi'}"), till -> till));
    assertThat(json("{'motto':'hi'}").decode(Codecs.json(Till.class))).isEqualTo(new Till(0));
  }

  @Test
  void aFormerNameOrARetiredFieldBlocksNothing() {
    assertThat(json("{'coins':1,'gold':2}").decode(Codecs.json(NewPurse.class)).gold())
        .isEqualTo(2);
    assertThat(updated(NewPurse.class, "{'coins':1,'gold':2}", p -> p)).isEqualTo("{'gold':2}");
    assertThat(updated(AliasedPurse.class, "{'coins':1}", p -> new AliasedPurse(p.gold() + 1)))
        .isEqualTo("{'gold':2}");
    assertRefused(
        Writes.update(Codecs.json(AliasedPurse.class), json("{'coins':1,'x':1}"), p -> p));
    assertRefused(
        Writes.update(Codecs.json(NewPurse.class), json("{'coins':1,'gold':2,'x':1}"), p -> p));
  }

  record Prepared(long gold, @JsonInclude(JsonInclude.Include.NON_DEFAULT) long gems) {}

  @Test
  void aFieldThatIsStoredOnlyOnceItIsUsedBlocksNothingUntilThen() {
    String unused = updated(Prepared.class, "{'gold':1}", p -> new Prepared(2, p.gems()));
    assertThat(updated(Purse.class, unused, p -> new Purse(3))).isEqualTo("{'gold':3}");
  }

  static final class Satchel {
    public long gold;
    @JsonAnyGetter @JsonAnySetter private final Map<String, Object> rest = new LinkedHashMap<>();
  }

  @Test
  void aClassThatHoldsAllFieldsItselfKnowsThem() {
    assertThat(
            updated(
                Satchel.class,
                "{'gold':1,'x':{'a':[2]}}",
                satchel -> {
                  satchel.gold += satchel.rest.size();
                  return satchel;
                }))
        .isEqualTo("{'gold':2,'x':{'a':[2]}}");
  }

  record Hero(String heroName) {}

  record Duel(Hero firstHero) {}

  @Test
  void anApplicationsMapperHasTheSameProtection() {
    ObjectMapper mapper =
        new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT);
    Codec<Duel> duels = Codecs.json(mapper, Duel.class);
    assertThat(stored(Writes.update(duels, json("{'first_hero':{'hero_name':'a'}}"), d -> d)))
        .singleElement()
        .asString()
        .isEqualToIgnoringWhitespace("{'first_hero':{'hero_name':'a'}}");
    assertRefused(Writes.update(duels, json("{'first_hero':{'hero_name':'a','x':1}}"), d -> d));
    assertRefused(
        Writes.update(Codecs.json(mapper, Hero.class), json("{'hero_name':'a','x':1}"), h -> h));
  }

  @Test
  void bytesThatAreNotJsonAreNotOverwritten() {
    for (String stored : List.of("{'gold':", "{'bag':[", "rubbish")) {
      assertThat(Writes.put(PLAYER, json(stored), json(WHOLE)).cause())
          .isInstanceOf(CodecException.class);
    }
  }
}
