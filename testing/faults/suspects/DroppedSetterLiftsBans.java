import com.fasterxml.jackson.annotation.JsonSetter;
import dev.leasehold.*;

/**
 * One build stores whether a player is active, and his gold. The second moves both into new fields
 * in setters. The third drops the setters. Bo is banned, has spent all his gold, and did not play
 * under the second build. The scan takes false and 0 for nothing, so the third build is admitted.
 * It reads him as active and with a new player's 100 gold, and stores that. It tests P8, and "is
 * refused if any value still has the field" (schemas.md). In the control Bo has 1 gold.
 */
public class DroppedSetterLiftsBans {
  enum Status {
    ACTIVE,
    BANNED
  }

  record Wallet(long gold) {}

  static class First {
    public int level;
    public boolean active = true;
    public long gold = 100;
  }

  @Retired({"active", "gold"})
  static class Third {
    public int level;
    public Status status = Status.ACTIVE;
    public Wallet wallet = new Wallet(100);
  }

  static class Second extends Third {
    @JsonSetter("active")
    void moveActive(boolean active) {
      status = active ? Status.ACTIVE : Status.BANNED;
    }

    @JsonSetter("gold")
    void moveGold(long gold) {
      wallet = new Wallet(gold);
    }
  }

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          First bo = new First();
          bo.active = false;
          bo.gold = control ? 1 : 0;
          try (Leasehold build = site.member()) {
            build.table("player", Codecs.json(First.class)).put("ada", new First());
            build.table("player", Codecs.json(First.class)).put("bo", bo);
          }
          try (Leasehold build = site.member()) {
            Table<Second> players = build.table("player", Codecs.json(Second.class));
            Second read = players.get("bo");
            Site.expect(
                read.status == Status.BANNED && read.wallet.gold() == bo.gold, "the setters work");
            players.update("ada", DroppedSetterLiftsBans::levelUp);
          }
          for (String path : new String[] {"$.active", "$.gold"}) {
            Rig.say(site.cli("schema", "player", "--retire", path, "--dry-run"));
          }
          try {
            Third stored =
                site.member()
                    .table("player", Codecs.json(Third.class))
                    .update("bo", DroppedSetterLiftsBans::levelUp);
            Rig.say(
                "the third build has stored him as " + stored.status + " with " + stored.wallet);
            return stored.status != Status.BANNED || stored.wallet.gold() != bo.gold;
          } catch (CodecException | UpdateFailedException refused) {
            Rig.say("the third build is refused: " + refused);
            return false;
          }
        });
  }

  static <P extends Third> P levelUp(P player) {
    player.level++;
    return player;
  }
}
