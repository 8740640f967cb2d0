package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the samples of docs/timers.md, docs/history.md and docs/feed.md, as the pages have them. */
class FeatureSamplesTest {
  private static final String AUCTIONS =
      """
      import dev.leasehold.*;
      import dev.leasehold.testkit.*;
      import java.time.*;
      import java.util.*;

      public class Auctions {
        record Lot(String item, String leader) {}

        record Player(List<String> items) {
          Player with(String item) {
            List<String> more = new ArrayList<>(items);
            more.add(item);
            return new Player(more);
          }
        }

        %s

        public static void main(String[] args) {
          try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
            Leasehold game = cluster.member(builder -> builder.register(OPEN, CLOSE, DELIVER));
            Table<Lot> lots = game.table("lot", Codecs.json(Lot.class));
            Table<Player> players = game.table("player", Codecs.json(Player.class));
            players.put("ada", new Player(List.of()));
            lots.apply("1", OPEN, new Lot("sword", "ada"));
            lots.apply("2", OPEN, new Lot("ring", "nobody"));
            lots.apply("3", OPEN, new Lot("hat", "ada"));
            lots.delete("3");
            try {
              lots.apply("1", OPEN, new Lot("stick", "ada"));
            } catch (RefusedException e) {
              System.out.println("> " + e.getMessage());
            }

            cluster.advanceTime(Duration.ofHours(9));
            cluster.awaitTimers();
            System.out.println("> " + players.get("ada").items());
            for (Timers.Entry left : game.timers().failing(null, 10).items()) {
              System.out.println("> " + new String(left.argument()) + " " + left.hasRefused());
            }
          }
        }
      }
      """;

  private static final String SUPPORT =
      """
      import dev.leasehold.*;
      import dev.leasehold.testkit.*;
      import java.time.*;

      public class Support {
        record Player(long gold) {}

        public static void main(String[] args) throws Exception {
          try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
            Table<Player> players = cluster.member().table("player", Codecs.json(Player.class));
            players.history().keepFor(Duration.ofDays(30));
            Table<byte[]> raw = cluster.member().table("player", Codecs.raw());
            raw.put("ada", "{\\"@leasehold.v\\":7,\\"gold\\":1}".getBytes());
            raw.put("ada", "{\\"gold\\":5}".getBytes());
            Thread.sleep(200);
            Instant nine = Instant.now();
            Thread.sleep(200);
            players.put("ada", new Player(0));

            %s

            System.out.println("> " + atNine + " " + done + " " + players.get("ada"));
          }
        }
      }
      """;

  private static final String SHOP =
      """
      import dev.leasehold.*;
      import dev.leasehold.testkit.*;
      import java.util.*;
      import java.util.concurrent.*;

      public class Shop {
        record Purchase(String item, long price) {}

        record Player(long gold) {
          Player spend(long price) {
            return new Player(gold - price);
          }
        }

        interface Billing {
          void record(String id, String buyer, Purchase purchase);
        }

        %s

        public static void main(String[] args) throws Exception {
          try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
            Leasehold game = cluster.member();
            Command<Player, String, Void> buy =
                new Command<>("buy", 1, Codecs.string(), Codecs.none(), (player, item) -> {
                  buy(player, item, 5);
                  return null;
                });
            for (String name : List.of("player", "guild")) {
              Table<Player> table = game.table(name, Codecs.json(Player.class));
              table.put("ada", new Player(9));
              table.apply("ada", buy, "sword");
            }

            Set<String> billed = new ConcurrentSkipListSet<>();
            startBilling(game, (id, buyer, purchase) -> billed.add(buyer + " " + purchase.item()));
            for (int i = 0; i < 3000 && billed.size() < 2; i++) Thread.sleep(10);
            System.out.println("> " + billed);
          }
        }
      }
      """;

  @TempDir Path folder;

  @Test
  void anAuctionLosesNoItem() throws Exception {
    assertThat(linesOf(AUCTIONS, samplesOf("timers.md")))
        .containsExactly("This lot is on sale already", "[sword]", "ring true");
  }

  @Test
  void aPlayerIsLookedUpAndPutBackThoughAnOldValueCannotBeRead() throws Exception {
    assertThat(linesOf(SUPPORT, samplesOf("history.md")))
        .containsExactly("Player[gold=5] true Player[gold=5]");
  }

  @Test
  void billingTellsTwoTablesKeysApart() throws Exception {
    assertThat(linesOf(SHOP, samplesOf("feed.md").subList(0, 1)))
        .containsExactly("[guild/ada sword, player/ada sword]");
  }

  private static List<String> samplesOf(String page) throws IOException {
    return groups("(?s)```java\n(.*?)```", Files.readString(Path.of("../docs", page)));
  }

  private List<String> linesOf(String frame, List<String> samples)
      throws IOException, InterruptedException {
    Path source =
        Files.writeString(
            folder.resolve("Program.java"), frame.formatted(String.join("\n", samples)));
    return groups(
        "(?m)^> (.*)",
        Jvm.run(folder, "java", "-cp", System.getProperty("java.class.path"), source.toString()));
  }

  private static List<String> groups(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(match -> match.group(1)).toList();
  }
}
