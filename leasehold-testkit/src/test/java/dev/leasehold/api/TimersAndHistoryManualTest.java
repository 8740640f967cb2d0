package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the samples of docs/timers.md and docs/history.md, as the pages have them. */
class TimersAndHistoryManualTest {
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

  @TempDir Path folder;

  @Test
  void anAuctionLosesNoItem() throws Exception {
    assertThat(linesOf(AUCTIONS, "timers.md"))
        .containsExactly("This lot is on sale already", "[sword]", "ring true");
  }

  @Test
  void aPlayerIsLookedUpAndPutBackThoughAnOldValueCannotBeRead() throws Exception {
    assertThat(linesOf(SUPPORT, "history.md"))
        .containsExactly("Player[gold=5] true Player[gold=5]");
  }

  private List<String> linesOf(String frame, String page) throws IOException, InterruptedException {
    List<String> samples =
        groups("(?s)```java\n(.*?)```", Files.readString(Path.of("../docs", page)));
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
