import dev.leasehold.*;

/**
 * One follower of a shard of three has a disk whose syncs take 300 ms. Nobody notices: the steady
 * writes are quick, and status exits with 0. The leader is then killed, and started again at once
 * on its own disk. Though all three servers run, and two have sound disks, no leader is elected for
 * as long as that one disk is slow. With "all", every server's syncs take 200 ms, with the same
 * result, though writes succeeded at that speed before. With "control" no disk is slow.
 *
 * <p>Promise: if a leader is killed, its followers elect another after 600 ms of silence
 * (docs/internals/replication.md, and the availability table in docs/promises.md).
 *
 * <p>Cause: a round of votes has a fixed time, which never grows. Election.OPEN_NANOS drops a grant
 * that comes after 500 ms, and RaftTimers.getVoteTimer ends the candidacy after 300 to 500 ms. But
 * JRaft needs three syncs in a row in that time: the candidate's vote, the voter's term, and the
 * voter's vote (VoteFile.setTermAndVotedFor). So every round fails, and only raises the term.
 */
public class SlowDiskBlocksElection {
  public static void main(String[] args) {
    Yard.run(
        args,
        y -> {
          int[] shard = {21, 22, 23};
          y.allowSlowDisks();
          y.up(new int[] {11}, shard);
          Table<Long> gold =
              Leasehold.builder().coordinators(Yard.at(11)).start().table("gold", Codecs.int64());
          Yard.need(Yard.within(30, () -> writes(gold)), "a first write");
          Thread load =
              new Thread(
                  () -> {
                    for (; ; Rig.sleep(10)) writes(gold);
                  });
          load.start();
          // The preferred replica takes over within this time.
          Rig.sleep(12_000);
          int leader = y.leaderOf("shard-0");
          Yard.need(leader != 0, "a leader");
          if (y.args.contains("all")) y.delaySyncs(200, shard);
          else if (!y.control) y.delaySyncs(300, leader == 23 ? 22 : 23);
          Yard.need(Yard.within(10, () -> writes(gold)), "a write beside the slow disk");
          Yard.say("before the kill, status exits with " + y.cli("status").exit());

          y.kill(leader);
          y.start(leader);
          long killed = Rig.now();
          boolean served = Yard.within(40, () -> writes(gold));
          String got = (served ? "one after " : "none in ") + (Rig.now() - killed) + " ms";
          if (!served) {
            Yard.say(y.cli("status").toString());
            y.delaySyncs(0, shard);
            Yard.need(Yard.within(20, () -> writes(gold)), "a write once the disk is quick again");
          }
          y.last = "expected a write soon after the leader's restart, got " + got;
          return !served;
        });
  }

  static boolean writes(Table<Long> table) {
    try {
      table.put("ada", Rig.now());
      return true;
    } catch (NotAppliedException | OutcomeUnknownException e) {
      return false;
    }
  }
}
