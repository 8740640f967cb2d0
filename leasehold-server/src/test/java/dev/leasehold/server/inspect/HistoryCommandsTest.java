package dev.leasehold.server.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.History;
import dev.leasehold.Leasehold;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import dev.leasehold.server.config.Protection;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands that answer a support ticket. */
@Timeout(120)
class HistoryCommandsTest {
  public record Player(long gold, List<String> bag) {}

  private static final Player ARMED = new Player(0, List.of("sword#17"));
  private static final Player PAID = new Player(40, List.of());
  private static final Transfer<Player, Player, String, Long> TRADE =
      new Transfer<>(
          "trade",
          1,
          Codecs.string(),
          Codecs.int64(),
          (seller, buyer, note) -> {
            Player sold = seller.get();
            seller.set(buyer.get());
            buyer.set(sold);
            return 0L;
          });

  private static TestCluster cluster;
  private static Leasehold game;

  private final InputStream keyboard = System.in;

  @BeforeAll
  static void startServers(@TempDir Path root) throws IOException {
    cluster = new TestCluster(root, 1, Protection.LOOPBACK);
    game = cluster.member(builder -> builder.register(TRADE));
  }

  @AfterAll
  static void stopServers() {
    cluster.close();
  }

  @BeforeEach
  void answerNothing() {
    answer("");
  }

  @AfterEach
  void giveInputBack() {
    System.setIn(keyboard);
  }

  private static void answer(String lines) {
    System.setIn(new ByteArrayInputStream(lines.getBytes(UTF_8)));
  }

  private static Table<Player> afterASale(String name) {
    assertThat(cluster.run("keep-history", name, "30d").out()).contains("its history for 30d");
    Table<Player> players = game.table(name, Codecs.json(Player.class));
    players.put("ada", ARMED);
    players.put("bo", PAID);
    game.transact(
        TRADE,
        players.key("ada"),
        players.key("bo"),
        "cheap",
        RequestId.of("order-9", Instant.now()));
    return players;
  }

  private static String record(String key, int place) throws IOException {
    return cluster.json("history", key).get("writes").get(place).get("record").asText();
  }

  @Test
  void anItemCanBeFollowedFromKeyToKey() throws IOException {
    afterASale("follow");

    assertThat(cluster.run("history", "follow/ada", "--since", "1h").out())
        .contains("gold: 0 -> 40; bag: - sword#17, with follow/bo, by trade cheap, order-9@");
    assertThat(cluster.run("history", "follow/bo").out())
        .contains("bag: + sword#17, with follow/ada");
    JsonNode writes = cluster.json("history", "follow/ada").get("writes");
    assertThat(writes.findValuesAsText("kind")).containsExactly("put", "procedure");
    assertThat(writes.at("/1/value/text").asText()).isEqualTo("{\"gold\":40,\"bag\":[]}");
    assertThat(record("follow/bo", 1)).startsWith(writes.at("/1/partners/0/version") + ".");
  }

  @Test
  void aLongHistoryComesInPartsThatMissNothing() throws IOException {
    cluster.run("keep-history", "long", "1d");
    Table<String> counts = game.table("long", Codecs.string());
    for (int i = 0; i < 1100; i++) {
      counts.put("k", "" + i);
    }

    JsonNode newest = cluster.json("history", "long/k");
    JsonNode rest =
        cluster.json("history", "long/k", "--since", "1h", "--before", newest.get("next").asText());

    assertThat(newest.findValuesAsText("text")).hasSize(100).startsWith("1000").endsWith("1099");
    assertThat(rest.findValuesAsText("text")).hasSize(1000).startsWith("0").endsWith("999");
    assertThat(rest.get("next").isNull()).isTrue();
    assertThat(cluster.json("history", "long/k", "--since", "1h").get("writes")).hasSize(1100);
    assertThat(cluster.json("history", "long/k", "--since", "2999-01-01 00:00+01:00").get("writes"))
        .isEmpty();
  }

  @Test
  void undoingOneSideOfATradeTakesTwoAnswersAndIsRecorded() throws IOException {
    Table<Player> players = afterASale("undo");
    String armed = record("undo/ada", 0);

    for (String refusal : List.of("", "no\n", "yes\n", "yes\nno\n")) {
      answer(refusal);
      var refused = cluster.run("restore-key", "undo/ada", "--to", armed);
      assertThat(refused.status()).isEqualTo(1);
      assertThat(refused.err()).contains("bag: + sword#17", "undo/bo", "Nothing was changed");
    }
    assertThat(cluster.run("restore-key", "undo/ada", "--to", armed, "--yes").err())
        .contains("--one-sided");
    assertThat(players.get("ada")).isEqualTo(PAID);

    answer("yes\nyes\n");
    assertThat(cluster.run("restore-key", "undo/ada", "--to", armed).out())
        .contains("was restored");
    assertThat(players.get("ada")).isEqualTo(ARMED);
    assertThat(cluster.json("history", "undo/ada").at("/writes/2/kind").asText())
        .isEqualTo("restore");

    cluster.run("restore-key", "undo/bo", "--before", record("undo/bo", 1), "--yes", "--one-sided");
    assertThat(players.get("bo")).isEqualTo(PAID);
  }

  @Test
  void undoingASendTakesTheSecondAnswer() throws IOException {
    cluster.run("keep-history", "gift", "1d");
    Table<String> hands = game.table("gift", Codecs.string());
    Command<String, String, Void> deliver =
        new Command<>("deliver", 1, Codecs.string(), Codecs.none(), (hand, item) -> null);
    hands.put("ada", "sword");
    hands.apply(
        "ada",
        new Command<String, String, Void>(
            "give",
            1,
            Codecs.string(),
            Codecs.none(),
            (hand, to) -> {
              hand.send("gift", to, deliver, hand.get());
              hand.set(null);
              return null;
            }),
        "bo");
    String armed = record("gift/ada", 0);

    assertThat(cluster.run("restore-key", "gift/ada", "--to", armed, "--yes").err())
        .contains("'give' sent or received", "--one-sided");
    assertThat(hands.get("ada")).isNull();

    JsonNode done = cluster.json("restore-key", "gift/ada", "--to", armed, "--yes", "--one-sided");
    assertThat(done.get("not_undone").get(0).asText()).contains("'give' sent");
    assertThat(hands.get("ada")).isEqualTo("sword");
  }

  @Test
  void aValueWhoseTimeIsUpIsNotTheKeysPresentOne() throws InterruptedException {
    cluster.run("keep-history", "brief", "1d");
    String put;
    // With it goes the table's sweeper.
    try (Leasehold writer = cluster.member(builder -> builder)) {
      Table<String> brief = writer.table("brief", Codecs.string());
      brief.expiringAfter(Duration.ofSeconds(1)).put("ada", "boost");
      List<History.Entry<String>> writes = brief.history().list("ada", null, 2).entries();
      put = writes.get(writes.size() - 1).id().toString();
    }
    Thread.sleep(1500);

    var ran = cluster.run("restore-key", "brief/ada", "--to", put, "--yes");

    assertThat(ran.status()).isEqualTo(1);
    assertThat(ran.err()).contains("time to live has run out");
  }

  @Test
  void aWriteThatComesWhileTheOperatorThinksIsNotLost() throws IOException {
    Table<Player> players = afterASale("race");
    players.put("ada", new Player(41, List.of()));
    String paid = record("race/ada", 1);
    JsonNode trial = cluster.json("restore-key", "race/ada", "--to", paid, "--dry-run");
    assertThat(trial.get("changes")).extracting(JsonNode::asText).containsExactly("gold: 41 -> 40");
    assertThat(trial.get("partners")).isEmpty();
    Player richer = new Player(500, List.of());
    System.setIn(
        new ByteArrayInputStream("yes\n".getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            players.put("ada", richer);
            return super.read(into, offset, length);
          }
        });

    assertThat(cluster.run("restore-key", "race/ada", "--to", paid).err())
        .contains("has been written since");
    assertThat(
            cluster
                .run(
                    "restore-key",
                    "race/ada",
                    "--to",
                    paid,
                    "--yes",
                    "--if-version",
                    trial.get("version").asText())
                .err())
        .contains("is at version");
    assertThat(players.get("ada")).isEqualTo(richer);
  }

  @Test
  void anErasedKeyShowsOnlyTheMark() {
    afterASale("gone").erase("bo");

    assertThat(cluster.run("history", "gone/bo").out())
        .contains("is erased")
        .doesNotContain("sword");
    assertThat(cluster.run("history", "gone/ada").out())
        .contains("(argument erased)")
        .doesNotContain("cheap");
  }

  @Test
  void recordsAreDroppedOnlyIfTheOperatorAgrees() {
    afterASale("drop");

    assertThat(cluster.run("keep-history", "drop", "30m").err())
        .contains("older than 30m", "--yes");
    assertThat(cluster.run("keep-history", "drop", "none").status()).isEqualTo(1);
    assertThat(cluster.run("keep-history", "drop").out()).contains("30d");
    assertThat(cluster.run("keep-history", "drop", "30m", "--yes").out()).contains("for 30m");
    assertThat(cluster.run("keep-history", "drop", "none", "--yes").out()).contains("no history");
    assertThat(cluster.run("history", "drop/ada").err()).contains("keep-history");
  }

  @Test
  void badInputIsNamedAndChangesNothing() {
    Table<Player> players = afterASale("bad");

    assertThat(cluster.run("history", "bad/ada", "--since", "21:00").err())
        .contains("date and zone");
    assertThat(cluster.run("keep-history", "bad", "30").err()).contains("30d");
    assertThat(cluster.run("restore-key", "bad/ada", "--yes").err()).contains("--to");
    assertThat(cluster.run("restore-key", "bad/ada", "--yes", "--to", "999.0").err())
        .contains("no record 999.0");
    assertThat(
            cluster
                .run("restore-key", "bad/ada", "--yes", "--one-sided", "--to", "2001-01-01T00:00Z")
                .status())
        .isEqualTo(1);
    assertThat(players.get("ada")).isEqualTo(PAID);
  }
}
