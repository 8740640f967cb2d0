import dev.leasehold.*;

/**
 * A class of version 1 has a setter that moves a retired field, and 0.12.0's migrate has left that
 * field in a dormant player. After the upgrade a build keeps the setter, and the next drops it.
 * Without versions that build is refused at its start. Here it is admitted, and the player can no
 * longer be read or written. It tests "The first build without that setter reads the whole table as
 * it starts, and is refused" (schemas.md), and "any change that is refused without a version"
 * (migrations.md). The control declares no version.
 */
public class VersionDropsSetterUnscanned {
  static final String FIRST =
      """
      public class Game {
        static class Player { public long gold = 0; }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Player bo = new Player();
          bo.gold = 100;
          member.table("player", Codecs.json(Player.class)).put("bo", bo);
          Edition.serve(member, words -> "");
        }
      }
      """;

  static final String LATER =
      """
      public class Game {
        record Wallet(long gold) {}

        @Retired("gold")
        static class Player {
          public Wallet wallet = new Wallet(0);
          SETTER
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Codec<Player> plain = Codecs.json(Player.class);
          Codec<Player> codec = CODEC;
          Edition.serve(member, words -> {
            Table<Player> players = member.table("player", codec);
            return words[0].equals("open") ? "open" : players.get("bo").wallet.gold();
          });
        }
      }
      """;

  public static void main(String[] args) {
    String old = System.getenv("JARS_0_12_0");
    Edition.checkFrom(
        old,
        args,
        (rig, control) -> {
          String versioned = "Codecs.versioned(plain, Migration.json(1, p -> {}, p -> {}))";
          String later = LATER.replace("CODEC", control ? "plain" : versioned);
          String moving =
              later.replace(
                  "SETTER",
                  "@JsonSetter(\"gold\") void move(long gold) { wallet = new Wallet(gold); }");
          new Edition(FIRST, old).start("first").stop();
          var second = new Edition(moving, old).start("second");
          second.require("get", "100");
          if (!control) Rig.say(rig.cli("migrate", "player", "--to", "1"));
          second.stop();
          rig.upgrade();
          var rebuilt = new Edition(moving).start("rebuilt");
          rebuilt.require("get", "100");
          Edition.need(
              Site.within(120, () -> Rig.metric(0, "leasehold_upgrade_pending") == 0), "the level");
          Rig.sleep(5000);
          rebuilt.stop();
          var third = new Edition(later.replace("SETTER", "")).start("third");
          if (Edition.isRefusal(third.ask("open"))) return false;
          String got = third.ask("get");
          return Edition.verdict(!got.equals("ok 100"), "100, or a refused build", got);
        });
  }
}
