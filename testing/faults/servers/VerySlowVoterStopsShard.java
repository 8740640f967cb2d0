import dev.leasehold.*;

/**
 * One follower of a shard of three has syncs of 3 s. The leader is stopped with SIGTERM, and
 * started again. Two servers have sound disks, but the shard takes no write for over 15 s. In the
 * control no disk is slow.
 *
 * <p>Promise: one server's disk never stops its group.
 *
 * <p>Cause: a replica that has restarted may have an old disk, so the election needs the slow one's
 * vote. That takes several syncs in a row for each term that is tried.
 */
public class VerySlowVoterStopsShard {
  public static void main(String[] args) {
    Yard.run(
        args,
        y -> {
          y.allowSlowDisks();
          y.up(new int[] {11}, new int[] {22, 21, 23});
          Yard.need(Yard.within(60, () -> y.leaderOf("shard-0") == 22), "the preferred leader");
          Table<Long> gold =
              Leasehold.builder().coordinators(Yard.at(11)).start().table("gold", Codecs.int64());
          Yard.need(Yard.within(30, () -> SlowDiskBlocksElection.writes(gold)), "a first write");
          new Thread(
                  () -> {
                    for (; ; Rig.sleep(10)) SlowDiskBlocksElection.writes(gold);
                  })
              .start();
          if (!y.control) y.delaySyncs(3000, 21);
          Rig.sleep(5000);

          y.stop(22);
          y.start(22);
          long started = Rig.now();
          boolean served = Yard.within(70, () -> SlowDiskBlocksElection.writes(gold));
          long millis = Rig.now() - started;
          Yard.say(y.cli("status").toString());
          y.last =
              "expected a write within 15 s of the restart, got %s %d ms"
                  .formatted(served ? "one after" : "none in", millis);
          return millis > 15_000;
        });
  }
}
