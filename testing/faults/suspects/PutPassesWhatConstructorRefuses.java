// A player's constructor refuses negative gold. `put` has no classes, and replaces a sound value
// with
// one that no build can read. With "control", the gold is a text, and `put` refuses it.
//
// Promise: none. See journal/values/limits-of-deploys.md.
public class PutPassesWhatConstructorRefuses {
  static final String GAME =
      """
      public class Game {
        record Player(long gold) {
          Player { if (gold < 0) throw new IllegalArgumentException("no debts"); }
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Player> players = member.table("player", Codecs.json(Player.class));
          players.put("ada", new Player(5));
          Edition.serve(member, words -> players.get("ada").gold());
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          var game = new Edition(GAME).start("game");
          Rig.say(rig.cli("put", "player/ada", control ? "{\"gold\":\"x\"}" : "{\"gold\":-1}"));
          String got = game.ask("get");
          return Edition.verdict(!got.equals("ok 5"), "ok 5", got);
        });
  }
}
