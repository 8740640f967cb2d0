import com.fasterxml.jackson.annotation.JsonAlias;
import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * Ratings are kept in a map by an enum of modes. A deploy renames DUEL to RANKED, with an alias.
 * Get shows Ada's rating under RANKED, but the ranking and the index on "ratings.RANKED" lack her.
 * It tests P14, P15, and indexes.md: "a field is also found under its JsonAlias". In the control
 * the new build has stored her.
 */
public class RenamedMapKeyLeavesRanking {
  enum OldMode {
    DUEL
  }

  enum Mode {
    @JsonAlias("DUEL")
    RANKED
  }

  record OldPlayer(Map<OldMode, Long> ratings) {}

  record Player(Map<Mode, Long> ratings) {}

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          try (Leasehold old = site.member()) {
            old.table("player", Codecs.json(OldPlayer.class))
                .put("ada", new OldPlayer(Map.of(OldMode.DUEL, 2400L)));
          }
          Table<Player> players = site.member().table("player", Codecs.json(Player.class));
          players.changes().keepFor(Duration.ofMinutes(10));
          if (control) players.put("ada", new Player(Map.of(Mode.RANKED, 2401L)));
          Site.expect(
              players.get("ada").ratings().get(Mode.RANKED) >= 2400, "get shows her rating");

          List<String> found = players.index("ratings.RANKED").create().keys(null, 9).items();
          List<Ranking.Place> top = players.ranking("ratings.RANKED").top(9);
          Rig.say("the index has " + found + ", and the ranking " + top);
          return found.isEmpty() || top.isEmpty();
        });
  }
}
