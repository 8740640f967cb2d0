package dev.leasehold.server.inspect;

import static dev.leasehold.server.inspect.TestCluster.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.RefusedException;
import dev.leasehold.Table;
import dev.leasehold.server.config.Protection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("long")
class TimersCommandTest {
  private static final Command<String, String, String> DELIVER =
      new Command<>(
          "deliver",
          1,
          Codecs.string(),
          Codecs.string(),
          (cell, item) -> {
            cell.set(item);
            return "";
          });

  private static final Command<String, String, String> SELL =
      new Command<>(
          "sell",
          1,
          Codecs.string(),
          Codecs.string(),
          (cell, item) -> {
            cell.schedule("restock", Instant.parse("2999-01-01T00:00:00Z"), DELIVER, item);
            cell.send("bag", "ada", DELIVER, item);
            return "";
          });

  private TestCluster cluster;

  /** No member has the command that is sent, so it fails. */
  @BeforeEach
  void sell(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder, 1, Protection.LOOPBACK);
    Leasehold shop = cluster.member(builder -> builder.register(SELL));
    shop.table("shop", Codecs.string()).apply("north", SELL, "sword");
    until(() -> !shop.timers().failing(null, 1).items().isEmpty());
  }

  @AfterEach
  void stopServers() {
    cluster.close();
  }

  @Test
  void itListsCountsAndCancels() {
    assertThat(cluster.run("timers").out())
        .containsSubsequence(
            "bag/ada", "deliver v1 sword, from shop/north", "No member", "restock");
    assertThat(cluster.run("timers", "--failing").out()).doesNotContain("restock");
    assertThat(cluster.json("timers", "--limit", "1").get("more").asBoolean()).isTrue();
    assertThat(cluster.run("timers", "--count").out())
        .containsPattern("bag +deliver +1 +1 +1")
        .containsPattern("shop +deliver +1 +1 +0");

    assertThat(cluster.run("timers", "--cancel", "restock").err()).contains("TABLE/KEY");
    assertThat(cluster.run("timers", "bag/ada", "--cancel", "restock").err())
        .contains("has no timer");
    assertThat(cluster.run("timers", "shop/north", "--cancel", "restock").status()).isZero();
    assertThat(cluster.json("timers", "shop/north").get("timers")).isEmpty();
    assertThat(cluster.json("timers", "bag/ada").get("timers")).hasSize(1);
  }

  @Test
  void aKeysTimersAreSortedBeforeTheyAreCutOff() {
    Command<String, String, String> plan =
        new Command<>(
            "plan",
            1,
            Codecs.string(),
            Codecs.string(),
            (cell, item) -> {
              for (int i = 0; i < 20; i++) {
                cell.schedule("dues-" + i, Instant.parse("2999-01-01T00:00:00Z"), DELIVER, item);
              }
              cell.schedule("war-starts", Instant.parse("2998-01-01T00:00:00Z"), DELIVER, item);
              return "";
            });
    cluster.member(builder -> builder).table("bag", Codecs.string()).apply("ada", plan, "axe");

    assertThat(cluster.run("timers", "bag/ada", "--limit", "2").out())
        .containsSubsequence("sent-", "war-starts", "There are more")
        .doesNotContain("dues-");
  }

  @Test
  void itShowsASentCommandThatHasRefused() {
    Command<String, String, String> refusing =
        new Command<>(
            "deliver",
            1,
            Codecs.string(),
            Codecs.string(),
            (cell, item) -> {
              throw new RefusedException("The bag is full");
            });
    Leasehold game = cluster.member(builder -> builder.register(refusing));
    game.table("bag", Codecs.string());
    until(() -> game.timers().of("bag", "ada", null, 1).items().get(0).hasRefused());

    assertThat(cluster.run("timers", "--failing").out())
        .contains(
            "sword, from shop/north; refused, and kept until it is cancelled: The bag is full");
  }

  @Test
  void anExportSaysThatItLeavesTimersBehind(@TempDir Path folder) {
    for (String table : List.of("shop", "bag")) {
      var export = cluster.run("export", table, folder.resolve(table).toString());
      assertThat(export.status()).isEqualTo(3);
      assertThat(export.out()).contains("timers of these keys, which number 1.");
      assertThat(folder.resolve(table)).exists();
    }
    assertThat(cluster.run("export", "guild", folder + "/1").status()).isZero();
    assertThat(cluster.run("export", "shop", folder + "/2", "--prefix", "s").status()).isZero();
    assertThat(cluster.run("export", "shop", folder + "/3", "--without-timers").status()).isZero();
  }

  @Test
  void aRestoredTimerRunsThoughNobodySetsAnother(@TempDir Path folder) throws IOException {
    String backup = folder.resolve("backup").toString();
    assertThat(cluster.run("backup", backup).status()).isZero();

    try (TestCluster restored = new TestCluster(folder, 1, Protection.LOOPBACK)) {
      assertThat(restored.run("restore", backup).status()).isZero();
      Leasehold game = restored.member(builder -> builder.register(DELIVER));
      Table<String> bags = game.table("bag", Codecs.string());

      until(() -> "sword".equals(bags.get("ada")));
      assertThat(restored.json("timers").findValuesAsText("name")).containsExactly("restock");
    }
  }
}
