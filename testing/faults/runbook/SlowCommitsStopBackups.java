import dev.leasehold.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Two shards have 5,000 small keys, and each sync takes 130 ms more. The game has eight instances
 * and makes 1,000 transfers a second, which all succeed. Each {@code backup} then fails, and makes
 * thousands of the game's calls fail. In the control the same keys get twice as many plain writes
 * on the same disks.
 *
 * <p>Promise (store.md): "Commits pause briefly to find that moment, and the cluster serves during
 * the copy."
 */
public class SlowCommitsStopBackups {
  static final int KEYS = 5000;
  static final long SYNC_MILLIS =
      Long.parseLong(System.getenv().getOrDefault("SYNC_MILLIS", "130"));
  static final Transfer<Long, Long, Long, Void> PAY =
      new Transfer<>(
          "pay",
          1,
          Codecs.int64(),
          Codecs.none(),
          (from, to, gold) -> {
            from.set(from.get() - gold);
            to.set(to.get() + gold);
            return null;
          });
  static volatile Rig.Tally tally = new Rig.Tally();

  public static void main(String[] args) {
    Depot.run(args, SlowCommitsStopBackups::play);
  }

  static boolean play(boolean control) throws Exception {
    Depot depot = Depot.of(0, 1, 1, 1);
    SlowSyncs syncs = new SlowSyncs(depot);
    depot.options.add("-XX:TieredStopAtLevel=1");
    depot.up();
    List<Leasehold> fleet = new ArrayList<>();
    while (fleet.size() < 8) fleet.add(depot.member(PAY));
    Map<String, Long> all = new HashMap<>();
    for (int i = 0; i < KEYS; i++) {
      all.put("k" + i, 0L);
      if (all.size() == KEYS / 8) {
        fleet.get(i / all.size()).table("gold", Codecs.int64()).putAll(all);
        all.clear();
      }
    }

    Random random = new Random();
    Runnable call =
        () -> {
          // Each instance has players of its own.
          int at = random.nextInt(8), each = KEYS / 8, first = random.nextInt(each);
          int from = at * each + first,
              to = at * each + (first + 1 + random.nextInt(each - 1)) % each;
          Leasehold member = fleet.get(at);
          Table<Long> gold = member.table("gold", Codecs.int64());
          long began = System.nanoTime();
          CompletableFuture<?> done =
              control
                  ? CompletableFuture.allOf(
                      gold.async().put("k" + from, began), gold.async().put("k" + to, began))
                  : member.transactAsync(PAY, gold.key("k" + from), gold.key("k" + to), 1L);
          done.whenComplete((none, e) -> tally.add(e, System.nanoTime() - began));
        };
    ScheduledExecutorService game = Executors.newSingleThreadScheduledExecutor();
    game.scheduleAtFixedRate(call, 0, 1, TimeUnit.MILLISECONDS);
    Rig.sleep(3000);
    syncs.add(SYNC_MILLIS);
    Rig.sleep(3000);
    tally = new Rig.Tally();
    Rig.sleep(3000);
    Rig.say("before: " + tally);

    int failed = 0;
    for (int i = 0; i < 2; i++) {
      tally = new Rig.Tally();
      if (depot.show("backup", i + ".backup").status() != 0) failed++;
      Rig.sleep(3000);
      Rig.say(
          "meanwhile "
              + tally.ok()
              + " calls succeeded, and "
              + (tally.of("") - tally.ok())
              + " failed");
    }
    return failed == 2;
  }
}
