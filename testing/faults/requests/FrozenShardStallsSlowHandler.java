import dev.leasehold.*;
import java.time.*;
import java.util.concurrent.atomic.*;

/**
 * A consumer works through a backlog on two shards, and a call takes 1.25 s. Each shard is frozen
 * in turn for 14 s, while the other has thousands of items and answers at once.
 *
 * <p>The handler then gets nothing for up to 10 s, also from the healthy shard. Cause: {@code
 * RangeReader.keepsTurn} has all later ranges wait for a reread for {@code PATIENCE_NANOS}.
 *
 * <p>With {@code control} no shard is frozen.
 */
public class FrozenShardStallsSlowHandler {
  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          Table<Long> players = desk.member().start().table("player", Codecs.int64());
          players.changes().keepFor(Duration.ofDays(1));
          Rig.pump(30_000, 256, 20, i -> players.async().put("p" + i, i));
          AtomicLong ended = new AtomicLong(), longest = new AtomicLong();
          desk.member()
              .start()
              .table("player", Codecs.int64())
              .changes()
              .consume(
                  "analytics",
                  changes -> {
                    if (ended.get() > 0)
                      longest.accumulateAndGet(Rig.now() - ended.get(), Math::max);
                    Thread.sleep(changes.size() * 5L / 2);
                    ended.set(Rig.now());
                  });
          for (int shard : desk.store) {
            Rig.sleep(4000);
            if (!desk.control) desk.signal("STOP", shard);
            Rig.sleep(14_000);
            if (!desk.control) desk.signal("CONT", shard);
          }
          System.out.println("expected no pause between calls, got one of " + longest + " ms");
          return longest.get() > 3000;
        });
  }
}
