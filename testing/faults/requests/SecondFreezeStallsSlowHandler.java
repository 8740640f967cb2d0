import dev.leasehold.*;
import java.time.*;
import java.util.concurrent.atomic.*;

/**
 * A consumer works through a backlog on two shards, and a call takes 1.25 s. One shard is frozen
 * three times for 13 s, with 3 s between. The other has thousands of items and answers at once.
 *
 * <p>The handler then gets nothing for up to 10 s, for the cause of {@code
 * FrozenShardStallsSlowHandler}. A fix that goes by how long a range's last answer took passes that
 * program and fails this one, since it takes the whole outage for a late answer.
 *
 * <p>With {@code control} the shard is frozen once, for as long as those three times together. That
 * fails too, until the other program passes.
 */
public class SecondFreezeStallsSlowHandler {
  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          Table<Long> players = desk.member().start().table("player", Codecs.int64());
          players.changes().keepFor(Duration.ofDays(1));
          Rig.pump(50_000, 256, 40, i -> players.async().put("p" + i, i));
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
                    Thread.sleep(1250);
                    ended.set(Rig.now());
                  });
          for (int i = 0; i < (desk.control ? 1 : 3); i++) {
            Rig.sleep(3000);
            desk.signal("STOP", desk.store[0]);
            Rig.sleep(desk.control ? 45_000 : 13_000);
            desk.signal("CONT", desk.store[0]);
            Rig.say("longest pause so far: " + longest + " ms");
          }
          System.out.println("expected pauses of about 1 s, got one of " + longest + " ms");
          return longest.get() > 3000;
        });
  }
}
