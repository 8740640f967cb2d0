package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.server.config.Protection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands go by a table's kind of codec, and change it. */
@Timeout(180)
class CodecKindCommandsTest {
  private static TestCluster cluster;

  record Player(long gold) {}

  record Famous(long gold, long fame) {}

  @BeforeAll
  static void startServers(@TempDir Path root) throws IOException {
    cluster = new TestCluster(root, 1, Protection.LOOPBACK);
  }

  @AfterAll
  static void stopServers() {
    cluster.close();
  }

  @Test
  void twoKindsAreAdmittedDuringADeployAndOneAfterIt() {
    member().table("purse", Codecs.int64());
    assertThat(cluster.run("schema", "purse").out()).contains("of the kind int64.");
    assertThatThrownBy(() -> member().table("purse", Codecs.json(Player.class)))
        .hasMessageContainingAll("leasehold schema purse --codecs", "converts nothing");

    assertThat(cluster.run("schema", "purse", "--codecs", "int64,json").out())
        .contains("int64 or json");
    member().table("purse", Codecs.json(Player.class)).put("ada", new Player(1));
    member().table("purse", Codecs.json(Famous.class));
    member().table("purse", Codecs.int64()).put("bo", 2L);

    assertThat(cluster.run("schema", "purse", "--codecs", "json").out()).contains("$.fame");
    assertThatThrownBy(() -> member().table("purse", Codecs.int64()))
        .isInstanceOf(CodecException.class);
  }

  @Test
  void aKindCanBeSetBeforeAnyBuildOpensTheTable() {
    assertThat(cluster.run("schema", "early", "--codecs", "string").status()).isZero();

    assertThatThrownBy(() -> member().table("early", Codecs.int64()))
        .hasMessageContaining("the table's is 'string'");
    assertThat(cluster.run("schema", "early", "--codecs", "a b").err()).contains("'a b'");
    assertThat(cluster.run("schema", "early", "--retire", "$.x", "--dry-run").err())
        .contains("has no fields");
  }

  @Test
  void putAndImportRefuseWhatTheCodecCannotRead(@TempDir Path folder) throws IOException {
    Table<Long> gold = member().table("gold", Codecs.int64());
    gold.put("ada", 1L);
    Path in =
        Files.write(
            folder.resolve("in.jsonl"), List.of("{\"key\":\"ada\",\"value\":{\"gold\":2}}"));

    assertThat(cluster.run("put", "gold/bo", "500").err()).contains("'int64'", "8 bytes, not 3");
    assertThat(cluster.run("import", "gold", in.toString()).err()).contains("Line 1", "'int64'");
    assertThat(gold.get("ada")).isOne();
  }

  @Test
  void aCopyOfTheEntriesBringsTheKindAndAnImportAloneRecordsNone(@TempDir Path folder) {
    member().table("names", Codecs.string()).put("ada", "Ada");
    String file = folder.resolve("names.jsonl").toString();
    assertThat(cluster.run("export", "names", file).status()).isZero();
    assertThat(cluster.run("import", "copied", file).status()).isZero();
    assertThat(member().table("copied", Codecs.string()).get("ada")).isEqualTo("Ada");

    Table<byte[]> entries = member().table(SchemaEntry.TABLE, Codecs.raw());
    assertThat(entries.get("names"))
        .asString()
        .isEqualTo("{\"format\":1,\"codecs\":[\"string\"],\"places\":[[]]}");
    entries.put("other", entries.get("names"));
    assertThatThrownBy(() -> member().table("other", Codecs.bool()))
        .isInstanceOf(CodecException.class);
  }

  private static Leasehold member() {
    return cluster.member(builder -> builder.timeout(Duration.ofSeconds(30)));
  }
}
