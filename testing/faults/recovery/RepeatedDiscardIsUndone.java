import dev.leasehold.*;
import java.time.*;

/**
 * While the coordinator is down, a service calls discard() on a table's history. That throws
 * NotAppliedException, so it calls again, as the Javadoc says, and the second call returns at once.
 * The only shard then loses its disks, the coordinator returns, and `trust-disk` repairs the shard.
 * The history is on again, and records every write, with no word to anybody. In the control the
 * coordinator is up during the call.
 *
 * <p>Promises: with the coordinator down "No setting of history or a feed is acknowledged"
 * (docs/promises.md); "The coordinator logs each before it is acknowledged"
 * (docs/internals/replication.md).
 *
 * <p>Cause: Retention.change returns if the shards show the wanted setting, and only KeepHistory
 * waits for CopiedSettings. keepFor is saved by its first, empty set(); discard and shortenTo are
 * not.
 */
public class RepeatedDiscardIsUndone {
  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.upSmall();
          boolean returned = false;
          try (Leasehold m = Leasehold.builder().coordinators(e.coordinators).start()) {
            Table<String> chat = m.table("chat", Codecs.string());
            chat.history().keepFor(Duration.ofDays(30));
            chat.put("ada", "hello");
            if (!e.control) e.kill(7400);
            for (int i = 0; i < 3 && !returned; i++) {
              try {
                chat.history().discard();
                returned = true;
                Rig.say("discard() returned");
              } catch (LeaseholdException failed) {
                Rig.say("discard(): " + failed);
              }
            }
            if (!returned) return new Camp.Verdict(false, "no acknowledgement", "none");
          }
          e.loseDisks(7500);
          if (!e.control) e.start(7400);
          Rig.sleep(7000);
          e.operate("trust-disk", "--server", Camp.at(7500), "--accept-loss");
          try (Leasehold m = Leasehold.builder().coordinators(e.coordinators).start()) {
            var kept = m.table("chat", Codecs.string()).history().keptFor();
            return new Camp.Verdict(kept.isPresent(), "history stays off", "keptFor() is " + kept);
          }
        });
  }
}
