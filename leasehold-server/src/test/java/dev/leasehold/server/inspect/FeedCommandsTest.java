package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Feed;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.Topic;
import dev.leasehold.server.Main;
import dev.leasehold.server.config.Protection;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands that show feeds. */
@Timeout(300)
class FeedCommandsTest {
  public record Player(String motto) {}

  private static final Topic<String> SHOUTS = new Topic<>("shouts", Codecs.string());
  private static final Command<Player, String, Void> SHOUT =
      new Command<>(
          "shout",
          1,
          Codecs.string(),
          Codecs.none(),
          (player, motto) -> {
            player.set(new Player(motto));
            player.emit(SHOUTS, motto);
            return null;
          });

  private static TestCluster cluster;
  private static Leasehold game;
  private static String config;

  @BeforeAll
  static void startServers(@TempDir Path root) throws IOException {
    cluster = new TestCluster(root, 1, Protection.LOOPBACK);
    config = root.resolve("cluster.properties").toString();
    game = cluster.member(builder -> builder.register(SHOUT));
  }

  @AfterAll
  static void stopServers() {
    cluster.close();
  }

  private static List<JsonNode> lines(String command, String name) throws IOException {
    String out = cluster.run(command, name).out();
    assertThat(out).matches("(\\{[ -~]*\\}\n)*");
    return new ObjectMapper().readerFor(JsonNode.class).<JsonNode>readValues(out).readAll();
  }

  @Test
  void changesAndEventsAreLinesOfPlainAscii() throws IOException {
    assertThat(cluster.run("changes", "player").err()).contains("keep-changes");
    assertThat(cluster.run("keep-changes", "player", "3d").out()).contains("its changes for 3d");
    Table<Player> players = game.table("player", Codecs.json(Player.class));
    String odd = "Zo\u00eb \"\n\u009b\ud83d\udde1";
    players.apply(odd, SHOUT, odd);
    players.delete(odd);

    List<JsonNode> changes = lines("changes", "player");
    assertThat(changes)
        .map(line -> line.get("kind").asText())
        .containsExactly("procedure", "delete");
    assertThat(changes.get(0).get("key").asText()).isEqualTo(odd);
    assertThat(changes.get(0).at("/after/value/motto").asText()).isEqualTo(odd);
    assertThat(changes.get(1).get("before")).isEqualTo(changes.get(0).get("after"));
    assertThat(changes.get(1).get("after").isNull()).isTrue();
    assertThat(lines("events", "shouts"))
        .map(line -> line.get("text").asText())
        .containsExactly(odd);
  }

  @Test
  void aLineThatCannotBeWrittenEndsTheCommandAndComesAgain() throws Exception {
    cluster.run("keep-changes", "vault", "1h");
    Table<Long> vaults = game.table("vault", Codecs.int64());
    vaults.put("ada", 1L);
    OutputStream broken = OutputStream.nullOutputStream();
    broken.close();
    PrintStream terminal = System.out;
    System.setOut(new PrintStream(broken));
    try {
      assertThat(
              Main.commandLine().execute("changes", "vault", "--consumer=pipe", "--config", config))
          .isEqualTo(1);
    } finally {
      System.setOut(terminal);
    }
    CountDownLatch again = new CountDownLatch(1);
    try (Feed.Subscription unused = vaults.changes().consume("pipe", all -> again.countDown())) {
      again.await();
    }
  }

  @Test
  void aConsumerIsListedWithItsWorkers() throws InterruptedException {
    cluster.run("keep-changes", "bank", "1h");
    Table<Long> banks = game.table("bank", Codecs.int64());
    banks.put("ada", 1L);
    CountDownLatch handled = new CountDownLatch(1);
    try (Feed.Subscription unused = banks.changes().consume("audit", all -> handled.countDown())) {
      handled.await();
      assertThat(cluster.run("consumers").out()).containsPattern("audit +changes/bank +1 ");
    }
  }
}
