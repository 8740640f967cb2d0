// A new build stores a set of two swords that differ only in an added field. The old build cannot
// read
// that value even in part, as the Javadoc of dev.leasehold says it can. With "control", one of them
// is an axe.
public class OldBuildCannotReadGrownSet {
  static final String GAME =
      """
      public class Game {
        record Item(String kind%s) {}
        record Player(long gold, Set<Item> bag) {}

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Player> players = member.table("player", Codecs.json(Player.class));
          Edition.serve(member, words -> {
            if (words[0].equals("put")) players.put("ada", new Player(500, Set.of(%s)));
            return players.get("ada").gold();
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          Edition old = new Edition(GAME.formatted("", ""));
          var first = old.start("old");
          first.require("put", "500");
          first.stop();
          String items = "new Item(\"sword\", 1), new Item(words[1], 2)";
          var newer = new Edition(GAME.formatted(", int rune", items)).start("new");
          newer.require(control ? "put axe" : "put sword", "500");
          String read = old.start("rolled back").ask("get");
          return Edition.verdict(!read.equals("ok 500"), "ok 500", read);
        });
  }
}
