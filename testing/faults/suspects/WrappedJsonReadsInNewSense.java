// A table's codec wraps the JSON one, and a deploy puts a constant before one that is stored by its
// ordinal. The table has no entry, so a sword reads as a dagger. With "control", the table has the
// JSON codec itself, and the new build is refused.
//
// Promise: P8. See journal/values/limits-of-deploys.md.
public class WrappedJsonReadsInNewSense {
  static final String GAME =
      """
      public class Game {
        @JsonFormat(shape = JsonFormat.Shape.NUMBER) enum Kind { KINDS }
        record Player(Kind hand) {}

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
          Edition.serve(member, words -> {
            Table<Player> players = member.table("player", WRAP(Codecs.json(Player.class)));
            players.putIfAbsent("ada", new Player(Kind.SWORD));
            return players.get("ada").hand();
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String game = GAME.replace("WRAP", control ? "" : "new Wrapped");
          new Edition(game.replace("KINDS", "SWORD")).start("old").require("get", "SWORD");
          String got = new Edition(game.replace("KINDS", "DAGGER, SWORD")).start("new").ask("get");
          return Edition.verdict(got.equals("ok DAGGER"), "a sword or a refusal", got);
        });
  }
}
