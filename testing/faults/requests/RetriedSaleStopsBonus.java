import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A shop's transfer has no request id, and emits the sale on the buyer's key. A consumer gives the
 * seller a bonus under the event's request id, as in ItemsIdSkipsWriteToPartner. The keys' owner
 * freezes and is killed, so one transfer ends as unknown without having run. The shop retries it
 * under the exception's id, as the guide says. The bonus of that sale then throws
 * RequestIdReusedException for 24 hours, so it is not paid, and its part of the feed is stuck.
 *
 * <p>Promise: RequestId and docs/history.md on a library's id from a feed: "On other keys it runs
 * once".
 *
 * <p>Cause: RecordedIds.isOriginal knows the recorded write's receipt by its lack of a fingerprint.
 * A retry that is the first to run leaves one with a fingerprint, on each of its keys.
 *
 * <p>In the control the owner is not frozen. With "postgres" the store is PostgreSQL.
 */
public class RetriedSaleStopsBonus {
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
            cell.set(cell.get() + gold);
            return null;
          });

  public static class Owner {
    public static void main(String[] args) {
      Leasehold member = Leasehold.builder().coordinators(args[0]).register(BUY, BONUS).start();
      Table<Long> gold = member.table("gold", Codecs.int64());
      gold.put("buyer", 1000L);
      gold.put("seller", 0L);
      System.out.println("ready");
      Rig.sleep(100_000);
    }
  }

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          Process owner =
              new ProcessBuilder(
                      "java", "-cp", Desk.CP, Owner.class.getName(), Desk.at(Desk.COORDINATOR))
                  .redirectError(desk.dir.resolve("owner.log").toFile())
                  .start();
          Desk.need("ready".equals(owner.inputReader().readLine()), "the owner");
          Leasehold shop = desk.member(BUY, BONUS).timeout(Duration.ofSeconds(2)).start();
          Leasehold hasty = shop.withTimeout(Duration.ofSeconds(1)); // ends before the lease can
          Table<Long> gold = shop.table("gold", Codecs.int64());
          Desk.need(gold.get("buyer") + gold.get("seller") == 1000, "the purses");

          if (!desk.control) Rig.sh("kill -STOP " + owner.pid());
          try {
            hasty.transact(BUY, gold.key("buyer"), gold.key("seller"), 100L);
            Desk.need(desk.control, "an unknown outcome");
          } catch (OutcomeUnknownException unknown) {
            Rig.say("the sale: " + unknown);
            owner.destroyForcibly().waitFor();
            Callable<?> retry =
                () ->
                    shop.transact(
                        BUY, gold.key("buyer"), gold.key("seller"), 100L, unknown.requestId());
            Desk.need(Desk.within(20, () -> Desk.outcome(retry).equals("null")), "the retry");
          }

          Set<String> heard = ConcurrentHashMap.newKeySet();
          shop.events(SOLD)
              .consume(
                  "bonus",
                  events -> {
                    for (Feed.Event<String> event : events) {
                      try {
                        gold.apply(event.value(), BONUS, 5L, event.request().orElseThrow());
                      } catch (RuntimeException e) {
                        heard.add(e.toString());
                        throw e;
                      }
                    }
                  });
          boolean paid = Desk.within(8, () -> gold.get("seller") == 105);
          Rig.say("the seller is due 105, and has " + gold.get("seller") + ". " + heard);
          Desk.need(paid || !heard.isEmpty(), "the event");
          return !paid;
        });
  }
}
