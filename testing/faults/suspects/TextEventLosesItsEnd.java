// A player's text is emitted with Codecs.string(). It is a number, followed by spaces and tabs that
// look like a legend. The consumer gets it without them. With "control", its last tab is a space.
//
// Promise: P8 and P12: an event reads back as it was written.
// Cause: FeedItems.EventItem.value strips a legend from any codec's bytes if the rest is JSON.
public class TextEventLosesItsEnd {
  static final String GAME =
      """
      public class Game {
        static final Topic<String> CHAT = new Topic<>("chat", Codecs.string());
        static final Command<String, String, Void> SAY =
            new Command<>("say", 1, Codecs.string(), Codecs.none(), (player, text) -> {
              player.emit(CHAT, text);
              return null;
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(SAY);
          Table<String> players = member.table("player", Codecs.string());
          Edition.serve(member, words -> {
            players.apply("ada", SAY, "42" + words[0].replace('0', ' ').replace('1', (char) 9));
            List<Integer> lengths = new ArrayList<>();
            member.events(CHAT).forEach(event -> lengths.add(event.value().length()));
            return lengths;
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String bits = "0".repeat(17) + "10000000010010110010110" + (control ? 0 : 1);
          String lengths = new Edition(GAME).start("game").result(bits);
          return Edition.verdict(!lengths.equals("[43]"), "a text of [43] letters", lengths);
        });
  }
}
