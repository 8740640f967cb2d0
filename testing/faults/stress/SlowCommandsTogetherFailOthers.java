import dev.leasehold.*;
import java.time.Duration;

/**
 * Eight commands that take 10 s reach one member together, each on a key of its own. A put to a
 * ninth key, of another table, should wait for 0.6 s at most. It times out. With "control" there is
 * one such command.
 */
public class SlowCommandsTogetherFailOthers {
  static final Command<Long, Long, Long> SLOW =
      new Command<>(
          "slow",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cell, millis) -> {
            Rig.sleep(millis);
            return 0L;
          });

  public static void main(String[] args) throws Exception {
    Leasehold member = new Rig(1, 1, 120).up().member(SLOW);
    Table<Long> slow = member.table("slow", Codecs.int64()).withTimeout(Duration.ofSeconds(30));
    Table<Long> gold = member.table("gold", Codecs.int64());
    for (int i = 0; i < 8; i++) {
      slow.put("k" + i, 0L);
      slow.prefer("k" + i);
    }
    gold.put("ada", 0L);
    gold.prefer("ada");
    for (int i = 0; i < (args.length > 0 ? 1 : 8); i++) slow.async().apply("k" + i, SLOW, 10_000L);
    long began = Rig.now();
    String outcome = "done";
    try {
      gold.put("ada", 1L);
    } catch (RuntimeException e) {
      outcome = Rig.why(e);
    }
    long took = Rig.now() - began;
    Rig.say("the put after " + took + " ms: " + outcome);
    System.exit(took > 2000 ? 1 : 0);
  }
}
