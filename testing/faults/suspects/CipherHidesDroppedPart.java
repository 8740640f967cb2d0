// A converter seals a purse into a text that differs at each write. The new build's text also has
// gems, which the old build's converter passes over, so its write loses them. With "control", the
// text is always the same, and the old build's write is refused.
//
// Promise: P8, whose known limits except it. See journal/values/limits-of-deploys.md.
public class CipherHidesDroppedPart {
  static final String GAME =
      """
      public class Game {
        static class Seal extends StdConverter<long[], String> {
          public String convert(long[] purse) {
            return NONCE + ":" + purse[0]« + ":" + purse[1]»;
          }
        }

        static class Open extends StdConverter<String, long[]> {
          public long[] convert(String text) {
            String[] parts = (text + ":0").split(":");
            return new long[] {Long.parseLong(parts[1])«, Long.parseLong(parts[2])»};
          }
        }

        static String nonce() {
          try {
            return HexFormat.of().formatHex(
                javax.crypto.KeyGenerator.getInstance("AES").generateKey().getEncoded());
          } catch (java.security.GeneralSecurityException e) {
            throw new IllegalStateException(e);
          }
        }

        record Player(int level,
            @JsonSerialize(converter = Seal.class) @JsonDeserialize(converter = Open.class) long[] purse) {}

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Edition.serve(member, words -> {
            Table<Player> players = member.table("player", Codecs.json(Player.class));
            switch (words[0]) {
              case "fill" -> players.put("ada", new Player(1, new long[] {7, 500}));
              case "train" -> players.update("ada", ada -> new Player(2, ada.purse()));
              default -> {}
            }
            return Arrays.toString(players.get("ada").purse());
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String game = GAME.replace("NONCE", control ? "0" : "nonce()");
          var next = new Edition(game.replaceAll("[«»]", "")).start("new");
          next.require("fill", "[7, 500]");
          var old = new Edition(game.replaceAll("«.*?»", "")).start("old");
          String code = old.ask("get").replaceFirst(".*--accept ([0-9a-f]{16}).*", "$1");
          rig.cli("schema", "player", "--accept", code);
          old.ask("train");
          String purse = next.result("get");
          return Edition.verdict(!purse.equals("[7, 500]"), "[7, 500]", purse);
        });
  }
}
