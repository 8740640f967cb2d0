import com.fasterxml.jackson.annotation.JsonAlias;
import dev.leasehold.*;
import java.util.*;

/**
 * A player's name is renamed to nick by the two deploys in schemas.md. Her items have a name too,
 * and keep it. A later build adds a field by the manual's migration, which touches neither. It
 * cannot read or write any player who has not played since the rename, and migrate leaves them.
 * With "text" the field gold becomes coins, and a player is in the league "gold". It tests "It
 * reads both versions" (migrations.md). In the control she has no item.
 */
public class RenameLocksOutPlayersInMigration {
  record Item(String name) {}

  record First(String name, long gold, String league, List<Item> items) {}

  record Second(
      @JsonAlias("nick") String name,
      @JsonAlias("coins") long gold,
      String league,
      List<Item> items) {}

  record Third(
      @JsonAlias("name") String nick,
      @JsonAlias("gold") long coins,
      String league,
      List<Item> items) {}

  record Fourth(
      @JsonAlias("name") String nick,
      @JsonAlias("gold") long coins,
      String league,
      List<Item> items,
      long fame) {}

  public static void main(String[] args) {
    boolean text = List.of(args).contains("text");
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          List<Item> items = control || text ? List.of() : List.of(new Item("sword"));
          try (Leasehold build = site.member()) {
            First ada = new First("Ada", 100, text ? "gold" : "iron", items);
            build.table("player", Codecs.json(First.class)).put("ada", ada);
          }
          try (Leasehold build = site.member()) {
            build.table("player", Codecs.json(Second.class));
          }
          try (Leasehold build = site.member()) {
            Third ada = build.table("player", Codecs.json(Third.class)).get("ada");
            Site.expect(ada.nick().equals("Ada") && ada.coins() == 100, "the rename works");
          }
          Migration addsFame = Migration.json(1, player -> {}, player -> player.remove("fame"));
          Table<Fourth> players =
              site.member().table("player", Codecs.versioned(Codecs.json(Fourth.class), addsFame));
          RuntimeException failure = Site.failureOf(() -> players.get("ada"));
          Rig.say("the read threw " + failure);
          String migrated = site.cli("migrate", "player", "--to", "1");
          Rig.say(migrated);
          return failure != null || !migrated.endsWith("[status 0]");
        });
  }
}
