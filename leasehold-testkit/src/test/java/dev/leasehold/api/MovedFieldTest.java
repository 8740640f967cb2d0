package dev.leasehold.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Migration;
import dev.leasehold.Reinterpreted;
import dev.leasehold.Retired;
import dev.leasehold.Table;
import dev.leasehold.testkit.EmbeddedCluster;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One build stores gold, the next adds a wallet, and a third moves the gold into it as it reads.
 */
class MovedFieldTest {
  /** What the first two builds store for 100 gold, with the fields in each order. */
  private static final List<String> STORED =
      List.of(
          "{'name':'Ada','gold':100}",
          "{'name':'Ada','gold':100,'wallet':{'gold':0}}",
          "{'wallet':{'gold':0},'gold':100,'name':'Ada'}");

  private static final List<String> WITH_BOTH_SET =
      List.of(
          "{'name':'Ada','gold':100,'wallet':{'gold':5}}",
          "{'name':'Ada','wallet':{'gold':5},'gold':100}");

  private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Table<byte[]> raw = cluster.member().table("player", Codecs.raw());

  record Wallet(long gold) {}

  static class First {
    public String name;
    public long gold;
  }

  abstract static class WithWallet {
    Wallet wallet = new Wallet(0);

    public Wallet getWallet() {
      return wallet;
    }

    public void setWallet(Wallet wallet) {
      this.wallet = wallet;
    }
  }

  static class Second extends WithWallet {
    public String name;
    public long gold;
  }

  @Retired("gold")
  static class Third extends WithWallet {
    public String name;

    @JsonSetter("gold")
    void moveGold(long gold) {
      wallet = new Wallet(wallet.gold() + gold);
    }
  }

  @Reinterpreted("wallet")
  static class ThirdThatAdds extends Third {}

  @Retired("gold")
  static class ThirdWithCreator extends WithWallet {
    public final String name;

    @JsonCreator
    ThirdWithCreator(@JsonProperty("name") String name) {
      this.name = name;
    }

    @JsonSetter("gold")
    void moveGold(long gold) {
      wallet = new Wallet(wallet.gold() + gold);
    }
  }

  @Reinterpreted("gold")
  static class ThirdThatKeepsTheField extends WithWallet {
    public String name;
    private long gold;

    public long getGold() {
      return gold;
    }

    public void setGold(long gold) {
      this.gold = 0;
      wallet = new Wallet(wallet.gold() + gold);
    }
  }

  @Reinterpreted({"gold", "wallet"})
  @JsonPropertyOrder({"gold", "wallet"})
  static class ThirdThatKeepsAndAdds extends ThirdThatKeepsTheField {}

  @Retired("gold")
  @Reinterpreted("wallet")
  static class ThirdWithConstructor extends WithWallet {
    public String name;

    @JsonCreator
    ThirdWithConstructor(@JsonProperty("gold") long gold) {
      wallet = new Wallet(gold);
    }
  }

  @Retired("gold")
  static class ThirdWithAnySetter extends WithWallet {
    public String name;

    @JsonAnySetter
    void moveGold(String field, long gold) {
      wallet = new Wallet(wallet.gold() + gold);
    }
  }

  @Reinterpreted("wallet")
  static class ThirdWithAnySetterThatAdds extends ThirdWithAnySetter {}

  @Retired("gold")
  static class Bag {
    transient long formerGold;
    public int slots;

    @JsonSetter("gold")
    void keepGold(long gold) {
      formerGold = gold;
    }
  }

  static class Carrier extends WithWallet {
    private Bag bag = new Bag();

    public Bag getBag() {
      return bag;
    }

    public void setBag(Bag bag) {
      this.bag = bag;
      wallet = new Wallet(wallet.gold() + bag.formerGold);
    }
  }

  static class CarrierWithConstructor extends WithWallet {
    public final Bag bag;

    @JsonCreator
    CarrierWithConstructor(@JsonProperty("bag") Bag bag) {
      this.bag = bag;
      wallet = new Wallet(bag.formerGold);
    }
  }

  static class CarrierWithAnySetter extends Carrier {
    @JsonAnySetter
    void ignore(String field, long value) {}
  }

  static class FirstBag {
    public long gold;
    public int slots;
  }

  static class WithBag {
    public FirstBag bag = new FirstBag();
  }

  static class WithBagAndWallet extends WithWallet {
    public FirstBag bag = new FirstBag();
  }

  private static final List<String> IN_BAG =
      List.of(
          "{'bag':{'gold':100,'slots':1},'wallet':{'gold':0}}",
          "{'wallet':{'gold':0},'bag':{'gold':100,'slots':1}}");

  /** A new level heals. */
  @Reinterpreted("level")
  static class Hero {
    private int level;
    public int health;

    public int getLevel() {
      return level;
    }

    public void setLevel(int level) {
      this.level = Math.min(level, 50);
      health = 10 * this.level;
    }
  }

  @Reinterpreted({"level", "health"})
  static class UncheckedHero extends Hero {}

  @BeforeEach
  void deployTwoBuilds() {
    for (Class<?> type : List.of(First.class, Second.class)) {
      try (Leasehold build = cluster.builder().start()) {
        build.table("player", Codecs.json(type));
      }
    }
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void aSetterOfARetiredFieldMovesTheGold() {
    requireKept(Third.class, STORED, 100);
  }

  @Test
  void soItDoesAfterACreator() {
    requireKept(ThirdWithCreator.class, STORED, 100);
  }

  @Test
  void soDoesTheSetterOfAFieldThatTheClassStillHas() {
    requireKept(ThirdThatKeepsTheField.class, STORED, 100);
  }

  @Test
  void aWalletThatIsSetChangesOnlyIfTheClassSaysSo() {
    Table<Third> players = cluster.member().table("player", Codecs.json(Third.class));
    for (String json : WITH_BOTH_SET) {
      store(json);
      assertThatThrownBy(() -> players.get("ada"))
          .isInstanceOf(CodecException.class)
          .hasMessageContainingAll("wallet", "@Reinterpreted", "is lost");
    }
    requireKept(ThirdThatAdds.class, WITH_BOTH_SET, 105);
  }

  @Test
  void theWalletsOwnSetterDoesNotReplaceWhatWasMoved() {
    requireKept(ThirdThatKeepsAndAdds.class, WITH_BOTH_SET, 105);
  }

  @Test
  void aStoredWalletDoesNotReplaceWhatAConstructorHasMoved() {
    requireKept(ThirdWithConstructor.class, STORED, 100);

    store(WITH_BOTH_SET.get(0));
    var players = cluster.member().table("player", Codecs.json(ThirdWithConstructor.class));
    assertThatThrownBy(() -> players.get("ada")).hasMessageContaining("constructor take both");
  }

  @Test
  void aSetterThatKeepsItsValueRunsInItsUsualTurn() {
    byte[] json = "{\"level\":7,\"health\":30}".getBytes(UTF_8);

    assertThat(Codecs.json(UncheckedHero.class).decode(json).health).isEqualTo(30);
  }

  @Test
  void aSetterThatOnlyLimitsItsValueFillsNoOtherField() {
    byte[] json = "{\"level\":70,\"health\":0}".getBytes(UTF_8);

    assertThatThrownBy(() -> Codecs.json(Hero.class).decode(json)).hasMessageContaining("health");
  }

  @Test
  void aClassThatJacksonReadsMovesTheGoldOnlyIfItSaysSo() {
    store(STORED.get(1));
    var players = cluster.member().table("player", Codecs.json(ThirdWithAnySetter.class));
    assertThatThrownBy(() -> players.get("ada")).hasMessageContainingAll("@Reinterpreted");

    requireKept(ThirdWithAnySetterThatAdds.class, STORED, 100);
  }

  @Test
  void goldThatASetterTakesOutOfAnInnerObjectIsKept() {
    requireKept(Carrier.class, IN_BAG, 100);
  }

  @Test
  void alsoIfAnEarlierBuildHasAddedTheWalletAndTheValueLacksIt() {
    WithBag ada = new WithBag();
    ada.bag.gold = 100;
    cluster.member().table("bags", Codecs.json(WithBag.class)).put("ada", ada);
    cluster.member().table("bags", Codecs.json(WithBagAndWallet.class));

    Table<Carrier> players = cluster.member().table("bags", Codecs.json(Carrier.class));

    assertThat(players.get("ada").getWallet().gold()).isEqualTo(100);
  }

  @Test
  void suchAMoveFailsTheReadWhereItCannotBeKept() {
    String withBothSet = "{'wallet':{'gold':5},'bag':{'gold':100,'slots':1}}";
    assertThatThrownBy(() -> decode(Carrier.class, withBothSet))
        .hasMessageContainingAll("wallet", "Codecs.versioned");
    for (String json : IN_BAG) {
      for (Class<?> type : List.of(CarrierWithConstructor.class, CarrierWithAnySetter.class)) {
        assertThatThrownBy(() -> decode(type, json))
            .hasMessageContainingAll("would be lost", "Codecs.versioned");
      }
    }
  }

  @Retired("gold")
  static class ThirdWithFactory extends WithWallet {
    public String name;

    @JsonCreator
    static ThirdWithFactory of(@JsonProperty("gold") long gold) {
      ThirdWithFactory player = new ThirdWithFactory();
      player.setWallet(new Wallet(gold));
      return player;
    }
  }

  @Retired("gold")
  @Reinterpreted("wallet")
  static class ThirdWithDeclaredFactory extends WithWallet {
    public String name;

    @JsonCreator
    static ThirdWithDeclaredFactory of(@JsonProperty("gold") long gold) {
      ThirdWithDeclaredFactory player = new ThirdWithDeclaredFactory();
      player.setWallet(new Wallet(gold));
      return player;
    }
  }

  @Test
  void norWhatAFactoryHasMoved() {
    requireKept(ThirdWithDeclaredFactory.class, STORED, 100);
    for (String json : STORED) {
      assertThat(decode(ThirdWithFactory.class, json).getWallet().gold()).as(json).isEqualTo(100);
    }
  }

  @Retired("gold")
  static class ThirdThatNeedsGold extends WithWallet {
    public String name;

    @JsonCreator
    ThirdThatNeedsGold(@JsonProperty("gold") Long gold) {
      wallet = new Wallet(gold);
    }
  }

  @Test
  void aMoveThatCannotBeRehearsedFailsTheRead() {
    assertThatThrownBy(() -> decode(ThirdThatNeedsGold.class, STORED.get(1)))
        .hasMessageContainingAll("wallet", "would be lost");
  }

  private static final ThreadLocal<Long> HANDED_ON = ThreadLocal.withInitial(() -> 0L);

  @Retired("gold")
  static class HandingBag {
    public int slots;

    @JsonSetter("gold")
    void handOn(long gold) {
      HANDED_ON.set(gold);
    }
  }

  static class Receiver extends WithWallet {
    private HandingBag bag = new HandingBag();

    public HandingBag getBag() {
      return bag;
    }

    public void setBag(HandingBag bag) {
      this.bag = bag;
      wallet = new Wallet(wallet.gold() + HANDED_ON.get());
      HANDED_ON.remove();
    }
  }

  @Test
  void goldThatIsHandedOnThroughAStaticFieldIsKept() {
    requireKept(Receiver.class, IN_BAG, 100);
  }

  @Retired("gold")
  static class CachingBag {
    public long coins;
    transient int[] cache = {1, 2, 3};

    @JsonSetter("gold")
    void move(long gold) {
      coins = gold;
    }
  }

  static class Bystander {
    public final CachingBag bag;
    public int level;

    @JsonCreator
    Bystander(@JsonProperty("bag") CachingBag bag) {
      this.bag = bag;
    }
  }

  @Test
  void aHolderThatMovesNothingReadsAnInnerObjectWithACache() {
    Bystander read = decode(Bystander.class, "{'bag':{'gold':100},'level':3}");
    assertThat(List.of(read.bag.coins, (long) read.level)).containsExactly(100L, 3L);
  }

  @Retired("gold")
  static class Fourth extends WithWallet {
    public String name;
  }

  @Test
  void aBuildWithoutTheSetterIsRefusedUntilNoValueNeedsIt() {
    store(STORED.get(0));
    Table<Third> moving = cluster.member().table("player", Codecs.json(Third.class));
    assertThatThrownBy(() -> cluster.member().table("player", Codecs.json(Fourth.class)))
        .hasMessageContainingAll("$.gold", "'ada'", "every value has been written");
    moving.update("ada", ada -> ada);
    Table<Fourth> players = cluster.member().table("player", Codecs.json(Fourth.class));
    assertThat(players.get("ada").getWallet().gold()).isEqualTo(100);

    store(STORED.get(0));
    assertThatThrownBy(() -> players.get("ada")).hasMessageContaining("an earlier build moves");
    assertThatThrownBy(() -> players.update("ada", ada -> ada)).hasMessageContaining("gold");
    assertThat(moving.get("ada").getWallet().gold()).isEqualTo(100);
  }

  @Test
  void aFieldThatHoldsZeroIsStillMoved() {
    store("{'name':'Ada','gold':0}");
    cluster.member().table("player", Codecs.json(Third.class));
    assertThatThrownBy(() -> cluster.member().table("player", Codecs.json(Fourth.class)))
        .hasMessageContainingAll("$.gold", "'ada'");
  }

  @Test
  void aMigrationBetweenClassesMustReadWithOneThatMovesIt() {
    store(STORED.get(0));
    cluster.member().table("player", Codecs.json(Third.class));
    Codec<Fourth> plain = Codecs.json(Fourth.class);
    Codec<Fourth> codec =
        Codecs.versioned(plain, Migration.of(1, plain, plain, same -> same, same -> same));
    assertThatThrownBy(() -> cluster.member().table("player", codec))
        .hasMessageContainingAll("reads version 0", "retired field");
  }

  @Test
  void norDoesAMigrationDropWhatIsStillBeingMoved() {
    store(STORED.get(0));
    cluster.member().table("player", Codecs.json(Third.class));
    Migration idle = Migration.json(1, json -> {}, json -> {});
    Table<Fourth> players =
        cluster.member().table("player", Codecs.versioned(Codecs.json(Fourth.class), idle));
    assertThatThrownBy(() -> players.get("ada")).hasMessageContaining("an earlier build moves");
  }

  @Test
  void norDoesItPassOverThat() {
    Migration toCents =
        Migration.json(
            1, json -> scale(json, gold -> gold * 100), json -> scale(json, gold -> gold / 100));
    Codec<Third> codec = Codecs.versioned(Codecs.json(Third.class), toCents);
    byte[] unmoved = STORED.get(1).replace('\'', '"').getBytes(UTF_8);
    assertThatThrownBy(() -> codec.decode(unmoved)).hasMessageContainingAll("gold", "former name");
  }

  @Test
  void oneThatRenamesAnotherFieldLeavesTheMoveToTheSetter() {
    Migration renames =
        Migration.json(
            1,
            json -> json.set("name", json.remove("nick")),
            json -> json.set("nick", json.remove("name")));
    Codec<Third> codec = Codecs.versioned(Codecs.json(Third.class), renames);
    Third ada = codec.decode("{\"nick\":\"Ada\",\"gold\":100}".getBytes(UTF_8));
    assertThat(ada.getWallet().gold()).isEqualTo(100);
  }

  private static void scale(ObjectNode player, LongUnaryOperator by) {
    player.withObject("/wallet").put("gold", by.applyAsLong(player.at("/wallet/gold").asLong()));
  }

  private static <V> V decode(Class<V> type, String json) {
    return Codecs.json(type).decode(json.replace('\'', '"').getBytes(UTF_8));
  }

  private <V extends WithWallet> void requireKept(Class<V> type, List<String> values, long gold) {
    Table<V> players = cluster.member().table("player", Codecs.json(type));
    for (String json : values) {
      store(json);
      assertThat(players.get("ada").getWallet().gold()).as(json).isEqualTo(gold);

      players.update("ada", ada -> ada);

      assertThat(raw.get("ada")).asString().contains("\"wallet\":{\"gold\":" + gold + "}");
      assertThat(players.get("ada").getWallet().gold()).as(json).isEqualTo(gold);
    }
  }

  private void store(String json) {
    raw.put("ada", json.replace('\'', '"').getBytes(UTF_8));
  }
}
