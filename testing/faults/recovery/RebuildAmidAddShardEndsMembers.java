import java.nio.file.*;
import java.util.*;

/**
 * The coordinator dies with its disk just as `add-shard` has moved its first keys, and is rebuilt.
 * Members that ran throughout, never paused or cut off, end themselves for good and blame a
 * `trust-disk` that never ran.
 *
 * <p>Promise: docs/recovery.md, the coordinator "can be rebuilt from nothing while the members
 * run", and "Members rejoin by themselves". docs/reshaping.md lists a rebuild amid a change.
 *
 * <p>Cause: a member hears of an added shard only with its next renewal, up to 0.5 s after keys may
 * have moved there. LeaseKeeper.told takes every shard that is new after a rebuild for repaired.
 *
 * <p>In the control the coordinator dies 1.5 s later.
 */
public class RebuildAmidAddShardEndsMembers {
  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.upSmall();
          List<Camp.Instance> games = new ArrayList<>();
          for (int i = 0; i < 4; i++) {
            ProcessBuilder b = Camp.java(Shop.class.getName(), e.coordinators);

            games.add(e.new Instance("game" + i, b).joined());
            games.get(i).must("put p" + i + " 500");
          }
          Process add = e.command("add-shard", Camp.at(7600)).start();
          Camp.need(
              Camp.within(60, () -> Files.readString(e.config).contains(":7600")), "the edit");
          e.start(7600);
          // A shard's server notes the map in its folder once it has changed.
          Path map = e.dir.resolve("data-7600/shard-map");
          for (long end = Rig.now() + 60_000; !Files.exists(map); Rig.sleep(2))
            Camp.need(Rig.now() < end, "a move");
          if (e.control) Rig.sleep(1500);
          e.kill(7400);
          add.destroyForcibly().waitFor();
          Rig.sh("rm -rf " + e.dir + "/data-7400");
          e.operate("rebuild-coordinator");
          e.start(7400);
          Camp.need(e.ready(7400), "the new coordinator");
          Rig.sleep(4000);
          int ended = 0;
          for (int i = 0; i < games.size(); i++)
            if (games.get(i).retry(2, "put p" + i + " 600").contains("trust-disk")) ended++;
          return new Camp.Verdict(ended > 0, "no member ends", ended + " of 4 ended");
        });
  }
}
