package dev.leasehold.server.inspect;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.inspect.TestCluster.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands that list, export, import and repair keys. */
@Timeout(120)
class DataCommandsTest {
  private static TestCluster cluster;
  private static Leasehold game;

  @TempDir Path folder;

  public record Purse(long gold) {}

  @BeforeAll
  static void startServers(@TempDir Path root) throws IOException {
    cluster = new TestCluster(root, 1, Protection.LOOPBACK);
    game = cluster.member(builder -> builder);
  }

  @AfterAll
  static void stopServers() {
    cluster.close();
  }

  @Test
  void anExportAndAnImportKeepEveryByte() throws IOException {
    Map<String, byte[]> values =
        Map.of(
            "json", "{\"a\": [1.50, \"\u00e9\"]}".getBytes(UTF_8),
            "two lines", "{\n}".getBytes(UTF_8),
            "nearly \"json\"\n", "{} x".getBytes(UTF_8),
            "number", "500".getBytes(UTF_8),
            "\ud83d\ude00", "\ufeff\r\u2028".getBytes(UTF_8),
            "empty", new byte[0],
            "int64", new byte[] {-1, 0, 0, 0, 0, 0, 1, 2},
            "binary", new byte[] {'[', '"', -64, '"', ']'});
    game.table("from", Codecs.bytes()).putAll(values);
    String file = folder.resolve("from.jsonl").toString();

    assertThat(cluster.run("export", "from", file).out()).contains("Wrote 8 keys");
    assertThat(cluster.run("export", "from", file).err()).contains("exists already");
    assertThat(Files.readAllLines(Path.of(file)))
        .contains("{\"key\":\"json\",\"value\":{\"a\": [1.50, \"\u00e9\"]}}");
    assertThat(cluster.run("import", "to", file).status()).isZero();

    assertThat(game.table("to", Codecs.bytes()).getAll(values.keySet()))
        .usingRecursiveComparison()
        .isEqualTo(values);
    assertThat(folder.toFile().list()).containsExactly("from.jsonl");
  }

  @Test
  void theCommandsShowCopyAndRepairAKeyWithATimeToLive() throws IOException {
    game.table("mail", Codecs.json(Purse.class))
        .expiringAfter(Duration.ofDays(1))
        .put("ada", new Purse(5));
    Instant expires = Instant.parse(cluster.json("get", "mail/ada").get("expires").asText());
    assertThat(cluster.run("get", "mail/ada").out()).contains("{\"gold\":5}", expires.toString());
    Path file = folder.resolve("mail.jsonl");
    cluster.run("export", "mail", file.toString());
    String line = "{\"key\":\"ada\",\"value\":{\"gold\":5},\"expires\":\"" + expires + "\"}";
    assertThat(Files.readAllLines(file)).containsExactly(line);

    Files.write(
        file,
        List.of(
            line,
            "{\"key\":\"kept\",\"value\":{}}",
            "{\"key\":\"past\",\"value\":{},\"expires\":\"2001-01-01T00:00:00Z\"}",
            "{\"key\":\"bad\",\"value\":{},\"expires\":\"soon\"}"));
    assertThat(cluster.run("import", "mail2", file.toString()).err())
        .contains("Line 4 is left out: its expires");
    assertThat(game.table("mail2", Codecs.bytes()).getAll(List.of("ada", "kept", "past", "bad")))
        .containsOnlyKeys("ada", "kept");
    assertThat(cluster.json("get", "mail2/kept").has("expires")).isFalse();
    var copy = cluster.json("get", "mail2/ada");
    assertThat(Instant.parse(copy.get("expires").asText())).isEqualTo(expires);

    assertThat(
            cluster
                .run("put", "mail2/ada", "{}", "--if-version", copy.get("version").asText())
                .status())
        .isZero();
    assertThat(cluster.json("get", "mail2/ada").get("expires")).isEqualTo(copy.get("expires"));
  }

  @Test
  void documentsOfAnyShapeAreExportedAndImportedAsValues() throws IOException {
    Map<String, byte[]> values = new HashMap<>();
    for (int i = 0; i < 60; i++) {
      // Names that differ only in their middle collide in the parser's table.
      String tiles =
          IntStream.range(i * 7, i * 7 + (i == 0 ? 20_000 : 100 << i % 5))
              .mapToObj(
                  n -> "\"region:eu-1:%04d%04d%04d\":1".formatted(n % 40, n / 40 % 40, n / 1600))
              .collect(joining(",", "{", "}"));
      values.put("tiles" + i, tiles.getBytes(UTF_8));
    }
    values.put("name", ("{\"" + "n".repeat(100_000) + "\":1}").getBytes(UTF_8));
    values.put("number", ("[" + "9".repeat(5000) + ",0." + "1".repeat(5000) + "]").getBytes(UTF_8));
    values.put("deep", ("[".repeat(5000) + "]".repeat(5000)).getBytes(UTF_8));
    values.put("emoji", "{\"\\uD83D\\uDE00\":\"\\uD83D\"}".getBytes(UTF_8));
    values.put("largest", ("[\"" + "x".repeat(Limits.MAX_VALUE_BYTES - 4) + "\"]").getBytes(UTF_8));
    game.table("shapes", Codecs.bytes()).putAll(values);
    Path file = folder.resolve("shapes.jsonl");

    assertThat(cluster.run("export", "shapes", file.toString()).status()).isZero();
    assertThat(Files.readAllLines(file)).allMatch(line -> line.contains("\",\"value\":"));
    assertThat(cluster.run("import", "shapes2", file.toString()).status()).isZero();

    Table<byte[]> copy = game.table("shapes2", Codecs.bytes());
    values.forEach((key, value) -> assertThat(copy.get(key)).as(key).isEqualTo(value));
  }

  @Test
  void eraseAndDeleteClaimNothingOfAKeyThatIsNotThere() {
    game.table("people", Codecs.string()).putAll(Map.of("ada", "Ada", "bo", "Bo"));

    assertThat(cluster.run("erase", "people/adda").out()).contains("nothing to erase");
    assertThat(cluster.json("erase", "poeple/ada").get("outcome").asText())
        .isEqualTo("unknown-key");
    assertThat(cluster.run("delete", "people/boo").out()).contains("nothing was changed");
    assertThat(cluster.run("delete", "people/bo").out()).contains("was deleted");
    assertThat(cluster.run("erase", "people/bo").out()).contains("had no value", "receipts");
    assertThat(cluster.json("erase", "people/ada").toString())
        .isEqualTo("{\"key\":\"people/ada\",\"outcome\":\"erased\"}");
  }

  @Test
  void writingToATableThatHasNoKeysDrawsAWarning() throws IOException {
    assertThat(cluster.run("put", "invnetory/ada", "sword").err())
        .contains("'invnetory' has no keys");
    assertThat(cluster.run("put", "invnetory/bo", "axe").err()).isEmpty();
    Path file = Files.writeString(folder.resolve("one"), "{\"key\":\"a\",\"int64\":1}");
    assertThat(cluster.run("import", "glod", file.toString(), "--dry-run").err())
        .contains("'glod' has no keys");
  }

  @Test
  void anImportNamesEachBadLineAndKeepsTheOthers() throws IOException {
    Path file = folder.resolve("typed.jsonl");
    Files.writeString(
        file,
        String.join(
            "\r\n",
            "\ufeff{\"key\": \"ada\", \"value\": {\"gold\": 1}}",
            "",
            "{\"key\":\"cut\",\"value\":{\"gold\"",
            "{\"key\":\"bare\",\"value\":500}",
            "{\"key\":\"two\",\"value\":{}} {\"key\":\"more\",\"value\":{}}",
            "{\"name\":\"nameless\",\"value\":{}}",
            "{\"key\":\"bo\",\"value\":{\"gold\":2}}",
            " { \"value\" : {\"gold\":3} , \"key\" : 17 } ",
            "{\"key\":\"bo\",\"value\":{\"gold\":4}}"));

    Outcome outcome = cluster.run("import", "typed", file.toString());

    assertThat(outcome.status()).isEqualTo(Report.INCOMPLETE);
    assertThat(
            outcome
                .err()
                .lines()
                .filter(line -> line.startsWith("Line"))
                .map(line -> line.substring(0, 6)))
        .containsExactly("Line 3", "Line 4", "Line 5", "Line 6");
    assertThat(game.table("typed", Codecs.json(Purse.class)).scan("", null, 10).items())
        .map(item -> item.key() + "=" + item.value().gold())
        .containsExactlyInAnyOrder("ada=1", "bo=4", "17=3");

    Files.writeString(file, "{\"key\":\"wide\",\"value\":{}}\n", UTF_16);
    assertThat(cluster.run("import", "typed", file.toString()).err()).contains("not UTF-8");
  }

  @Test
  void anInt64MayBeWrittenAsOtherToolsDoIfItIsExact() throws IOException {
    Path file = folder.resolve("numbers");
    String[] numbers = {
      "\"-9007199254740993\"",
      "12500.0",
      "1.25e4",
      "1.5",
      "9.007199254740993e15",
      "\"1,5\"",
      "1e999999999",
      "9".repeat(19),
      "null"
    };
    Files.write(
        file,
        IntStream.range(0, numbers.length)
            .mapToObj(i -> "{\"key\":" + i + ",\"int64\":" + numbers[i] + "}")
            .toList());

    assertThat(cluster.run("import", "numbers", file.toString()).out()).contains("left out: 6");
    assertThat(game.table("numbers", Codecs.int64()).scan("", null, 10).items())
        .map(item -> item.value())
        .containsExactly(-9007199254740993L, 12500L, 12500L);
  }

  @Test
  void aJsonArrayIsRefusedWhole() throws IOException {
    Path file = folder.resolve("array");
    Files.writeString(file, "[\n{\"key\":\"a\",\"int64\":1},\n{\"key\":\"b\",\"int64\":1}\n]\n");

    assertThat(cluster.run("import", "array", file.toString()).err()).contains("JSON array");
    assertThat(game.table("array", Codecs.int64()).get("b")).isNull();
  }

  @Test
  void anExportKeepsNothingOfAnInterruptedOne() throws IOException {
    Table<String> names = game.table("long", Codecs.string());
    names.putAll(Map.of("a", "a long secret".repeat(9), "b", "2"));
    String saved = "{\"key\":\"a\",\"text\":\"" + names.get("a") + "\"}\n";
    Files.writeString(folder.resolve("long.partial"), saved);
    // As release 0.4.0 left it.
    Files.writeString(
        folder.resolve("long.partial.progress"),
        """
        {"format":1,"job":"export long/ of %s","offset":%d,"lines":1,"keys":1,"badLines":0,"after":"a"}
        """
            .formatted(cluster.file.clusterId(), saved.length()));
    names.erase("a");

    assertThat(cluster.run("export", "long", folder.resolve("long").toString()).out())
        .contains("1 keys");
    assertThat(folder.resolve("long")).hasContent("{\"key\":\"b\",\"text\":\"2\"}\n");
    assertThat(folder.toFile().list()).containsExactly("long");
  }

  @Test
  void tablesListsThoseWithAValue() {
    List<String> names = List.of("x", "xy", "x" + "y".repeat(127), "x\u00e9");
    for (String name : names) {
      game.table(name, Codecs.int64()).putAll(Map.of("a", 1L, "k".repeat(255), 1L));
    }
    game.table("xdeleted", Codecs.int64()).put("a", 1L);
    game.table("xdeleted", Codecs.int64()).delete("a");

    assertThat(cluster.json("tables").get("tables"))
        .map(name -> name.asText())
        .filteredOn(name -> name.startsWith("x"))
        .isEqualTo(names);
  }

  @Test
  void keysListsAPrefixAndGoesOn() {
    game.table("many", Codecs.int64())
        .putAll(IntStream.range(0, 30).boxed().collect(toMap(i -> "k" + i, i -> 0L)));
    var first = cluster.json("keys", "many", "--prefix=k1", "--limit=4");
    Outcome rest =
        cluster.run("keys", "many", "--prefix=k1", "--after=" + first.get("next").asText());
    assertThat(first.get("keys")).hasSize(4);
    assertThat(rest.out().lines()).hasSize(7).contains("many/k19");
  }

  @Test
  void putMendsAValueThatDoesNotDecodeButOnlyAtTheVersionGiven() {
    Table<Purse> purses = game.table("purses", Codecs.json(Purse.class));
    purses.put("ada", new Purse(1));
    assertThat(cluster.run("put", "purses/ada", "--base64=/wA=").err()).contains("not JSON");
    try (Leasehold raw = cluster.member(builder -> builder.timeout(Duration.ofSeconds(30)))) {
      raw.table("purses", Codecs.raw()).put("ada", new byte[] {-1, 0});
    }
    assertThatThrownBy(() -> purses.get("ada")).isInstanceOf(CodecException.class);
    long version = cluster.json("get", "purses/ada").get("version").asLong();

    assertThat(cluster.run("put", "purses/ada", "{gold:9}").err()).contains("quotes");
    assertThat(cluster.run("put", "purses/ada", "{}", "--if-version=" + (version - 1)).err())
        .contains("is at version " + version);
    assertThat(cluster.run("put", "purses/ada", "{\"gold\":9}", "--if-version=" + version).status())
        .isZero();
    assertThat(cluster.run("put", "purses/ada", "{}", "--if-absent").err()).contains("has a value");
    assertThat(cluster.run("delete", "purses/ada", "--if-version=" + version).status()).isOne();
    assertThat(purses.get("ada")).isEqualTo(new Purse(9));

    assertThat(cluster.run("delete", "purses/ada").status()).isZero();
    assertThat(purses.get("ada")).isNull();
  }

  @Test
  void putStoresNoDigitsOverAnInt64() {
    Table<Long> gold = game.table("gold", Codecs.int64());
    gold.put("ada", 5L);
    assertThat(cluster.run("put", "gold/ada", "500").err()).contains("--int64 500");
    assertThat(cluster.run("put", "gold/ada", "--int64=-500").status()).isZero();
    assertThat(gold.get("ada")).isEqualTo(-500);
  }

  @Test
  void eraseLeavesNoResultOfARequest() {
    Table<String> names = game.table("names", Codecs.string());
    RequestId id = RequestId.of("rename", Instant.now());
    names.update("ada", "rename", old -> "Ada Secret", id);
    assertThat(cluster.run("erase", "names/ada").status()).isZero();
    assertThat(names.get("ada")).isNull();
    assertThat(cluster.run("request", "names/ada", id.toString()).out())
        .contains("applied")
        .doesNotContain("Secret");
  }
}
