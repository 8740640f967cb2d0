import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * The manual's migration has moved all gold into wallets, and the new build queries its index on
 * wallet.gold all the time. The operator rolls back with migrate --to 0. The index then empties,
 * and for some seconds the queries find nobody, with no error, though get shows the same gold. It
 * tests P14, and indexes.md: the check may be late only for "a function that changes only a few
 * values". There is no fault. The control has no rollback.
 */
public class RollbackOutrunsCheckOfIndex {
  static final int PLAYERS = 5000;

  public static void main(String[] args) {
    Studio.run(
        () -> {
          Studio studio = new Studio(List.of(args).contains("postgres") ? 0 : 1);
          try (Leasehold old = studio.member().withTimeout(Duration.ofSeconds(30))) {
            var players = old.table("player", Builds.OLD).async();
            Rig.Tally stored =
                Rig.pump(
                    PLAYERS, 200, 120, i -> players.put("p" + i, new Builds.OldPlayer("n", i)));
            Studio.need(stored.ok() == PLAYERS, "all players are stored");
          }
          Table<Builds.Player> players =
              studio.member().withTimeout(Duration.ofSeconds(30)).table("player", Builds.NEW);
          Query<Builds.Player> richest =
              players.index("wallet.gold").create().atLeast(PLAYERS - 500);
          studio.must("migrate", "player", "--to", "1");
          Studio.need(richest.keys(null, 1000).items().size() == 500, "the 500 richest are found");

          String to = List.of(args).contains("control") ? "1" : "0";
          Process migrate = studio.launch("migrate", "player", "--to", to);
          int wrong = 0, asked = 0;
          for (; migrate.isAlive(); asked++, Rig.sleep(100)) {
            try {
              int rich = richest.keys(null, 1000).items().size();
              if (rich != 500 && wrong++ % 10 == 0)
                Rig.say("it finds " + rich + " of the 500 richest");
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
