package dev.leasehold.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Feed;
import dev.leasehold.History;
import dev.leasehold.Index;
import dev.leasehold.Leasehold;
import dev.leasehold.Migration;
import dev.leasehold.RequestId;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.Table;
import dev.leasehold.Topic;
import dev.leasehold.UnverifiedRetryException;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.testkit.EmbeddedCluster;
import dev.leasehold.testkit.Fault;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Builds with declared versions, beside each other and through migrations. */
@Timeout(180)
class DeclaredVersionsTest {
  record Old(String name, long gold) {}

  record Wallet(long gold, long gems) {}

  record Player(String name, Wallet wallet) {
    Player plus(long gold, long gems) {
      return new Player(name, new Wallet(wallet.gold + gold, wallet.gems + gems));
    }
  }

  record Famous(String name, Wallet wallet, long fame) {}

  private static final Migration TO_WALLET =
      Migration.json(1, DeclaredVersionsTest::up, DeclaredVersionsTest::down);
  private static final Codec<Old> OLD = Codecs.json(Old.class);
  private static final Codec<Player> NEW = Codecs.versioned(Codecs.json(Player.class), TO_WALLET);
  private static final Codec<Player> DROPPED = Codecs.versioned(Codecs.json(Player.class), 1);
  private static final Player ADA = new Player("Ada", new Wallet(100, 0));

  private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Table<byte[]> raw = member().table("player", Codecs.raw());

  private static void up(ObjectNode player) {
    player.putObject("wallet").put("gems", 0).set("gold", player.remove("gold"));
  }

  private static void down(ObjectNode player) {
    player.set("gold", player.remove("wallet").get("gold"));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private Leasehold member(Command<?, ?, ?>... commands) {
    return cluster.member(builder -> builder.register(commands).timeout(Duration.ofSeconds(20)));
  }

  private void storeWithOldBuild() {
    try (Leasehold old = member()) {
      old.table("player", OLD).put("ada", new Old("Ada", 100));
    }
  }

  private String stored() {
    return new String(raw.get("ada"), UTF_8);
  }

  private static Codec<Player> with(Consumer<ObjectNode> up, Consumer<ObjectNode> down) {
    return Codecs.versioned(Codecs.json(Player.class), Migration.json(1, up, down));
  }

  private static <V> Command<V, V, V> swap(Codec<V> codec) {
    return new Command<>(
        "swap",
        1,
        codec,
        codec,
        (cell, next) -> {
          V before = cell.get();
          cell.set(next);
          return before;
        });
  }

  @Test
  void duringADeployNoCallOfEitherBuildFailsWhoeverOwnsTheKey() {
    Command<Old, Old, Old> oldSwap = swap(OLD);
    Command<Player, Player, Player> newSwap = swap(NEW);
    Table<Old> old = member(oldSwap).table("player", OLD);
    Table<Player> fresh = member(newSwap).table("player", NEW);
    for (Table<?> owner : List.of(old, fresh, raw)) {
      old.put("ada", new Old("Ada", 100));
      owner.prefer("ada");

      assertThat(fresh.apply("ada", newSwap, ADA.plus(1, 0))).isEqualTo(ADA);
      assertThat(old.apply("ada", oldSwap, new Old("Ada", 102)).gold).isEqualTo(101);
      assertThat(fresh.compareAndSet("ada", ADA.plus(2, 0), ADA.plus(3, 0))).isTrue();
      assertThat(old.get("ada").gold).isEqualTo(103);
      fresh.put("ada", ADA);
      assertThatThrownBy(() -> fresh.put("ada", ADA.plus(0, 1))).hasMessageContaining("gems");
      assertThat(stored()).isEqualTo("{\"name\":\"Ada\",\"gold\":100}");
    }
    assertThatThrownBy(() -> cluster.migrate("player", 1)).hasMessageContaining("only version 0");
  }

  @Test
  void aNewTableBeginsAtTheNewestVersionAndOneWithValuesDoesNot() {
    member().table("fresh", DROPPED).put("ada", ADA.plus(0, 1));
    assertThatThrownBy(() -> member().table("fresh", OLD)).isInstanceOf(CodecException.class);

    try (Leasehold old = member()) {
      old.table("empty", OLD);
      assertThatThrownBy(() -> member().table("empty", DROPPED)).isInstanceOf(CodecException.class);
    }
    member().table("empty", DROPPED).put("ada", ADA.plus(0, 1));

    raw.put("ada", OLD.encode(new Old("Ada", 100)));
    assertThatThrownBy(() -> member().table("player", DROPPED))
        .hasMessageContainingAll("dropped the migration", "leasehold migrate player --to 1");
    assertThat(member().table("player", NEW).get("ada")).isEqualTo(ADA);
  }

  @Test
  void aMigrationKeepsTimesToLiveAndThenAdmitsABuildThatHasDroppedIt() {
    storeWithOldBuild();
    Table<Player> players = member().table("player", NEW);
    Map<String, Player> many = new HashMap<>();
    for (int i = 0; i < 3000; i++) {
      many.put("p" + i, ADA.plus(i, 0));
    }
    players.putAll(many);
    players.expiringAfter(Duration.ofDays(1)).put("ada", ADA);

    cluster.migrate("player", 1);

    Table<Player> later = member().table("player", DROPPED);
    assertThat(later.getAll(many.keySet())).isEqualTo(many);
    assertThat(later.scan("ada", null, 10).items().get(0).expiresAt()).isPresent();
    assertThatThrownBy(() -> cluster.migrate("player", 0)).hasMessageContaining("only version 1");
  }

  @Test
  void anIndexOfAMovedFieldHoldsEveryKeyInEitherVersion() {
    storeWithOldBuild();
    Table<Player> players = member().table("player", NEW);
    players.put("bo", ADA.plus(-1, 0));
    Index<Player> byGold = players.index("wallet.gold|gold").create();
    Index<Player> byWallet = players.index("wallet.gold").create();
    assertThatThrownBy(() -> players.index("wallet.glod").create()).hasMessageContaining("glod");

    for (int version : new int[] {1, 0}) {
      cluster.migrate("player", version);

      assertThat(byGold.atLeast(0).keys(null, 10).items()).containsExactly("bo", "ada");
      if (version == 1) {
        assertThat(byWallet.atLeast(0).keys(null, 10).items()).hasSize(2);
      }
    }
    assertThatThrownBy(() -> byWallet.atLeast(0).keys(null, 10))
        .hasMessageContaining("leasehold migrate player --to 1");
  }

  @Test
  void aFunctionThatThrowsLeavesItsValueAndNamesTheKey() {
    storeWithOldBuild();
    raw.put("bo", "{\"name\":\"Bo\",\"gold\":5}".getBytes(UTF_8));
    Consumer<ObjectNode> picky =
        player -> {
          if (player.path("name").asText().equals("Ada")) {
            throw new IllegalStateException("no Ada");
          }
          up(player);
        };
    Table<Player> players = member().table("player", with(picky, DeclaredVersionsTest::down));

    assertThatThrownBy(() -> players.get("ada")).hasMessageContainingAll("player/ada", "no Ada");
    assertThatThrownBy(() -> players.put("ada", ADA)).hasMessageContaining("player/ada");
    assertThatThrownBy(() -> cluster.migrate("player", 1)).hasMessageContainingAll("ada", "no Ada");

    assertThat(stored()).isEqualTo("{\"name\":\"Ada\",\"gold\":100}");
    assertThat(raw.get("bo")).asString().contains("wallet");
    assertThatThrownBy(() -> member().table("player", DROPPED)).isInstanceOf(CodecException.class);
  }

  @Test
  void aFunctionDownThatLeavesANewFieldStoresNothingThatTheEarlierBuildCouldNotRead() {
    storeWithOldBuild();
    Consumer<ObjectNode> lazy = player -> player.set("gold", player.get("wallet").get("gold"));
    try (Leasehold member = member()) {
      Table<Player> players = member.table("player", with(DeclaredVersionsTest::up, lazy));
      assertThatThrownBy(() -> players.put("ada", ADA))
          .hasMessageContainingAll("Mend that function", "wallet");
    }

    member().table("player", NEW);
    cluster.migrate("player", 1);
    Migration idle = Migration.json(2, player -> {}, player -> {});
    Table<Famous> famous =
        member().table("player", Codecs.versioned(Codecs.json(Famous.class), idle));
    assertThatThrownBy(() -> famous.put("ada", new Famous("Ada", ADA.wallet, 0)))
        .hasMessageContainingAll("Mend that function", "$.fame");
  }

  private static Migration idle(int version) {
    return Migration.json(version, json -> {}, json -> {});
  }

  /** The classes of one version. */
  @SuppressWarnings("SameNameButDifferent") // Two builds have the same names.
  interface First {
    enum Rank {
      LOW
    }

    sealed interface Item permits Sword {}

    record Sword(int edge) implements Item {}

    record Hero(Rank rank, Map<Rank, Long> wins, List<Item> items, int xp, float luck) {}
  }

  /** Those of the next, each of which can hold more. */
  @SuppressWarnings("SameNameButDifferent")
  interface Second {
    enum Rank {
      LOW,
      HIGH
    }

    sealed interface Item permits Sword, Bow {}

    record Sword(long edge) implements Item {}

    record Bow(int range) implements Item {}

    record Hero(Rank rank, Map<Rank, Long> wins, List<Item> items, long xp, double luck) {}
  }

  @Test
  void aNewConstantSubtypeOrWiderNumberIsNotStoredAsTheEarlierVersion() {
    Codec<Second.Hero> next = Codecs.versioned(Codecs.json(Second.Hero.class), idle(2));
    Table<First.Hero> old =
        member().table("hero", Codecs.versioned(Codecs.json(First.Hero.class), 1));
    Table<Second.Hero> fresh = member().table("hero", next);
    Second.Rank low = Second.Rank.LOW;
    fresh.put("ada", new Second.Hero(low, Map.of(low, 1L), List.of(new Second.Sword(2)), 3, 0.5));

    Map.of(
            "\"HIGH\" in $.rank", new Second.Hero(Second.Rank.HIGH, Map.of(), List.of(), 0, 0),
            "\"HIGH\" in $.wins",
                new Second.Hero(low, Map.of(Second.Rank.HIGH, 1L), List.of(), 0, 0),
            "\"range\":1} in $.items[]",
                new Second.Hero(low, Map.of(), List.of(new Second.Bow(1)), 0, 0),
            "<Sword>.edge",
                new Second.Hero(low, Map.of(), List.of(new Second.Sword(1L << 40)), 0, 0),
            "$.xp", new Second.Hero(low, Map.of(), List.of(), 1L << 40, 0),
            "$.luck", new Second.Hero(low, Map.of(), List.of(), 0, 0.123456789012))
        .forEach(
            (place, hero) ->
                assertThatThrownBy(() -> fresh.put("ada", hero))
                    .hasMessageContainingAll(place, "leasehold migrate hero --to 2"));

    assertThat(old.get("ada").xp()).isEqualTo(3);
  }

  @Test
  void aRollbackAfterAFinishedMigrationIsHeldToTheEarlierVersionsFields() {
    try (Leasehold first = member()) {
      first.table("player", DROPPED).put("ada", ADA);
    }
    Table<Famous> famous =
        member().table("player", Codecs.versioned(Codecs.json(Famous.class), idle(2)));
    cluster.migrate("player", 2);
    famous.put("ada", new Famous("Ada", ADA.wallet, 7));

    assertThatThrownBy(() -> cluster.migrate("player", 1)).hasMessageContainingAll("ada", "$.fame");

    assertThat(famous.get("ada").fame).isEqualTo(7);
    assertThatThrownBy(() -> member().table("player", DROPPED)).isInstanceOf(CodecException.class);
  }

  record Asked(String name, long gold) {
    public boolean isRich() {
      return gold > 1000;
    }
  }

  record WithGems(String name, long gold, long gems) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(value = Axe.class, name = "axe"))
  interface Weapon {}

  record Axe(int edge) implements Weapon {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(value = RunicAxe.class, name = "axe"))
  interface RunicWeapon {}

  record RunicAxe(int edge, int runes) implements RunicWeapon {}

  @Test
  void aFieldThatIsLeftInAnAnnotatedSubtypeOrBesideAGetterIsRefused() {
    assertThatThrownBy(() -> putAsVersion1(Weapon.class, RunicWeapon.class, new RunicAxe(2, 7)))
        .hasMessageContaining("$<axe>.runes");
    assertThatThrownBy(() -> putAsVersion1(Asked.class, WithGems.class, new WithGems("Ada", 1, 0)))
        .hasMessageContaining("$.gems");
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Row<T>(T hero) {}

  record Seated(Row<Old> row) {}

  record RichSeated(Row<WithGems> row) {}

  @Test
  void soIsOneThatIsLeftInsideAnArray() {
    RichSeated rich = new RichSeated(new Row<>(new WithGems("Ada", 1, 7)));
    assertThatThrownBy(() -> putAsVersion1(Seated.class, RichSeated.class, rich))
        .hasMessageContaining("$.row[0].gems");
  }

  private <V> Table<?> putAsVersion1(Class<?> first, Class<V> next, V value) {
    String table = first.getSimpleName();
    Table<?> old = member().table(table, Codecs.versioned(Codecs.json(first), 1));
    member().table(table, Codecs.versioned(Codecs.json(next), idle(2))).put("ada", value);
    return old;
  }

  @Test
  void aGetterNeedsNoNewVersion() {
    member().table("hero", Codecs.versioned(OLD, 1)).put("ada", new Old("Ada", 1));

    assertThat(member().table("hero", Codecs.versioned(Codecs.json(Asked.class), 1)).get("ada"))
        .isEqualTo(new Asked("Ada", 1));
  }

  @Test
  void aChangeWithoutANewVersionIsRefused() {
    member().table("player", NEW);

    assertThatThrownBy(
            () -> member().table("player", Codecs.versioned(Codecs.json(Famous.class), TO_WALLET)))
        .hasMessageContainingAll("$.fame", "migration to version 2");
  }

  @Test
  void twoBuildsThatDisagreeOnAVersionStopItsSwitch() {
    storeWithOldBuild();
    member().table("player", NEW);
    member().table("player", Codecs.versioned(Codecs.json(Famous.class), TO_WALLET));

    assertThatThrownBy(() -> cluster.migrate("player", 1)).hasMessageContaining("$.fame");
  }

  @Test
  void aChangeThatTheEntryRefusesPointsToVersionsAndPassesWithOne() {
    record Textual(String name, String gold) {}
    storeWithOldBuild();
    assertThatThrownBy(() -> member().table("player", Codecs.json(Textual.class)))
        .hasMessageContaining("Codecs.versioned");

    Migration toText =
        Migration.json(
            1,
            player -> player.put("gold", player.get("gold").asText()),
            player -> player.put("gold", Long.parseLong(player.get("gold").asText())));
    assertThat(
            member()
                .table("player", Codecs.versioned(Codecs.json(Textual.class), toText))
                .get("ada")
                .gold)
        .isEqualTo("100");
  }

  @Test
  void aBuildWithNoWayBackWritesNothingBeforeTheSwitch() {
    storeWithOldBuild();
    Migration oneWay = Migration.json(1, DeclaredVersionsTest::up);
    Table<Player> players =
        member().table("player", Codecs.versioned(Codecs.json(Player.class), oneWay));

    assertThat(players.get("ada")).isEqualTo(ADA);
    assertThatThrownBy(() -> players.put("ada", ADA)).hasMessageContaining("no function down");
    cluster.migrate("player", 1);
    players.put("ada", ADA);
    assertThatThrownBy(() -> cluster.migrate("player", 0)).hasMessageContaining("no function down");
  }

  @Test
  void aCodecOfOnesOwnMigratesBothWaysAndAnOldBuildNeverMisreadsIt() {
    Codec<String> text = Codecs.string();
    Codec<Old> first =
        new Csv<>(old -> old.name + "," + old.gold, p -> new Old(p[0], Long.parseLong(p[1])));
    Codec<Player> second =
        new Csv<>(
            p -> p.wallet.gems + "," + p.wallet.gold + "," + p.name,
            p -> new Player(p[2], new Wallet(Long.parseLong(p[1]), Long.parseLong(p[0]))));
    Migration step =
        Migration.of(
            1,
            first,
            second,
            old -> new Player(old.name, new Wallet(old.gold, 0)),
            player -> new Old(player.name, player.wallet.gold));
    Leasehold old = member();
    old.table("player", first).put("ada", new Old("Ada", 100));
    Table<Player> players = member().table("player", Codecs.versioned(second, step));
    players.update("ada", ada -> ada.plus(1, 0));
    assertThat(text.decode(raw.get("ada"))).isEqualTo("Ada,101");
    assertThatThrownBy(() -> cluster.migrate("player", 1)).hasMessageContaining("only version 0");

    old.close();
    cluster.migrate("player", 1);
    byte[] newer = raw.get("ada");
    assertThat(newer).asString().endsWith("0,101,Ada");
    assertThatThrownBy(() -> member().table("player", first)).isInstanceOf(CodecException.class);

    cluster.migrate("player", 0);
    Table<Old> back = member().table("player", first);
    assertThat(back.get("ada").gold).isEqualTo(101);
    raw.put("late", newer);
    assertThatThrownBy(() -> back.get("late")).hasMessageContaining("leasehold migrate");
  }

  private record Csv<V>(Function<V, String> writer, Function<String[], V> reader)
      implements Codec<V> {
    @Override
    public byte[] encode(V value) {
      return writer.apply(value).getBytes(UTF_8);
    }

    @Override
    public V decode(byte[] bytes) {
      return reader.apply(new String(bytes, UTF_8).split(",", -1));
    }

    @Override
    public String kind() {
      return "own";
    }
  }

  @Test
  void historyIsReadThroughTheMigrationsAndARestoreBringsNoOldVersionBack() {
    raw.history().keepFor(Duration.ofDays(1));
    storeWithOldBuild();
    Table<Player> players = member().table("player", NEW);
    cluster.migrate("player", 1);
    players.put("ada", ADA.plus(0, 7));
    Table<Player> later = member().table("player", DROPPED);

    History.Listing<Player> shown = players.history().list("ada", null, 10);
    assertThat(shown.entries().get(1).procedure()).isEqualTo("leasehold.migrate");
    History.State<Player> unread = later.history().list("ada", null, 10).entries().get(2).after();
    assertThatThrownBy(() -> later.history().restore("ada", unread, shown.version(), null))
        .hasMessageContaining("dropped the migration");

    assertThat(
            players.history().restore("ada", shown.entries().get(2).after(), shown.version(), null))
        .isTrue();
    assertThat(later.get("ada")).isEqualTo(ADA);
  }

  private static <V> Command<V, V, Void> deliver(Codec<V> codec) {
    return new Command<>(
        "deliver",
        1,
        codec,
        Codecs.none(),
        (cell, player) -> {
          cell.set(player);
          return null;
        });
  }

  private static <V> void announce(Table<V> table, Codec<V> codec, String key, V value) {
    Command<V, Void, Void> announce =
        new Command<>(
            "announce",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, none) -> {
              cell.schedule("later", cell.now().plus(Duration.ofDays(1)), deliver(codec), value);
              cell.emit(new Topic<>("news", codec), value);
              return null;
            });
    table.apply(key, announce, null);
  }

  @Test
  void timersAndEventsFollowTheirTableAndKeepABuildFromDroppingTheMigration() {
    Leasehold old = member(deliver(OLD));
    announce(old.table("player", OLD), OLD, "ada", new Old("Ada", 100));
    Leasehold fresh = member(deliver(NEW));
    Table<Player> players = fresh.table("player", NEW);
    announce(players, NEW, "bo", ADA.plus(1, 0));
    assertThatThrownBy(() -> announce(players, NEW, "cy", ADA.plus(0, 1)))
        .hasMessageContaining("leasehold migrate --timers deliver/1 --to 1");
    List<Long> gold = new ArrayList<>();
    old.events(new Topic<>("news", OLD)).forEach(event -> gold.add(event.value().gold));
    assertThat(gold).containsExactlyInAnyOrder(100L, 101L);
    old.close();
    assertThatThrownBy(() -> member(deliver(DROPPED)))
        .hasMessageContaining("timers of 'deliver/1'");

    cluster.migrate("player", 1);

    announce(players, NEW, "cy", ADA.plus(0, 1));
    List<Player> news = new ArrayList<>();
    fresh.events(new Topic<>("news", NEW)).forEach(event -> news.add(event.value()));
    assertThat(news).containsExactlyInAnyOrder(ADA, ADA.plus(1, 0), ADA.plus(0, 1));
    Leasehold later = member(deliver(DROPPED));
    assertThatThrownBy(() -> later.events(new Topic<>("news", DROPPED)))
        .hasMessageContaining("leasehold migrate --topic news --to 1");
    Table<Player> laterPlayers = later.table("player", DROPPED);
    fresh.close();
    cluster.advanceTime(Duration.ofDays(2));
    cluster.awaitTimers();
    assertThat(laterPlayers.getAll(List.of("ada", "bo", "cy")).values())
        .containsExactlyInAnyOrderElementsOf(news);
  }

  private static <V> void emit(Leasehold member, Codec<V> codec, V event) {
    Command<Long, Void, Void> emit =
        new Command<>(
            "emit",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, none) -> {
              cell.emit(new Topic<>("news", codec), event);
              return null;
            });
    member.table("desk", Codecs.int64()).apply("a", emit, null);
  }

  @Test
  void aTopicWaitsForItsConsumersAndRefusesAnEmitterThatHasDroppedAMigration() {
    Leasehold consumer = member();
    consumer.events(new Topic<>("news", OLD));
    Leasehold emitter = member();
    emit(emitter, NEW, ADA);
    assertThatThrownBy(() -> emit(emitter, NEW, ADA.plus(0, 1)))
        .hasMessageContaining("leasehold migrate --topic news --to 1");
    assertThatThrownBy(() -> cluster.migrate(new Topic<>("news", NEW), 1))
        .hasMessageContaining("only version 0");

    consumer.close();
    cluster.migrate(new Topic<>("news", NEW), 1);

    emit(emitter, NEW, ADA.plus(0, 1));
    assertThatThrownBy(() -> emit(member(), DROPPED, ADA))
        .hasMessageContaining("dropped the migration");
  }

  @Test
  void aMemberThatWasCutOffRecordsThatItMayHaveStoredTheOldVersion() throws Exception {
    Codec<String> full =
        Codecs.versioned(
            Codecs.string(),
            Migration.of(
                1,
                Codecs.string(),
                Codecs.string(),
                text -> text + "0",
                text -> text.substring(0, text.length() - 1)));
    Codec<String> dropped = Codecs.versioned(Codecs.string(), 1);
    Leasehold member = member();
    Table<String> old = member.table("cents", Codecs.string());
    old.put("ada", "1");
    member().table("cents", full);
    try (Fault unused = cluster.cutOff(member)) {
      cluster.migrate("cents", 1);
      member().table("cents", dropped);
    }
    awaitVersion0In("cents");
    assertThatThrownBy(() -> old.put("bo", "2")).hasMessageContaining("--to 0");
    assertThat(member.isLive()).isFalse();
    assertThatThrownBy(() -> member().table("cents", dropped))
        .hasMessageContaining("dropped the migration");
    member.close();
    cluster.migrate("cents", 1);
    assertThat(member().table("cents", dropped).get("ada")).isEqualTo("10");
  }

  private void awaitVersion0In(String table) throws InterruptedException {
    Table<byte[]> entries = member().table(SchemaEntry.TABLE, Codecs.raw());
    while (SchemaEntry.of(entries.get(table)).versions().oldest() != 0) {
      Thread.sleep(20);
    }
  }

  @Test
  void soDoesOneThatHasBothVersionsAndGoesOn() throws Exception {
    storeWithOldBuild();
    Leasehold member = member();
    Table<Player> players = member.table("player", NEW);
    member().table("player", NEW);
    try (Fault unused = cluster.cutOff(member)) {
      cluster.migrate("player", 1);
    }
    awaitVersion0In("player");
    players.put("ada", ADA.plus(0, 1));
    assertThat(member.isLive()).isTrue();
  }

  /** Its function down leaves the wallet. */
  private static final Codec<Player> LAZY =
      with(DeclaredVersionsTest::up, json -> json.set("gold", json.get("wallet").get("gold")));

  @Test
  void anEventOfVersion0IsHeldToTheFieldsOfTheBuildsWithoutVersions() {
    Leasehold old = member();
    emit(old, OLD, new Old("Ada", 1));

    assertThatThrownBy(() -> emit(member(), LAZY, ADA))
        .hasMessageContainingAll("Mend that function", "$.wallet");
    old.close();

    assertThatThrownBy(() -> emit(member(), LAZY, ADA)).hasMessageContaining("$.wallet");
    emit(member(), NEW, ADA);
  }

  @Test
  void aConsumerOfTheSameClassIsSuchABuild() {
    member().events(new Topic<>("news", Codecs.json(Player.class)));
    Codec<Player> leaving = with(json -> json.remove("fame"), json -> json.put("fame", 1));

    assertThatThrownBy(() -> emit(member(), leaving, ADA)).hasMessageContaining("$.fame");
  }

  @Test
  void aTimersArgumentIsHeldToThemTooAlsoInARollback() {
    try (Leasehold old = member(deliver(OLD))) {
      announce(old.table("player", OLD), OLD, "ada", new Old("Ada", 100));
      Table<Player> players = member(deliver(LAZY)).table("hero", LAZY);
      assertThatThrownBy(() -> announce(players, LAZY, "bo", ADA))
          .hasMessageContainingAll("$.wallet", "--timers deliver/1");
    }
    cluster.migrate(deliver(LAZY), 1);

    assertThatThrownBy(() -> cluster.migrate(deliver(LAZY), 0))
        .hasMessageContainingAll("player/ada", "$.wallet");
  }

  @Test
  void aBuildWithoutVersionsThatStartsLaterDoesNotPassOverWhatTheFunctionDownHasLeft() {
    record Gift(String name, long gold) {}
    Codec<Gift> plain = Codecs.json(Gift.class);
    try (Leasehold old = member()) {
      emit(old, plain, new Gift("old", 1));
    }
    Migration leaving =
        Migration.json(
            1,
            gift -> gift.remove("gems"),
            gift -> gift.put("gems", gift.get("gold").asLong() - 1));
    Leasehold fresh = member();
    emit(fresh, Codecs.versioned(plain, leaving), new Gift("no gems", 1));
    emit(fresh, Codecs.versioned(plain, leaving), new Gift("gems", 5));

    List<Feed.Event<Gift>> news = new ArrayList<>();
    member().events(new Topic<>("news", plain)).forEach(news::add);

    assertThat(news.get(1).value().name).isEqualTo("no gems");
    assertThatThrownBy(news.get(2)::value).hasMessageContaining("gems");
  }

  @Test
  void anEventThatVersion0CannotHoldIsRefusedAlsoWhenNoOldBuildRuns() {
    try (Leasehold old = member()) {
      emit(old, OLD, new Old("Ada", 1));
    }

    assertThatThrownBy(() -> emit(member(), NEW, ADA.plus(0, 1))).hasMessageContaining("gems");
  }

  @Test
  void noConsumerWithoutVersionsTakesALaterVersionForItsOwn() {
    record Purse(long gold) {}
    emit(member(), NEW, ADA);

    for (Class<?> type : List.of(Old.class, Purse.class, Player.class)) {
      List<Feed.Event<?>> news = new ArrayList<>();
      member().events(new Topic<>("news", Codecs.json(type))).forEach(news::add);
      assertThatThrownBy(news.get(0)::value, type.getName()).isInstanceOf(CodecException.class);
    }
  }

  @Test
  void aTimerWithAFieldThatTheFunctionDownHasLeftWaitsForANewBuild() {
    try (Leasehold old = member(deliver(OLD))) {
      announce(old.table("player", OLD), OLD, "ada", new Old("Ada", 1));
    }
    Codec<Player> leaving =
        with(
            json -> {
              if (json.has("wallet")) {
                json.remove("gold");
              } else {
                up(json);
              }
            },
            json -> json.set("gold", json.get("wallet").get("gold")));
    Command<Old, Player, Void> later =
        new Command<>(
            "deliver",
            1,
            leaving,
            Codecs.none(),
            (cell, player) -> {
              cell.set(new Old("new", player.wallet.gold + player.wallet.gems));
              return null;
            });
    Command<Old, Void, Void> plan =
        new Command<>(
            "plan",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, none) -> {
              cell.schedule("later", cell.now().plus(Duration.ofHours(30)), later, ADA.plus(0, 7));
              return null;
            });
    try (Leasehold fresh = member(later)) {
      fresh.table("player", OLD).apply("bo", plan, null);
    }

    try (Leasehold old = member(deliver(OLD))) {
      Table<Old> players = old.table("player", OLD);
      cluster.advanceTime(Duration.ofDays(2));
      cluster.awaitTimers();
      assertThat(players.get("ada")).isEqualTo(new Old("Ada", 1));
      assertThat(players.get("bo")).isNull();
    }
    Table<Old> players = member(later).table("player", OLD);
    cluster.advanceTime(Duration.ofDays(1));
    cluster.awaitTimers();
    assertThat(players.get("bo")).isEqualTo(new Old("new", 107));
  }

  @Test
  void aConsumerWithAClassOfItsOwnHoldsNoEmitterBack() {
    record Named(String name) {}
    Feed<Feed.Event<Named>> news = member().events(new Topic<>("news", Codecs.json(Named.class)));
    emit(member(), OLD, new Old("Bo", 1));

    emit(member(), NEW, ADA);

    List<String> names = new ArrayList<>();
    news.forEach(event -> names.add(event.value().name));
    assertThat(names).containsExactly("Bo", "Ada");
  }

  @Test
  void knownIssueSuchAConsumerWaitsIfNoOldWriterHasToldTheFields() {
    record Named(String name) {}
    Feed<Feed.Event<Named>> feed = member().events(new Topic<>("news", Codecs.json(Named.class)));

    emit(member(), NEW, ADA);

    List<Feed.Event<Named>> news = new ArrayList<>();
    feed.forEach(news::add);
    assertThatThrownBy(news.get(0)::value, "If it is read, take it off the known issues")
        .hasMessageContaining("versioned codec");
  }

  @Test
  void aConsumerOfAnotherNameDoesNotPassOverWhatAnUncheckedFunctionDownHasLeft() {
    record Renamed(String name, long gold) {}
    try (Leasehold old = member()) {
      emit(old, OLD, new Old("Ada", 1));
    }
    emit(member(), NEW, ADA);
    emit(member(), LAZY, ADA);

    List<Feed.Event<Renamed>> news = new ArrayList<>();
    member().events(new Topic<>("news", Codecs.json(Renamed.class))).forEach(news::add);

    assertThat(news.get(0).value().gold).isEqualTo(1);
    assertThat(news.get(1).value().gold).isEqualTo(100);
    assertThatThrownBy(news.get(2)::value).hasMessageContainingAll("wallet", "versioned codec");
    List<Player> whole = new ArrayList<>();
    member().events(new Topic<>("news", LAZY)).forEach(event -> whole.add(event.value()));
    assertThat(whole.get(2)).isEqualTo(ADA);
  }

  @Test
  void norIfTheOldWritersClassHasAPartThatIsNotCompared() {
    record Open(String name, long gold, JsonNode wallet) {}
    record Renamed(String name, long gold) {}
    emit(member(), Codecs.json(Open.class), new Open("Ada", 1, TextNode.valueOf("none")));
    emit(member(), LAZY, ADA);

    List<Feed.Event<Renamed>> news = new ArrayList<>();
    member().events(new Topic<>("news", Codecs.json(Renamed.class))).forEach(news::add);

    assertThatThrownBy(news.get(1)::value).hasMessageContaining("wallet");
  }

  @Test
  void aTimerOfAnotherClassDoesNotPassOverItEither() {
    record Renamed(String name, long gold) {}
    Codec<Renamed> renamed = Codecs.json(Renamed.class);
    Command<Long, Renamed, Void> pay =
        new Command<>(
            "deliver",
            1,
            renamed,
            Codecs.none(),
            (cell, gift) -> {
              cell.set(gift.gold);
              return null;
            });
    try (Leasehold old = member(pay)) {
      plan(old, "ada", pay, new Renamed("Ada", 1));
    }
    Command<Long, Player, Void> later =
        new Command<>("deliver", 1, LAZY, Codecs.none(), (cell, player) -> null);
    try (Leasehold fresh = member(later)) {
      plan(fresh, "bo", later, ADA);
    }

    Leasehold old = member(pay);
    Table<Long> purses = old.table("purse", Codecs.int64());
    cluster.advanceTime(Duration.ofDays(2));
    cluster.awaitTimers();

    assertThat(purses.getAll(List.of("ada", "bo"))).isEqualTo(Map.of("ada", 1L));
    assertThat(old.timers().of("purse", "bo", null, 1).items()).hasSize(1);
  }

  private static <A> void plan(Leasehold member, String key, Command<Long, A, ?> later, A gift) {
    Command<Long, Void, Void> plan =
        new Command<>(
            "plan",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, none) -> {
              cell.schedule("later", cell.now().plus(Duration.ofHours(30)), later, gift);
              return null;
            });
    member.table("purse", Codecs.int64()).apply(key, plan, null);
  }

  @Test
  void aResultAndAPastStateOfALaterVersionAreNotReadByAClassOfAnotherName() {
    RequestId id = RequestId.of("swap", Instant.now());
    Table<Player> players = member().table("hero", NEW);
    players.history().keepFor(Duration.ofDays(1));
    players.put("ada", ADA);
    players.apply("ada", swap(NEW), ADA.plus(1, 0), id);
    cluster.migrate("hero", 0);

    Table<Old> old = member().table("hero", OLD);

    assertThatThrownBy(() -> old.apply("ada", swap(OLD), new Old("Ada", 101), id))
        .isInstanceOfAny(UnverifiedRetryException.class, AlreadyAppliedException.class);
    assertThatThrownBy(old.history().list("ada", null, 10).entries().get(1).after()::value)
        .isInstanceOf(CodecException.class);
  }

  @Test
  void aRollbackConvertsTheWaitingTimers() {
    Leasehold fresh = member(deliver(NEW));
    announce(fresh.table("player", NEW), NEW, "ada", ADA);

    cluster.migrate("player", 0);

    fresh.close();
    Table<Old> old = member(deliver(OLD)).table("player", OLD);
    cluster.advanceToNextTimer();
    assertThat(old.get("ada")).isEqualTo(new Old("Ada", 100));
  }

  @Test
  void aCommandWithoutTimersNeedsNoMigration() {
    Leasehold old = member(deliver(OLD));
    member(deliver(NEW));
    old.close();

    member(deliver(DROPPED)).table("player", DROPPED).apply("ada", deliver(DROPPED), ADA);

    assertThat(stored()).contains("wallet");
  }

  @Test
  void aRetryAcrossTheSwitchIsARetryAndOneAcrossBuildsNeverRunsAgain() {
    RequestId byOld = RequestId.of("old", Instant.now());
    RequestId byNew = RequestId.of("new", Instant.now());
    Leasehold member = member();
    Table<Old> old = member.table("player", OLD);
    Table<Player> players = member().table("player", NEW);
    old.put("ada", new Old("Ada", 100), byOld);
    players.put("ada", ADA.plus(1, 0), byNew);
    assertThatThrownBy(() -> old.put("ada", new Old("Ada", 101), byNew))
        .isInstanceOf(UnverifiedRetryException.class);
    assertThatThrownBy(() -> players.put("ada", ADA, byOld))
        .isInstanceOf(UnverifiedRetryException.class);
    member.close();
    cluster.migrate("player", 1);
    players.put("ada", ADA.plus(2, 0));

    member().table("player", DROPPED).put("ada", ADA.plus(1, 0), byNew);

    assertThatThrownBy(() -> players.put("ada", ADA.plus(5, 0), byNew))
        .isInstanceOf(RequestIdReusedException.class);
    assertThat(players.get("ada")).isEqualTo(ADA.plus(2, 0));
  }

  @Test
  void anOldMemberThatWasCutOffForTheWholeMigrationStopsUsingTheTable() throws Exception {
    Leasehold member = member();
    Table<Old> old = member.table("player", OLD);
    old.put("ada", new Old("Ada", 100));
    Table<Player> players = member().table("player", NEW);
    try (Fault unused = cluster.cutOff(member)) {
      cluster.migrate("player", 1);
    }

    while (!isRefused(old)) {
      Thread.sleep(20);
    }
    assertThatThrownBy(() -> old.put("bo", new Old("Bo", 1))).hasMessageContaining("--to 0");
    while (member.isLive()) {
      Thread.sleep(20);
    }
    assertThat(member.problems()).anyMatch(problem -> problem.contains("the table 'player'"));
    assertThat(players.get("ada")).isEqualTo(ADA);
  }

  private static boolean isRefused(Table<Old> table) {
    try {
      table.get("nobody");
      return false;
    } catch (CodecException refused) {
      return true;
    }
  }

  record OldFamous(String name, long gold, long fame) {}

  @Test
  void aFieldThatWasRolledBackStopsAMigrationOnlyIfItIsSet() {
    storeWithOldBuild();
    try (Leasehold canary = member()) {
      Table<OldFamous> players = canary.table("player", Codecs.json(OldFamous.class));
      players.put("ada", new OldFamous("Ada", 100, 0));
      players.put("bo", new OldFamous("Bo", 1, 7));
    }
    Migration addsFame = Migration.json(1, player -> {}, player -> player.remove("fame"));
    try (Leasehold fresh = member()) {
      var players = fresh.table("player", Codecs.versioned(Codecs.json(OldFamous.class), addsFame));
      assertThat(players.get("ada").gold).isEqualTo(100);
    }
    Table<Player> players = member().table("player", NEW);
    assertThat(players.get("ada")).isEqualTo(ADA);
    assertThatThrownBy(() -> players.get("bo")).hasMessageContaining("fame");
    raw.delete("bo");
    cluster.migrate("player", 1);
    assertThat(stored()).doesNotContain("fame");
  }

  @Test
  void aTimerThatIsSetBeforeAnyMigrationIsRunByTheOldBuild() {
    storeWithOldBuild();
    try (Leasehold fresh = member(deliver(NEW))) {
      announce(fresh.table("player", NEW), NEW, "bo", ADA);
    }
    Leasehold old = member(deliver(OLD));
    Table<Old> players = old.table("player", OLD);
    cluster.advanceToNextTimer();
    assertThat(players.get("bo")).isEqualTo(new Old("Ada", 100));
    List<Old> news = new ArrayList<>();
    old.events(new Topic<>("news", OLD)).forEach(event -> news.add(event.value()));
    assertThat(news).containsExactly(new Old("Ada", 100));
  }

  @Test
  void aTableThatACanaryBeginsIsSharedWithTheOldBuildUntilItsSiblingIsMigrated() {
    storeWithOldBuild();
    try (Leasehold canary = member()) {
      canary.table("season-2", NEW).put("ada", ADA);
      canary.table("player", NEW);
      canary.table("season-3", NEW).put("ada", ADA);
    }
    try (Leasehold old = member()) {
      assertThat(old.table("season-2", OLD).get("ada").gold).isEqualTo(100);
      assertThat(old.table("season-3", OLD).get("ada").gold).isEqualTo(100);
    }
    member().table("player", NEW);
    cluster.migrate("player", 1);
    member().table("season-4", NEW).put("ada", ADA.plus(0, 1));
  }

  @Test
  void aNewClusterNeedsNoMigration() {
    Leasehold first = member(deliver(NEW));
    first.table("desk", Codecs.int64()).put("a", 1L);
    emit(member(), NEW, ADA.plus(0, 1));
    announce(first.table("player", NEW), NEW, "ada", ADA.plus(0, 1));
    first.table("player", NEW).put("ada", ADA.plus(0, 1));
    assertThat(stored()).contains("wallet");
  }

  @Test
  void clearDeletesEveryKeyOfItsTableAlone() {
    Table<Long> scores = member().table("scores", Codecs.int64());
    Map<String, Long> many = new HashMap<>();
    for (long i = 0; i < 3000; i++) {
      many.put("p" + i, i);
    }
    scores.putAll(many);
    member().table("scores", Codecs.int64()).prefer("p1");
    storeWithOldBuild();

    assertThat(scores.clear()).isEqualTo(3000);

    assertThat(scores.getAll(many.keySet())).isEmpty();
    assertThat(scores.clear()).isZero();
    assertThat(stored()).contains("Ada");
  }
}
