import dev.leasehold.*;
import java.time.*;
import java.util.concurrent.atomic.*;

/**
 * A table's changes hold 96 writes of 4 MB. One instance starts 40 consumers of them, and also
 * makes 100 small writes a second. No link is limited. Soon no handler gets another item, and all
 * of that instance's writes fail, to the end of the run. Another instance writes as usual. In the
 * control there is one consumer.
 *
 * <p>Promise (P12): writes never wait for consumers, whose calls "do not count against
 * maxInFlight", and a consumer gets every item.
 *
 * <p>Cause: the shard's queue of pages (RangeReads) gets longer than the 5 s for which Delivery
 * waits. It asks again, and the shard still reads the abandoned pages, so every answer is stale. At
 * 1,024 the shard says "busy", at which ReplicaGroup.refused halves the window that all of the
 * member's calls to that shard share, down to 16. The feed's reads fill that, and claims and
 * commits wait behind them.
 */
public class ManyConsumersStopTheirMember {
  static final int KEYS = 48, CHANGES = 2 * KEYS;

  public static void main(String[] args) {
    Strain.run(
        args,
        a -> {
          Rig rig = new Rig(1, 1, 200).up();
          Leasehold other = rig.member();
          Table<byte[]> saves =
              other.withTimeout(Duration.ofSeconds(30)).table("save", Codecs.bytes());
          saves.changes().keepFor(Duration.ofDays(1));
          for (int i = 0; i < CHANGES; i++) saves.put("k" + i % KEYS, Rig.noise(4_000_000));
          Rig.say("the changes are stored");
          Leasehold game = rig.member();
          var writes = new Strain.SmallWrites(game);
          AtomicLong handled = new AtomicLong();
          int consumers = a.contains("control") ? 1 : 40;
          Feed<Feed.Change<byte[]>> feed = game.table("save", Codecs.bytes()).changes();
          for (int i = 0; i < consumers; i++) {
            String name = "consumer-" + i;
            new Thread(() -> feed.consume(name, items -> handled.addAndGet(items.size()))).start();
          }
          long before = 0;
          Rig.Tally last = null;
          for (int round = 0; round < 6; round++) {
            before = handled.get();
            Rig.sleep(10_000);
            last = writes.lately();
            Rig.say(
                "%s changes handled; %d small writes succeeded in 10 s; the other instance's put %s"
                    .formatted(
                        handled,
                        last.ok(),
                        Strain.outcome(() -> other.table("level", Codecs.int64()).put("ada", 1L))));
          }
          boolean stuck = handled.get() == before && before < consumers * CHANGES;
          return new Strain.Verdict(
              stuck || last.ok() < 500,
              "the consumers go on, and so do the small writes",
              "in the last 10 s, %d changes were handled (%s of %d in all), and %d of %d writes succeeded"
                  .formatted(
                      handled.get() - before,
                      handled,
                      consumers * CHANGES,
                      last.ok(),
                      last.of("")));
        });
  }
}
