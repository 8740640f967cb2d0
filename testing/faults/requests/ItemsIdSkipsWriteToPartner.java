import dev.leasehold.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A shop's transfer pays a seller, with no request id, and emits the sale on the buyer's key. A
 * consumer in another process gives each seller a bonus under the event's request id, so that an
 * item which comes twice pays once. The shop's process is closed, as in a deploy, before the
 * consumer comes to those sales. Each bonus then returns normally, with the transfer's result, and
 * never runs.
 *
 * <p>Promises: P1 (a write that returned is in the store), and RequestId and docs/history.md on an
 * id from a feed: "On other keys it runs once, like any id."
 *
 * <p>Cause: Gate.stamp refuses the id only on the item's own key, and strips its mark elsewhere.
 * The transfer's receipt is still in the stored row of its lead, since it is settled only in the
 * owner's memory. It has no fingerprint, which Fingerprints.match takes for a match with any
 * request.
 *
 * <p>The control pays the bonus into a third key. With "postgres" the store is PostgreSQL.
 */
public class ItemsIdSkipsWriteToPartner {
  static final int SALES = 20;
  static final Topic<String> SOLD = new Topic<>("sold", Codecs.string());
  static final Transfer<Long, Long, Long, Void> BUY =
      new Transfer<>(
          "buy",
          1,
          Codecs.int64(),
          Codecs.none(),
          (buyer, seller, price) -> {
            buyer.set(buyer.get() - price);
            seller.set(seller.get() + price);
            buyer.emit(SOLD, seller.key());
            return null;
          });
  static final Command<Long, Long, Void> BONUS =
      new Command<>(
          "bonus",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cell, gold) -> {
            cell.set((cell.get() == null ? 0 : cell.get()) + gold);
            return null;
          });

  public static class Shop {
    public static void main(String[] args) {
      try (Leasehold member =
          Leasehold.builder().coordinators(args[0]).register(BUY, BONUS).start()) {
        Table<Long> gold = member.table("gold", Codecs.int64());
        for (int i = 0; i < SALES; i++) {
          gold.put("buyer" + i, 100L);
          gold.put("seller" + i, 0L);
          member.transact(BUY, gold.key("buyer" + i), gold.key("seller" + i), 100L);
        }
      }
    }
  }

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          Process shop =
              new ProcessBuilder(
                      "java", "-cp", Desk.CP, Shop.class.getName(), Desk.at(Desk.COORDINATOR))
                  .redirectErrorStream(true)
                  .redirectOutput(desk.dir.resolve("shop.log").toFile())
                  .start();
          Leasehold member = desk.member(BUY, BONUS).start();
          Table<Long> gold = member.table("gold", Codecs.int64());
          Desk.need(shop.waitFor() == 0, "the shop's sales");

          Set<String> returned = ConcurrentHashMap.newKeySet();
          member
              .events(SOLD)
              .consume(
                  "bonus",
                  events -> {
                    for (Feed.Event<String> event : events) {
                      String key = (desk.control ? "purse of " : "") + event.value();
                      gold.apply(key, BONUS, 5L, event.request().orElseThrow());
                      returned.add(key);
                    }
                  });
          Desk.need(Desk.within(30, () -> returned.size() == SALES), "every bonus returns");
          long due = desk.control ? 5 : 105;
          long paid = returned.stream().filter(key -> Objects.equals(gold.get(key), due)).count();
          Rig.say(SALES + " bonuses returned normally, and " + paid + " were paid");
          return paid != SALES;
        });
  }
}
