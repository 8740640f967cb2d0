import com.fasterxml.jackson.annotation.JsonSetter;
import dev.leasehold.*;

/**
 * A setter moves a retired field into a wallet, and is kept, as schemas.md asks. A later build
 * keeps it too, and declares a migration that renames another field. It cannot read or write any
 * player who has not played since the move, and migrate leaves them. It tests "It reads both
 * versions" (migrations.md). In the control she has played once.
 */
public class SetterLocksOutPlayersInMigration {
  record Wallet(long gold) {}

  static class First {
    public int xp = 0;
    public long gold;
  }

  @Retired("gold")
  static class Moving {
    public Wallet wallet = new Wallet(0);

    @JsonSetter("gold")
    void moveGold(long gold) {
      wallet = new Wallet(gold);
    }
  }

  static class Second extends Moving {
    public int xp;
  }

  static class Third extends Moving {
    public int experience;
  }

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          try (Leasehold build = site.member()) {
            First ada = new First();
            ada.gold = 100;
            ada.xp = 7;
            build.table("player", Codecs.json(First.class)).put("ada", ada);
          }
          try (Leasehold build = site.member()) {
            Table<Second> players = build.table("player", Codecs.json(Second.class));
            Second ada = players.get("ada");
            Site.expect(ada.wallet.gold() == 100, "the setter works");
            ada.xp++;
            if (control) players.put("ada", ada);
          }
          Migration renames =
              Migration.json(
                  1,
                  player -> player.set("experience", player.remove("xp")),
                  player -> player.set("xp", player.remove("experience")));
          Table<Third> players =
              site.member().table("player", Codecs.versioned(Codecs.json(Third.class), renames));
          RuntimeException failure = Site.failureOf(() -> players.get("ada"));
          Rig.say("the read threw " + failure);
          String migrated = site.cli("migrate", "player", "--to", "1");
          Rig.say(migrated);
          return failure != null
              || !migrated.endsWith("[status 0]")
              || players.get("ada").wallet.gold() != 100;
        });
  }
}
