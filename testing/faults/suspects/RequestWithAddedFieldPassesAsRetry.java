// An order of one potion is applied. A deploy adds the field "extra" to the argument, and raises
// the
// command's version. An order with 50 extra potions under the same id returns the first result, and
// does not run. With "control", both builds have the field, and the id is called reused.
//
// Promise: the Javadoc of RequestId: with other arguments the call throws RequestIdReusedException.
// The guide
// and the assumption on ids admit this case.
// Cause: Arguments.judge compares only the fields that both forms have, though the added one is
// set.
public class RequestWithAddedFieldPassesAsRetry {
  static final String GAME =
      """
      public class Game {
        record Order(String item, long extra) {}

        static final Command<Long, Order, String> BUY =
            new Command<>("buy", 2, Codecs.json(Order.class), Codecs.string(), (bag, order) -> {
              bag.set((bag.get() == null ? 0 : bag.get()) + 1 + order.extra());
              return "bought";
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(BUY);
          Table<Long> bags = member.table("bag", Codecs.int64());
          Edition.serve(member, words -> words[0].equals("get")
              ? bags.get("ada")
              : bags.apply("ada", BUY, new Order("potion", Long.parseLong(words[1])),
                  RequestId.of("order-1", Instant.parse(words[2]))));
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String narrower =
              GAME.replace(", long extra", "")
                  .replace(" + order.extra()", "")
                  .replace(", Long.parseLong(words[1])", "")
                  .replace("\"buy\", 2", "\"buy\", 1");
          var time = java.time.Instant.now();
          var old = new Edition(control ? GAME : narrower).start("old");
          old.require("buy 0 " + time, "bought");
          old.stop();
          var next = new Edition(GAME).start("new");
          String heard = next.ask("buy 50 " + time).split(":")[0];
          next.require("get", "1");
          return Edition.verdict(
              heard.matches("AlreadyAppliedException|ok .*"),
              "to hear that the second order did not run",
              heard);
        });
  }
}
