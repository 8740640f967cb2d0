package dev.leasehold.server.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Migration;
import dev.leasehold.Table;
import dev.leasehold.Topic;
import dev.leasehold.internal.api.RepairCheck;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.value.Value;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.inspect.TestCluster.Outcome;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code migrate} and {@code clear}, and the commands that can bring an old version back. */
@Tag("long")
@Timeout(180)
class MigrateCommandTest {
  record Old(long gold) {}

  record Purse(long coins, long gems) {}

  private static final Codec<Old> OLD = Codecs.json(Old.class);
  private static final Codec<Purse> NEW =
      Codecs.versioned(
          Codecs.json(Purse.class),
          Migration.json(1, MigrateCommandTest::up, MigrateCommandTest::down));
  private static final Codec<Purse> DROPPED = Codecs.versioned(Codecs.json(Purse.class), 1);
  private static final Command<Purse, Purse, Void> DELIVER =
      new Command<>("deliver", 1, NEW, Codecs.none(), (cell, purse) -> null);

  private static TestCluster cluster;

  private static void up(ObjectNode purse) {
    if (purse.path("gold").asLong() < 0) {
      throw new IllegalArgumentException("a debt");
    }
    purse.set("coins", purse.remove("gold"));
  }

  private static void down(ObjectNode purse) {
    purse.remove("gems");
    purse.set("gold", purse.remove("coins"));
  }

  @BeforeAll
  static void startServers(@TempDir Path root) throws IOException {
    cluster = new TestCluster(root, 1, Protection.LOOPBACK);
  }

  @AfterEach
  void stopMembers() {
    cluster.closeMembers();
  }

  @AfterAll
  static void stopServers() {
    cluster.close();
  }

  private static Leasehold member() {
    return cluster.member(builder -> builder.timeout(Duration.ofSeconds(30)));
  }

  private static void store(String table, long gold) {
    try (Leasehold old = member()) {
      old.table(table, OLD).put("ada", new Old(gold));
    }
  }

  record Famous(long gold, long fame) {}

  @Test
  void aFieldThatVersion0HasRetiredCanBeRepairedInALaterOne(@TempDir Path folder) {
    store("retired", 5);
    try (Leasehold canary = member()) {
      canary.table("retired", Codecs.json(Famous.class)).put("ada", new Famous(5, 7));
    }
    String saved = folder.resolve("fame.jsonl").toString();
    assertThat(cluster.run("schema", "retired", "--retire", "$.fame", "--save", saved).status())
        .isZero();
    Migration addsFame = Migration.json(1, json -> {}, json -> json.remove("fame"));
    Codec<Famous> codec = Codecs.versioned(Codecs.json(Famous.class), addsFame);
    member().table("retired", codec);
    assertThat(cluster.run("migrate", "retired", "--to", "1").status()).isZero();

    RepairCheck check = RepairCheck.of(member().table("retired", Codecs.raw()));
    Value famous = Value.of(codec.encode(new Famous(5, 9)));
    assertThatCode(() -> check.requireByEntry(famous, Value.ABSENT, true))
        .doesNotThrowAnyException();
  }

  @Test
  void itWaitsForTheLastOldMemberAndThenForAToolThatWritesTheOldVersion() throws Exception {
    Leasehold old = member();
    old.table("waits", OLD).put("ada", new Old(5));
    member().table("waits", NEW);
    Leasehold tool = member();
    RepairCheck.of(tool.table("waits", Codecs.raw())).inStoredVersion(List.of());
    assertThat(cluster.run("migrate", "waits", "--to", "1", "--dry-run").err())
        .contains("It would wait", "only version 0");

    CompletableFuture<Outcome> run =
        CompletableFuture.supplyAsync(() -> cluster.run("migrate", "waits", "--to", "1"));
    try (Leasehold restarted = member()) {
      restarted.table("waits", OLD).put("bo", new Old(6));
    }
    old.close();
    TestCluster.until(() -> cluster.run("schema", "waits").out().contains("write version 1"));
    assertThatThrownBy(() -> member().table("waits", DROPPED)).isInstanceOf(CodecException.class);
    tool.table("waits", Codecs.raw()).put("cy", OLD.encode(new Old(7)));
    assertThat(run).isNotDone();
    tool.close();

    assertThat(run.get().out()).contains("Converted 3 values", "no other version is left");
    assertThat(member().table("waits", DROPPED).get("cy")).isEqualTo(new Purse(7, 0));
    assertThat(cluster.run("schema", "waits").out()).contains("no other is stored", "$.coins");
    assertThat(cluster.run("schema", "waits", "--retire", "$.gems", "--dry-run").err())
        .contains("leasehold migrate");
  }

  @Test
  void aDryRunNamesWhatWouldFailAndARollbackLosesNothingUnasked(@TempDir Path folder)
      throws IOException {
    store("debts", -1);
    Table<Purse> purses = member().table("debts", NEW);
    purses.put("bo", new Purse(5, 0));

    Outcome dry = cluster.run("migrate", "debts", "--to", "1", "--dry-run");
    assertThat(dry.status()).isEqualTo(3);
    assertThat(dry.out())
        .contains("Would convert 1 value for", "2 of version 0", "ada: ", "a debt");
    assertThat(cluster.run("get", "debts/bo").out()).contains("gold");

    purses.delete("ada");
    assertThat(cluster.run("migrate", "debts", "--to", "1").status()).isZero();
    purses.put("bo", new Purse(5, 2));
    Outcome back = cluster.run("migrate", "debts", "--to", "0");
    assertThat(back.status()).isEqualTo(3);
    assertThat(back.out()).contains("bo: ", "gems", "--lose-and-save");
    assertThat(purses.get("bo").gems).isEqualTo(2);
    assertThatThrownBy(() -> member().table("debts", OLD)).isInstanceOf(CodecException.class);

    Path saved = folder.resolve("gems.jsonl");
    assertThat(
            cluster
                .run("migrate", "debts", "--to", "0", "--lose-and-save", saved.toString())
                .status())
        .isZero();
    assertThat(member().table("debts", OLD).get("bo").gold).isEqualTo(5);
    assertThat(Files.readString(saved)).contains("\"key\":\"bo\"", "\"gems\":2");
    assertThat(cluster.run("import", "debts", saved.toString()).err()).contains("would lose");
  }

  @Test
  void aTimerThatARollbackHasSavedIsNotImportedAsAKey(@TempDir Path folder) throws IOException {
    Command<Purse, Purse, Void> gift =
        new Command<>(
            "gift",
            1,
            NEW,
            Codecs.none(),
            (cell, purse) -> {
              cell.set(purse);
              cell.schedule("later", cell.now().plus(Duration.ofDays(1)), DELIVER, purse);
              return null;
            });
    Table<Purse> purses =
        cluster
            .member(builder -> builder.register(DELIVER).timeout(Duration.ofSeconds(30)))
            .table("gifts", NEW);
    purses.apply("ada", gift, new Purse(5, 2));
    Path saved = folder.resolve("gems.jsonl");
    cluster.run("migrate", "gifts", "--to", "0", "--lose-and-save", saved.toString());
    assertThat(Files.readAllLines(saved)).hasSize(2).allMatch(line -> line.contains("\"gems\":2"));
    assertThat(cluster.run("migrate", "gifts", "--to", "1").status()).isZero();

    Outcome imported = cluster.run("import", "gifts", saved.toString());

    assertThat(purses.keys("", null, 10).items()).containsExactly("ada");
    assertThat(purses.get("ada").gems).isEqualTo(2);
    assertThat(imported.err()).contains("timer");
  }

  @Test
  void importPutAndRestoreKeyConvertOldDataOrRefuseIt(@TempDir Path folder) {
    assertThat(cluster.run("keep-history", "back", "1d").status()).isZero();
    store("back", 5);
    String file = folder.resolve("old.jsonl").toString();
    cluster.run("export", "back", file);
    Leasehold withMigration = member();
    withMigration.table("back", NEW);
    assertThat(cluster.run("migrate", "back", "--to", "1").status()).isZero();
    Table<Purse> later = member().table("back", DROPPED);
    String first = later.history().list("ada", null, 9).entries().get(1).id().toString();
    List<List<String>> commands =
        List.of(
            List.of("import", "back", file, "--name", "a"),
            List.of("put", "back/ada", "{\"gold\":5}"),
            List.of("restore-key", "back/ada", "--to", first, "--yes", "--one-sided"));
    later.put("ada", new Purse(9, 9));
    assertThat(cluster.run("restore-key", "back/ada", "--to", first, "--dry-run").err())
        .contains("This changes")
        .doesNotContain("undoes only");
    for (List<String> command : commands) {
      later.put("ada", new Purse(9, 9));
      assertThat(run(command).status()).as("%s", command).isZero();
      assertThat(later.get("ada")).isEqualTo(new Purse(5, 0));
    }
    later.put("ada", new Purse(9, 9));
    assertThat(cluster.run("put", "back/ada", "{\"coins\":7}").err()).contains("would lose");
    assertThat(cluster.run("put", "back/ada", "{\"@leasehold.v\":1,\"gold\":7}").err())
        .contains("$.gold");

    withMigration.close();
    for (List<String> command : commands) {
      Outcome refused = run(command.stream().map(word -> word.equals("a") ? "b" : word).toList());
      assertThat(refused.err()).as("%s", command).contains("dropped the migration");
      assertThat(later.get("ada")).isEqualTo(new Purse(9, 9));
    }
  }

  private static Outcome run(List<String> words) {
    return cluster.run(words.get(0), words.subList(1, words.size()).toArray(String[]::new));
  }

  @Test
  void aRunThatDiedBeforeItsSwitchIsTakenBackByTheCommandThatTheRefusalNames() {
    store("aimed", 5);
    member()
        .table(SchemaEntry.TABLE, Codecs.raw())
        .update(
            "aimed",
            stored ->
                SchemaEntry.of(stored)
                    .with(SchemaEntry.of(stored).versions().aimingAt(1))
                    .toBytes());
    assertThatThrownBy(() -> member().table("aimed", OLD))
        .hasMessageContaining("leasehold migrate aimed --to 0");

    assertThat(cluster.run("migrate", "aimed", "--to", "0").status()).isZero();

    assertThat(member().table("aimed", OLD).get("ada").gold).isEqualTo(5);
  }

  @Test
  void aTopicThatNoRunningMemberUsesIsNamed() {
    store("quiet", 5);
    try (Leasehold old = member();
        Leasehold fresh = member()) {
      old.events(new Topic<>("rare", OLD));
      fresh.events(new Topic<>("rare", NEW));
    }
    Leasehold running = member();
    running.table("quiet", NEW);

    assertThat(cluster.run("migrate", "quiet", "--to", "1").err())
        .contains("Passing over the topic 'rare'", "leasehold migrate --topic rare --to 1");

    running.events(new Topic<>("rare", NEW));
    Outcome again = cluster.run("migrate", "quiet", "--to", "1");
    assertThat(again.err()).doesNotContain("Passing over the topic 'rare'");
    assertThat(again.out()).contains("the topic 'rare'");
  }

  @Test
  void badOrdersChangeNothing() {
    store("bad", 5);
    assertThat(cluster.run("migrate", "bad", "--to", "1").err()).contains("No running member");
    member()
        .table(
            "bad",
            Codecs.versioned(Codecs.json(Purse.class), Migration.json(1, MigrateCommandTest::up)));

    assertThat(cluster.run("migrate", "bad", "--to", "11").err()).contains("No running member");
    assertThat(cluster.run("migrate", "bad", "--to", "-1").err()).contains("from 0");
    assertThat(cluster.run("migrate", "bad", "--to", "1").err()).contains("--one-way");
    assertThat(cluster.run("migrate", "mistyped", "--to", "1").status()).isNotZero();
    assertThat(cluster.run("migrate", "--to", "1").err()).contains("Give one of");
    assertThat(cluster.run("migrate", "--timers", "x", "--to", "1").err()).contains("deliver/1");
    assertThat(cluster.run("migrate", SchemaEntry.TABLE, "--to", "1").err()).contains("own tables");
    assertThat(member().table("bad", OLD).get("ada").gold).isEqualTo(5);
  }

  @Test
  void clearAsksFirst() {
    store("season", 5);
    Table<Old> season = member().table("season", OLD);
    InputStream keyboard = System.in;
    try {
      System.setIn(new ByteArrayInputStream("no\n".getBytes(UTF_8)));
      assertThat(cluster.run("clear", "season").err()).contains("Nothing was changed");
      assertThat(season.get("ada")).isNotNull();

      System.setIn(new ByteArrayInputStream("yes\n".getBytes(UTF_8)));
      assertThat(cluster.run("clear", "season").out()).contains("Deleted 1 key of");
      assertThat(season.get("ada")).isNull();
    } finally {
      System.setIn(keyboard);
    }
    assertThat(cluster.run("clear", "season", "--yes").out()).contains("has no keys");
    assertThat(cluster.run("clear", SchemaEntry.TABLE, "--yes").err()).contains("own tables");
  }
}
