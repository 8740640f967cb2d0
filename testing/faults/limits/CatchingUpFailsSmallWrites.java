import dev.leasehold.*;
import java.time.*;
import java.util.concurrent.atomic.*;

/**
 * A table's changes hold 300 MB, of values of 10 KB. One instance starts four consumers of them, as
 * after a deploy, and also makes 100 small writes a second. The shard's link carries 1 Gbit/s.
 * While the consumers catch up, some of the small writes time out, and some of those end as
 * unknown. In the control each consumer runs in an instance of its own, the first in the writer's.
 * They fill the link just as much, and no write fails.
 *
 * <p>Promise: writes never wait for a consumer, and small calls pass large ones.
 *
 * <p>Cause: each subscription asks for a page of 1 MiB of all 16 parts at once (Delivery.advance),
 * and these calls pass the member's budgets for bytes under way (MemberFeedCalls.read). From three
 * consumers on, over 32 MiB wait at the server for that member, and LinkTable.send then drops every
 * further message to it, the answers to claims and commits too.
 */
public class CatchingUpFailsSmallWrites {
  static final int KEYS = 10_000, CHANGES = 2 * KEYS, CONSUMERS = 4;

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
                Rig.pump(
                    CHANGES, 200, 100, i -> saves.async().put("k" + i % KEYS, Rig.noise(10_000)));
            Strain.need(puts.ok() == CHANGES, puts);
          }
          Rig.limitLink("1gbit", "sport 7410");
          Leasehold[] hosts = new Leasehold[CONSUMERS];
          for (int i = 0; i < CONSUMERS; i++)
            hosts[i] = i == 0 || a.contains("control") ? rig.member() : hosts[0];
          var writes = new Strain.SmallWrites(hosts[0]);
          AtomicLong handled = new AtomicLong();
          for (int i = 0; i < CONSUMERS; i++)
            hosts[i]
                .table("save", Codecs.bytes())
                .changes()
                .consume("consumer-" + i, items -> handled.addAndGet(items.size()));
          for (int i = 0; i < 15 && handled.get() < CONSUMERS * CHANGES; i++) {
            Rig.sleep(4000);
            Rig.say(handled + " changes handled; " + writes.lately());
          }
          Rig.sleep(3000);
          return new Strain.Verdict(writes.failed.get() > 0, "no small write fails", "" + writes);
        });
  }
}
