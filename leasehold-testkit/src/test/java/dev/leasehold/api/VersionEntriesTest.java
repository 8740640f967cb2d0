package dev.leasehold.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Migration;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.Topic;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.internal.api.EntryCopies;
import dev.leasehold.internal.api.ToolAccess;
import dev.leasehold.internal.migrate.ClusterAccess;
import dev.leasehold.internal.migrate.Migrator;
import dev.leasehold.internal.schema.Forms;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.testkit.EmbeddedCluster;
import dev.leasehold.testkit.Fault;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each declared version has the entry of a class without versions, before any value of it. */
@Timeout(180)
class VersionEntriesTest {
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Wallet(long gold, long gems) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record SwappedWallet(long gems, long gold) {}

  record Player(Wallet wallet) {}

  record Swapped(SwappedWallet wallet) {}

  private static final Player ADA = new Player(new Wallet(100, 1));
  private static final Migration IDLE = Migration.json(1, json -> {}, json -> {});

  private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Table<byte[]> entries = member().table(SchemaEntry.TABLE, Codecs.raw());

  @AfterEach
  void stop() {
    cluster.close();
  }

  private Leasehold member(Command<?, ?, ?>... commands) {
    return cluster.member(builder -> builder.register(commands).timeout(Duration.ofSeconds(20)));
  }

  private static <V> Codec<V> only1(Class<V> type) {
    return Codecs.versioned(Codecs.json(type), 1);
  }

  private static <V> Codec<V> both(Class<V> type) {
    return Codecs.versioned(Codecs.json(type), IDLE);
  }

  private void storeWithoutVersions() {
    try (Leasehold old = member()) {
      old.table("player", Codecs.json(Player.class)).put("ada", ADA);
    }
  }

  private static <A> Command<String, A, Void> show(Codec<A> codec) {
    return new Command<>(
        "show",
        1,
        codec,
        Codecs.none(),
        (cell, argument) -> {
          cell.set(argument.toString());
          return null;
        });
  }

  @Test
  void aBuildThatSwapsTwoPlacesIsRefusedForValuesEventsAndTimers() {
    Leasehold first = member(show(only1(Player.class)));
    first.table("player", only1(Player.class)).put("ada", ADA);
    first.events(new Topic<>("news", only1(Player.class)));

    assertThatThrownBy(() -> member().table("player", only1(Swapped.class)))
        .hasMessageContainingAll("$.wallet[0]", "migration to version 2");
    assertThatThrownBy(() -> member().events(new Topic<>("news", only1(Swapped.class))))
        .hasMessageContaining("$.wallet[0]");
    assertThatThrownBy(() -> member(show(only1(Swapped.class))))
        .hasMessageContaining("$.wallet[0]");
  }

  @Test
  void beforeTheSwitchNeitherOfTwoSuchBuildsRunsTheOthersCall() {
    storeWithoutVersions();
    Leasehold owner = member(show(both(Swapped.class)));
    Leasehold caller = member(show(both(Player.class)));
    owner.table("desk", Codecs.string()).prefer("a");
    owner.table("player", both(Swapped.class));
    caller.table("player", both(Player.class));

    Table<String> desk = caller.table("desk", Codecs.string());
    desk.apply("a", show(both(Player.class)), ADA);

    assertThat(desk.get("a")).contains("gold=100");
    assertThatThrownBy(() -> cluster.migrate("player", 1)).hasMessageContaining("$.wallet[0]");
  }

  @Test
  void oneThatWasAwayAtTheSwitchLosesTheTable() throws Exception {
    storeWithoutVersions();
    Leasehold away = member();
    Table<Swapped> swapped = away.table("player", both(Swapped.class));
    member().table("player", both(Player.class));
    try (Fault unused = cluster.cutOff(away)) {
      cluster.migrate("player", 1);
    }
    while (away.isLive()) {
      Thread.sleep(20);
    }

    assertThatThrownBy(() -> swapped.get("ada")).hasMessageContaining("$.wallet[0]");
  }

  @Test
  void anEntryFromAnOldDiskCostsNoMemberItsTable() throws Exception {
    storeWithoutVersions();
    byte[] older = entries.get("player");
    member().table("player", both(Player.class));
    cluster.migrate("player", 1);
    Leasehold later = member();
    Table<Player> players = later.table("player", only1(Player.class));
    byte[] newer = entries.get("player");
    EntryCopies.namesOf("player").forEach(copy -> entries.put(copy, older));

    entries.put("player", older);
    while (canWrite(players)) {
      Thread.sleep(20);
    }
    entries.put("player", newer);

    assertThat(later.isLive()).isTrue();
    while (!canWrite(players)) {
      Thread.sleep(20);
    }
  }

  private static boolean canWrite(Table<Player> players) {
    try {
      players.put("ada", ADA);
      return true;
    } catch (CodecException | UpdateFailedException refused) {
      return false;
    }
  }

  private static <R> Command<String, Void, R> give(Codec<R> codec, R result) {
    return new Command<>(
        "give",
        1,
        Codecs.none(),
        codec,
        (cell, none) -> {
          cell.set("given");
          return result;
        });
  }

  @Test
  void aRetryIsNotToldAResultThatItsBuildWouldMisread() {
    RequestId id = RequestId.of("give", Instant.now());
    var first = give(only1(Player.class), ADA);
    var swapped = give(only1(Swapped.class), new Swapped(new SwappedWallet(0, 0)));
    var later =
        give(Codecs.versioned(Codecs.json(Player.class), Migration.json(2, json -> {})), ADA);
    member().table("desk", Codecs.string()).apply("a", first, null, id);
    Table<String> desk = member().table("desk", Codecs.string());

    assertThatThrownBy(() -> desk.apply("a", swapped, null, id))
        .isInstanceOf(AlreadyAppliedException.class);
    assertThat(desk.apply("a", first, null, id)).isEqualTo(ADA);
    assertThat(desk.apply("a", later, null, id)).isEqualTo(ADA);
  }

  private CompletableFuture<?> migrate(Leasehold tool, int version, Consumer<String> progress) {
    var order = new Migrator.Order(version, false, false, null, Duration.ZERO, true, progress);
    return CompletableFuture.runAsync(
        () -> Migrator.run(ToolAccess.of(List.of(tool)), Subject.table("player"), order),
        task -> new Thread(task).start());
  }

  @Test
  void aMigrationWaitsWhileNoRunningBuildHasItsVersion() throws Exception {
    Leasehold old = member();
    old.table("player", Codecs.json(Player.class)).put("ada", ADA);
    Leasehold canary = member();
    canary.table("player", both(Player.class));
    BlockingQueue<String> said = new LinkedBlockingQueue<>();
    CompletableFuture<?> migration = migrate(member(), 1, said::add);
    assertThat(said.take()).contains("only version 0");

    canary.close();
    old.close();

    String next = said.take();
    while (next.contains("does not answer")) {
      next = said.take();
    }
    assertThat(next).contains("no running member has version 1");
    member().table("player", both(Player.class));
    migration.join();
    assertThatThrownBy(() -> member().table("player", only1(Swapped.class)))
        .hasMessageContaining("$.wallet[0]");
  }

  static final class Cents extends StdConverter<Long, String> {
    @Override
    public String convert(Long gold) {
      return "" + gold * 100;
    }
  }

  static final class TidyCents extends StdConverter<Long, String> {
    @Override
    public String convert(Long gold) {
      return Long.toString(100 * gold);
    }
  }

  static final class FromCents extends StdConverter<String, Long> {
    @Override
    public Long convert(String text) {
      return Long.parseLong(text) / 100;
    }
  }

  record Purse(
      @JsonSerialize(converter = Cents.class) @JsonDeserialize(converter = FromCents.class)
          Long gold) {}

  record TidyPurse(
      @JsonSerialize(converter = TidyCents.class) @JsonDeserialize(converter = FromCents.class)
          Long gold) {}

  @Test
  void aChangedConverterIsRefusedUntilItIsAccepted() {
    member().table("purse", only1(Purse.class)).put("ada", new Purse(30L));

    assertThatThrownBy(() -> member().table("purse", only1(TidyPurse.class)))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("leasehold schema purse --accept ")
        .satisfies(
            refusal -> {
              String code = refusal.getMessage().replaceAll(".* ", "");
              entries.update("purse", stored -> Forms.accepting(stored, code));
            });
    assertThat(member().table("purse", only1(TidyPurse.class)).get("ada").gold).isEqualTo(30);
  }

  static final class Hero {
    public int lives = 3;
  }

  static final class WeakHero {
    public int lives = 1;
  }

  record Other(long fame) {}

  @Test
  void aVersionThatRelease012HasRecordedIsCompletedByTheNextBuildThatMatches() {
    String released =
        "{'format':1,'codecs':['json'],'versions':{'written':1,'target':1,'oldest':1,'newest':1,"
            + "'changes':2,'layouts':{'1':{'$':'object','$.lives':'number Integer'}}},'places':[[]]}";
    entries.put("hero", released.replace('\'', '"').getBytes(UTF_8));
    member().table("hero", Codecs.raw()).put("ada", "{\"@leasehold.v\":1}".getBytes(UTF_8));

    assertThatThrownBy(() -> member().table("hero", only1(Other.class)))
        .hasMessageContaining("$.fame");
    assertThat(member().table("hero", only1(Hero.class)).get("ada").lives).isEqualTo(3);
    assertThatThrownBy(() -> member().table("hero", only1(WeakHero.class)))
        .hasMessageContaining("$.lives");
  }

  @Test
  void aDefaultThatNoValueLeavesOutMayChange() {
    member().table("hero", only1(Hero.class)).put("ada", new Hero());

    assertThat(member().table("hero", only1(WeakHero.class)).get("ada").lives).isEqualTo(3);
  }

  static final class Newcomer {
    public long fame;
  }

  static final class Mortal {
    public long fame;
    public int lives = 3;
  }

  @Test
  void aFunctionUpMayNotForgetAnAddedFieldThatHasItsDefault() {
    member().table("hero", Codecs.json(Newcomer.class));
    member().table("hero", Codecs.json(Mortal.class)).put("ada", new Mortal());
    Table<Other> heroes = member().table("hero", both(Other.class));

    assertThatThrownBy(() -> heroes.get("ada")).hasMessageContaining("lives");
  }

  record Strict(int fame, UUID guild) {}

  record Lax(Integer fame, String guild) {}

  @Test
  void aNullOrATextThatTheEarlierVersionCannotReadIsNotStoredAsThat() {
    member().table("player", only1(Strict.class));
    Migration idle = Migration.json(2, json -> {}, json -> {});
    Table<Lax> players = member().table("player", Codecs.versioned(Codecs.json(Lax.class), idle));
    String guild = new UUID(1, 2).toString();

    players.put("ada", new Lax(1, guild));
    assertThatThrownBy(() -> players.put("ada", new Lax(null, guild)))
        .hasMessageContaining("null in $.fame");
    assertThatThrownBy(() -> players.put("ada", new Lax(1, "knights")))
        .hasMessageContaining("$.guild");
  }

  @Test
  void aSweepThatHasLostItsLeaseWritesNothingMore() throws Exception {
    Table<Player> players = member().table("player", both(Player.class));
    players.put("ada", ADA);
    Leasehold tool = member();
    ToolAccess access = ToolAccess.of(List.of(tool));
    Subject subject = Subject.table("player");
    var unused = access.confirm(subject, 1);
    List<ClusterAccess.Item> items = new ArrayList<>();
    access.read(subject, items::addAll);
    long lease = access.open().leaseChanges();
    try (Fault cut = cluster.cutOff(tool)) {
      cluster.migrate("player", 1);
    }
    while (!tool.isReady() || access.open().leaseChanges() == lease) {
      Thread.sleep(20);
    }

    assertThat(items.get(0).rewrite().apply(Codecs.json(Player.class).encode(ADA)).join())
        .isFalse();
  }

  @Test
  void aSweepThatFindsItselfOvertakenSaysThatItsVersionMayBeStored() {
    ToolAccess other = ToolAccess.of(List.of(member()));
    Subject subject = Subject.table("player");
    Table<byte[]> raw = member().table("player", Codecs.raw());
    Migration dropsFame = Migration.json(1, json -> {}, json -> json.remove("fame"));
    member()
        .table("player", Codecs.versioned(Codecs.json(Other.class), dropsFame))
        .put("ada", new Other(7));
    // The values that lose a part are saved between their conversion and their write.
    var order =
        new Migrator.Order(
            0,
            false,
            false,
            (of, items) -> other.change(subject, now -> now.switchedTo(1).sweptClean()),
            Duration.ZERO,
            true,
            text -> {});

    assertThatThrownBy(() -> Migrator.run(ToolAccess.of(List.of(member())), subject, order))
        .hasMessageContaining("Another command");

    assertThat(raw.get("ada")).asString().isEqualTo("{}");
    assertThatThrownBy(() -> member().table("player", only1(Other.class)))
        .hasMessageContaining("dropped the migration");
  }
}
