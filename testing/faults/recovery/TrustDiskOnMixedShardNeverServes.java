import java.util.*;

/**
 * During an upgrade a shard loses its three disks, and comes back with two servers of this release
 * and one of 0.10.0, which `trust-disk` accepts. If a newer one leads first, the command prints
 * "Done." and exits with 0, but the shard serves nothing. The control has all three on this
 * release. With "heal" the last server is then upgraded.
 *
 * <p>Promise: docs/replication.md, trust-disk needs only 0.10.0, and the shard then serves in a
 * second.
 *
 * <p>Cause: GroupLevel.lead raises the level only to CURRENT, and Resumption needs that of 0.10.0.
 */
public class TrustDiskOnMixedShardNeverServes {
  static final int[] SHARD = {7500, 7510, 7520};

  static void start(Camp e, int port, boolean old) throws Exception {
    ProcessBuilder b = e.server(port);
    if (old) Collections.replaceAll(b.command(), Camp.CP, System.getenv("JARS_0_10_0"));
    e.servers.put(port, b.start());
  }

  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.coordinators = Camp.at(7400);
          e.cli(
              "init",
              "--coordinators",
              e.coordinators,
              "--shard",
              Camp.at(SHARD),
              "--shard",
              Camp.at(7600, 7610, 7620));
          e.start(7400, 7600, 7610, 7620);
          for (int p : SHARD) start(e, p, true);
          Camp.need(e.ready(7400) && e.ready(SHARD), "the cluster serves");
          var before = e.instance("before", Shop.class);
          before.must("keep");
          before.must("put-all 1");
          before.close();
          Rig.sleep(2000);
          e.kill(SHARD);
          for (int p : SHARD) {
            Rig.sh("rm -rf " + e.dir + "/data-" + p);
            start(e, p, !e.control && p == 7520);
          }
          for (int p : SHARD) Camp.need(Camp.within(60, () -> Camp.listens(p)), "it listens");
          Rig.sleep(2000);
          var out = e.dir.resolve("trust.log").toFile();
          var trust =
              e.command("trust-disk", "--server", Camp.at(7500), "--accept-loss")
                  .redirectOutput(out)
                  .start();
          boolean done = Camp.within(25, () -> !trust.isAlive());
          Rig.say(
              "trust-disk "
                  + (done ? "exit " + trust.exitValue() : "still waits")
                  + ": "
                  + e.log("trust"));
          Rig.say(Rig.sh("grep -h leads " + e.dir + "/75*.log"));
          Camp.need(done && trust.exitValue() == 0, "trust-disk");
          if (e.args.contains("heal")) {
            e.kill(7520);
            e.start(7520);
            Camp.need(e.ready(7520), "an upgrade");
          }
          var after = e.instance("after", Shop.class);
          String put = after.show("put-all 2");
          String recorded = put.startsWith("!") ? put : after.show("recorded 2");
          return new Camp.Verdict(!recorded.equals("40"), "40 writes recorded", recorded);
        });
  }
}
