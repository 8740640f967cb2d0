import dev.leasehold.*;
import java.util.*;

/**
 * A shard grows from three to six, and `grow` prints Done. A deposit of 500 is confirmed. All
 * processes are then killed at once, as by a power cut. The first three servers come back on disks
 * from before the growth, with the current cluster file. The other three, whose disks are whole,
 * start a little later.
 *
 * <p>Promise: P1 and P2 hold if "at most ... three of six" disks are rolled back, once grow has
 * printed Done (docs/promises.md, Assumptions).
 *
 * <p>Cause: RestartRule.takeSizeFromLogs. If all three logs name three replicas, they take the
 * file's six for a growth that is yet to be made, and elect a leader without the other three.
 *
 * <p>The control rolls back only two of them. With "rebuild", the cluster runs on for 40 s and is
 * stopped one by one, and the coordinator is rebuilt.
 */
public class ThreeOldDisksUndoGrowth {
  static final int[] FIRST = {7500, 7510, 7520}, ADDED = {7530, 7540, 7550};

  public static class Game {
    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).start();
      Table<Long> gold = member.table("gold", Codecs.int64());
      Camp.serve(
          member,
          w -> {
            if (w[0].equals("put")) gold.put(w[1], Long.parseLong(w[2]));
            return gold.get(w[1]);
          });
    }
  }

  public static void main(String[] args) {
    Camp.run(
        args,
        camp -> {
          camp.up(new int[] {7400}, FIRST);
          Camp.Instance game = camp.instance("game", Game.class);
          game.must("put ada 100");
          for (int p : FIRST) {
            long pid = camp.servers.get(p).pid();
            Rig.sh(
                "kill -STOP %d; cp -a %s/data-%d %2$s/old-%3$d; kill -CONT %1$d"
                    .formatted(pid, camp.dir, p));
          }
          Process grow = camp.command("grow", "shard-0", Camp.at(ADDED)).start();
          Camp.need(
              Camp.within(30, () -> java.nio.file.Files.readString(camp.config).contains(":7550")),
              "file edited");
          camp.start(ADDED);
          Rig.say("grow: " + new String(grow.getInputStream().readAllBytes()).trim());
          Camp.need(grow.waitFor() == 0, "grow");
          game.must("put ada 600");

          boolean rebuild = camp.args.contains("rebuild");
          if (rebuild) Rig.sleep(40_000);
          game.process.destroyForcibly();
          camp.kill(7400, 7500, 7510, 7520, 7530, 7540, 7550);
          for (int p : camp.control ? Arrays.copyOf(FIRST, 2) : FIRST)
            Rig.sh("cd %s && rm -rf data-%d && mv old-%2$d data-%2$d".formatted(camp.dir, p));
          if (rebuild) {
            Rig.sh("rm -rf " + camp.dir + "/data-7400");
            camp.operate("rebuild-coordinator");
          }
          camp.start(7400);
          camp.start(FIRST);
          Rig.say(
              "ready without the other three: "
                  + Camp.within(
                      20,
                      () ->
                          camp.log(7500).contains("\nready")
                              || camp.log(7500).startsWith("ready")));
          Rig.say("get: " + camp.cli("get", "gold/ada"));
          camp.start(ADDED);
          Rig.sleep(15_000);
          Rig.say("status: " + camp.cli("status"));
          String ada = camp.instance("later", Game.class).must("get ada");
          return new Camp.Verdict(!ada.equals("600"), "600", ada);
        });
  }
}
