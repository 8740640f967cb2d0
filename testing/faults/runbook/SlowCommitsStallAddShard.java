import dev.leasehold.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Two shards have 5,000 small keys, and each sync takes 90 ms more. The game has eight instances
 * and makes 1,000 transfers a second, which all succeed. Then {@code add-shard} makes no progress:
 * each seal ends after 120 ms, before its transfers have, and the next holds the same keys again.
 * It ends once the game stops. In the control the same keys get twice as many plain writes on the
 * same disks.
 *
 * <p>Promise (reshaping.md): "You can add and remove servers while the cluster serves", and "Add a
 * shard" is the runbook's remedy for slow disks.
 */
public class SlowCommitsStallAddShard {
  static final int KEYS = 5000;
  static final long SYNC_MILLIS = Long.parseLong(System.getenv().getOrDefault("SYNC_MILLIS", "90"));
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
    Depot.run(args, SlowCommitsStallAddShard::play);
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

    tally = new Rig.Tally();
    Depot.Running command = depot.withNew(List.of(3), "add-shard", Depot.addr(3));
    boolean ended = command.process().waitFor(50, TimeUnit.SECONDS);
    Rig.say("meanwhile: " + tally);
    Rig.say("add-shard " + (ended ? "has ended" : "goes on") + ":\n" + command.text());
    game.shutdownNow();
    Depot.Said said = command.await(60);
    Depot.need(said.status() == 0, said);
    Rig.say("it is done\n" + Rig.sh("grep -h 'held their' " + depot.dir + "/*.log | sort"));
    return !ended;
  }
}
