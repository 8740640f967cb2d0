// A class stores a rating as text: its getter calls String.format("%.2f", ...), and its setter
// takes a
// point or a comma. A value that one process has written cannot be read by the same build under
// another default locale. With "control", the locale is the same.
//
// Promise: P8; docs/values.md: a stored getter that takes something from outside is refused when
// the
// codec is made.
// Cause: the reading of class files does not see the default locale, and a read fails if what is
// converted does not encode to what was stored.
public class GetterMakesValueUnreadable {
  static final String GAME =
      """
      public class Game {
        static class Player {
          public long gold;
          private double rating;

          public String getRating() { return String.format("%.2f", rating); }
          public void setRating(String text) { rating = Double.parseDouble(text.replace(',', '.')); }
        }

        static Table<Player> players;

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Edition.serve(member, words -> {
            if (players == null) players = member.table("player", Codecs.json(Player.class));
            if (words[0].equals("put")) {
              Player ada = new Player();
              ada.gold = 500;
              ada.rating = 4.5;
              players.put("ada", ada);
            }
            return players.get("ada").gold;
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          Edition build = new Edition(GAME);
          var one = build.start("one", "-Duser.language=en");
          String written = one.ask("put");
          if (Edition.isRefusal(written)) return Edition.verdict(false, "no loss", "a refusal");
          Edition.need(written.equals("ok 500"), "the write");
          one.stop();
          var two = build.start("two", "-Duser.language=" + (control ? "en" : "de"));
          String read = two.ask("get").split(":")[0];
          Edition.need(read.matches("ok .*|CodecException"), "an answer");
          return Edition.verdict(!read.equals("ok 500"), "ok 500", read);
        });
  }
}
