import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * A deploy adds "best", the highest rating so far, which the record's constructor keeps at least as
 * high as the rating. Get shows 2400 for Ada, who has not played since. The ranking by best has no
 * place for her, and the index leaves her out, with no error. It tests P14, P15, and "A ranking
 * reads the fields as get does" (ranking.md); indexes.md warns of it. In the control she has
 * played.
 */
public class DerivedDefaultDropsKeyFromRanking {
  record OldPlayer(long rating) {}

  record Player(long rating, long best) {
    Player {
      best = Math.max(best, rating);
    }
  }

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          try (Leasehold old = site.member()) {
            old.table("player", Codecs.json(OldPlayer.class)).put("ada", new OldPlayer(2400));
          }
          Table<Player> players = site.member().table("player", Codecs.json(Player.class));
          players.changes().keepFor(Duration.ofMinutes(10));
          if (control) players.put("ada", new Player(2390, 2400));
          players.put("bo", new Player(800, 900));
          Rig.say("get shows " + players.get("ada"));

          List<Ranking.Place> top = players.ranking("best").top(9);
          Rig.say("the ranking is " + top);
          try {
            List<String> found = players.index("best").create().atLeast(2000).keys(null, 9).items();
            Rig.say("the index finds " + found);
            return top.size() < 2 || found.isEmpty();
          } catch (IllegalStateException | IllegalArgumentException refused) {
            Rig.say("refused: " + refused);
            return top.size() < 2;
          }
        });
  }
}
