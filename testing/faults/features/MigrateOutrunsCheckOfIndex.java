import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * The manual's migration moves every player's gold into a wallet. An instance asks its first query
 * of the index on wallet.gold while migrate runs. It gets a short answer and no error, since the
 * first thousand values, on which it tries the function, are those that migrate converts first. It
 * tests P14, and indexes.md: "the new build's queries throw IllegalStateException until migrate has
 * finished", which may be late only for "a function that changes only a few values". There is no
 * fault. In the control the instance has asked once before migrate began.
 */
public class MigrateOutrunsCheckOfIndex {
  static final int PLAYERS = 30_000;

  static String name(long i) {
    return "p%06d".formatted(i);
  }

  public static void main(String[] args) {
    boolean control = List.of(args).contains("control");
    Studio.run(
        () -> {
          Studio studio = new Studio(List.of(args).contains("postgres") ? 0 : 1);
          try (Leasehold old = studio.member().withTimeout(Duration.ofSeconds(30))) {
            var players = old.table("player", Builds.OLD).async();
            Rig.Tally stored =
                Rig.pump(
                    PLAYERS, 200, 120, i -> players.put(name(i), new Builds.OldPlayer("n", i)));
            Studio.need(stored.ok() == PLAYERS, "all players are stored");
          }
          Leasehold member = studio.member().withTimeout(Duration.ofSeconds(30));
          Table<Builds.Player> players = member.table("player", Builds.NEW);
          Index<Builds.Player> byGold = players.index("wallet.gold").create();
          if (control) Rig.say("before: " + Studio.tried(() -> byGold.keys(null, 1)));

          Table<byte[]> raw = studio.member().table("player", Codecs.raw());
          Process migrate = studio.launch("migrate", "player", "--to", "1");
          while (!raw.scan("", null, 2000).items().stream()
              .allMatch(item -> new String(item.value()).contains("wallet"))) {
            Studio.need(migrate.isAlive(), "migrate runs");
            Rig.sleep(100);
          }
          int wrong = 0, asked = 0;
          for (; migrate.isAlive(); asked++, Rig.sleep(200)) {
            try {
              // Player i has i gold, and nobody writes.
              int rich = byGold.atLeast(PLAYERS - 500).page(null, 1000).items().size();
              if (rich != 500 && wrong++ < 3) Rig.say("it finds " + rich + " of the 500 richest");
            } catch (IllegalStateException clear) {
              // That is what the manual promises.
            }
          }
          Studio.need(asked > 0 && migrate.exitValue() == 0, "queries ran beside a good migrate");
          Rig.say(wrong + " of " + asked + " answers were wrong");
          return wrong > 0;
        });
  }
}
