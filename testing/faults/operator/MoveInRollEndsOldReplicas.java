import dev.leasehold.*;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * A cluster of 0.12.0 with two shards is being upgraded. The coordinator, shard 0 and the leader of
 * shard 1 run this build. Shard 1's two followers and the game still run 0.12.0. The game keeps
 * history, and erases some players. The operator moves shard 0's keys to shard 1. Its leader then
 * logs a step that 0.12.0 does not know, both followers end, and the shard is down. They end again
 * at each start. In the control the game deletes those players.
 *
 * <p>Promise (upgrading.md): "While any process of 0.12.0 runs, the cluster keeps to that release's
 * formats".
 */
public class MoveInRollEndsOldReplicas {
  public static void main(String[] args) throws Exception {
    if (args.length == 3) {
      game(args[1], args[2].equals("erase"));
    }
    Site.run(args, MoveInRollEndsOldReplicas::play);
  }

  static Site.Verdict play() throws Exception {
    String old = System.getenv("JARS_0_12_0");
    Site site = new Site();
    site.jars = old;
    site.coordinators = Site.at(7400);
    String second = Site.at(7600, 7610, 7620);
    site.must(
        "init", "--coordinators", site.coordinators, "--shard", Site.at(7500), "--shard", second);
    site.start(7400, 7500, 7600, 7610, 7620);
    Site.need(site.ready(90, site.all()), "the old servers are ready");
    site.jars = Site.CP;
    for (int port : new int[] {7400, 7500, 7600}) restart(site, port);
    site.jars = old;
    for (int tries = 0, leader; (leader = leader(site)) != 7600; tries++) {
      Site.need(tries < 10, "the new server leads");
      if (leader != 0) restart(site, leader);
    }
    site.jars = Site.CP;
    Site.java(
            Site.CP.split(":")[0] + ":" + old,
            "MoveInRollEndsOldReplicas",
            "game",
            site.coordinators,
            Site.control ? "delete" : "erase")
        .redirectErrorStream(true)
        .redirectOutput(site.dir.resolve("game.log").toFile())
        .start();
    Site.need(Site.within(60, () -> site.log("game").contains("playing")), "the game plays");

    Process move = site.command("remove-shard", "0").start();
    Process follower = site.servers.get(7610);
    Site.need(Site.within(60, () -> !move.isAlive() || !follower.isAlive()), "the move ends");
    if (!follower.waitFor(5, TimeUnit.SECONDS)) {
      Site.need(move.exitValue() == 0, Site.finish(move));
      return new Site.Verdict(false, "shard 1 serves", "that");
    }
    Rig.sleep(2000);
    for (int port : new int[] {7610, 7620}) Site.say(port + ": " + error(site, port));
    Site.say("status: " + site.cli("status"));
    site.kill(7610, 7620);
    site.jars = old;
    site.start(7610, 7620);
    boolean again = site.servers.get(7610).waitFor(15, TimeUnit.SECONDS);
    return new Site.Verdict(
        true,
        "shard 1 serves",
        "its old servers end. After a restart: " + (again ? error(site, 7610) : "they run"));
  }

  static void restart(Site site, int port) throws Exception {
    site.stop(port);
    site.start(port);
    Site.need(site.ready(60, port), port + " is ready");
  }

  static int leader(Site site) throws Exception {
    var line = Pattern.compile(":(76.0) +leader").matcher(site.cli("status").text());
    return line.find() ? Integer.parseInt(line.group(1)) : 0;
  }

  static String error(Site site, int port) throws Exception {
    return site.log(port).lines().filter(line -> line.startsWith("error")).findFirst().orElse("");
  }

  static void game(String coordinators, boolean erases) {
    Leasehold member =
        Leasehold.builder().coordinators(coordinators).timeout(Duration.ofSeconds(15)).start();
    Table<Long> gold = member.table("gold", Codecs.int64());
    gold.history().keepFor(Duration.ofDays(30));
    for (long i = 0; ; i++) {
      try {
        gold.put("p" + i, i);
        if (erases) gold.erase("p" + i);
        else gold.delete("p" + i);
      } catch (RuntimeException e) {
        System.out.println(e);
      }
      if (i == 20) System.out.println("playing");
      Rig.sleep(2);
    }
  }
}
