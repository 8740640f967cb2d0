package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.leasehold.Cell;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Feed;
import dev.leasehold.Leasehold;
import dev.leasehold.Migration;
import dev.leasehold.Retired;
import dev.leasehold.Table;
import dev.leasehold.Topic;
import dev.leasehold.testkit.EmbeddedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A function down that leaves a field which the earlier build drops. */
class RetiredFieldsInMigrationsTest {
  record WithGems(String name, long gold, long gems) {}

  @Retired("gems")
  record Retiring(String name, long gold) {}

  private static final String FIXED = "If it fails, take it off the known issues";
  private static final Migration IDLE = idle(1);

  private final EmbeddedCluster cluster = EmbeddedCluster.start();

  @AfterEach
  void stop() {
    cluster.close();
  }

  private void storeWithGems(String key) {
    try (Leasehold first = cluster.member()) {
      first.table("hero", Codecs.json(WithGems.class)).put(key, new WithGems("Bo", 5, 3));
    }
  }

  private <V> Table<V> version1(Class<V> type) {
    return cluster.member().table("hero", Codecs.versioned(Codecs.json(type), IDLE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatSetsItIsRefused(boolean anEarlierBuildHadIt) {
    if (anEarlierBuildHadIt) {
      storeWithGems("bo");
    }
    Table<Retiring> old = cluster.member().table("hero", Codecs.json(Retiring.class));
    old.put("ada", new Retiring("Ada", 1));
    Table<WithGems> fresh = version1(WithGems.class);

    assertThatThrownBy(() -> fresh.put("ada", new WithGems("Ada", 2, 7)))
        .hasMessageContainingAll("retired", "gems", "Mend that function");

    assertThat(old.get("ada")).isEqualTo(new Retiring("Ada", 1));
  }

  @Test
  void aRollbackNamesTheKeyThatHasSetIt() {
    try (Leasehold old = cluster.member()) {
      old.table("hero", Codecs.json(Retiring.class)).put("ada", new Retiring("Ada", 1));
    }
    Table<WithGems> fresh = version1(WithGems.class);
    cluster.migrate("hero", 1);
    fresh.put("ada", new WithGems("Ada", 1, 7));

    assertThatThrownBy(() -> cluster.migrate("hero", 0)).hasMessageContainingAll("ada", "gems");

    assertThat(fresh.get("ada").gems).isEqualTo(7);
  }

  @Test
  void oneThatOnlyLingersInAValueStopsNoRollback() {
    storeWithGems("bo");
    try (Leasehold old = cluster.member()) {
      old.table("hero", Codecs.json(Retiring.class)).put("ada", new Retiring("Ada", 1));
    }
    Table<Retiring> fresh = version1(Retiring.class);
    cluster.migrate("hero", 1);

    cluster.migrate("hero", 0);

    Table<Retiring> old = cluster.member().table("hero", Codecs.json(Retiring.class));
    assertThat(old.get("bo")).isEqualTo(new Retiring("Bo", 5)).isEqualTo(fresh.get("bo"));
  }

  @Retired("gems")
  record Asked(String name, long gold) {
    public boolean isRich() {
      return gold > 1000;
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(value = Axe.class, name = "axe"))
  interface Weapon {}

  @Retired("gems")
  record Axe(int edge) implements Weapon {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(value = RichAxe.class, name = "axe"))
  interface RichWeapon {}

  record RichAxe(int edge, long gems) implements RichWeapon {}

  /** Its other subtype has a field of the retired name. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Bow.class, name = "bow"),
    @JsonSubTypes.Type(value = Ring.class, name = "ring")
  })
  interface Gear {}

  @Retired("gems")
  record Bow(int range) implements Gear {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  @JsonSubTypes({
    @JsonSubTypes.Type(value = RichBow.class, name = "bow"),
    @JsonSubTypes.Type(value = Ring.class, name = "ring")
  })
  interface RichGear {}

  record RichBow(int range, long gems) implements RichGear {}

  record Ring(long gems) implements Gear, RichGear {}

  record Party(Asked leader, List<Asked> others) {}

  record RichParty(WithGems leader, List<WithGems> others) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Row(Retiring hero) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record RichRow(WithGems hero) {}

  record Seated(Row row) {}

  record RichSeated(RichRow row) {}

  @Retired("gems")
  static final class Moving {
    public String name = "";
    public long gold;
    public long dust;

    @JsonSetter("gems")
    void moveGems(long gems) {
      dust = gems;
    }
  }

  record Dusty(String name, long gold, long dust, long gems) {}

  /** A class that retires the gems, and a later one that has them again. */
  record Builds<A, B>(Class<A> old, A sample, Class<B> fresh, LongFunction<B> withGems) {
    Codec<A> oldAt(int version) {
      return version == 0 ? Codecs.json(old) : Codecs.versioned(Codecs.json(old), version);
    }

    Codec<B> freshAfter(int version) {
      return Codecs.versioned(Codecs.json(fresh), idle(version + 1));
    }

    @Override
    public String toString() {
      return old.getSimpleName();
    }
  }

  static Stream<Builds<?, ?>> builds() {
    LongFunction<WithGems> ada = gems -> new WithGems("Ada", 1, gems);
    Asked bo = new Asked("Bo", 1);
    Retiring cy = new Retiring("Cy", 1);
    return Stream.of(
        new Builds<>(Retiring.class, cy, WithGems.class, ada),
        new Builds<>(Asked.class, bo, WithGems.class, ada),
        new Builds<>(Weapon.class, new Axe(1), RichWeapon.class, gems -> new RichAxe(1, gems)),
        new Builds<>(
            Gear.class,
            new Bow(1),
            RichGear.class,
            gems -> gems == 0 ? new Ring(5) : new RichBow(1, gems)),
        new Builds<>(
            Party.class,
            new Party(bo, List.of()),
            RichParty.class,
            gems -> new RichParty(ada.apply(0), List.of(ada.apply(gems)))),
        new Builds<>(
            Seated.class,
            new Seated(new Row(cy)),
            RichSeated.class,
            gems -> new RichSeated(new RichRow(ada.apply(gems)))),
        new Builds<>(Moving.class, new Moving(), Dusty.class, gems -> new Dusty("A", 1, 0, gems)));
  }

  @ParameterizedTest
  @MethodSource("builds")
  <A, B> void aValueOfAnyClassAndVersionIsRefusedOnlyIfItHasSetIt(Builds<A, B> builds) {
    Leasehold first = cluster.member();
    Leasehold second = cluster.member();
    for (int version = 0; version < 2; version++) {
      Table<A> old = first.table("hero" + version, builds.oldAt(version));
      old.put("bo", builds.sample);
      Table<B> fresh = second.table("hero" + version, builds.freshAfter(version));

      fresh.put("ada", builds.withGems.apply(0));
      assertThatThrownBy(() -> fresh.put("ada", builds.withGems.apply(7)))
          .hasMessageContainingAll("retired", "gems", "Mend that function");

      old.put("ada", old.get("ada"));
      assertThat(fresh.get("ada")).isEqualTo(builds.withGems.apply(0));
    }
  }

  @ParameterizedTest
  @MethodSource("withPurses")
  <A, B> void soIsAnEventOrATimerWhileAnOldWriterRuns(Builds<A, B> builds) {
    Leasehold old = cluster.member();
    emit(old, builds.oldAt(0), builds.sample);
    plan(old, "bo", builds.oldAt(0), builds.sample);
    Leasehold fresh = cluster.member();
    Codec<B> next = builds.freshAfter(0);

    emit(fresh, next, builds.withGems.apply(0));
    plan(fresh, "ada", next, builds.withGems.apply(0));

    B rich = builds.withGems.apply(7);
    assertThatThrownBy(() -> emit(fresh, next, rich)).hasMessageContainingAll("retired", "gems");
    assertThatThrownBy(() -> plan(fresh, "cy", next, rich))
        .hasMessageContainingAll("retired", "gems");
  }

  @ParameterizedTest
  @MethodSource("withPurses")
  <A, B> void otherwiseTheOldBuildLeavesThemWaiting(Builds<A, B> builds) {
    Codec<A> plain = builds.oldAt(0);
    Codec<B> next = builds.freshAfter(0);
    try (Leasehold old = cluster.member()) {
      emit(old, plain, builds.sample);
      plan(old, "bo", plain, builds.sample);
    }
    try (Leasehold fresh = cluster.member()) {
      for (long gems : List.of(0L, 7L)) {
        emit(fresh, next, builds.withGems.apply(gems));
        plan(fresh, "with" + gems, next, builds.withGems.apply(gems));
      }
    }

    try (Leasehold old = cluster.member()) {
      List<Feed.Event<A>> news = new ArrayList<>();
      old.events(new Topic<>("news", plain)).forEach(news::add);
      assertThat(news.get(1).value()).isInstanceOf(builds.old);
      assertThatThrownBy(news.get(2)::value).hasMessageContainingAll("gems", "versioned codec");
    }
    assertThat(deliveredBy(plain, "bo", "with0", "with7")).containsOnlyKeys("bo", "with0");
    assertThat(deliveredBy(next, "with7").values())
        .containsExactly(builds.withGems.apply(7).toString());
  }

  @Test
  void alsoATimerThatARollbackHasConverted() {
    Codec<WithGems> next = Codecs.versioned(Codecs.json(WithGems.class), IDLE);
    try (Leasehold fresh = cluster.member(builder -> builder.register(deliver(next)))) {
      plan(fresh, "ada", next, new WithGems("Ada", 1, 7));
      plan(fresh, "bo", next, new WithGems("Bo", 1, 0));
      cluster.migrate(deliver(next), 0);
    }

    assertThat(deliveredBy(Codecs.json(Retiring.class), "ada", "bo")).containsOnlyKeys("bo");
  }

  @Test
  void oneThatOnlyLingersInATimerLetsItRunAfterARollback() {
    try (Leasehold first = cluster.member()) {
      plan(first, "bo", Codecs.json(WithGems.class), new WithGems("Bo", 5, 3));
    }
    Codec<Retiring> next = Codecs.versioned(Codecs.json(Retiring.class), IDLE);
    try (Leasehold unused = cluster.member(builder -> builder.register(deliver(next)))) {
      cluster.migrate(deliver(next), 1);
      cluster.migrate(deliver(next), 0);
    }

    assertThat(deliveredBy(Codecs.json(Retiring.class), "bo").values())
        .containsExactly(new Retiring("Bo", 5).toString());
  }

  @ParameterizedTest
  @ValueSource(classes = {Retiring.class, Asked.class, Moving.class})
  <V> void oneThatLingersThroughTwoVersionsStopsNoRollback(Class<V> type) {
    storeWithGems("bo");
    Codec<V> plain = Codecs.json(type);
    V expected;
    try (Leasehold old = cluster.member()) {
      expected = old.table("hero", plain).get("bo");
    }
    try (Leasehold first = cluster.member()) {
      first.table("hero", Codecs.versioned(plain, IDLE));
      cluster.migrate("hero", 1);
    }
    try (Leasehold second = cluster.member()) {
      second.table("hero", Codecs.versioned(plain, idle(2)));
      cluster.migrate("hero", 2);
      cluster.migrate("hero", 1);
    }
    try (Leasehold first = cluster.member()) {
      first.table("hero", Codecs.versioned(plain, IDLE));
      cluster.migrate("hero", 0);
    }

    assertThat(cluster.member().table("hero", plain).get("bo"))
        .usingRecursiveComparison()
        .isEqualTo(expected);
  }

  @Test
  void norDoesAFieldUnderItsFormerName() {
    record Coins(long coins) {}
    record Gold(@JsonAlias("coins") long gold) {}
    record Both(long gold, long coins) {}
    try (Leasehold old = cluster.member()) {
      old.table("hero", Codecs.json(Coins.class)).put("bo", new Coins(5));
    }
    try (Leasehold first = cluster.member()) {
      first.table("hero", Codecs.versioned(Codecs.json(Gold.class), IDLE));
      cluster.migrate("hero", 1);
    }
    try (Leasehold second = cluster.member()) {
      second.table("hero", Codecs.versioned(Codecs.json(Gold.class), idle(2)));
      cluster.migrate("hero", 2);
      cluster.migrate("hero", 1);
    }
    Table<Both> both =
        cluster.member().table("hero", Codecs.versioned(Codecs.json(Both.class), idle(2), idle(3)));

    assertThatThrownBy(() -> both.put("ada", new Both(1, 1))).hasMessageContaining("$.coins");
  }

  @Test
  void aFunctionDownThatRemovesItWorks() {
    Table<Asked> old =
        cluster.member().table("hero", Codecs.versioned(Codecs.json(Asked.class), 1));
    Migration sound = Migration.json(2, json -> {}, json -> json.remove("gems"));
    Table<WithGems> fresh =
        cluster.member().table("hero", Codecs.versioned(Codecs.json(WithGems.class), sound));

    fresh.put("ada", new WithGems("Ada", 1, 0));

    assertThat(old.get("ada")).isEqualTo(new Asked("Ada", 1));
  }

  @Test
  void aBuildCannotRetireANameWithoutANewVersion() {
    record Plain(String name, long gold) {}
    cluster.member().table("hero", Codecs.versioned(Codecs.json(Plain.class), 1));

    assertThatThrownBy(() -> version1(Retiring.class)).hasMessageContainingAll("differs", "$.gems");
  }

  @Test
  void knownIssueAVersionThatTheClusterHasNeverSeenDropsItAfterARollback() {
    Codec<WithGems> next = Codecs.versioned(Codecs.json(WithGems.class), idle(2));
    Table<WithGems> fresh = cluster.member().table("hero", next);
    fresh.put("ada", new WithGems("Ada", 1, 7));
    cluster.migrate("hero", 1);

    version1(Retiring.class).update("ada", ada -> new Retiring("Ada", 2));

    assertThat(fresh.get("ada").gems).as(FIXED).isZero();
  }

  @Retired("gems")
  @JsonSerialize(using = PurseWriter.class)
  @JsonDeserialize(using = PurseReader.class)
  record Purse(long gold) {}

  static final class PurseWriter extends JsonSerializer<Purse> {
    @Override
    public void serialize(Purse purse, JsonGenerator out, SerializerProvider unused)
        throws IOException {
      out.writeStartObject(purse);
      out.writeNumberField("gold", purse.gold);
      out.writeEndObject();
    }
  }

  static final class PurseReader extends JsonDeserializer<Purse> {
    @Override
    public Purse deserialize(JsonParser in, DeserializationContext context) throws IOException {
      return new Purse(context.readTree(in).path("gold").asLong());
    }
  }

  record Owner(Purse purse) {}

  record RichPurse(long gold, long gems) {}

  record RichOwner(RichPurse purse) {}

  private static final Builds<Owner, RichOwner> PURSES =
      new Builds<>(
          Owner.class,
          new Owner(new Purse(2)),
          RichOwner.class,
          gems -> new RichOwner(new RichPurse(1, gems)));

  static Stream<Builds<?, ?>> withPurses() {
    return Stream.concat(builds(), Stream.of(PURSES));
  }

  @Test
  void aClassWithASerializerOfItsOwnIsCoveredFromVersion1On() {
    cluster.member().table("hero", PURSES.oldAt(1));
    Table<RichOwner> fresh = cluster.member().table("hero", PURSES.freshAfter(1));

    assertThatThrownBy(() -> fresh.put("ada", PURSES.withGems.apply(7)))
        .hasMessageContainingAll("retired", "gems");
  }

  @Test
  void knownIssueItDropsTheFieldInATablesVersion0() {
    Table<Owner> old = cluster.member().table("hero", PURSES.oldAt(0));
    Table<RichOwner> fresh = cluster.member().table("hero", PURSES.freshAfter(0));

    fresh.put("ada", PURSES.withGems.apply(7));
    old.update("ada", ada -> PURSES.sample);

    assertThat(fresh.get("ada").purse.gems).as(FIXED).isZero();
  }

  private static Migration idle(int version) {
    return Migration.json(version, json -> {}, json -> {});
  }

  private static <A> Command<String, A, Void> deliver(Codec<A> codec) {
    return new Command<>(
        "deliver",
        1,
        codec,
        Codecs.none(),
        (cell, gift) -> {
          cell.set(gift.toString());
          return null;
        });
  }

  /** Has a build run the timers that it can, and returns what they have delivered to some keys. */
  private Map<String, String> deliveredBy(Codec<?> codec, String... keys) {
    try (Leasehold member = cluster.member(builder -> builder.register(deliver(codec)))) {
      Table<String> desk = member.table("desk", Codecs.string());
      cluster.advanceTime(Duration.ofDays(2));
      cluster.awaitTimers();
      return desk.getAll(List.of(keys));
    }
  }

  private static <A> void plan(Leasehold member, String key, Codec<A> codec, A gift) {
    run(
        member,
        key,
        cell ->
            cell.schedule("later", cell.now().plus(Duration.ofHours(30)), deliver(codec), gift));
  }

  private static <E> void emit(Leasehold member, Codec<E> codec, E event) {
    run(member, "a", cell -> cell.emit(new Topic<>("news", codec), event));
  }

  private static void run(Leasehold member, String key, Consumer<Cell<String>> code) {
    Command<String, Void, Void> command =
        new Command<>(
            "run",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, none) -> {
              code.accept(cell);
              return null;
            });
    member.table("desk", Codecs.string()).apply(key, command, null);
  }
}
