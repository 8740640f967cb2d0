import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.atomic.LongAdder;

/**
 * Players take 15 KB each. A build declares the manual's migration that adds a field, which leaves
 * the index on level alone. Until migrate has finished, every query for ten keys also scans and
 * converts a page of the table, so the member answers a hundredth as many as the old build did. On
 * 0.12.0 it answers as many. It tests indexes.md: the function is tried "on the table's first
 * thousand values, and then on a hundred more each second". In the control migrate has run.
 */
public class PendingMigrationSlowsQueries {
  record Item(String id, int count) {}

  record OldPlayer(long level, List<Item> bag) {}

  record Player(long level, List<Item> bag, long fame) {}

  static long queriesPerSecond(Index<?> index) throws Exception {
    Rig.Tally tally =
        Rig.pump(Long.MAX_VALUE, 32, 4, i -> index.atLeast(i % 500).keysAsync(null, 10));
    Rig.say("" + tally);
    return tally.ok() / 4;
  }

  public static void main(String[] args) {
    Studio.run(
        () -> {
          Studio studio = new Studio(1);
          List<Item> bag = new ArrayList<>();
          for (int i = 0; i < 500; i++) bag.add(new Item("item-" + i, i));
          long before;
          try (Leasehold old = studio.member().withTimeout(Duration.ofSeconds(30))) {
            Table<OldPlayer> players = old.table("player", Codecs.json(OldPlayer.class));
            Rig.Tally stored =
                Rig.pump(1000, 50, 99, i -> players.async().put("p" + i, new OldPlayer(i, bag)));
            Studio.need(stored.ok() == 1000, "all players are stored");
            before = queriesPerSecond(players.index("level").create());
          }
          LongAdder ups = new LongAdder();
          Migration addsFame =
              Migration.json(1, player -> ups.increment(), player -> player.remove("fame"));
          Index<Player> byLevel =
              studio
                  .member()
                  .table("player", Codecs.versioned(Codecs.json(Player.class), addsFame))
                  .index("level")
                  .create();
          if (List.of(args).contains("control")) studio.must("migrate", "player", "--to", "1");
          queriesPerSecond(byLevel);
          ups.reset();
          long after = queriesPerSecond(byLevel);
          Rig.say(
              before
                  + " queries a second became "
                  + after
                  + ", with "
                  + ups.sum() / 4
                  + " conversions");
          return after < before / 5 && ups.sum() / 4 > 500;
        });
  }
}
