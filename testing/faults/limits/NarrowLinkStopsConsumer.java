import dev.leasehold.*;
import java.time.*;
import java.util.concurrent.atomic.*;

/**
 * A table's changes hold 400 MB, of values of 10 KB. Five instances each start a consumer of them,
 * over one link of 100 Mbit/s, as from another region. After a few seconds no handler gets another
 * item, though the link stays full for good, and problems() is empty. In the control two instances
 * consume, and they handle as much as the link carries.
 *
 * <p>Promise (P12): a consumer gets every item. A narrow link should make it slow, and not stop it.
 *
 * <p>Cause: a subscription asks for 16 pages of 1 MiB at once, and gives each 5 s
 * (FeedCalls.PATIENCE_NANOS). Delivery.advance then asks again, with no back-off and no smaller
 * page, and Delivery.ask throws the late answer away. With under 27 Mbit/s for each subscription,
 * every answer waits behind stale ones, and is stale itself when it comes.
 */
public class NarrowLinkStopsConsumer {
  static final int CHANGES = 40_000;

  public static void main(String[] args) {
    Strain.run(
        args,
        a -> {
          Rig rig = new Rig(1, 1, 200).up();
          try (Leasehold game = rig.member()) {
            Table<byte[]> saves =
                game.withTimeout(Duration.ofSeconds(30)).table("save", Codecs.bytes());
            saves.changes().keepFor(Duration.ofDays(1));
            var puts =
                Rig.pump(CHANGES, 200, 100, i -> saves.async().put("k" + i, Rig.noise(10_000)));
            Strain.need(puts.ok() == CHANGES, puts);
          }
          Rig.limitLink("100mbit", "sport 7410");
          AtomicLong handled = new AtomicLong();
          Leasehold host = null;
          for (int i = 0; i < (a.contains("control") ? 2 : 5); i++) {
            host = rig.member();
            host.table("save", Codecs.bytes())
                .changes()
                .consume("consumer-" + i, items -> handled.addAndGet(items.size()));
          }
          long late = 0;
          for (int round = 0; round < 6; round++) {
            long sent = Rig.metric(1, "leasehold_store_feed_entries_read_total");
            Rig.sleep(10_000);
            long now = handled.getAndSet(0);
            late += round < 3 ? 0 : now;
            Rig.say(
                "in 10 s the shard read %d, and the handlers got %d; problems: %s"
                    .formatted(
                        Rig.metric(1, "leasehold_store_feed_entries_read_total") - sent,
                        now,
                        host.problems()));
          }
          return new Strain.Verdict(
              late < 2000,
              "thousands of changes handled in the last 30 s, in which the link carries 36,000",
              "" + late);
        });
  }
}
