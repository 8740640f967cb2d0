import dev.leasehold.*;
import java.util.*;

/**
 * A fleet has version 1, which keeps a player's fame. One canary also has version 2, which discards
 * it, and that canary writes nothing. The operator runs migrate --to 1. Every player's fame is now
 * 0 in version 1, for good, and neither the dry run nor the command says so. It tests "checks that
 * none loses anything", and "A discarded field is lost from the new build's first write of each
 * value" (migrations.md). In the control no canary runs.
 */
public class MigrateDiscardsNextVersionsField {
  record First(long gold, long fame) {}

  record Second(long gold, long fame, long gems) {}

  record Third(long gold, long gems) {}

  static final Migration ADDS_GEMS = Migration.json(1, player -> {}, p -> p.remove("gems"));

  static final Migration DROPS_FAME =
      Migration.json(2, player -> player.remove("fame"), player -> player.put("fame", 0))
          .discarding("$.fame");

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          try (Leasehold build = site.member()) {
            Table<First> players = build.table("player", Codecs.json(First.class));
            for (int i = 0; i < 100; i++) players.put("p" + i, new First(100, 7));
          }
          Table<Second> players =
              site.member().table("player", Codecs.versioned(Codecs.json(Second.class), ADDS_GEMS));
          if (!control) {
            site.member()
                .table("player", Codecs.versioned(Codecs.json(Third.class), ADDS_GEMS, DROPS_FAME));
          }
          Site.expect(players.get("p0").fame() == 7, "version 1 has the fame");
          Rig.say(site.cli("migrate", "player", "--to", "1", "--dry-run"));
          Rig.say(site.cli("migrate", "player", "--to", "1"));
          int lost = 0;
          for (int i = 0; i < 100; i++) lost += players.get("p" + i).fame() == 7 ? 0 : 1;
          Rig.say(lost + " of 100 have lost their fame, such as " + players.get("p0"));
          return lost > 0;
        });
  }
}
