import dev.leasehold.*;
import java.nio.file.*;
import java.util.*;

/**
 * A cluster is in the roll from 0.12.0, with four new members and an old one, which the operator
 * keeps so as to have a way back. The coordinator's disk is lost, and it is rebuilt as recovery.md
 * says, while the members run. The old member is paused for a few seconds as the coordinator
 * starts. That takes the cluster for a new one and ends the upgrade at once, without the minute's
 * wait, so the old member is refused for good. In the control the coordinator only restarts, with
 * the same pause.
 *
 * <p>Promises (upgrading.md): "While any process of 0.12.0 runs, the cluster keeps to that
 * release's formats", and "To keep that choice for longer, leave one old member running".
 * (recovery.md): "Members rejoin by themselves".
 */
public class RebuildInRollLocksOutOldMember {
  public static void main(String[] args) throws Exception {
    if (args.length > 0 && args[0].equals("serve")) {
      Table<Long> gold =
          Leasehold.builder().coordinators(args[1]).start().table("gold", Codecs.int64());
      for (long i = 0; ; i++, Thread.sleep(200)) {
        try {
          gold.put("ada", i);
          System.out.println("wrote");
        } catch (LeaseholdException e) {
          System.out.println("failed " + e.getMessage());
        }
      }
    }
    Site.run(args, RebuildInRollLocksOutOldMember::play);
  }

  static long writes(Site site) throws Exception {
    return site.log("old").lines().filter("wrote"::equals).count();
  }

  static Site.Verdict play() throws Exception {
    String old = System.getenv("JARS_0_12_0");
    Site site = new Site();
    site.jars = old;
    site.up(7400, 1, 1);
    Process member =
        Site.java(
                Site.CP.split(":")[0] + ":" + old,
                "RebuildInRollLocksOutOldMember",
                "serve",
                site.coordinators)
            .redirectErrorStream(true)
            .redirectOutput(site.dir.resolve("old.log").toFile())
            .start();
    Site.need(Site.within(60, () -> writes(site) > 0), "the old member");
    site.jars = Site.CP;
    for (int port : site.all()) {
      site.stop(port);
      site.start(port);
      Site.need(site.ready(60, port), "a new server");
    }
    for (int i = 0; i < 4; i++) site.member().table("gold", Codecs.int64()).put("p" + i, 1L);
    long first = writes(site);
    Site.need(Site.within(30, () -> writes(site) > first), "both releases serve");
    Site.need(!site.log(7400).contains("now refuses"), "the upgrade goes on");

    site.kill(7400);
    if (!Site.control) {
      Rig.sh("rm -rf " + site.data(7400));
      Site.say(site.must("rebuild-coordinator"));
    }
    Rig.sh("kill -STOP " + member.pid());
    site.start(7400);
    if (!Site.control) Site.say(site.cli("begin"));
    Site.need(site.ready(60, 7400), "the coordinator");
    Rig.sleep(3000);
    Rig.sh("kill -CONT " + member.pid());
    Rig.sleep(3000);
    long before = writes(site);
    boolean serves = Site.within(20, () -> writes(site) > before);
    Site.say(Rig.sh("grep -h 'level\\|upgrade' " + site.dir + "/*.log | cut -c1-260 | head -n 5"));
    return new Site.Verdict(
        !serves || site.log(7400).contains("now refuses"),
        "the old member rejoins",
        serves ? "it writes" : "it does not write");
  }
}
