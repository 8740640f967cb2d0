import dev.leasehold.*;
import java.time.*;
import java.util.concurrent.*;

/**
 * A transaction spends a purse's gold, and looks at an offer that has a time to live. It waits for
 * the offer's owner, which is paused, and the offer expires meanwhile. The purse's history then
 * dates the transaction at that expiry, seconds before it ran. So History.at gives a value that the
 * purse did not have yet, and a restore to that moment undoes nothing (H3). In the control the
 * offer lives for an hour.
 */
public class TransactionIsDatedBeforeEarlierWrite {
  static final Transfer<Long, Long, Long, Long> BUY =
      new Transfer<>(
          "buy",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (purse, offer, price) -> {
            purse.set(purse.get() - (offer.get() == null ? price : offer.get()));
            return purse.get();
          });

  public static class Service {
    public static void main(String[] args) throws Exception {
      Leasehold member =
          Leasehold.builder().coordinators(args[0]).movePolicy(MovePolicy.NEVER_MOVE).start();
      Table<Long> offers =
          member.table("offer", Codecs.int64()).withTimeout(Duration.ofSeconds(15));
      offers.put("sale", 0L);
      offers.prefer("sale");
      System.out.println("serving");
      Thread.currentThread().join();
    }
  }

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          Leasehold member = site.member(BUY);
          Table<Long> gold = member.table("gold", Codecs.int64());
          Table<Long> offers = member.table("offer", Codecs.int64());
          gold.history().keepFor(Duration.ofDays(1));
          Process owner = site.service(Service.class, Rig.CP);
          gold.put("ada", 1000L);
          gold.prefer("ada");
          Rig.sleep(500);

          offers.expiringAfter(Duration.ofMillis(control ? 3_600_000 : 500)).put("sale", 100L);
          Rig.sh("kill -STOP " + owner.pid());
          FutureTask<Long> purchase =
              new FutureTask<>(
                  () -> member.transact(BUY, gold.key("ada"), offers.key("sale"), 100L));
          new Thread(purchase).start();
          Rig.sleep(900);
          Instant moment = Instant.now();
          Rig.sleep(20);
          long read = gold.get("ada");
          Rig.say("just after " + moment + " a read gave " + read);
          Rig.say(
              "a deposit at " + Instant.now() + " left " + gold.update("ada", held -> held + 5000));
          Rig.say("the purchase left " + purchase.get() + " at " + Instant.now());
          Site.expect(read == 1000, "nothing had changed the purse at that moment");

          for (History.Entry<Long> write : gold.history().list("ada", null, 10).entries()) {
            Rig.say(
                write.time()
                    + " "
                    + write.kind()
                    + " "
                    + write.before().value()
                    + " -> "
                    + write.after().value());
          }
          Long then = gold.history().at("ada", moment).value();
          Rig.say("History.at says that the purse held " + then + " at " + moment);
          return then != read;
        });
  }
}
