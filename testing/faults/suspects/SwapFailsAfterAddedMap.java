// A deploy adds `Map<String, Integer> skills = new HashMap<>()` to a class, as docs/schemas.md
// allows. The only member then reads a player that the old build stored, and swaps from that very
// value. compareAndSet returns false each time, so the usual loop never ends. With "control", the
// new field is a LinkedHashMap.
//
// Promise: P2, and Table.compareAndSet: it "replaces the value if it has the contents of expected".
// Cause: Sameness.matches decodes the expected value again, which makes the map a LinkedHashMap.
// The stored value lacks the field and keeps its HashMap. CollectionRules.lostIn calls that a
// change.

public class SwapFailsAfterAddedMap {
  static final String GAME =
      """
      public class Game {
        static class Player {
          public int gold;
          FIELD
        }

        static Player with(int gold) {
          Player player = new Player();
          player.gold = gold;
          return player;
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Player> players = member.table("player", Codecs.json(Player.class));
          Edition.serve(member, words -> {
            for (int tries = 1; tries <= 200; tries++) {
              Player read = players.get("ada");
              if (players.compareAndSet("ada", read, with(read == null ? 5 : read.gold + 5)))
                return "paid at try " + tries;
            }
            return "200 swaps returned false";
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          var old = new Edition(GAME.replace("FIELD", "")).start("old");
          old.require("pay", "paid at try 1");
          old.stop();
          String field =
              "public Map<String, Integer> skills = new %sHashMap<>();"
                  .formatted(control ? "Linked" : "");
          String said = new Edition(GAME.replace("FIELD", field)).start("new").result("pay");
          return Edition.verdict(!said.equals("paid at try 1"), "paid at try 1", said);
        });
  }
}
