// A table's own codec stores an item by its name. A command returns the value as JSON, which has
// the item's ordinal. In a deploy that moves the constants, an old caller buys a sword at a new
// owner,
// and is told that it has a dagger. With "control", the command returns a copy of the value, and
// the call throws AlreadyAppliedException, as promised.
//
// Promise: P8; the Javadoc of dev.leasehold: a build that would read a result in another sense does
// not read it.
// Cause: ScratchCells.call gives no legend to a result that is a key's very value, even if that
// key's table has no entry.
public class KeptResultReadsInNewSense {
  static final String GAME =
      """
      public class Game {
        @JsonFormat(shape = JsonFormat.Shape.NUMBER)
        enum Item { «SWORD, DAGGER|DAGGER, SWORD» }
        record Hand(Item item) {}

        static final Codec<Hand> BY_NAME = new Codec<>() {
          public byte[] encode(Hand hand) { return hand.item().name().getBytes(); }
          public Hand decode(byte[] bytes) { return new Hand(Item.valueOf(new String(bytes))); }

          public String kind() {
            return "own";
          }
        };
        static final Command<Hand, Void, Hand> BUY =
            new Command<>("buy", 1, Codecs.none(), Codecs.json(Hand.class), (hand, none) -> {
              hand.set(new Hand(Item.SWORD));
              return RESULT;
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(BUY);
          Table<Hand> hands = member.table("hand", BY_NAME);
          Edition.serve(member, words -> {
            if (words[0].equals("buy")) return hands.apply("ada", BUY, null).item();
            hands.put("ada", new Hand(Item.SWORD));
            hands.prefer("ada");
            return null;
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String both = GAME.replace("RESULT", control ? "new Hand(Item.SWORD)" : "hand.get()");
          String choice = "«(.*?)\\|(.*?)»";
          var old = new Edition(both.replaceAll(choice, "$1")).start("old");
          new Edition(both.replaceAll(choice, "$2")).start("new").result("login");
          String said = old.ask("buy");
          Edition.need(said.matches("ok .*|AlreadyAppliedException.*"), "an outcome");
          return Edition.verdict(said.equals("ok DAGGER"), "SWORD or no result", said);
        });
  }
}
