package dev.leasehold.server.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.internal.feed.ConsumerState;
import dev.leasehold.server.Main;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.inspect.TestCluster.Outcome;
import dev.leasehold.store.Scan;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands on keys work on the file's own cluster, and exit with 0 only if all is as said. */
@Timeout(180)
@Tag("long")
class CheckedAnswersTest {
  private static TestCluster cluster;
  private static Leasehold game;

  @TempDir Path folder;

  record Player(String name, long gold) {}

  @BeforeAll
  static void startServers(@TempDir Path root) throws IOException {
    cluster = new TestCluster(root, 1, Protection.LOOPBACK);
    game = cluster.member(builder -> builder);
  }

  @AfterAll
  static void stopServers() {
    cluster.close();
  }

  private String write(String... lines) throws IOException {
    return Files.write(folder.resolve("in.jsonl"), List.of(lines)).toString();
  }

  private Outcome run(ClusterFile file, Writer out, String... words) throws IOException {
    Path config = folder.resolve("given.properties");
    Files.deleteIfExists(config);
    file.write(config);
    List<String> all = new ArrayList<>(List.of(words));
    all.add("--config=" + config);
    StringWriter err = new StringWriter();
    int status =
        Main.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err, true))
            .execute(all.toArray(String[]::new));
    return new Outcome(status, out.toString(), err.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"import gold IN", "export gold OUT", "keys gold", "tables"})
  void anotherClustersFileIsRefused(String command) throws IOException {
    Table<Long> gold = game.table("gold", Codecs.int64());
    gold.put("ada", 1000L);
    String in = write("{\"key\":\"ada\",\"int64\":2}");
    ClusterFile other = ClusterFile.create(cluster.file.coordinators(), 2, cluster.file.shards());

    String[] words = command.split(" ", -1);
    if (words.length == 3) {
      words[2] = words[2].equals("IN") ? in : folder.resolve("out.jsonl").toString();
    }
    Outcome outcome = run(other, new StringWriter(), words);

    assertThat(outcome.status()).as(outcome.out()).isOne();
    assertThat(outcome.err()).contains("cluster");
    assertThat(gold.get("ada")).isEqualTo(1000);
  }

  @Test
  void theProgressOfImportsIsNotCopiedToAnotherCluster() throws IOException {
    String in = write("{\"key\":\"sword\",\"int64\":250}");
    assertThat(cluster.run("import", "prices", in).status()).isZero();

    assertThat(cluster.run("tables").out()).contains("prices").doesNotContain(ImportLane.TABLE);
    Outcome copy = cluster.run("import", ImportLane.TABLE, in);
    assertThat(copy.status()).isOne();
    assertThat(game.table(ImportLane.TABLE, Codecs.bytes()).get("sword")).isNull();
  }

  @Test
  void thePlacesOfConsumersAreNotCopiedToAnotherCluster() throws IOException {
    Table<byte[]> places = game.table(ConsumerState.TABLE, Codecs.bytes());
    places.put("billing", new byte[] {1});
    String in = write("{\"key\":\"billing\",\"int64\":250}");

    assertThat(cluster.run("tables").out()).doesNotContain(ConsumerState.TABLE);
    assertThat(game.table(Scan.TABLES, Codecs.bytes()).keys("", null, 100).items())
        .doesNotContain(ConsumerState.TABLE);
    assertThat(cluster.run("import", ConsumerState.TABLE, in).status()).isOne();
    assertThat(places.get("billing")).containsExactly(1);
  }

  @Test
  void linesThatAnEarlierRunLeftOutAreNotTakenForDone() throws IOException {
    String in = write("{\"key\":\"ada\",\"int64\":\"1\"}", "{\"key\":\"ada\",\"int64\":2}");
    assertThat(cluster.run("import", "skipped", in).status()).isZero();
    // The progress of a release that could not read the first line.
    Table<byte[]> marks = game.table(ImportLane.TABLE, Codecs.bytes());
    String mark = marks.keys("skipped/", null, 10_000).items().get(0);
    marks.put(mark, new ImportLane.Mark(2, 1, 0).bytes());

    for (Outcome again :
        List.of(
            cluster.run("import", "skipped", in),
            cluster.run("import", "skipped", in, "--dry-run"))) {
      assertThat(again.status()).isEqualTo(Report.INCOMPLETE);
      assertThat(again.out()).contains("could not read: 1.");
    }
  }

  private static String shown(String key) {
    String line =
        cluster.run("get", key).out().lines().filter(l -> l.startsWith("value")).findAny().get();
    return line.substring("value".length()).strip();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Ada \ud83d\udc09", "a\u200bb\u0001\n", "\\u0041 \\\u2028", "\u00e9"})
  void whatGetShowsOfJsonCanBeEditedAndPut(String name) {
    Table<Player> players = game.table("players", Codecs.json(Player.class));
    players.put("ada", new Player(name, 5));

    String edited = shown("players/ada").replace("\"gold\":5", "\"gold\":500");

    assertThat(cluster.run("put", "players/ada", edited).err()).isEmpty();
    assertThat(players.get("ada")).isEqualTo(new Player(name, 500));
  }

  @Test
  void soCanJsonOfSeveralLines() {
    game.table("pretty", Codecs.string()).put("ada", "{\n\t\"name\": \"a\",\r\n\"gold\": 5\n}\n");
    assertThat(cluster.run("put", "pretty/ada", shown("pretty/ada")).status()).isZero();
    assertThat(game.table("pretty", Codecs.string()).get("ada"))
        .isEqualToIgnoringWhitespace("{\"name\":\"a\",\"gold\":5}");
  }

  @Test
  void whatGetCouldNotShowAsItIsIsNotStoredAsItWasShown() {
    Table<byte[]> notes = game.table("notes", Codecs.bytes());
    for (byte[] value :
        List.of(
            "two\nlines".getBytes(UTF_8), "x".repeat(5000).getBytes(UTF_8), new byte[] {0, -1})) {
      notes.put("ada", value);
      assertThat(cluster.run("put", "notes/ada", shown("notes/ada")).err()).contains("--file");
      assertThat(notes.get("ada")).isEqualTo(value);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"keys full", "get full/ada --json", "status"})
  void outputThatCannotBeWrittenIsAnError(String command) throws IOException {
    game.table("full", Codecs.int64()).put("ada", 1L);
    Writer closed = Writer.nullWriter();
    closed.close();

    Outcome outcome = run(cluster.file, closed, command.split(" ", -1));

    assertThat(outcome.status()).isOne();
    assertThat(outcome.err()).contains("output");
  }

  @Test
  void aRequestIsFoundByItsNameFromATimeBeyondTheRetention() {
    Instant now = Instant.now();
    RequestId id = RequestId.of("order-19", now);
    game.table("orders", Codecs.int64()).put("bo", 1L, id);
    RequestId guess = RequestId.of("order-19", now.minus(Duration.ofDays(400)));

    var verdict = cluster.json("request", "orders/bo", guess.toString());

    assertThat(verdict.get("outcome").asText()).isEqualTo("applied");
    assertThat(verdict.get("request").asText()).isEqualTo(id.toString());
    assertThat(verdict.get("meaning").asText()).contains("earlier request", "unknown");
  }

  @Test
  void aRequestIsFoundWhetherOrNotASpaceBeforeItIsPartOfItsName() {
    Table<Long> gold = game.table("orders", Codecs.int64());
    RequestId spaced = RequestId.of(" order-17", Instant.now());
    RequestId plain = RequestId.of("order-18", Instant.now());
    gold.put("ada", 1L, spaced);
    gold.put("ada", 2L, plain);

    for (String typed : List.of(spaced.toString(), " " + plain + " ")) {
      assertThat(cluster.json("request", "orders/ada", typed).get("outcome").asText())
          .isEqualTo("applied");
    }
    assertThat(cluster.run("request", "orders/ada", spaced.toString()).out())
        .contains("\\u0020order-17");
  }
}
