import dev.leasehold.*;
import java.util.*;

/**
 * The players' table has been migrated to version 1, and gems are in use. A canary has version 2,
 * and opens the new season's table, with the same codec, before it opens the players' table. The
 * season begins at version 0, so neither build can store a player with gems there. With "timer" the
 * canary has a new command that carries a player instead, and it cannot mail one with gems. It
 * tests "begin at the version that the same codec writes elsewhere" (migrations.md). In the control
 * the canary opens the players' table first.
 */
public class CanaryBeginsSeasonAtVersionZero {
  record First(long gold) {}

  record Second(long gold, long gems) {}

  record Third(long gold, long gems, long fame) {}

  static final Migration ADDS_GEMS = Migration.json(1, player -> {}, p -> p.remove("gems"));
  static final Migration ADDS_FAME = Migration.json(2, player -> {}, p -> p.remove("fame"));
  static final Codec<Second> FLEET = Codecs.versioned(Codecs.json(Second.class), ADDS_GEMS);
  static final Codec<Third> CANARY =
      Codecs.versioned(Codecs.json(Third.class), ADDS_GEMS, ADDS_FAME);

  static final Command<Third, Third, Void> DELIVER =
      new Command<>("deliver", 1, CANARY, Codecs.none(), (cell, gift) -> null);

  static final Command<Third, Long, Void> MAIL =
      new Command<>(
          "mail",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cell, gems) -> {
            cell.schedule("gift", cell.now().plusSeconds(60), DELIVER, new Third(0, gems, 0));
            return null;
          });

  public static void main(String[] args) {
    boolean timer = List.of(args).contains("timer");
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          try (Leasehold build = site.member()) {
            build.table("player", Codecs.json(First.class)).put("ada", new First(100));
          }
          Leasehold fleet = site.member();
          Table<Second> players = fleet.table("player", FLEET);
          site.must("migrate", "player", "--to", "1");
          players.put("ada", new Second(100, 5));

          RuntimeException failure;
          if (timer) {
            Table<Third> same = site.member(DELIVER, MAIL).table("player", CANARY);
            failure = Site.failureOf(() -> same.apply("ada", MAIL, 5L));
          } else {
            Leasehold canary = site.member();
            if (control) canary.table("player", CANARY);
            canary.table("season-2", CANARY);
            canary.table("player", CANARY);
            failure =
                Site.failureOf(() -> fleet.table("season-2", FLEET).put("ada", players.get("ada")));
          }
          Rig.say("the write threw " + failure);
          return failure != null;
        });
  }
}
