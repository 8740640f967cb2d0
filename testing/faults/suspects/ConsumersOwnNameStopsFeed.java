// A shop emits Sale(id, seller, price). Billing has a class of its own for the two fields that it
// needs, and calls the seller "id" in its code: @JsonProperty("seller") String id. No class ever
// changes. After the upgrade from 0.10.0, value() throws for every event, and the consumer is
// stuck. With "control" it calls the field "who".
//
// Promise: P12, P8; schemas.md: "A consumer with a class of its own may take any field as a plain
// text or number", and a build refuses only what it would read in another sense.
// Cause: LegendCheck.isAnother now refuses a field whose name in the reader's code is that of any
// other field of the writer's. Unlike the rule for subtypes, that is not limited to isSameType.
import java.util.*;

public class ConsumersOwnNameStopsFeed {
  static final String SHOP =
      """
      public class Game {
        record Sale(String id, String seller, long price) {}
        static final Topic<Sale> SALES = new Topic<>("sales", Codecs.json(Sale.class));
        static final Command<Long, Void, Void> SELL =
            new Command<>("sell", 1, Codecs.none(), Codecs.none(), (purse, none) -> {
              purse.set(40L);
              purse.emit(SALES, new Sale("sale-1", purse.key(), 40));
              return null;
            });
        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(SELL);
          Edition.serve(member, words -> member.table("purse", Codecs.int64()).apply("ada", SELL, null));
        }
      }
      """;
  static final String BILLING =
      """
      public class Game {
        @JsonIgnoreProperties(ignoreUnknown = true)
        record Payee(@JsonProperty("seller") String NAME, long price) {}
        static volatile String last = "nothing";
        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          member.events(new Topic<>("sales", Codecs.json(Payee.class))).consume("billing", events -> {
            try {
              events.forEach(event -> last = "paid " + event.value());
            } catch (RuntimeException e) {
              last = e.toString();
              throw e;
            }
          });
          Edition.serve(member, words -> last);
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          new Edition(SHOP).start("shop").result("sell");
          var billing =
              new Edition(BILLING.replace("NAME", control ? "who" : "id")).start("billing");
          String got = billing.askWhile("last", "ok nothing", 15);
          Edition.need(!got.equals("ok nothing"), "an event");
          return Edition.verdict(!got.startsWith("ok paid"), "ada to be paid 40", got);
        });
  }
}
