package dev.leasehold.server.inspect;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.Page;
import dev.leasehold.Table;
import dev.leasehold.internal.api.EntryCopies;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.inspect.TestCluster.Outcome;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import writes each line exactly once, however it is interrupted and run again. */
@Timeout(180)
@Tag("long")
class ImportOnceTest {
  private static final int MANY = 40_000;

  private static TestCluster cluster;
  private static Leasehold game;

  @TempDir Path folder;

  @BeforeAll
  static void startServers(@TempDir Path root) throws IOException {
    cluster = new TestCluster(root, 1, Protection.LOOPBACK);
    game = cluster.member(builder -> builder);
  }

  @AfterAll
  static void stopServers() {
    cluster.close();
  }

  private static String line(String key, long gold) {
    return "{\"key\":\"" + key + "\",\"int64\":" + gold + "}";
  }

  private String write(String... lines) throws IOException {
    return Files.write(folder.resolve("in.jsonl"), List.of(lines)).toString();
  }

  /** Gives each of so many keys 1 gold. */
  private String purses(int count) throws IOException {
    return write(IntStream.range(0, count).mapToObj(i -> line("p" + i, 1)).toArray(String[]::new));
  }

  private static Map<String, Long> all(Leasehold member, String table) {
    Map<String, Long> found = new HashMap<>();
    String after = null;
    do {
      Page<Page.Item<Long>> page = member.table(table, Codecs.int64()).scan("", after, 10_000);
      page.items().forEach(item -> found.put(item.key(), item.value()));
      after = page.next();
    } while (after != null);
    return found;
  }

  /** Stops an import of {@link #MANY} lines once it has written some, and returns those. */
  private static Map<String, Long> interrupted(String table, String file)
      throws InterruptedException {
    Thread command = new Thread(() -> cluster.run("import", table, file));
    command.start();
    TestCluster.until(() -> !game.table(table, Codecs.int64()).keys("", null, 1).items().isEmpty());
    command.interrupt();
    command.join();
    Map<String, Long> written = all(game, table);
    assertThat(written).isNotEmpty().hasSizeLessThan(MANY);
    return written;
  }

  @Test
  void progressIsReportedAfterTheWholeFileHasBeenRead() throws Exception {
    List<ImportLane> lanes =
        IntStream.range(0, ImportLane.COUNT)
            .mapToObj(i -> new ImportLane(game, "reported", "reported/1", i))
            .toList();
    CompletableFuture<Long> heardOfFirst = new CompletableFuture<>();
    assertThat(ImportLane.of("first")).isNotEqualTo(ImportLane.of("last"));
    try (ImportPump pump =
        new ImportPump(
            lanes,
            (lane, lines) -> {
              if (lines.get(0).key().equals("last")) {
                heardOfFirst.orTimeout(30, TimeUnit.SECONDS).join();
              }
            },
            lines -> {
              if (lines > 0) {
                heardOfFirst.complete(lines);
              }
            })) {
      pump.add(new ImportLane.Line(1, "first", new byte[1], null));
      pump.add(new ImportLane.Line(2, "last", new byte[1], null));
      pump.finish();
    }
    assertThat(heardOfFirst).isCompletedWithValue(1L);
  }

  @Test
  void aResumedImportUndoesNothingThatTheGameHasDone() throws Exception {
    String file = purses(MANY);
    Table<Long> gold = game.table("resumed", Codecs.int64());
    Map<String, Long> spent = interrupted("resumed", file);
    spent.replaceAll((key, one) -> 0L);
    gold.putAll(spent);
    String erased = spent.keySet().iterator().next();
    gold.erase(erased);
    spent.remove(erased);

    String copy = Files.copy(Path.of(file), folder.resolve("elsewhere")).toString();
    assertThat(cluster.run("import", "resumed", copy).out())
        .contains("Imported " + MANY + " keys", "by an earlier run");

    Map<String, Long> now = all(game, "resumed");
    assertThat(now).hasSize(MANY - 1).doesNotContainKey(erased).containsAllEntriesOf(spent);
  }

  @Test
  void afterARestoreItGoesOnFromWhatTheBackupHolds() throws Exception {
    String file = purses(MANY);
    Map<String, Long> spent = interrupted("restored", file);
    spent.replaceAll((key, one) -> 0L);
    game.table("restored", Codecs.int64()).putAll(spent);
    String backup = folder.resolve("backup").toString();
    assertThat(cluster.run("backup", backup).status()).isZero();
    assertThat(cluster.run("import", "restored", file).status()).isZero();

    try (TestCluster second =
        new TestCluster(Files.createDirectory(folder.resolve("second")), 1, Protection.LOOPBACK)) {
      assertThat(second.run("restore", backup).status()).isZero();
      assertThat(second.run("import", "restored", file).out()).contains("Imported " + MANY);
      assertThat(all(second.member(builder -> builder), "restored"))
          .hasSize(MANY)
          .containsAllEntriesOf(spent);
    }
  }

  @Test
  void twoRunsAtOnceWriteEachLineOnce() throws IOException {
    String file = purses(5000);
    Table<Long> gold = game.table("twice", Codecs.int64());
    CompletableFuture<Outcome> first =
        CompletableFuture.supplyAsync(() -> cluster.run("import", "twice", file));
    CompletableFuture<Outcome> second =
        CompletableFuture.supplyAsync(() -> cluster.run("import", "twice", file));
    Map<String, Long> spent = new HashMap<>();
    while (!first.isDone() || !second.isDone()) {
      for (String key : gold.keys("", null, 100).items()) {
        if (spent.put(key, 0L) == null) {
          gold.put(key, 0L);
        }
      }
    }

    assertThat(List.of(first.join(), second.join())).allMatch(run -> run.status() == 0);
    assertThat(all(game, "twice")).hasSize(5000).containsAllEntriesOf(spent);
  }

  @Test
  void aFileThatHasChangedDoesNotStartOverUnasked() throws Exception {
    interrupted("edited", purses(MANY));
    String file = write(line("p0", 7));

    assertThat(cluster.run("import", "edited", file).err()).contains("unfinished", "--name");
    assertThat(cluster.run("import", "edited", file, "--name=mended").status()).isZero();
    assertThat(game.table("edited", Codecs.int64()).get("p0")).isEqualTo(7);
  }

  @Test
  void aFinishedImportIsRepeatedOnlyUnderANewName() throws IOException {
    String file = write(line("ada", 1));
    Table<Long> gold = game.table("again", Codecs.int64());
    assertThat(cluster.run("import", "again", file).out()).contains("Imported 1 keys");
    gold.put("ada", 0L);

    assertThat(cluster.run("import", "again", file).out()).contains("Nothing was written");
    assertThat(gold.get("ada")).isZero();
    assertThat(cluster.run("import", "again", file, "--name=reset").status()).isZero();
    assertThat(gold.get("ada")).isOne();
    assertThat(cluster.run("import", "again", write(line("ada", 2))).status()).isZero();
    assertThat(gold.get("ada")).isEqualTo(2);
  }

  @Test
  void anImportUnderAnotherNameLeavesAnUnfinishedOneGuarded() throws Exception {
    interrupted("guarded", purses(MANY));
    String file = write(line("p0", 7));
    assertThat(cluster.run("import", "guarded", file, "--name=other").status()).isZero();
    Table<Long> gold = game.table("guarded", Codecs.int64());
    gold.put("p0", 0L);

    assertThat(cluster.run("import", "guarded", file).err()).contains("unfinished", "--name");
    assertThat(gold.get("p0")).isZero();
  }

  /** Returns the keys of a table's imports that one of two shards would hold. */
  private static List<String> progressOn(int shard, String table) {
    return marks().keys(table + "/", null, 1000).items().stream()
        .filter(key -> new Key(ImportLane.TABLE, key).slot(2) == shard)
        .toList();
  }

  private static Table<byte[]> marks() {
    return game.table(ImportLane.TABLE, Codecs.bytes());
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 1", "40, 0"})
  void aRerunAfterTheLossOfAShardUndoesNothingAndTellsOfIt(int count, int shard)
      throws IOException {
    String table = "lost" + count + "on" + shard;
    String file = purses(count);
    assertThat(cluster.run("import", table, file).status()).isZero();
    Map<String, Long> spent = all(game, table);
    spent.replaceAll((key, one) -> 0L);
    game.table(table, Codecs.int64()).putAll(spent);
    progressOn(shard, table).forEach(marks()::delete);

    Outcome again = cluster.run("import", table, file);

    assertThat(all(game, table)).isEqualTo(spent);
    assertThat(again.status()).isEqualTo(Report.INCOMPLETE);
    assertThat(again.out() + again.err()).contains("has lost", "--if-absent");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anUnfinishedImportGoesOnAfterTheLossOfAShard(int shard) throws Exception {
    String table = "torn" + shard;
    String file = purses(MANY);
    Map<String, Long> spent = interrupted(table, file);
    spent.replaceAll((key, one) -> 0L);
    game.table(table, Codecs.int64()).putAll(spent);
    progressOn(shard, table).forEach(marks()::delete);

    Outcome again = cluster.run("import", table, file);

    assertThat(all(game, table)).hasSize(MANY).containsAllEntriesOf(spent);
    assertThat(again.status()).isEqualTo(Report.INCOMPLETE);
  }

  /**
   * Open bugs of the known issues, which are expected to fail. An unfinished import of an earlier
   * release has a guard, and only one copy of each mark to lose.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRerunThatFindsNoMark(boolean isGuarded) throws IOException {
    String table = "unmarked" + isGuarded;
    String file = write(line("ada", 1));
    assertThat(cluster.run("import", table, file).status()).isZero();
    game.table(table, Codecs.int64()).put("ada", 500L);
    marks().keys(table + "/", null, 1000).items().forEach(marks()::delete);
    if (isGuarded) {
      guard(table, file);
    }

    cluster.run("import", table, file);

    assertThat(all(game, table))
        .as("This now holds, so take it off the known issues: the later write stays")
        .isEqualTo(Map.of("ada", 1L));
  }

  private static void guard(String table, String file) throws IOException {
    try (ImportFile source = new ImportFile(Path.of(file))) {
      marks()
          .put(
              table + "/" + ImportFile.digestOf(file),
              ("\n" + source.digest).getBytes(StandardCharsets.UTF_8));
    }
  }

  /** The other line was bad for a release before 0.10.0, or its lane's only mark is lost. */
  @Test
  void anImportThatAnEarlierReleaseFinishedWritesNoMore() throws IOException {
    String file = write(line("ada", 1), line("bo", 1));
    marks()
        .put(
            "ended/2dd48dc24117cc3b3931fa159ff7aeecdc584f7da781552a578f7b6e5780b9fa/4",
            new ImportLane.Mark(1, 1, 0).bytes());
    game.table("ended", Codecs.int64()).put("bo", 500L);

    Outcome again = cluster.run("import", "ended", file);

    assertThat(all(game, "ended")).isEqualTo(Map.of("bo", 500L));
    assertThat(again.status()).isEqualTo(Report.INCOMPLETE);
  }

  @Test
  void aLostEntrysCopyStillKeepsBadLinesOut() throws IOException {
    game.table("model", Codecs.json(Player.class)).put("ada", new Player(1));
    Table<byte[]> entries = game.table("leasehold.schemas", Codecs.bytes());
    entries.put(EntryCopies.namesOf("orphan").get(1), entries.get("model"));

    Outcome run =
        cluster.run("import", "orphan", write("{\"key\":\"ada\",\"value\":{\"gold\":[]}}"));

    assertThat(game.table("orphan", Codecs.bytes()).get("ada")).isNull();
    assertThat(run.status()).isEqualTo(Report.INCOMPLETE);
  }

  record Player(long gold) {}

  record FamousPlayer(long gold, long fame) {}

  @ParameterizedTest
  @ValueSource(strings = {"", "{\"key\":\"bo\",\"value\":{\"gold\":7}}"})
  void aFinishedImportWritesNoLineThatHasBecomeGoodSince(String good) throws IOException {
    String table = "deployed" + good.length();
    String file = write("{\"key\":\"ada\",\"value\":{\"gold\":5,\"fame\":0}}", good);
    try (Leasehold old = cluster.member(builder -> builder)) {
      Table<Player> players = old.table(table, Codecs.json(Player.class));
      assertThat(cluster.run("import", table, file).status()).isEqualTo(Report.INCOMPLETE);
      players.put("ada", new Player(1005));
    }
    Table<FamousPlayer> players = game.table(table, Codecs.json(FamousPlayer.class));

    Outcome again = cluster.run("import", table, file);
    assertThat(players.get("ada").gold()).isEqualTo(1005);
    assertThat(again.status()).isEqualTo(Report.INCOMPLETE);
    assertThat(cluster.run("import", table, file, "--name=anew").status()).isZero();
    assertThat(players.get("ada").gold()).isEqualTo(5);
  }

  @Test
  void aTablesEntryIsAddedButNeverReplaced() throws IOException {
    game.table("live", Codecs.json(Player.class)).put("ada", new Player(1));
    game.table("staged", Codecs.json(FamousPlayer.class)).put("ada", new FamousPlayer(1, 1));
    Table<byte[]> entries = game.table("leasehold.schemas", Codecs.bytes());
    byte[] live = entries.get("live");
    String staged = new String(entries.get("staged"), StandardCharsets.UTF_8);
    String file =
        write(
            Stream.of("live", "staged", "copied")
                .map(table -> "{\"key\":\"%s\",\"value\":%s}".formatted(table, staged))
                .toArray(String[]::new));

    Outcome run = cluster.run("import", "leasehold.schemas", file);
    assertThat(entries.get("live")).isEqualTo(live);
    assertThat(entries.get("copied")).isEqualTo(entries.get("staged"));
    assertThat(run.status()).isEqualTo(Report.INCOMPLETE);
    assertThat(run.err()).contains("Line 1", "another entry").doesNotContain("Line 2");
  }

  @Test
  void aPipeIsTheSameImportAsItsFile() throws Exception {
    String file = write(line("ada", 1));
    String pipe = folder.resolve("pipe").toString();
    assertThat(new ProcessBuilder("mkfifo", pipe).start().waitFor()).isZero();
    Process writer = new ProcessBuilder("cp", file, pipe).start();

    assertThat(cluster.run("import", "piped", pipe).out()).contains("Imported 1 keys");
    assertThat(writer.waitFor()).isZero();
    assertThat(cluster.run("import", "piped", file).out()).contains("Nothing was written");
  }

  @Test
  void ifAbsentKeepsPresentValuesHoweverLarge() throws IOException {
    List<String> large =
        IntStream.range(0, MANY)
            .mapToObj(i -> "p" + i)
            .filter(key -> ImportLane.of(key) == 0)
            .limit(6)
            .toList();
    Table<byte[]> blobs = game.table("large", Codecs.bytes());
    blobs.putAll(
        large.stream().skip(1).collect(toMap(key -> key, key -> new byte[Limits.MAX_VALUE_BYTES])));
    String file = write(large.stream().map(key -> line(key, 1)).toArray(String[]::new));

    assertThat(cluster.run("import", "large", file, "--if-absent").out())
        .contains("Imported 1 keys", "5 more lines");
    assertThat(large.stream().map(key -> blobs.get(key).length))
        .startsWith(Long.BYTES)
        .filteredOn(length -> length == Limits.MAX_VALUE_BYTES)
        .hasSize(5);
  }

  @Test
  void aDryRunCountsAndWritesNothing() throws IOException {
    game.table("tried", Codecs.int64()).put("ada", 5L);
    String file = write(line("ada", 1), "{", line("bo", 1), line("cy", 1));

    Outcome replacing = cluster.run("import", "tried", file, "--dry-run");
    assertThat(replacing.out()).contains("Would import 3 keys", "1 of them would replace");
    assertThat(replacing.err()).contains("Line 2");
    assertThat(replacing.status()).isEqualTo(Report.INCOMPLETE);
    assertThat(cluster.run("import", "tried", file, "--dry-run", "--if-absent").out())
        .contains("Would import 2 keys", "1 more lines");

    assertThat(all(game, "tried")).isEqualTo(Map.of("ada", 5L));
    assertThat(game.table(ImportLane.TABLE, Codecs.bytes()).keys("tried/", null, 9).items())
        .isEmpty();
  }

  @Test
  void progressOfFormatOneIsUnderstood() throws IOException {
    String file = write(line("ada", 1), line("bo", 1));
    game.table(ImportLane.TABLE, Codecs.bytes())
        .put(
            "sample/2dd48dc24117cc3b3931fa159ff7aeecdc584f7da781552a578f7b6e5780b9fa/4",
            HexFormat.of().parseHex("01" + "0000000000000001".repeat(2) + "0000000000000000"));
    guard("sample", file);

    assertThat(cluster.run("import", "sample", file).out()).contains("Imported 2 keys");
    assertThat(all(game, "sample")).isEqualTo(Map.of("bo", 1L));
  }

  @Test
  void theVagueProgressOfRelease040IsNotGuessedAt() throws IOException {
    String file = write(line("ada", 1));
    Files.writeString(
        Path.of(file + ".progress"),
        """
        {"format":1,"job":"import","offset":0,"lines":0,"keys":0,"badLines":0,"after":null}
        """);

    assertThat(cluster.run("import", "old", file).err()).contains("0.4.0", "--if-absent");
    assertThat(all(game, "old")).isEmpty();
  }
}
