import dev.leasehold.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/**
 * One of two shards is down. A member that has long had its tables open can still write a key on
 * the healthy shard, and read its history, but History.restore of that key times out. 0.9.1
 * restores it.
 *
 * <p>Promise: a call that needs only healthy shards succeeds.
 *
 * <p>Cause: RepairCheck reads the table's entry anew, even for a table that is not JSON.
 *
 * <p>The control kills no shard. With "0.9.1" all is of that release.
 */
public class RestoreNeedsEntrysShard {
  public static void main(String[] args) throws Exception {
    if (List.of(args).contains("0.9.1")) {
      String jars = System.getenv("WORK") + "/classes:" + System.getenv("JARS_0_9_1");
      System.exit(Site.java(jars, "RestoreNeedsEntrysShard").inheritIO().start().waitFor());
    }
    Site.run(
        args,
        () -> {
          Site site = new Site().up(7400, 1, 2);
          Leasehold game = Leasehold.builder().coordinators(site.coordinators).start();
          List<Callable<String>> repairs = new ArrayList<>();
          for (int i = 0; i < 16; i++) {
            Table<Long> gold = game.table("gold" + i, Codecs.int64());
            gold.history().keepFor(Duration.ofDays(1));
            gold.put("ada", 500L);
            History.State<Long> state =
                gold.history().list("ada", null, 1).entries().get(0).after();
            repairs.add(() -> repair(gold, state));
          }
          if (!Site.control) site.kill(7600);
          Map<String, Integer> outcomes = new TreeMap<>();
          for (Future<String> each : Executors.newCachedThreadPool().invokeAll(repairs))
            outcomes.merge(each.get(), 1, Integer::sum);
          return new Site.Verdict(
              outcomes.containsKey("failed"), "each healthy key restored", outcomes.toString());
        });
  }

  static String repair(Table<Long> gold, History.State<Long> state) {
    long version;
    try {
      gold.history().list("ada", null, 1);
      gold.put("ada", 0L);
      version = gold.history().list("ada", null, 1).version();
    } catch (LeaseholdException e) {
      return "on the dead shard";
    }
    try {
      return gold.history().restore("ada", state, version, null) ? "restored" : "failed";
    } catch (LeaseholdException e) {
      Site.say(e);
      return "failed";
    }
  }
}
