// Order 1 buys a sword. After a deploy, a call under the same id asks for a shield. It does not
// run,
// and returns the sword's result as its own. The deploy has put a constant before the two, which
// are
// stored by ordinal. With "default", the argument leaves out a count that has its default, which
// went from 1 to 10: an order of 10 hears that it succeeded. With "control" the deploy changes
// nothing.
//
// Promise: P6 and the assumption on ids: "The same name with other arguments does not run, and is
// told how the first request ended"; guide.md: "Arguments are compared by value".
// Cause: RetryCheck.judge says RETRY as soon as the digests of the bytes are equal. Those leave out
// the legend and the spelt-out defaults, although the receipt has both, and a state that differs.
import java.util.*;

public class EqualBytesPassAsRetry {
  static final String ORDINAL =
      """
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) enum Item { «|DAGGER, »SHIELD, SWORD }
      record Order(Item item) {}
      static Order order(boolean first) { return new Order(first ? Item.SWORD : Item.SHIELD); }
      """;
  static final String DEFAULT =
      """
      @JsonInclude(JsonInclude.Include.NON_DEFAULT)
      static class Order { public int count = «1|10»; public String toString() { return count + " swords"; } }
      static Order order(boolean first) { Order order = new Order(); order.count = first ? 1 : 10; return order; }
      """;
  static final String GAME =
      """
      public class Game {
        TYPES
        static final Command<String, Order, Boolean> BUY =
            new Command<>("buy", 1, Codecs.json(Order.class), Codecs.bool(), (bag, order) -> {
              bag.set(order.toString());
              return true;
            });
        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(BUY);
          Table<String> bags = member.table("bag", Codecs.string());
          RequestId id = RequestId.of("order-1", Instant.ofEpochSecond(Long.getLong("at")));
          Edition.serve(member, words -> {
            Order order = order(words[0].equals("first"));
            return "bought " + order + ": " + bags.apply("ada", BUY, order, id) + ", has " + bags.get("ada");
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String both =
              GAME.replace("TYPES", List.of(args).contains("default") ? DEFAULT : ORDINAL);
          String choice = "«(.*?)\\|(.*?)»", at = "-Dat=" + System.currentTimeMillis() / 1000;
          var old = new Edition(both.replaceAll(choice, "$1")).start("old", at);
          old.result("first");
          old.stop();
          String answer =
              new Edition(both.replaceAll(choice, control ? "$1" : "$2"))
                  .start("new", at)
                  .ask("other");
          return Edition.verdict(answer.startsWith("ok"), "reused or unverified", answer);
        });
  }
}
