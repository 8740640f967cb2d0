import java.util.*;

/**
 * A new cluster's shard has one server of this release and two of 0.10.0. If the newer one leads
 * first, the shard is never fenced, and no member is admitted. The control has all three on this
 * release. With "old" the releases are 0.10.0 and 0.9.1.
 *
 * <p>Cause: GroupLevel.lead raises the level only to CURRENT, so the shard stays at 0.7.1.
 */
public class MixedNewShardAdmitsNobody {
  static ProcessBuilder on(String jars, ProcessBuilder b) {
    Collections.replaceAll(b.command(), Camp.CP, Camp.CP.split(":")[0] + ":" + jars);
    return b;
  }

  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          boolean old = e.args.contains("old");
          String newer = old ? System.getenv("JARS_0_10_0") : Camp.CP;
          String older = e.control ? newer : System.getenv(old ? "JARS_0_9_1" : "JARS_0_10_0");
          e.coordinators = Camp.at(7400);
          int[] shard = {7500, 7510, 7520};
          // Any replica may win the first election, so this begins afresh until the newer one has.
          for (int attempt = 0; ; attempt++) {
            Camp.need(attempt < 30, "a first leader of the newer release");
            var init =
                e.command("init", "--coordinators", e.coordinators, "--shard", Camp.at(shard));
            Camp.need(on(newer, init).start().waitFor() == 0, "init");
            e.servers.put(7400, on(newer, e.server(7400)).start());
            for (int p : shard)
              e.servers.put(p, on(p == 7500 ? newer : older, e.server(p)).start());
            Camp.need(e.ready(shard), "the shard is ready");
            if (e.control || e.log(7500).contains("leads in term")) break;
            e.kill(7400, 7500, 7510, 7520);
            Rig.sh("rm -rf " + e.dir + "/data-* " + e.config + "*");
          }
          var game =
              e.new Instance("game", on(older, Camp.java(Shop.class.getName(), e.coordinators)));
          boolean joined = Camp.within(20, () -> game.out.ready());
          if (joined) game.joined().must("put ada 1");
          else Camp.need(e.log(7400).contains("need 0.8.0"), "an unfenced shard");
          Rig.say(
              new String(on(newer, e.command("status")).start().getInputStream().readAllBytes()));
          Rig.say(Rig.sh("grep 'need 0.8.0' " + e.dir + "/7400.log | tail -1"));
          return new Camp.Verdict(
              !joined, "a member is admitted", joined ? "it is" : "none in 20 s");
        });
  }
}
