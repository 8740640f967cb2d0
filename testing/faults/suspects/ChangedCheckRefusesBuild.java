// A @JsonValue class has a constructor that only checks its text. A build that allows a longer text
// is
// refused at table(...), though every stored value reads the same. With "control", the limit stays.
public class ChangedCheckRefusesBuild {
  static final String GAME =
      """
      public class Game {
        static class Name {
          @JsonValue final String text;

          @JsonCreator Name(String text) {
            if (text.length() > LIMIT) throw new IllegalArgumentException("too long");
            this.text = text;
          }
        }

        record Player(Name name) {}

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Edition.serve(member, words -> {
            Table<Player> players = member.table("player", Codecs.json(Player.class));
            if (words[0].equals("put")) players.put("ada", new Player(new Name("Ada")));
            return players.get("ada").name().text;
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          new Edition(GAME.replace("LIMIT", "20")).start("old").require("put", "Ada");
          String read =
              new Edition(GAME.replace("LIMIT", control ? "20" : "30")).start("new").ask("get");
          return Edition.verdict(!read.equals("ok Ada"), "ok Ada", read);
        });
  }
}
