// An order's items do not store their counts themselves (@JsonIgnore). The order does, as one
// list, through a getter and a setter. One sword is ordered. Another order of 50 under the same
// id, in the same process, returns normally with the first result, and does not run. With
// "control" each item stores its own count.
//
// Promise: P6 and the assumption on ids; changelog: "Another request no longer passes for a retry
// by
// an added or transient field"; guide.md names UnverifiedRetryException for an ignored stored
// field.
// Cause: ArgumentState leaves the field out of its digest, and hidesField takes an object that is
// written by fields for whole, though its holder's getter (or a field's converter) stores more of
// it. RetryCheck.byContents lets the equal digests outrank the decodings, which have said "other".
import java.util.*;

public class HolderStoresIgnoredFieldPassesAsRetry {
  static final String GAME =
      """
      public class Game {
        static class Item { public String name = "sword"; MARK int count; }
        @JsonPropertyOrder({"items", "counts"})
        static class Order {
          public List<Item> items = new ArrayList<>();
          public List<Integer> getCounts() { return items.stream().map(item -> item.count).toList(); }
          public void setCounts(List<Integer> counts) {
            for (int i = 0; i < counts.size(); i++) items.get(i).count = counts.get(i);
          }
        }
        static final Command<Long, Order, Boolean> BUY =
            new Command<>("buy", 1, Codecs.json(Order.class), Codecs.bool(), (swords, order) -> {
              swords.set((swords.get() == null ? 0 : swords.get()) + order.items.get(0).count);
              return true;
            });
        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(BUY);
          Table<Long> swords = member.table("swords", Codecs.int64());
          RequestId id = RequestId.of("order-1", Instant.now());
          Edition.serve(member, words -> {
            Order order = new Order();
            order.items.add(new Item());
            order.items.get(0).count = Integer.parseInt(words[1]);
            return swords.apply("ada", BUY, order, id) + ", has " + swords.get("ada");
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          var service =
              new Edition(GAME.replace("MARK", control ? "public" : "@JsonIgnore"))
                  .start("service");
          service.require("buy 1", "true, has 1");
          String answer = service.ask("buy 50");
          return Edition.verdict(answer.startsWith("ok"), "reused or unverified", answer);
        });
  }
}
