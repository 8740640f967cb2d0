package dev.leasehold.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Index;
import dev.leasehold.Leasehold;
import dev.leasehold.Migration;
import dev.leasehold.NotAppliedException;
import dev.leasehold.Page;
import dev.leasehold.Query;
import dev.leasehold.Ranking;
import dev.leasehold.Reinterpreted;
import dev.leasehold.Table;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Year;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index files a value as the table's class reads it, or its queries fail clearly. */
@Timeout(120)
class IndexTypesTest {
  /** As a tool, or a process of 0.12.0, has no class to tell the store of. */
  private static final Codec<String> TEXT =
      new Codec<>() {
        @Override
        public byte[] encode(String json) {
          return json.replace('\'', '"').getBytes(UTF_8);
        }

        @Override
        public String decode(byte[] json) {
          return new String(json, UTF_8).replace('"', '\'');
        }

        @Override
        public String kind() {
          return "json";
        }
      };

  record Veteran(long level) {}

  record Player(long level, long fame, List<String> titles) {
    Player {
      titles = titles == null ? List.of() : List.copyOf(titles);
      if (fame < 0) {
        throw new IllegalArgumentException("Fame is never negative");
      }
    }
  }

  private final EmbeddedCluster cluster = EmbeddedCluster.start();

  @AfterEach
  void stop() {
    cluster.close();
  }

  private Leasehold member() {
    return cluster.member(builder -> builder.timeout(Duration.ofSeconds(30)));
  }

  private static List<String> keys(Query<?> query) {
    return query.keys(null, 100).items();
  }

  @Test
  void anIndexWithoutTypesIsRebuiltWhileItAnswersAndItsCursorsGoOn() {
    Table<String> raw = member().table("player", TEXT);
    raw.put("ada", "{'level':1}");
    raw.put("bo", "{'level':2,'fame':5}");
    raw.put("cy", "{'level':3,'fame':6}");
    Index<String> untyped = raw.index("fame").create();
    Page<String> first = untyped.keys(null, 1);
    assertThat(first.items()).containsExactly("bo");

    Index<Player> typed = member().table("player", Codecs.json(Player.class)).index("fame");
    List<String> found;
    do {
      found = keys(typed);
      assertThat(found).endsWith("bo", "cy");
    } while (found.size() < 3);

    assertThat(typed.keys(first.next(), 5).items()).containsExactly("cy");
    while (keys(untyped).size() < 3) {
      assertThat(keys(typed)).containsExactly("ada", "bo", "cy");
    }
    assertThat(raw.indexes()).hasSize(1);
    typed.drop();
    assertThat(raw.indexes()).isEmpty();
    assertThatIllegalStateException().isThrownBy(() -> keys(untyped));
  }

  @Test
  void aProcessWithoutTheClassCreatesAnIndexAsARunningMemberWould() {
    member().table("player", Codecs.json(Player.class));
    Table<String> raw = member().table("player", TEXT);
    raw.put("ada", "{'level':1}");

    Index<String> byFame = raw.index("fame").create();

    assertThat(keys(byFame.where(0))).containsExactly("ada");
    assertThatIllegalArgumentException().isThrownBy(() -> keys(byFame.where(true)));
  }

  @Test
  void aValueThatAnEarlierReleaseHasWrappedIsFound() {
    Table<String> raw = member().table("player", TEXT);
    raw.put("ada", "{'@leasehold.v':1,'@leasehold.value':{ 'level' : 4 }}");
    Table<Player> players = member().table("player", Codecs.json(Player.class));

    assertThat(keys(players.index("level", "fame").create().where(4, 0))).containsExactly("ada");
  }

  record Before(@JsonAlias("coins") long gold) {}

  record After(@JsonAlias("gold") long coins) {}

  @Test
  void bothBuildsOfARenameFindBothNames() {
    Table<Before> before = member().table("purse", Codecs.json(Before.class));
    Table<After> after = member().table("purse", Codecs.json(After.class));
    before.put("ada", new Before(5));
    after.put("bo", new After(3));

    assertThat(keys(before.index("gold").create().above(0))).containsExactly("bo", "ada");
    assertThat(keys(after.index("gold").above(0))).containsExactly("bo", "ada");
    assertThat(keys(after.index("coins").create().above(0))).containsExactly("bo", "ada");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Sword.class, name = "sword"),
    @JsonSubTypes.Type(value = Axe.class, name = "axe"),
    @JsonSubTypes.Type(value = Club.class, name = "club"),
    @JsonSubTypes.Type(value = Gift.class, name = "gift")
  })
  interface Item {}

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public static class Sword implements Item {
    public int damage = 9;
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Axe(int damage) implements Item {}

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Club(int damage) implements Item {}

  record Gift(String from) implements Item {}

  @Test
  void eachSubtypeHasItsOwnDefaultOrNoPlace() {
    Table<Item> items = member().table("item", Codecs.json(Item.class));
    items.put("sword", new Sword());
    items.put("axe", new Axe(0));
    items.put("club", new Club(0));
    items.put("sharp axe", new Axe(4));
    items.put("gift", new Gift("ada"));

    assertThat(keys(items.index("damage").create()))
        .containsExactly("axe", "club", "sharp axe", "sword");
  }

  record Auction(long endMillis, Instant end, LocalDateTime listed, String name, boolean open) {}

  @Test
  void aBoundThatTheFieldCannotBeComparedWithIsRefused() {
    Table<Auction> lots = member().table("lot", Codecs.json(Auction.class));
    Stream.<Runnable>of(
            () -> lots.index("endMillis").atMost(Instant.EPOCH),
            () -> lots.index("endMillis").atMost("soon"),
            () -> lots.index("endMillis").startingWith("1"),
            () -> lots.index("end").atMost(5),
            () -> lots.index("end").atMost(LocalDate.EPOCH),
            () -> lots.index("listed").atMost(LocalDate.EPOCH),
            () -> lots.index("listed").atMost(Instant.EPOCH),
            () -> lots.index("name").where(5),
            () -> lots.index("open").where(1))
        .forEach(
            query ->
                assertThatIllegalArgumentException()
                    .isThrownBy(query::run)
                    .withMessageContaining("cannot be compared"));
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Row(long price) {}

  @Test
  void aClassThatIsStoredAsAnArrayIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> member().table("row", Codecs.json(Row.class)).index("price").create())
        .withMessageContaining("stored by name");
  }

  @Test
  void queriesFailWhileAMigrationChangesTheirFieldButRanksAreRight() {
    Codec<Veteran> inTenths =
        Codecs.versioned(
            Codecs.json(Veteran.class),
            Migration.json(
                1,
                json -> json.put("level", json.path("level").asLong() * 10),
                json -> json.put("level", json.path("level").asLong() / 10)));
    Leasehold old = member();
    Table<Veteran> before = old.table("player", Codecs.json(Veteran.class));
    before.changes().keepFor(Duration.ofHours(1));
    before.put("ada", new Veteran(5));
    before.index("level").create();
    Table<Veteran> after = member().table("player", inTenths);
    Index<Veteran> byLevel = after.index("level").create();

    assertThatIllegalStateException()
        .isThrownBy(() -> keys(byLevel.where(50)))
        .withMessageContaining("until `leasehold migrate player --to 1` has finished");
    assertThat(keys(before.index("level").where(5))).containsExactly("ada");
    try (Ranking board = after.ranking("level")) {
      assertThat(board.top(1).get(0).score()).isEqualByComparingTo("50");
    }
    old.close();
    cluster.migrate("player", 1);
    while (byLevel.where(50).keysAsync(null, 1).exceptionally(failure -> null).join() == null) {
      Thread.onSpinWait();
    }
    assertThat(keys(byLevel.where(50))).containsExactly("ada");
  }

  record Purse(long coins) {}

  private static Codec<Purse> purses(boolean hasWayBack) {
    Consumer<ObjectNode> up = json -> json.set("coins", json.remove("level"));
    return Codecs.versioned(
        Codecs.json(Purse.class),
        hasWayBack
            ? Migration.json(1, up, json -> json.set("level", json.remove("coins")))
            : Migration.json(1, up));
  }

  /** The first page of the table has only values that are converted already. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void convertedValuesDoNotPassForProofThatAMigrationIsHarmless(boolean hasWayBack) {
    Table<String> raw = member().table("purse", TEXT);
    Map<String, String> all = new HashMap<>();
    IntStream.range(0, 2500).forEach(i -> all.put("k" + i, "{'level':1}"));
    raw.putAll(all);
    Table<Purse> purses = member().table("purse", purses(hasWayBack));
    for (String after = null; all.size() > 1000; ) {
      Page<String> page = raw.keys("", after, 100);
      page.items().forEach(all::remove);
      raw.putAll(
          page.items().stream().collect(toMap(key -> key, key -> "{'@leasehold.v':1,'coins':1}")));
      after = page.next();
    }
    Index<Purse> byCoins = purses.index("coins").create();

    Throwable failure;
    do {
      failure = catchThrowable(() -> keys(byCoins));
    } while (failure instanceof NotAppliedException);

    assertThat(failure).hasMessageContaining("leasehold migrate purse");
  }

  @Test
  void aHarmlessMigrationIsTriedOnFewValuesHoweverLargeTheyAre() {
    try (Leasehold old = member()) {
      old.table("lot", Codecs.json(Lot.class)).put("k", new Lot(1, "x".repeat(2_000_000)));
    }
    AtomicInteger runs = new AtomicInteger();
    Migration counted = Migration.json(1, json -> runs.incrementAndGet(), json -> {});
    Index<Lot> byPrice =
        member()
            .table("lot", Codecs.versioned(Codecs.json(Lot.class), counted))
            .index("price")
            .create();

    IntStream.range(0, 50).forEach(i -> assertThat(keys(byPrice)).containsExactly("k"));

    assertThat(runs).hasValueBetween(1, 10);
  }

  private static void expectedToFail(String promise, boolean holds) {
    assertThat(holds).as("This now holds, so take it off the known issues: " + promise).isFalse();
  }

  private static boolean findsOrFails(Query<?> query) {
    return query
        .keysAsync(null, 1)
        .handle((page, failure) -> page == null || !page.items().isEmpty())
        .join();
  }

  @Test
  void aMigrationThatChangesOneValueOfALargeTable() {
    try (Leasehold old = member()) {
      Table<Veteran> players = old.table("player", Codecs.json(Veteran.class));
      players.putAll(
          IntStream.range(0, 1500).boxed().collect(toMap(i -> "k" + i, i -> new Veteran(1))));
      Page<String> page = players.keys("", players.keys("", null, 1200).next(), 1);
      players.put(page.items().get(0), new Veteran(0));
    }
    Migration marksNovices =
        Migration.json(
            1,
            json -> json.put("level", json.get("level").asLong() == 0 ? -1 : 1),
            json -> json.put("level", Math.max(0, json.get("level").asLong())));
    Table<Veteran> players =
        member().table("player", Codecs.versioned(Codecs.json(Veteran.class), marksNovices));

    expectedToFail(
        "the first query notices it", findsOrFails(players.index("level").create().where(-1)));
  }

  @Test
  void aQueryOfAProcessWithoutTheClassWhileAMigrationMovesItsField() {
    Table<String> raw = member().table("purse", TEXT);
    raw.put("ada", "{'level':1}");
    member().table("purse", purses(true)).index("coins").create();

    expectedToFail("it finds the key, or fails", findsOrFails(raw.index("coins").where(1)));
  }

  record Stamped(long level, UUID badge) {
    Stamped {
      badge = badge == null ? UUID.randomUUID() : badge;
    }
  }

  @Test
  void aValueWhoseDefaultDiffersEachTimeIsLeftOutAndBlamesNoMigration() {
    member().table("player", TEXT).put("ada", "{'level':1}");
    Codec<Stamped> codec =
        Codecs.versioned(Codecs.json(Stamped.class), Migration.json(1, json -> {}, json -> {}));

    assertThat(keys(member().table("player", codec).index("badge").create())).isEmpty();
  }

  record Rated(long level, long best) {
    Rated {
      best = Math.max(best, level);
    }
  }

  record Unrated(long level, Integer best) {}

  @Reinterpreted("best")
  record Unboxed(long level, int best) {}

  @Test
  void ifTheClassesCodeGivesAFieldRanksFollowItAndQueriesFailUntilItIsStored() {
    try (Leasehold old = member()) {
      old.table("rated", Codecs.json(Veteran.class)).put("ada", new Veteran(7));
      old.table("unboxed", Codecs.json(Unrated.class)).put("ada", new Unrated(7, null));
    }
    assertFollowsCode(member().table("rated", Codecs.json(Rated.class)), new Rated(8, 8));
    assertFollowsCode(member().table("unboxed", Codecs.json(Unboxed.class)), new Unboxed(8, 8));
  }

  private static <V> void assertFollowsCode(Table<V> table, V written) {
    table.changes().keepFor(Duration.ofHours(1));
    try (Ranking board = table.ranking("best")) {
      assertThat(board.placeOf("ada")).isPresent();
    }
    Index<V> byBest = table.index("best").create();
    assertThatIllegalStateException().isThrownBy(() -> keys(byBest)).withMessageContaining("'ada'");

    table.put("ada", written);
    while (catchThrowable(() -> keys(byBest)) instanceof IllegalStateException) {
      Thread.onSpinWait();
    }
    assertThat(keys(byBest)).containsExactly("ada");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  @JsonSubTypes(@JsonSubTypes.Type(value = Wand.class, name = "wand"))
  interface Wrapped {}

  record Wand(long level) implements Wrapped {}

  record Shelf(Wrapped item, OptionalDouble ratio, Year year) {}

  @Test
  void aSubtypeThatStandsUnderItsIdIsNamedInThePath() {
    Table<Shelf> shelves = member().table("shelf", Codecs.json(Shelf.class));
    shelves.put("k", new Shelf(new Wand(7), OptionalDouble.of(Double.NaN), Year.of(2020)));

    assertThatIllegalArgumentException().isThrownBy(() -> shelves.index("item.level").create());
    assertThat(keys(shelves.index("item.wand.level").create().where(7))).containsExactly("k");
    assertThat(keys(shelves.index("year").create().where(2020))).containsExactly("k");
    assertThat(keys(shelves.index("ratio").create())).isEmpty();
  }

  @Test
  void aProcessWithoutTheClassAsksTheDefinitionOfTheBuildsThatRun() {
    Table<String> raw = member().table("purse", TEXT);
    raw.put("ada", "{'level':1}");
    Leasehold old = member();
    old.table("purse", Codecs.json(Veteran.class)).index("level").create();
    Migration toText =
        Migration.json(
            1,
            json -> json.put("level", json.get("level").asText()),
            json -> json.put("level", json.get("level").asLong()));
    member()
        .table("purse", Codecs.versioned(Codecs.json(Titled.class), toText))
        .index("level")
        .create();

    assertThat(keys(raw.index("level").atLeast(1))).containsExactly("ada");
  }

  record Titled(String level) {}

  record Lot(long price, String text) {}

  @Test
  void pagesThatWaitForTheirCallbacksHoldFurtherOnesBack() throws InterruptedException {
    BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    Table<Lot> lots =
        cluster
            .member(builder -> builder.maxMemoryBytes(32 << 20).callbackExecutor(callbacks::add))
            .table("lot", Codecs.json(Lot.class));
    member().table("lot", Codecs.json(Lot.class)).put("k", new Lot(1, "x".repeat(1 << 20)));
    Index<Lot> byPrice = lots.index("price").create();

    List<CompletableFuture<Page<Page.Item<Lot>>>> pages =
        Stream.generate(() -> byPrice.pageAsync(null, 1)).limit(200).toList();
    while (callbacks.size() + pages.stream().filter(CompletableFuture::isDone).count() < 200) {
      Thread.sleep(10);
    }
    callbacks.forEach(Runnable::run);

    assertThat(pages.stream().filter(page -> !page.isCompletedExceptionally()).count())
        .isLessThanOrEqualTo(64);
  }
}
