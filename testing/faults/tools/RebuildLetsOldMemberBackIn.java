import dev.leasehold.*;
import java.util.*;

/**
 * A cluster is at level 0.13. A forgotten service of 0.12.0 is refused, and tries again and again.
 * The game is down while the coordinator is rebuilt. That forgets the level: it admits the old
 * service, which writes, and which holds the cluster at 0.12 after the game has come back, although
 * the store has the new formats. In the control the coordinator only restarts.
 *
 * <p>Promise (upgrading.md): once the upgrade has ended, "an old process is refused".
 */
public class RebuildLetsOldMemberBackIn {
  record Lot(long seller, double price) {}

  public static void main(String[] args) throws Exception {
    while (args.length > 0 && args[0].equals("serve")) {
      try (Leasehold member = Leasehold.builder().coordinators(args[1]).start()) {
        Table<Lot> lots = member.table("lots", Codecs.json(Lot.class));
        for (; ; Thread.sleep(200)) {
          lots.put("old", new Lot(1, 2.5));
          System.out.println("wrote");
        }
      } catch (RuntimeException e) {
        System.out.println("failed " + e.getMessage());
        Thread.sleep(200);
      }
    }
    Site.run(args, RebuildLetsOldMemberBackIn::play);
  }

  static Site.Verdict play() throws Exception {
    Site site = new Site().up(7400, 1, 1);
    try (Leasehold game = site.member()) {
      Table<Lot> lots = game.table("lots", Codecs.json(Lot.class));
      lots.put("new", new Lot(1, 1.5));
      lots.index("seller", "price").create();
    }
    String old = Site.CP.split(":")[0] + ":" + System.getenv("JARS_0_12_0");
    Site.java(old, "RebuildLetsOldMemberBackIn", "serve", site.coordinators)
        .redirectErrorStream(true)
        .redirectOutput(site.dir.resolve("old.log").toFile())
        .start();
    Site.need(Site.within(30, () -> site.log("old").contains("cannot go back")), "the refusal");

    site.kill(7400);
    if (!Site.control) {
      Rig.sh("rm -rf " + site.data(7400));
      site.must("rebuild-coordinator");
    }
    site.start(7400);
    Site.need(site.ready(60, 7400), "the coordinator");
    boolean wrote = Site.within(15, () -> site.log("old").lines().anyMatch("wrote"::equals));
    Table<Lot> lots = site.member().table("lots", Codecs.json(Lot.class));
    Site.say("the game finds " + lots.index("seller", "price").where(1L).keys(null, 10).items());
    Site.say(Rig.sh("grep -h 'level\\|The upgrade' " + site.dir + "/7400.log | cut -c1-200"));
    return new Site.Verdict(wrote, "the old service stays out", wrote ? "it writes" : "that");
  }
}
