import java.util.*;

/**
 * A member finds a key vacant, and is cut off from the coordinator, whose clock is an hour ahead.
 * That comes back empty with the right time. The member then writes at the epoch that it remembers,
 * and the key's new owner reads the older value. With "control" the clock was always right.
 */
public class VacantEpochFencesNewOwner {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.coordinators = Fleet.at(7400);
          Fleet.need(
              f.cli("init", "--coordinators", f.coordinators, "--shard", Fleet.at(7500)).exit()
                  == 0,
              "init");
          f.serverEnv.putAll(Fleet.ahead(new ProcessBuilder(), f.control ? 0 : 3600).environment());
          f.start(7400);
          f.serverEnv.clear();
          f.start(7500);
          Fleet.need(f.ready(120, 7400, 7500), "servers ready");
          ProcessBuilder nobody = f.agent(null);
          nobody
              .command()
              .addAll(
                  0,
                  List.of(
                      "setpriv",
                      "--reuid=65534",
                      "--regid=65534",
                      "--clear-groups",
                      "--inh-caps=+dac_read_search",
                      "--ambient-caps=+dac_read_search"));
          Fleet.Member first = f.launch("first", nobody).joined();
          first.must("put bob 1");
          f.signal("STOP", 7500);
          Fleet.need(first.call("put ada 0").startsWith("!"), "a write that claims nothing");
          f.signal("CONT", 7500);
          Rig.sleep(500);
          String said =
              Rig.sh(
                  "ip rule add pref 100 lookup local && ip rule del pref 0 && ip rule add pref 10 uidrange 65534-65534 dport 7400-7404 blackhole");
          Fleet.need(said.isEmpty(), said);
          f.kill(7400);
          Rig.sh("rm -r " + f.data(7400));
          f.start(7400);
          Fleet.need(f.ready(120, 7400), "coordinator ready");
          Fleet.Member owner = f.member("owner");
          owner.must("put ada 1");
          owner.must("prefer ada");
          owner.must("get ada");
          String put = first.call("put ada 2");
          String ada = owner.must("get ada");
          Fleet.say("put(ada, 2): " + put + "; the owner then reads " + ada);
          return put.equals("done") && ada.equals("1");
        });
  }
}
