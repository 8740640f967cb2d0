import com.fasterxml.jackson.annotation.JsonSetter;
import dev.leasehold.*;

/**
 * One build stores gold, and the second moves it into a wallet in a setter. The third declares
 * version 1 by Migration.of, and its class for version 0 has the fields without that setter. Bo did
 * not play under the second build. The third is admitted, reads him with no gold, and migrate
 * stores that and reports success. It tests P8, and "The first build without that setter ... is
 * refused if any value still has the field" (schemas.md). The control opens the table with that
 * same class and no version.
 */
public class TypedMigrationLosesMovedGold {
  record Wallet(long gold) {}

  static class First {
    public int level;
    public long gold;
  }

  @Retired("gold")
  static class Before {
    public int level;
    public Wallet wallet = new Wallet(0);
  }

  static class Second extends Before {
    @JsonSetter("gold")
    void moveGold(long gold) {
      wallet = new Wallet(gold);
    }
  }

  record Third(int rank, Wallet wallet) {
    static Third up(Before player) {
      return new Third(player.level, player.wallet);
    }

    Before down() {
      Before player = new Before();
      player.level = rank;
      player.wallet = wallet;
      return player;
    }
  }

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          try (Leasehold build = site.member()) {
            First bo = new First();
            bo.gold = 100;
            build.table("player", Codecs.json(First.class)).put("bo", bo);
          }
          try (Leasehold build = site.member()) {
            Second bo = build.table("player", Codecs.json(Second.class)).get("bo");
            Site.expect(bo.wallet.gold() == 100, "the second build reads his gold");
          }
          Codec<Before> before = Codecs.json(Before.class);
          Codec<Third> after = Codecs.json(Third.class);
          Migration typed = Migration.of(1, before, after, Third::up, Third::down);
          Codec<?> codec = control ? before : Codecs.versioned(after, typed);
          Leasehold build = site.member();
          RuntimeException refusal = Site.failureOf(() -> build.table("player", codec));
          if (refusal == null) Rig.say(site.cli("migrate", "player", "--to", "1"));
          String stored = new String(site.member().table("player", Codecs.raw()).get("bo"));
          Rig.say("the third build threw " + refusal + ", and the store holds " + stored);
          return !stored.contains("100");
        });
  }
}
