import java.util.*;

/**
 * A cluster is being rolled from 0.10.0, and one of its three coordinators still has that release.
 * They lose their folders, and are rebuilt by the manual. If a newer one leads first, the directory
 * never begins, and no member is admitted. `status` speaks of lost data, and nothing of releases.
 *
 * <p>Promise: "Members rejoin by themselves" after a rebuild (docs/replication.md).
 *
 * <p>Cause: GroupLevel.lead raises a level only to CURRENT, so the lease group stays at 0.7.1, and
 * the Registrar needs 0.8. It is the cause of MixedNewShardAdmitsNobody, in another group.
 *
 * <p>The control has all three on this release.
 */
public class RebuildAmidUpgradeAdmitsNobody {
  static final int[] COORDINATORS = {7400, 7410, 7420};

  public static void main(String[] args) {
    Camp.run(
        args,
        camp -> {
          camp.up(COORDINATORS, new int[] {7500});
          camp.operate("put", "player/ada", "rich");
          // Any replica may win the first election, so this rebuilds until a newer one has.
          for (int attempt = 0; ; attempt++) {
            Camp.need(attempt < 8, "a first leader of the newer release");
            camp.kill(COORDINATORS);
            Rig.sh("rm -rf " + camp.dir + "/data-74*");
            camp.operate("rebuild-coordinator");
            camp.start(7400, 7410);
            ProcessBuilder third = camp.server(7420);
            if (!camp.control)
              Collections.replaceAll(third.command(), Camp.CP, System.getenv("JARS_0_10_0"));
            camp.servers.put(7420, third.start());
            String leads = "(?s).*leases at \\S+ leads in term.*";
            Camp.need(
                Camp.within(
                    60, () -> (camp.log(7400) + camp.log(7410) + camp.log(7420)).matches(leads)),
                "a leader");
            if (camp.control || !camp.log(7420).matches(leads)) break;
          }
          Rig.sleep(15_000);
          Rig.say("status: " + camp.cli("status"));
          Camp.Ran put = camp.cli("put", "player/ada", "richer");
          camp.kill(7420);
          camp.start(7420);
          Rig.say("ready once the third is upgraded: " + camp.ready(COORDINATORS));
          return new Camp.Verdict(put.exit() != 0, "a write", put.toString());
        });
  }
}
