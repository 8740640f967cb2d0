import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * A member that is cut off from the store is granted a key by a coordinator whose clock is an hour
 * ahead, and is then cut off from that too. The coordinator comes back empty with the right time.
 * The member's claim arrives at last, it writes, and the key's new owner reads the older value.
 * With "control" the clock was always right.
 */
public class LateClaimFencesNewOwner {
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
          String toStore = " pref 11 uidrange 65534-65534 dport 7500 blackhole";
          route("ip rule add pref 100 lookup local && ip rule del pref 0 && ip rule add" + toStore);
          Fleet.need(first.call("prefer ada").startsWith("!"), "a claim that does not arrive");
          route("ip rule add pref 10 uidrange 65534-65534 dport 7400-7404 blackhole");
          AtomicBoolean cutOff = new AtomicBoolean(true);
          FutureTask<Object> wanting =
              new FutureTask<>(
                  () -> {
                    while (cutOff.get()) first.call("put ada 0");
                    return null;
                  });
          new Thread(wanting).start();
          f.kill(7400);
          Rig.sh("rm -r " + f.data(7400));
          f.start(7400);
          Fleet.need(f.ready(120, 7400), "coordinator ready");
          Fleet.Member owner = f.member("owner");
          owner.must("put ada 1");
          owner.must("prefer ada");
          owner.must("get ada");
          cutOff.set(false);
          route("ip rule del" + toStore);
          wanting.get();
          String put = first.call("put ada 2");
          String ada = owner.must("get ada");
          Fleet.say("put(ada, 2): " + put + "; the owner then reads " + ada);
          return put.equals("done") && ada.equals("1");
        });
  }

  static void route(String command) throws Exception {
    String said = Rig.sh(command);
    Fleet.need(said.isEmpty(), said);
  }
}
