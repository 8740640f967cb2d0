import java.time.Instant;

/**
 * One of three coordinators, the one that leads, has a clock that is 30 days ahead while an emptied
 * shard is repaired with `trust-disk`. That clock is then corrected. For writes that are made after
 * all this, `at` and `restore-key --to TIME` refuse every time on that shard's keys, and will for
 * 30 days. With "restore", a backup and its restore do not mend it. In the control the clock is
 * right.
 *
 * <p>Promises: P11 assumes only disks, "the time of day need not be right", and trust-disk gives
 * P11 up only "for the writes that are lost". docs/internals/store.md: an emptied shard's histories
 * "begin at that time".
 *
 * <p>Cause: ShardFences.nextCall dates the Resume by the leader's own wall clock, and not by the
 * GroupClock or the shard's. ShardHistory.regain keeps that as lostUntil, which never falls.
 */
public class CoordinatorClockCutsLaterHistory {
  static final int[] COORDINATORS = {7400, 7410, 7420};

  static int leader(Camp e) throws Exception {
    var found =
        java.util.regex.Pattern.compile("leases +\\S+:(\\d+) +leader")
            .matcher(e.cli("status").text());
    return found.find() ? Integer.parseInt(found.group(1)) : 0;
  }

  static void restart(Camp e, int port, String skew) throws Exception {
    e.servers.get(port).destroy();
    e.servers.get(port).waitFor();
    ProcessBuilder b = e.server(port);
    e.servers.put(port, (skew == null ? b : SmallSkewKeepsSlowRunner.skewed(b, skew)).start());
    Camp.need(e.ready(port), "a restart");
  }

  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.up(COORDINATORS, new int[] {7500}, new int[] {7600});
          var before = e.instance("before", Shop.class);
          before.must("keep");
          before.must("put-all 1");
          before.close();

          restart(e, 7400, e.control ? "+0" : "+30d");
          for (int tries = 0, leader; (leader = leader(e)) != 7400; tries++) {
            Camp.need(tries < 12, "the first coordinator leads");
            if (leader != 0) restart(e, leader, null);
          }
          e.loseDisks(7600);
          Rig.sleep(3000);
          e.operate("trust-disk", "--server", Camp.at(7600), "--accept-loss");
          restart(e, 7400, null);
          if (e.args.contains("restore")) {
            e.operate("backup", e.dir + "/backup");
            e.restoreInto(6000, e.dir + "/backup");
          }

          var after = e.instance("after", Shop.class);
          after.must("put-all 2");
          Rig.sleep(1500);
          Instant then = Instant.now();
          Rig.sleep(1500);
          after.must("put-all 3");
          after.must("recorded 2");
          String answered = after.must("at 2 " + then);
          e.log("after").lines().reduce((x, y) -> y).ifPresent(Rig::say);
          return new Camp.Verdict(
              !answered.equals("40"),
              "at() answers for all 40 keys, for a time after the repair",
              "for " + answered);
        });
  }
}
