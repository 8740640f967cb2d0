import com.fasterxml.jackson.annotation.JsonAlias;
import dev.leasehold.*;
import java.util.*;

/**
 * A game once renamed "level" to "rank", with an alias, and has an index on rank. A later version
 * drops the alias, and adds a field "level" with another meaning. After migrate the index on rank
 * sorts by level, for good, and --verify says that it agrees. That works on 0.12.0. It tests P14,
 * and "An index reads each value as your class does" (indexes.md). In the control only the new
 * build creates the index.
 */
public class OldAliasMisfilesNewField {
  record OldPlayer(@JsonAlias("level") long rank) {}

  record Player(long level, long rank) {}

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          try (Leasehold old = site.member()) {
            Table<OldPlayer> players = old.table("player", Codecs.json(OldPlayer.class));
            players.put("ada", new OldPlayer(7));
            if (!control) players.index("rank").create();
          }
          Migration addsLevel =
              Migration.json(1, player -> player.put("level", 0), player -> player.remove("level"));
          Table<Player> players =
              site.member().table("player", Codecs.versioned(Codecs.json(Player.class), addsLevel));
          site.must("migrate", "player", "--to", "1");
          Index<Player> byRank = players.index("rank").create();
          players.put("ada", new Player(50, 7));
          players.put("bo", new Player(7, 1));

          List<Page.Item<Player>> found = byRank.where(7).page(null, 9).items();
          Rig.say(
              "rank 7 finds "
                  + found.stream().map(item -> item.key() + "=" + item.value()).toList());
          Rig.say(site.cli("index", "player", "--verify", "rank").replace('\n', ' '));
          return !found.stream().map(Page.Item::key).toList().equals(List.of("ada"));
        });
  }
}
