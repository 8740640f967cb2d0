import dev.leasehold.*;

/**
 * The disk of one follower of a busy shard of three hangs. Half a minute and thousands of writes
 * later its /ready still gives 200. A rolling restart that goes by /ready, as deploy/roll and the
 * disruption budget do, therefore stops the other follower. The shard then takes no write. If the
 * hung one's Raft thread is stuck in its sync, that lasts even after the other has started again.
 * In the control no disk hangs.
 *
 * <p>Promise: /ready is "200 if every replica here has caught up and knows a leader... Wait for it
 * between restarts", and "a server whose disk or replica fails exits" (docs/operations.md).
 *
 * <p>Cause: a replica that has caught up once stays ready for as long as it knows a leader. Only
 * `status` compares indexes, and only a leader exits for a hung disk.
 */
public class HungFollowerStaysReady {
  static final int LEADER = 22, HUNG = 21, OTHER = 23;
  static volatile long lastWrite, writes;

  public static void main(String[] args) {
    Yard.run(args, HungFollowerStaysReady::run);
  }

  static boolean run(Yard y) throws Exception {
    y.allowSlowDisks();
    y.up(new int[] {11}, new int[] {LEADER, HUNG, OTHER});
    y.stop(HUNG);
    ProcessBuilder server =
        y.command(y.config, "server", "--listen", Yard.at(HUNG), "--data", y.data(HUNG) + "");
    server.command().addAll(java.util.List.of("--http", "9400"));
    server.environment().put("LD_PRELOAD", y.dir + "/slow.so");
    server.environment().put("SYNC_DELAY_FILE", y.dir + "/delay-" + HUNG);
    y.servers.put(HUNG, server.redirectOutput(y.dir.resolve("hung.log").toFile()).start());
    Yard.need(Yard.within(60, () -> Rig.http(0, "/ready") != null), "the follower is ready");
    Yard.need(Yard.within(60, () -> y.leaderOf("shard-0") == LEADER), "the preferred leader");

    Table<Long> gold =
        Leasehold.builder().coordinators(Yard.at(11)).start().table("gold", Codecs.int64());
    new Thread(
            () -> {
              for (; ; Rig.sleep(2)) {
                if (SlowDiskBlocksElection.writes(gold)) {
                  lastWrite = Rig.now();
                  writes++;
                }
              }
            })
        .start();
    Rig.sleep(2000);
    if (!y.control) y.delaySyncs(400_000, HUNG);
    long before = writes;
    Rig.sleep(30_000);
    Yard.Ran status = y.cli("status");
    Yard.say("after %d more writes, status gives %s".formatted(writes - before, status));
    String ready = Rig.http(0, "/ready");
    if (ready == null) {
      y.last = "the follower is not ready, so nothing else is restarted";
      return false;
    }
    y.stop(OTHER);
    long stopped = Rig.now();
    boolean serves = Yard.within(8, () -> lastWrite > stopped + 500);
    y.start(OTHER);
    Yard.say("it serves after the restart: " + Yard.within(15, () -> lastWrite > stopped + 500));
    y.last =
        "/ready gave 200; expected writes while one other server is away for 8 s, got "
            + (serves ? "some" : "none");
    return !serves;
  }
}
