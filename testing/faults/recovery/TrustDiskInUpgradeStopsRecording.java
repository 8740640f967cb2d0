import java.util.*;

/**
 * A cluster of 0.9.1 with one shard keeps a table's history and changes. It is stopped for the
 * upgrade. The shard's server then comes up on this release without its folder, and is repaired
 * with `trust-disk --accept-loss`. That prints "Done." and `status` exits with 0, but no later
 * write is recorded. The control loses the folder after the upgrade. With the argument "old",
 * everything stays on 0.9.1, whose command says to run keep-history again.
 *
 * <p>Promise: docs/internals/replication.md, the settings "are lost only with the disks of the
 * coordinator and of every shard, and trust-disk then says beforehand what to set again"; P11, P12.
 *
 * <p>Cause: a shard of 0.9.1 tells no facts, so FactsCopy is empty. LossOrder warns only if the
 * registry lacks the shard, and 0.9.1 has registered it.
 */
public class TrustDiskInUpgradeStopsRecording {
  static ProcessBuilder old(ProcessBuilder b) {
    Collections.replaceAll(
        b.command(), Camp.CP, Camp.CP.split(":")[0] + ":" + System.getenv("JARS_0_9_1"));
    return b;
  }

  static String say(ProcessBuilder b) throws Exception {
    String said = new String(b.start().getInputStream().readAllBytes()).trim();
    Rig.say(said);
    return said;
  }

  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          boolean stays = e.args.contains("old");
          e.coordinators = Camp.at(7400);
          say(old(e.command("init", "--coordinators", e.coordinators, "--shard", Camp.at(7500))));
          for (int port : new int[] {7400, 7500}) e.servers.put(port, old(e.server(port)).start());
          Camp.need(e.ready(7400, 7500), "0.9.1 serves");
          var before =
              e.new Instance("before", old(Camp.java(Shop.class.getName(), e.coordinators)))
                  .joined();
          before.must("keep");
          before.must("put-all 1");
          before.close();

          if (!stays) {
            e.kill(7400, 7500);
            int[] whole = e.control ? new int[] {7400, 7500} : new int[] {7400};
            e.start(whole);
            Camp.need(e.ready(whole), "upgraded");
          }
          Rig.sleep(3000);
          e.kill(7500);
          Rig.sh("rm -rf " + e.dir + "/data-7500");
          e.servers.put(7500, (stays ? old(e.server(7500)) : e.server(7500)).start());
          Camp.need(Camp.within(60, () -> Camp.listens(7500)), "it listens");
          Rig.sleep(3000);
          var trust = e.command("trust-disk", "--server", Camp.at(7500), "--accept-loss");
          String said = say(stays ? old(trust) : trust);
          boolean waits = !said.endsWith("Done.");
          if (waits) {
            var status = e.cli("status");
            String option = "--accept-lost-settings";
            Camp.need(said.contains(option), "trust-disk");
            Camp.need(status.exit() != 0 && status.toString().contains(option), "status");
            e.operate("trust-disk", "--server", Camp.at(7500), "--accept-loss", option);
          }
          var shop = Camp.java(Shop.class.getName(), e.coordinators);
          var after = e.new Instance("after", stays ? old(shop) : shop).joined();
          if (waits) after.must("keep");
          after.must("put-all 2");
          String recorded = after.must("recorded 2");
          return new Camp.Verdict(
              !recorded.equals("40"),
              "40 writes recorded, with the settings set again only if the shard waited for that",
              "%s recorded, waited: %s, status exits with %d"
                  .formatted(recorded, waits, e.cli("status").exit()));
        });
  }
}
