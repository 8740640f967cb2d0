package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.History;
import dev.leasehold.Leasehold;
import dev.leasehold.Retired;
import dev.leasehold.Table;
import dev.leasehold.Timers;
import dev.leasehold.internal.api.EntryCopies;
import dev.leasehold.internal.api.RepairCheck;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.inspect.TestCluster.Outcome;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands go by a table's entry. */
@Timeout(180)
@Tag("long")
class SchemaCommandsTest {
  private static final int CHEERS_AT_ONCE = 64;

  private static TestCluster cluster;
  private static Leasehold game;

  @TempDir Path folder;

  record Player(long gold) {}

  record Famous(long gold, long fame) {}

  record Glorious(long gold, long glory) {}

  @BeforeAll
  static void startServers(@TempDir Path root) throws IOException {
    cluster = new TestCluster(root, 1, Protection.LOOPBACK);
    game = member();
  }

  private static Leasehold member() {
    return cluster.member(builder -> builder.timeout(Duration.ofSeconds(30)));
  }

  @AfterAll
  static void stopServers() {
    cluster.close();
  }

  @Test
  void putAndImportNameAFieldThatNoBuildHas() throws IOException {
    Table<Player> players = game.table("noted", Codecs.json(Player.class));
    Outcome put = cluster.run("put", "noted/ada", "{\"gold\":1,\"gmNote\":\"hi\"}");
    assertThat(put.status()).isOne();
    assertThat(put.err()).contains("$.gmNote");

    Path in =
        Files.write(
            folder.resolve("in.jsonl"),
            List.of(
                "{\"key\":\"ada\",\"value\":{\"glod\":1}}",
                "{\"key\":\"bo\",\"value\":{\"gold\":2}}"));
    Outcome imported = cluster.run("import", "noted", in.toString());
    assertThat(imported.status()).isEqualTo(Report.INCOMPLETE);
    assertThat(imported.err()).contains("Line 1", "$.glod");
    assertThat(players.get("ada")).isNull();
    assertThat(players.get("bo")).isEqualTo(new Player(2));
  }

  @Test
  void putRefusesAFileThatIsNotJson() throws IOException {
    Table<Player> players = game.table("typed", Codecs.json(Player.class));
    players.put("ada", new Player(1));
    Path file = Files.writeString(folder.resolve("ada.json"), "{\n\"gold\":2,\n}");
    assertThat(cluster.run("put", "typed/ada", "--file", file.toString()).err())
        .contains("not JSON");
    assertThat(players.get("ada")).isEqualTo(new Player(1));
  }

  @Test
  void putReplacesNoEntryThatCanBeRead() {
    game.table("guarded", Codecs.json(Player.class));
    assertThat(
            cluster.run("put", "leasehold.schemas/guarded", "{\"format\":1,\"places\":[[]]}").err())
        .contains("has another entry");
    assertThat(cluster.run("schema", "guarded").out()).contains("$.gold");
  }

  @Test
  void norDoesAnImportBringACopyOfAnotherEntry() throws IOException {
    Table<byte[]> entries = game.table(SchemaEntry.TABLE, Codecs.bytes());
    game.table("narrow", Codecs.json(Player.class));
    game.table("wide", Codecs.json(Famous.class));
    entries.put("uncopied", entries.get("narrow"));
    String copy = EntryCopies.namesOf("uncopied").get(0);
    Path file = folder.resolve("copies.jsonl");
    try (OutputStream out = Files.newOutputStream(file)) {
      JsonLines.write(out, copy, entries.get("wide"), null);
    }
    assertThat(cluster.run("import", SchemaEntry.TABLE, file.toString(), "--if-absent").err())
        .contains("'uncopied' has another entry");
    assertThat(entries.get(copy)).isNull();
  }

  @Test
  void aRetirementThatFindsNoKeyHasLookedAfterTheHold() throws IOException {
    try (Leasehold first = member();
        Leasehold tool = member()) {
      first.table("racing", Codecs.json(Player.class));
      RepairCheck check = RepairCheck.of(tool.table("racing", Codecs.raw()));
      Table<Famous> players = game.table("racing", Codecs.json(Famous.class));
      check.allow("$.fame");
      // The first listing of timers comes between the scan and the hold.
      AtomicBoolean hasRaced = new AtomicBoolean();
      Timers timers =
          proxy(
              Timers.class,
              (unused, method, arguments) -> {
                if (!hasRaced.getAndSet(true)) {
                  players.put("ada", new Famous(1, 500));
                }
                return method.invoke(tool.timers(), arguments);
              });
      Leasehold racing =
          proxy(
              Leasehold.class,
              (unused, method, arguments) ->
                  method.getName().equals("timers") ? timers : method.invoke(tool, arguments));
      SchemaEntry entry =
          SchemaEntry.of(tool.table(SchemaEntry.TABLE, Codecs.bytes()).get("racing"));

      Path saved = folder.resolve("raced");
      assertThat(new Retirement(racing, "racing", entry, "$.fame", false).run(saved)).isOne();
      assertThat(saved).content().contains("500");
      assertThat(players.get("ada").fame).isZero();
    }
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  @Test
  void aLineMayExpireAtATimeAsADatabasePrintsIt() {
    for (String time :
        List.of("T12:00:00Z", " 13:00:00+01", "T17:30:00+0530", " 17:30:00.0+05:30")) {
      String line = "{\"key\":\"ada\",\"int64\":1,\"expires\":\"2030-01-31" + time + "\"}";
      assertThat(JsonLines.read(line.getBytes(StandardCharsets.UTF_8)).expires())
          .isEqualTo("2030-01-31T12:00:00Z");
    }
  }

  @Test
  void putRefusesWhatGetWrapsAroundAValueInAnyTable() {
    Table<String> texts = game.table("wrapped", Codecs.string());
    texts.put("ada", "{\"gold\":1}");
    var report = cluster.json("get", "wrapped/ada");
    for (var wrapper : List.of(report, report.get("value"), cluster.json("get", "wrapped/none"))) {
      assertThat(cluster.run("put", "wrapped/ada", wrapper.toPrettyString()).err())
          .contains("get --json");
    }
    assertThat(cluster.run("put", "wrapped/bo", report.at("/value/text").asText()).status())
        .isZero();
    assertThat(texts.get("ada")).isEqualTo(texts.get("bo")).isEqualTo("{\"gold\":1}");
  }

  record Solvent(@JsonProperty(required = true) long gold, Date since) {
    Solvent {
      if (gold < 0) {
        throw new IllegalArgumentException("no debts");
      }
    }
  }

  record Indebted(long gold, Date since) {}

  @Test
  void putAndImportWriteNothingThatNoRunningBuildReads() throws IOException {
    Table<Solvent> players = game.table("solvent", Codecs.json(Solvent.class));
    players.put("ada", new Solvent(5, null));
    for (String value : List.of("{\"gold\":-1}", "{}", "{\"gold\":1,\"since\":\"May\"}")) {
      Outcome put = cluster.run("put", "solvent/ada", value);
      assertThat(put.status()).as(value).isOne();
      assertThat(put.err()).contains("Nothing was changed", "no running build");
    }
    List<String> lines = new ArrayList<>();
    for (int i = 0; i < 2500; i++) {
      lines.add("{\"key\":\"p%d\",\"value\":{\"gold\":%1$d}}".formatted(i));
    }
    lines.add(1500, "{\"key\":\"ada\",\"value\":{\"gold\":-1}}");
    Path file = Files.write(folder.resolve("debts.jsonl"), lines);
    assertThat(cluster.run("import", "solvent", file.toString()).err())
        .containsOnlyOnce("is left out")
        .contains("Line 1501 is left out", "no debts");
    assertThat(players.get("ada").gold).isEqualTo(5);
    assertThat(players.get("p2499").gold).isEqualTo(2499);

    try (Leasehold next = member()) {
      Table<Indebted> newer = next.table("solvent", Codecs.json(Indebted.class));
      assertThat(cluster.run("put", "solvent/ada", "{\"gold\":-1}").status()).isZero();
      assertThat(newer.get("ada").gold).isEqualTo(-1);
    }
  }

  record Album(Set<Item> items) {}

  record RunedAlbum(Set<RunedItem> items) {}

  private Outcome retireRunes(String table) {
    return cluster.run("schema", table, "--retire", "$.items[].rune", "--save", folder + "/runes");
  }

  @Test
  void retiringLeavesAKeyWhoseSetWouldLoseAnElement() throws IOException {
    try (Leasehold first = member()) {
      first.table("albums", Codecs.json(Album.class));
    }
    Table<RunedAlbum> albums = game.table("albums", Codecs.json(RunedAlbum.class));
    RunedAlbum twins = new RunedAlbum(Set.of(new RunedItem(1, 0), new RunedItem(1, 9)));
    albums.put("ada", twins);
    albums.put("bo", new RunedAlbum(Set.of(new RunedItem(1, 0), new RunedItem(2, 9))));

    Outcome retired = retireRunes("albums");

    assertThat(albums.get("ada")).isEqualTo(twins);
    assertThat(retired.status()).isOne();
    assertThat(retired.err()).contains("albums/ada").doesNotContain("albums/bo");
    assertThat(albums.get("bo").items()).containsOnly(new RunedItem(1, 0), new RunedItem(2, 0));
    assertThat(Files.readAllLines(folder.resolve("runes"))).hasSize(1);
    assertThat(cluster.run("schema", "albums").out()).doesNotContain("retired", "held");
  }

  @Test
  void theElementsOfAListMayBecomeEqual() {
    try (Leasehold first = member()) {
      first.table("piles", Codecs.json(Bag.class));
    }
    Table<RunedBag> piles = game.table("piles", Codecs.json(RunedBag.class));
    RunedItem plain = new RunedItem(1, 0);
    piles.put("ada", new RunedBag(List.of(plain, new RunedItem(1, 9))));
    piles.put("bo", new RunedBag(List.of(plain, plain, new RunedItem(1, 9))));

    assertThat(retireRunes("piles").err()).contains("piles/ada", "--in-lists");
    assertThat(piles.get("bo").items()).containsExactly(plain, plain, plain);

    assertThat(
            cluster
                .run(
                    "schema",
                    "piles",
                    "--retire",
                    "$.items[].rune",
                    "--in-lists",
                    "--save",
                    folder + "/rest")
                .status())
        .isZero();
    assertThat(piles.get("ada").items()).containsExactly(plain, plain);
  }

  record Item(int id) {}

  record Bag(List<Item> items) {}

  record RunedItem(int id, int rune) {}

  record RunedBag(List<RunedItem> items) {}

  @Test
  void anItemThatMayHaveBeenRebuiltFromItsNumbersIsRefusedUntilItsFieldIsRetired() {
    Table<Bag> bags = game.table("bags", Codecs.json(Bag.class));
    Table<RunedBag> runed = member().table("bags", Codecs.json(RunedBag.class));
    Runnable engrave = () -> runed.put("ada", new RunedBag(List.of(new RunedItem(1, 9))));
    assertThatThrownBy(engrave::run).hasMessageContaining("--allow");
    assertThat(cluster.run("schema", "bags").out()).contains("held");
    assertThat(cluster.run("schema", "bags", "--allow", "$.rune").status()).isOne();
    assertThat(cluster.run("schema", "bags", "--allow", "$.items[].rune").out())
        .contains("$.items[].rune")
        .doesNotContain("held");
    TestCluster.until(() -> catchThrowable(engrave::run) == null);
    runed.put("bo", new RunedBag(List.of(new RunedItem(2, 0))));
    Command<Bag, Item, Void> grant =
        new Command<>(
            "grant",
            1,
            Codecs.json(Item.class),
            Codecs.none(),
            (cell, item) -> {
              cell.set(new Bag(List.of(item)));
              return null;
            });
    Item copy = new Item(bags.get("ada").items().get(0).id());
    Bag bag = new Bag(List.of(copy));
    List<Runnable> writes =
        List.of(
            () -> bags.apply("cy", grant, copy),
            () -> bags.put("cy", bag),
            () -> bags.update("cy", none -> bag));

    writes.forEach(
        write -> assertThatThrownBy(write::run).hasMessageContainingAll("bags/ada", "rune"));

    String saved = folder.resolve("runes.jsonl").toString();
    assertThat(
            cluster.run("schema", "bags", "--retire", "$.items[].rune", "--save", saved).status())
        .isZero();
    TestCluster.until(() -> catchThrowable(() -> writes.forEach(Runnable::run)) == null);
    assertThat(bags.get("cy")).isEqualTo(bag);
    assertThat(cluster.run("schema", "bags").out()).contains("held");
  }

  @Test
  void retiringARolledBackFieldSavesItAndFreesItsKeysWithNoRestart() throws IOException {
    try (Leasehold first = member()) {
      first.table("rolled", Codecs.json(Player.class));
    }
    try (Leasehold canary = member()) {
      Table<Famous> famous = canary.table("rolled", Codecs.json(Famous.class));
      famous.expiringAfter(Duration.ofDays(1)).put("ada", new Famous(1, 7));
      famous.put("bo", new Famous(2, 0));
    }
    Table<Player> players = game.table("rolled", Codecs.json(Player.class));
    assertThat(cluster.run("schema", "rolled").out())
        .containsPattern("\\$\\.fame +number +0 +added");
    assertThat(players.get("ada")).isEqualTo(new Player(1));
    assertThatThrownBy(() -> players.update("ada", ada -> ada)).hasMessageContaining("--retire");
    String saved = folder.resolve("fame.jsonl").toString();
    for (String path : List.of("$.gold", "$.fmae", "fame")) {
      assertThat(cluster.run("schema", "rolled", "--retire", path, "--save", saved).status())
          .isOne();
    }
    assertThat(cluster.run("schema", "rolled", "--retire", "$.fame").err()).contains("--save");
    assertThat(
            cluster.json("schema", "rolled", "--retire", "$.fame", "--dry-run").get("keys").asInt())
        .isOne();

    assertThat(cluster.run("schema", "rolled", "--retire", "$.fame", "--save", saved).out())
        .contains("Removed $.fame from 1 keys");

    assertThat(Files.readAllLines(Path.of(saved)))
        .singleElement()
        .asString()
        .contains("\"fame\":7");
    assertThat(cluster.json("get", "rolled/ada").has("expires")).isTrue();
    TestCluster.until(() -> catchThrowable(() -> players.update("bo", bo -> bo)) == null);
    assertThat(players.update("ada", ada -> new Player(ada.gold() + 1))).isEqualTo(new Player(2));
    assertThat(member().table("rolled", Codecs.json(Glorious.class)).update("bo", bo -> bo))
        .isEqualTo(new Glorious(2, 0));
  }

  @Test
  void retiringGetsPastAKeyWhoseFieldChangesAllTheTimeAndSavesAllThatItRemoves() throws Exception {
    try (Leasehold first = member()) {
      first.table("cheered", Codecs.json(Player.class));
    }
    Command<Famous, Void, Void> cheer =
        new Command<>(
            "cheer",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, none) -> {
              cell.set(new Famous(cell.get().gold() + 1, cell.get().fame() + 1));
              return null;
            });
    Path saved = folder.resolve("fame.jsonl");
    try (Leasehold busy =
        cluster.member(builder -> builder.timeout(Duration.ofSeconds(30)).register(cheer))) {
      Table<Famous> players = busy.table("cheered", Codecs.json(Famous.class));
      players.put("boss", new Famous(1, 1));
      CompletableFuture<Outcome> retired =
          CompletableFuture.supplyAsync(
              () -> cluster.run("schema", "cheered", "--retire", "$.fame", "--save", "" + saved));
      Semaphore room = new Semaphore(CHEERS_AT_ONCE);
      // The file's size ends the cheering for a command that would go on for ever.
      while (!retired.isDone() && saved.toFile().length() < 5000) {
        room.acquire();
        var unused =
            players.async().apply("boss", cheer, null).whenComplete((r, e) -> room.release());
      }
      room.acquire(CHEERS_AT_ONCE);

      assertThat(retired.get().status()).isZero();
      List<String> lines = Files.readAllLines(saved);
      assertThat(lines).hasSizeLessThan(50);
      Famous boss = players.get("boss");
      assertThat(lines.get(lines.size() - 1))
          .contains("\"fame\":" + (boss.gold() - boss.fame()) + "}");
    }
  }

  private List<List<String>> waysToSetFame(String table, History.Id record) throws IOException {
    String value = "{\"gold\":2,\"fame\":9}";
    Path in = Files.writeString(folder.resolve("in"), "{\"key\":\"ada\",\"value\":" + value + "}");
    return List.of(
        List.of("put", table + "/ada", value),
        List.of("import", table, in.toString()),
        List.of("restore-key", table + "/ada", "--to", record.toString(), "--yes"));
  }

  private static void assertRefused(List<List<String>> commands, String reason) {
    for (List<String> command : commands) {
      Outcome outcome =
          cluster.run(command.get(0), command.stream().skip(1).toArray(String[]::new));
      assertThat(outcome.err()).as(command.get(0)).contains("$.fame cannot be set", reason);
      assertThat(outcome.status()).isNotZero();
    }
  }

  @Test
  void noRepairSetsAFieldThatARollbackHasGivenUp() throws IOException {
    try (Leasehold first = member()) {
      first.table("mended", Codecs.json(Player.class)).history().keepFor(Duration.ofDays(1));
    }
    History.Id famous;
    try (Leasehold canary = member()) {
      Table<Famous> players = canary.table("mended", Codecs.json(Famous.class));
      players.put("ada", new Famous(2, 9));
      famous = players.history().list("ada", null, 1).entries().get(0).id();
      players.put("ada", new Famous(1, 9));
    }
    cluster.json("schema", "mended", "--retire", "$.fame", "--save", folder + "/fame");
    List<List<String>> commands = waysToSetFame("mended", famous);
    assertRefused(commands, "retired");

    try (Leasehold fresh = member()) {
      Table<Famous> players = fresh.table("mended", Codecs.json(Famous.class));
      try (Leasehold old = member()) {
        Table<Player> plain = old.table("mended", Codecs.json(Player.class));
        assertRefused(commands, "since the member at");
        for (Table<?> either : List.of(plain, players)) {
          assertThatThrownBy(() -> restore(either.history(), famous))
              .isInstanceOf(CodecException.class)
              .hasMessageContaining("$.fame cannot be set");
        }
        assertThat(players.get("ada")).isEqualTo(new Famous(1, 0));
      }

      TestCluster.until(
          () ->
              cluster.run("import", "mended", folder + "/in", "--dry-run", "--name=again").status()
                  == 0);
      assertThat(cluster.run("schema", "mended").out()).contains("held");
      TestCluster.until(() -> catchThrowable(() -> restore(players.history(), famous)) == null);
      assertThat(players.get("ada")).isEqualTo(new Famous(2, 9));
      assertThat(cluster.run("schema", "mended").out()).doesNotContain("held");
    }
  }

  private static <V> void restore(History<V> history, History.Id record) {
    History.State<V> state = history.entry("ada", record).orElseThrow().after();
    assertThat(history.restore("ada", state, history.list("ada", null, 1).version(), null))
        .isTrue();
  }

  record Ban(@JsonFormat(pattern = "dd/MM/yyyy") LocalDate until) {}

  record SameBan(@JsonFormat(pattern = "dd/MM/uuuu") LocalDate until) {}

  @Test
  void aChangedFormatIsAdmittedOnceItsCodeIsAccepted() {
    LocalDate day = LocalDate.of(2027, 1, 2);
    game.table("bans", Codecs.json(Ban.class)).put("ada", new Ban(day));
    Throwable refusal = catchThrowable(() -> member().table("bans", Codecs.json(SameBan.class)));
    assertThat(refusal).hasMessageContainingAll("$.until", "dd/MM/uuuu", "--accept");
    String code = refusal.getMessage().replaceAll(".*--accept (\\w+).*", "$1");

    assertThat(cluster.run("schema", "bans", "--accept", "$.until").err())
        .contains("16 characters");
    assertThat(cluster.run("schema", "bans", "--accept", code).status()).isZero();
    assertThat(member().table("bans", Codecs.json(SameBan.class)).get("ada"))
        .isEqualTo(new SameBan(day));
  }

  record Charmed(long gold, long charm) {}

  @Test
  void retiringSavesTheTimersThatWillLoseTheField() throws IOException {
    try (Leasehold first = member()) {
      first.table("charmed", Codecs.json(Player.class));
    }
    Command<Charmed, Charmed, Void> pay =
        new Command<>("pay", 1, Codecs.json(Charmed.class), Codecs.none(), (cell, sum) -> null);
    Command<Charmed, Void, Void> promise =
        new Command<>(
            "promise",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, none) -> {
              Instant time = Instant.parse("2100-01-01T00:00:00Z");
              cell.schedule("set", time, pay, new Charmed(1, 500));
              cell.schedule("unset", time, pay, new Charmed(2, 0));
              return null;
            });
    game.table("charmed", Codecs.json(Charmed.class)).apply("ada", promise, null);

    Outcome retired =
        cluster.run("schema", "charmed", "--retire", "$.charm", "--save", folder + "/charm");

    assertThat(retired.out()).contains("1 waiting timers");
    assertThat(Files.readAllLines(folder.resolve("charm.timers")))
        .containsExactly(
            ("{'table':'charmed','key':'ada','timer':'set','time':'2100-01-01T00:00:00Z',"
                    + "'command':'pay','version':1,'value':{'gold':1,'charm':500}}")
                .replace('\'', '"'));
  }

  /** This is an open bug. */
  @Test
  void aTimerThatIsSetAfterTheRetirementsLastLookLosesTheFieldUnsaved() throws Exception {
    CompletableFuture<Player> paid = new CompletableFuture<>();
    Command<String, Player, Void> oldPay =
        new Command<>(
            "pay late",
            1,
            Codecs.json(Player.class),
            Codecs.none(),
            (cell, sum) -> {
              paid.complete(sum);
              return null;
            });
    Command<String, Charmed, Void> pay =
        new Command<>(
            "pay late", 1, Codecs.json(Charmed.class), Codecs.none(), (cell, sum) -> null);
    Command<String, Void, Void> promise =
        new Command<>(
            "promise late",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, none) -> {
              cell.schedule("late", cell.now(), pay, new Charmed(1, 500));
              return null;
            });
    try (Leasehold old = cluster.member(builder -> builder.register(oldPay));
        Leasehold unaware = member()) {
      old.table("lately", Codecs.json(Player.class));
      old.table("promises", Codecs.string());
      try (Leasehold next = member()) {
        next.table("lately", Codecs.json(Charmed.class));
      }
      cluster.run("schema", "lately", "--retire", "$.charm", "--save", folder + "/late");
      unaware.table("promises", Codecs.string()).apply("ada", promise, null);

      assertThat(paid.get(120, TimeUnit.SECONDS))
          .as("This now holds, so take it off the known issues: a timer that was not saved waits")
          .isEqualTo(new Player(1));
    }
  }

  @Test
  void withNoMemberRunningPutDoesNotPassWhatAConstructorRefuses() {
    try (Leasehold first = member()) {
      first.table("unattended", Codecs.json(Solvent.class));
    }
    Outcome put = cluster.run("put", "unattended/ada", "{\"gold\":-1}");
    assertThat(put.status()).isOne();
    assertThat(put.err()).contains("no member that has opened it");
  }

  @Retired("fame")
  record Forgotten(long gold) {}

  @Test
  void noFieldIsAllowedWhileAMemberDropsIt() {
    try (Leasehold first = member();
        Leasehold reader = member();
        Leasehold third = member()) {
      first.table("returned", Codecs.json(Famous.class));
      reader.table("returned", Codecs.json(Player.class));
      try (Leasehold second = member()) {
        second.table("returned", Codecs.json(Forgotten.class));
        third.table("returned", Codecs.json(Famous.class));
        Outcome refused = cluster.run("schema", "returned", "--allow", "$.fame");
        assertThat(refused.err()).contains("stays held", "@Retired").doesNotContain("Exception");
        assertThat(refused.status()).isOne();
      }
      assertThat(cluster.run("schema", "returned", "--allow", "$.fame").out())
          .contains("$.fame")
          .doesNotContain("held");
    }
  }
}
