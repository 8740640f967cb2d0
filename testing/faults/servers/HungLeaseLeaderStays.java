import dev.leasehold.*;
import java.util.concurrent.TimeUnit;

/**
 * The disk of the leading one of three coordinators hangs. Its group logs so little that no queue
 * fills, so it goes on leading. With "stop" it gets SIGTERM, and never exits. In the control no
 * disk hangs, and it gets SIGTERM.
 *
 * <p>Promise: "a server whose disk or replica fails exits" (docs/operations.md).
 *
 * <p>Cause: only 2,048 unsynced entries made a leader give up, and a clean stop had no time limit.
 */
public class HungLeaseLeaderStays {
  public static void main(String[] args) {
    Yard.run(
        args,
        y -> {
          y.allowSlowDisks();
          y.up(new int[] {11, 12, 13}, new int[] {21});
          Rig.sleep(12_000);
          int leader = y.leaderOf("leases");
          Yard.need(leader != 0, "a leader");
          if (!y.control) y.delaySyncs(400_000, leader);
          Table<Long> gold =
              Leasehold.builder()
                  .coordinators(Yard.at(11) + "," + Yard.at(12) + "," + Yard.at(13))
                  .start()
                  .table("gold", Codecs.int64());
          Yard.need(Yard.within(30, () -> SlowDiskBlocksElection.writes(gold)), "a first write");
          Process server = y.servers.get(leader);
          if (y.control || y.args.contains("stop")) server.destroy();
          boolean exits = server.waitFor(30, TimeUnit.SECONDS);
          boolean serves = Yard.within(15, () -> SlowDiskBlocksElection.writes(gold));
          y.last = "it exits within 30 s: " + exits + "; the cluster serves: " + serves;
          return !exits || !serves;
        });
  }
}
