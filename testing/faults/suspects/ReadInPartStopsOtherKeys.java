// A build with a new field is rolled back, and nobody retires the field. The old build reads one
// player who has it, and then refuses to store a new player. With "wrapped", the table's codec is
// the
// application's own, so the field cannot be retired, and the refusal outlasts the last value that
// has
// it. With "control", the old build reads no such player.
//
// Promise: none; docs/schemas.md describes it. Nothing tells a new object from a copy of one that
// was read in part, so the other choice is to lose the field.
public class ReadInPartStopsOtherKeys {
  static final String GAME =
      """
      public class Game {
        record Player(long gold«, long fame») {}

        record Wrapped(Codec<Player> json) implements Codec<Player> {
          public byte[] encode(Player player) { return json.encode(player); }
          public Player decode(byte[] bytes) { return json.decode(bytes); }
          public boolean keepsUnknownFields() { return true; }

          public String kind() {
            return "own";
          }
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Player> players = member.table("player", WRAP(Codecs.json(Player.class)));
          Edition.serve(member, words -> {
            switch (words[0]) {
              case "put" -> players.put(words[1], new Player(1«, 500»));
              case "delete" -> players.delete(words[1]);
              default -> players.get(words[1]);
            }
            return "done";
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          boolean wrapped = java.util.List.of(args).contains("wrapped");
          String game = GAME.replace("WRAP", wrapped ? "new Wrapped" : "");
          var next = new Edition(game.replaceAll("[«»]", "")).start("new");
          next.require("put ada", "done");
          var old = new Edition(game.replaceAll("«.*?»", "")).start("old");
          old.require(control ? "get nobody" : "get ada", "done");
          if (wrapped) next.require("delete ada", "done");
          next.stop();
          String got = old.ask("put bo");
          return Edition.verdict(Edition.isRefusal(got), "ok done", got);
        });
  }
}
