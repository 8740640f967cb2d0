package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.leasehold.Cell;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Feed;
import dev.leasehold.History;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.RequestId;
import dev.leasehold.Retired;
import dev.leasehold.Table;
import dev.leasehold.Timers;
import dev.leasehold.Topic;
import dev.leasehold.Transfer;
import dev.leasehold.internal.api.EntryCopies;
import dev.leasehold.internal.api.RepairCheck;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.schema.ReturnedFields;
import dev.leasehold.internal.schema.Rollout;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.EnumSource.Mode;
import org.junit.jupiter.params.provider.ValueSource;

/** Each place that keeps a sword's bytes, against each kind of deploy. */
@Tag("long")
class DeployTableTest {
  enum Carrier {
    VALUE,
    HISTORY,
    CHANGE,
    EVENT,
    TIMER,
    SEND,
    RESULT,
    RECORDED_ARGUMENT
  }

  interface Holder<S> {
    S sword();
  }

  record OldSword(String name) {}

  record OldPlayer(OldSword sword) implements Holder<OldSword> {}

  record NewSword(String name, int rune) {}

  record NewPlayer(NewSword sword) implements Holder<NewSword> {}

  @Retired("rune")
  record BareSword(String name) {}

  record BarePlayer(BareSword sword) implements Holder<BareSword> {}

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static class One {
    public int count = 1;
  }

  record HasOne(One sword) implements Holder<One> {}

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static class Ten {
    public int count = 10;
  }

  record HasTen(Ten sword) implements Holder<Ten> {}

  @JsonFormat(shape = JsonFormat.Shape.NUMBER)
  enum Kind {
    SWORD
  }

  record HasKind(Kind sword) implements Holder<Kind> {}

  @JsonFormat(shape = JsonFormat.Shape.NUMBER)
  enum MovedKind {
    DAGGER,
    SWORD
  }

  record HasMovedKind(MovedKind sword) implements Holder<MovedKind> {}

  /** Writes the bare JSON, as release 0.9.1 did. */
  record Released<S>(Codec<S> json) implements Codec<S> {
    @Override
    public byte[] encode(S value) {
      return json.encode(value);
    }

    @Override
    public S decode(byte[] bytes) {
      return json.decode(bytes);
    }

    @Override
    public String kind() {
      return json.kind();
    }
  }

  private enum Role {
    WRITER,
    RELEASED_WRITER,
    /** Only it runs timers. */
    READER
  }

  private static final String RUNE = "$.sword.rune";
  private static final String TABLE = "knights";

  @AutoClose private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Instant start = Instant.now();

  private final class Build<S, P extends Holder<S>> {
    final Leasehold member;
    final Table<String> bags;
    final Command<String, S, Void> deliver;
    private final Codec<S> codec;
    private final Class<P> player;
    private final IntFunction<S> forge;
    private final Function<S, P> arm;

    Build(Role role, Class<S> sword, Class<P> player, IntFunction<S> forge, Function<S, P> arm) {
      this.player = player;
      this.forge = forge;
      this.arm = arm;
      codec =
          role == Role.RELEASED_WRITER ? new Released<>(Codecs.json(sword)) : Codecs.json(sword);
      deliver = command("deliver", codec, (bag, given) -> bag.set(shown(given)));
      member =
          cluster.member(
              builder ->
                  (role == Role.READER ? builder.register(deliver) : builder)
                      .timeout(Duration.ofSeconds(30)));
      bags = member.table("bags", Codecs.string());
    }

    Table<P> players() {
      return member.table(TABLE, Codecs.json(player));
    }

    Build<S, P> open() {
      players();
      return this;
    }

    void write(Carrier carrier, String key, int rune) {
      S sword = forge.apply(rune);
      switch (carrier) {
        case VALUE -> players().put(key, arm.apply(sword));
        case HISTORY, CHANGE -> {
          players().history().keepFor(Duration.ofDays(1));
          players().changes().keepFor(Duration.ofDays(1));
          players().put(key, arm.apply(sword));
          players().delete(key);
        }
        case EVENT -> run(key, (bag, none) -> bag.emit(new Topic<>("swords", codec), sword));
        case TIMER ->
            run(key, (bag, none) -> bag.schedule("t", bag.now().plusSeconds(60), deliver, sword));
        case SEND -> run("sender", (bag, none) -> bag.send("inbox", key, deliver, sword));
        case RESULT -> result(key, sword);
        case RECORDED_ARGUMENT -> {
          bags.history().keepFor(Duration.ofDays(1));
          bags.apply(key, command("show", codec, (bag, given) -> bag.set("shown")), sword);
        }
      }
    }

    String read(Carrier carrier, String key) {
      return switch (carrier) {
        case VALUE -> shown(players().get(key).sword());
        case HISTORY -> shown(firstWrite(players(), key).after().value().sword());
        case CHANGE -> shown(firstItem(players().changes(), key).value().sword());
        case EVENT -> shown(firstItem(member.events(new Topic<>("swords", codec)), key).value());
        case TIMER -> delivered(bags, key);
        case SEND -> delivered(member.table("inbox", Codecs.string()), key);
        case RESULT -> shown(result(key, null));
        case RECORDED_ARGUMENT -> shown(codec.decode(firstWrite(bags, key).argument()));
      };
    }

    private void run(String key, BiConsumer<Cell<String>, Void> body) {
      bags.apply(key, command("run", Codecs.none(), body), null);
    }

    /** A second call gets the first one's result from its receipt. */
    private S result(String key, S sword) {
      Command<String, Void, S> forging =
          new Command<>("forge", 1, Codecs.none(), codec, (bag, none) -> sword);
      return bags.apply(key, forging, null, RequestId.of(key, start));
    }

    /** A timer that failed before this member could run it is tried again within five minutes. */
    private String delivered(Table<String> table, String key) {
      for (int tries = 0; tries < 1000 && table.update(key, same -> same) == null; tries++) {
        cluster.advanceTime(Duration.ofMinutes(6));
        cluster.awaitTimers();
        for (Timers.Entry timer : member.timers().of(table.name(), key, null, 1).items()) {
          if (timer.problem().contains("build")) {
            throw new CodecException(timer.problem(), null);
          }
        }
      }
      return table.get(key);
    }

    void storeASword() {
      players().put("another", arm.apply(forge.apply(0)));
      players().update("another", same -> same);
    }
  }

  private static String shown(Object sword) {
    if (sword instanceof One one) {
      return "" + one.count;
    }
    return sword instanceof Ten ten ? "" + ten.count : sword.toString();
  }

  private static <A> Command<String, A, Void> command(
      String name, Codec<A> argument, BiConsumer<Cell<String>, A> body) {
    return new Command<>(
        name,
        1,
        argument,
        Codecs.none(),
        (cell, given) -> {
          body.accept(cell, given);
          return null;
        });
  }

  private static <V> History.Entry<V> firstWrite(Table<V> table, String key) {
    List<History.Entry<V>> writes = table.history().list(key, null, 10).entries();
    return writes.get(writes.size() - 1);
  }

  private static <T extends Feed.Item<?>> T firstItem(Feed<T> feed, String key) {
    List<T> items = new ArrayList<>();
    feed.forEach(items::add);
    return items.stream().filter(item -> item.key().equals(key)).findFirst().orElseThrow();
  }

  private Build<OldSword, OldPlayer> oldBuild() {
    return new Build<>(
            Role.READER, OldSword.class, OldPlayer.class, rune -> new OldSword("a"), OldPlayer::new)
        .open();
  }

  private Build<NewSword, NewPlayer> newBuild(Role role) {
    return new Build<>(
            role, NewSword.class, NewPlayer.class, rune -> new NewSword("a", rune), NewPlayer::new)
        .open();
  }

  private Build<BareSword, BarePlayer> droppingBuild() {
    return new Build<>(
            Role.READER,
            BareSword.class,
            BarePlayer.class,
            rune -> new BareSword("a"),
            BarePlayer::new)
        .open();
  }

  /** Ends the deploy, and returns a member of it that has stored a rune. */
  private Build<NewSword, NewPlayer> deployAndSet(Carrier carrier, Role role) {
    oldBuild().member.close();
    var deployed = newBuild(role);
    deployed.write(Carrier.VALUE, "first", 9);
    deployed.write(carrier, "ada", 9);
    return deployed;
  }

  /** Does what {@code schema --retire} does. */
  private static void retire(Build<NewSword, NewPlayer> deployed) {
    deployed.write(Carrier.VALUE, "first", 0);
    deployed.write(Carrier.VALUE, "ada", 0);
    changeEntry(deployed, entry -> SchemaEntry.of(entry).retiring(RUNE).toBytes());
  }

  private static void changeEntry(Build<?, ?> build, UnaryOperator<byte[]> change) {
    build.member.table(SchemaEntry.TABLE, Codecs.bytes()).update(TABLE, change);
  }

  private static void assertLosesNoRune(Build<?, ?> old, Carrier carrier) {
    assertThatThrownBy(
            () -> {
              old.read(carrier, "ada");
              assertThat(carrier).isNotIn(Carrier.TIMER, Carrier.SEND, Carrier.RESULT);
              old.storeASword();
            })
        .hasStackTraceContaining("[rune], which this build does not know");
  }

  private static void assertIsHeld(Build<?, ?> build, Carrier carrier) {
    assertThatThrownBy(() -> build.write(carrier, "bo", 9))
        .hasMessageContainingAll(RUNE, "cannot be set yet");
  }

  /** A read in part outdates its class in the whole JVM. */
  @AfterEach
  void giveUpAllFields() {
    OutdatedTypes.retired(TABLE, field -> true);
    OutdatedTypes.retired("", field -> true);
  }

  @ParameterizedTest
  @EnumSource
  void aCanaryHarmsNoOldBuild(Carrier carrier) {
    var old = oldBuild();
    var canary = newBuild(Role.WRITER);
    canary.write(carrier, "ada", 0);
    assertIsHeld(canary, carrier);
    canary.member.close();

    assertThat(old.read(carrier, "ada")).isEqualTo("OldSword[name=a]");
    old.storeASword();
  }

  @ParameterizedTest
  @EnumSource(
      mode = Mode.EXCLUDE,
      names = {"VALUE", "HISTORY", "CHANGE"})
  void norDoesWhatACanaryOfTheLastReleaseHasStored(Carrier carrier) {
    oldBuild().member.close();
    newBuild(Role.RELEASED_WRITER).write(carrier, "ada", 0);

    var old = oldBuild();
    assertThat(old.read(carrier, "ada")).isEqualTo("OldSword[name=a]");
    old.storeASword();
  }

  @ParameterizedTest
  @EnumSource
  void aFinishedDeployReadsWhatEitherBuildWrote(Carrier carrier) {
    var old = oldBuild();
    old.write(carrier, "bo", 0);
    old.member.close();
    newBuild(Role.WRITER).write(carrier, "ada", 9);

    var deployed = newBuild(Role.READER);
    assertThat(deployed.read(carrier, "bo")).isEqualTo("NewSword[name=a, rune=0]");
    assertThat(deployed.read(carrier, "ada")).isEqualTo("NewSword[name=a, rune=9]");
  }

  @ParameterizedTest
  @EnumSource
  void aRollbackWithNoRetirementLosesNothing(Carrier carrier) {
    deployAndSet(carrier, Role.WRITER).member.close();
    assertLosesNoRune(oldBuild(), carrier);
  }

  @ParameterizedTest
  @EnumSource
  void afterTheManualsRollbackNoCallFails(Carrier carrier) {
    rollBack(carrier, Role.WRITER);
  }

  @ParameterizedTest
  @EnumSource(
      mode = Mode.EXCLUDE,
      names = {"VALUE", "HISTORY", "CHANGE"})
  void norDoesAnyIfTheLastReleaseHasStoredTheField(Carrier carrier) {
    rollBack(carrier, Role.RELEASED_WRITER);
  }

  private void rollBack(Carrier carrier, Role role) {
    var deployed = deployAndSet(carrier, role);
    retire(deployed);
    var old = oldBuild();
    deployed.member.close();

    assertThat(old.read(carrier, "ada")).isEqualTo("OldSword[name=a]");
    old.storeASword();
  }

  @ParameterizedTest
  @EnumSource
  void aRetiredFieldThatIsAllowedAgainIsGuardedAgain(Carrier carrier) {
    var deployed = deployAndSet(Carrier.VALUE, Role.WRITER);
    retire(deployed);
    deployed.member.close();
    var old = oldBuild();
    changeEntry(old, entry -> Rollout.allowing(entry, RUNE));
    newBuild(Role.WRITER).write(carrier, "ada", 9);

    assertLosesNoRune(old, carrier);
  }

  @ParameterizedTest
  @EnumSource
  void aFieldThatComesBackIsDroppedByNoBuild(Carrier carrier) {
    var first = newBuild(Role.WRITER);
    first.write(Carrier.VALUE, "bo", 1);
    first.member.close();
    var second = droppingBuild();
    var third = newBuild(Role.WRITER);
    assertIsHeld(third, carrier);

    second.member.close();
    third.write(Carrier.VALUE, "first", 9);
    third.write(carrier, "ada", 9);
    assertLosesNoRune(droppingBuild(), carrier);
  }

  @Test
  void norDoesOneThatWasCutOffWhileTheFieldCameBack() {
    newBuild(Role.WRITER).member.close();
    var second = droppingBuild();
    var third = newBuild(Role.WRITER);
    CompletableFuture<BarePlayer> update;
    try (var cut = cluster.cutOff(second.member)) {
      for (Throwable held;
          (held = catchThrowable(() -> third.write(Carrier.VALUE, "ada", 9))) != null; ) {
        assertThat(held).hasMessageContaining("cannot be set yet");
      }
      // Nobody can watch the entry until this member's lease has ended.
      Leasehold holder = cluster.member();
      holder.table(SchemaEntry.TABLE, Codecs.bytes()).prefer(TABLE);
      var unused = cluster.cutOff(holder);
      update = second.players().async().update("ada", ada -> new BarePlayer(new BareSword("b")));
    }
    assertThatThrownBy(update::join).hasStackTraceContaining("[rune]");
    assertThat(third.players().get("ada").sword().rune()).isEqualTo(9);
  }

  @Test
  void anEntryThatWasLostWithItsShardComesBackFromACopy() {
    oldBuild().member.close();
    var canary = newBuild(Role.WRITER);
    canary.write(Carrier.VALUE, "ada", 0);
    Table<byte[]> entries = cluster.member().table(SchemaEntry.TABLE, Codecs.bytes());
    byte[] entry = entries.get(TABLE);
    List<String> copies = EntryCopies.namesOf(TABLE);
    assertThat(copies).containsExactly("leasehold.copy/knights/35", "leasehold.copy/knights/68");
    await(() -> copies.stream().allMatch(copy -> Arrays.equals(entries.get(copy), entry)));
    canary.member.close();
    int lost = new Key(SchemaEntry.TABLE, TABLE).slot(2);
    Stream.concat(Stream.of(TABLE), copies.stream())
        .filter(name -> new Key(SchemaEntry.TABLE, name).slot(2) == lost)
        .forEach(entries::delete);

    var old = oldBuild();
    assertThat(old.players().update("ada", same -> same).sword()).isEqualTo(new OldSword("a"));
  }

  @Test
  void aPageThatWasFetchedBeforeARetirementDoesNotUndoIt() {
    var deployed = deployAndSet(Carrier.HISTORY, Role.WRITER);
    var old = oldBuild();
    var page = old.players().scan("", null, 10);
    old.players().get("first");
    deployed.member.close();
    changeEntry(old, entry -> SchemaEntry.of(entry).retiring(RUNE).toBytes());
    await(() -> OutdatedTypes.unseenIn(Codecs.json(OldSword.class)).isEmpty());

    assertThat(page.items().get(0).value()).isEqualTo(new OldPlayer(new OldSword("a")));
    old.storeASword();
  }

  private static void await(BooleanSupplier condition) {
    long deadline = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!condition.getAsBoolean() && System.nanoTime() < deadline) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  private Build<One, HasOne> buildOfOne() {
    return new Build<>(Role.WRITER, One.class, HasOne.class, rune -> new One(), HasOne::new);
  }

  private Build<Ten, HasTen> buildOfTen() {
    return new Build<>(Role.READER, Ten.class, HasTen.class, rune -> new Ten(), HasTen::new);
  }

  @ParameterizedTest
  @EnumSource(
      mode = Mode.EXCLUDE,
      names = {"VALUE", "HISTORY", "CHANGE"})
  void aChangedDefaultChangesNoPayload(Carrier carrier) {
    buildOfOne().write(carrier, "ada", 0);
    assertThat(buildOfTen().read(carrier, "ada")).isEqualTo("1");
  }

  @ParameterizedTest
  @EnumSource(names = {"VALUE", "HISTORY", "CHANGE"})
  void aChangedDefaultIsRefused(Carrier carrier) {
    buildOfOne().write(carrier, "ada", 0);
    assertThatThrownBy(() -> buildOfTen().read(carrier, "ada"))
        .hasStackTraceContaining("CodecException")
        .hasStackTraceContaining(".count");
  }

  @ParameterizedTest
  @EnumSource
  void aMovedOrdinalIsRefused(Carrier carrier) {
    new Build<>(Role.WRITER, Kind.class, HasKind.class, rune -> Kind.SWORD, HasKind::new)
        .write(carrier, "ada", 0);
    var moved = buildOfMovedKind();
    assertThatThrownBy(() -> moved.read(carrier, "ada"))
        .hasStackTraceContaining("CodecException")
        .hasStackTraceContaining("DAGGER");
  }

  @Test
  void anOwnerThatWouldMisreadAnArgumentLeavesTheCallToItsCaller() {
    var caller =
        new Build<>(Role.WRITER, Kind.class, HasKind.class, rune -> Kind.SWORD, HasKind::new);
    buildOfMovedKind().bags.prefer("ada");
    caller.bags.apply("ada", caller.deliver, Kind.SWORD);
    assertThat(caller.bags.get("ada")).isEqualTo("SWORD");
  }

  private Build<MovedKind, HasMovedKind> buildOfMovedKind() {
    return new Build<>(
        Role.READER,
        MovedKind.class,
        HasMovedKind.class,
        rune -> MovedKind.SWORD,
        HasMovedKind::new);
  }

  @Test
  void aRestartDuringARemovalStopsNoCallThatOnlyCarriesTheFieldAlong() {
    var veteran = newBuild(Role.WRITER);
    veteran.write(Carrier.VALUE, "ada", 3);
    droppingBuild();
    var restarted = newBuild(Role.WRITER);
    Transfer<NewPlayer, NewPlayer, Void, NewSword> give =
        new Transfer<>(
            "give",
            1,
            Codecs.none(),
            Codecs.json(NewSword.class),
            (from, to, none) -> {
              to.set(from.get());
              from.set(null);
              return to.get().sword();
            });

    Table<NewPlayer> players = restarted.players();
    assertThat(restarted.member.transact(give, players.key("ada"), players.key("bo"), null).rune())
        .isEqualTo(3);
    veteran.players().update("cy", none -> new NewPlayer(new NewSword("a", 3)));
  }

  @Test
  void aLegendCountsAgainstNoLimitOfARun() {
    Table<String> bags = oldBuild().bags;
    Codec<String> json = Codecs.json(String.class);
    String largest = "x".repeat(Limits.MAX_VALUE_BYTES - 2);
    String letter = "x".repeat(Limits.MAX_EFFECT_BYTES / Limits.MAX_EFFECTS - 70);
    Topic<String> topic = new Topic<>("t", json);
    bags.apply(
        "ada",
        command(
            "mail",
            json,
            (bag, text) -> {
              for (int i = 0; i < Limits.MAX_EFFECTS; i++) {
                bag.emit(topic, letter);
              }
              bag.set("sent");
            }),
        largest);
    assertThat(firstItem(oldBuild().member.events(topic), "ada").value()).isEqualTo(letter);
  }

  @Test
  void noLaterReadExcusesAnEventThatWasReadInPart() {
    var deployed = deployAndSet(Carrier.EVENT, Role.WRITER);
    deployed.write(Carrier.EVENT, "bo", 0);
    var old = oldBuild();
    old.read(Carrier.EVENT, "ada");
    old.read(Carrier.EVENT, "bo");
    old.players().get("nobody");
    assertThatThrownBy(old::storeASword).hasMessageContainingAll("the event bags/ada", "rune");

    retire(deployed);
    await(() -> OutdatedTypes.unseenIn(Codecs.json(OldSword.class)).isEmpty());
    old.storeASword();
  }

  private Build<OldSword, OldPlayer> oldBuildThatHasReadAnEventFirst() {
    var old =
        new Build<>(
            Role.READER,
            OldSword.class,
            OldPlayer.class,
            rune -> new OldSword("a"),
            OldPlayer::new);
    old.read(Carrier.EVENT, "ada");
    return old;
  }

  @Test
  void aRetirementCoversAnEventThatIsReadBeforeTheTableOpens() {
    retire(deployAndSet(Carrier.EVENT, Role.WRITER));
    oldBuildThatHasReadAnEventFirst().storeASword();
  }

  @Test
  void withNoRetirementTheOpeningOfTheTableExcusesNoEvent() {
    deployAndSet(Carrier.EVENT, Role.WRITER);
    assertThatThrownBy(oldBuildThatHasReadAnEventFirst()::storeASword)
        .hasMessageContainingAll("the event bags/ada", "rune");
  }

  @Test
  void aTableThatOpensLaterAndStillUsesTheFieldGetsNoCopyOfSuchAnEvent() {
    var deployed = deployAndSet(Carrier.EVENT, Role.WRITER);
    deployed.member.table("racks", Codecs.json(NewSword.class));
    retire(deployed);
    var old = oldBuildThatHasReadAnEventFirst().open();
    Table<OldSword> racks = old.member.table("racks", Codecs.json(OldSword.class));
    assertThatThrownBy(() -> racks.put("ada", new OldSword("a")))
        .hasMessageContainingAll("the event bags/ada", "rune");
  }

  @ParameterizedTest
  @EnumSource(names = {"EVENT", "RESULT", "RECORDED_ARGUMENT"})
  void norOfAPayloadThatWasReadWhileOnlyTheRetiredTableWasOpen(Carrier carrier) {
    var deployed = deployAndSet(carrier, Role.WRITER);
    deployed.member.table("racks", Codecs.json(NewSword.class));
    retire(deployed);
    var old = oldBuild();
    old.read(carrier, "ada");
    old.storeASword();
    assertRacksGetNoCopyUntilRetired(old);
  }

  @Test
  void norOfAnEventThatWasReadBeforeThatTablesRetirement() {
    var deployed = deployAndSet(Carrier.EVENT, Role.WRITER);
    deployed.member.table("racks", Codecs.json(NewSword.class));
    var old = oldBuild();
    old.read(Carrier.EVENT, "ada");
    retire(deployed);
    await(() -> OutdatedTypes.unseenIn(Codecs.json(OldSword.class)).isEmpty());
    old.storeASword();
    assertRacksGetNoCopyUntilRetired(old);
  }

  private static void assertRacksGetNoCopyUntilRetired(Build<?, ?> old) {
    Table<OldSword> racks = old.member.table("racks", Codecs.json(OldSword.class));
    assertThatThrownBy(() -> racks.put("ada", new OldSword("a"))).hasMessageContaining("[rune]");
    old.member
        .table(SchemaEntry.TABLE, Codecs.bytes())
        .update("racks", entry -> SchemaEntry.of(entry).retiring("$.rune").toBytes());
    await(() -> OutdatedTypes.unseenIn(Codecs.json(OldSword.class)).isEmpty());
    racks.put("ada", new OldSword("a"));
  }

  @Test
  void aLaterTableThatIsNewOrHoldsTheFieldStopsNoWrite() {
    var deployed = deployAndSet(Carrier.EVENT, Role.WRITER);
    cluster.member().table("racks", Codecs.json(OldSword.class));
    deployed.member.table("racks", Codecs.json(NewSword.class));
    retire(deployed);
    var old = oldBuild();
    old.read(Carrier.EVENT, "ada");
    for (String table : List.of("racks", "stands")) {
      old.member.table(table, Codecs.json(OldSword.class)).put("ada", new OldSword("a"));
    }
  }

  /** Two members start after the census has asked, and the first's write overtakes its own. */
  @Test
  void noCensusAllowsAFieldThatAMemberHasBegunToDropMeanwhile() {
    newBuild(Role.WRITER).member.close();
    droppingBuild().member.close();
    var third = newBuild(Role.WRITER);
    Leasehold late = cluster.member(builder -> builder.timeout(Duration.ofSeconds(30)));
    Table<byte[]> entries = late.table(SchemaEntry.TABLE, Codecs.bytes());
    byte[] before = entries.get(TABLE);
    droppingBuild().member.close();
    byte[] counted = entries.get(TABLE);
    entries.put(TABLE, before);
    CompletableFuture<Void> begun = new CompletableFuture<>();
    CompletableFuture<byte[]> written = new CompletableFuture<>();
    UnaryOperator<byte[]> overtake =
        entry -> {
          begun.complete(null);
          return written.join();
        };
    new Thread(() -> entries.update(TABLE, overtake)).start();
    begun.join();

    var put = third.players().async().put("ada", new NewPlayer(new NewSword("a", 9)));
    LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
    var opening =
        CompletableFuture.runAsync(
            () -> late.table(TABLE, Codecs.json(BarePlayer.class)),
            task -> new Thread(task).start());
    Value runed = Value.encode(Codecs.json(NewPlayer.class), new NewPlayer(new NewSword("a", 9)));
    await(
        () ->
            catchThrowable(() -> RepairCheck.of(third.players()).require(runed, Value.ABSENT, true))
                != null);
    written.complete(counted);
    opening.join();
    assertThatThrownBy(put::join).hasStackTraceContaining("cannot be set yet");

    late.close();
    await(() -> catchThrowable(() -> third.write(Carrier.VALUE, "ada", 9)) == null);
    assertThat(third.players().get("ada").sword().rune()).isEqualTo(9);
  }

  @Test
  void aDroppingMemberThatReturnsUnderANewLeaseIsCountedAndGoesOnDropping() {
    var first = newBuild(Role.WRITER);
    first.write(Carrier.VALUE, "ada", 3);
    var second = droppingBuild();
    newBuild(Role.WRITER);
    Table<byte[]> entries = first.member.table(SchemaEntry.TABLE, Codecs.bytes());
    second.bags.prefer("its");
    try (var cut = cluster.cutOff(second.member)) {
      first.bags.put("its", "taken once its lease has ended");
    }
    await(() -> ReturnedFields.arrivals(SchemaEntry.of(entries.get(TABLE)), RUNE) > 0);
    assertThat(ReturnedFields.arrivals(SchemaEntry.of(entries.get(TABLE)), RUNE)).isOne();
    second.players().update("ada", ada -> new BarePlayer(new BareSword("b")));
  }

  record OldRack(Set<OldSword> swords) {}

  static final class OldStand {
    public Set<OldSword> swords;
  }

  record NewRack(Set<NewSword> swords) {}

  @Test
  void aSetWhoseElementsDifferOnlyInANewFieldIsReadInPartWithAllOfThem() {
    NewRack rack = new NewRack(Set.of(new NewSword("a", 1), new NewSword("a", 2)));
    Table<NewRack> racks = cluster.member().table(TABLE, Codecs.json(NewRack.class));
    racks.put("ada", rack);
    Table<OldRack> old = cluster.member().table(TABLE, Codecs.json(OldRack.class));

    OldRack read = old.get("ada");

    assertThat(read.swords()).containsExactly(new OldSword("a"), new OldSword("a"));
    assertThat(cluster.member().table(TABLE, Codecs.json(OldStand.class)).get("ada").swords)
        .hasSize(2);
    assertThatThrownBy(() -> old.update("ada", same -> same)).hasMessageContaining("rune");
    giveUpAllFields();
    assertThatThrownBy(() -> old.put("bo", read)).isInstanceOf(CodecException.class);
    assertThat(racks.get("ada")).isEqualTo(rack);
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Blank(
      String a,
      String b,
      String c,
      String d,
      String e,
      String f,
      String g,
      String h,
      String i,
      String j,
      Blank next) {
    static Blank nested(int depth) {
      return depth == 0
          ? null
          : new Blank(
              null, null, null, null, null, null, null, null, null, null, nested(depth - 1));
    }
  }

  /** Only the owner runs a registered command, and only the caller any other. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void legendsMayTakeTheRoomThatACommitHasAndNoMore(boolean isRegistered) {
    Topic<Blank> topic = new Topic<>("blanks", Codecs.json(Blank.class));
    Command<String, Long, Void> tell =
        command(
            "tell",
            Codecs.int64(),
            (bag, depth) -> {
              for (int i = 0; i < Limits.MAX_EFFECTS; i++) {
                bag.emit(topic, Blank.nested(depth.intValue()));
              }
              bag.set("told " + depth);
            });
    Table<String> bags =
        cluster
            .member(
                builder ->
                    (isRegistered ? builder.register(tell) : builder)
                        .timeout(Duration.ofSeconds(60)))
            .table("bags", Codecs.string());
    bags.prefer("ada");
    bags.apply("ada", tell, 8L);
    assertThatThrownBy(() -> bags.apply("ada", tell, 28L)).hasMessageContaining("legends");
    assertThat(bags.get("ada")).isEqualTo("told 8");
  }
}
