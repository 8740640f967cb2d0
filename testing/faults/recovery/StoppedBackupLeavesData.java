import dev.leasehold.*;
import java.time.Duration;

/**
 * A `backup` is stopped with SIGTERM, as by `timeout` or Ctrl-C. Its NAME.N.partial stays, with the
 * players' data, also after a later backup under the same name. In the control it is not stopped.
 *
 * <p>Promise: docs/store.md has a failed backup leave no file, and names no such file among the
 * places that keep erased data.
 *
 * <p>Cause: Backups.write deletes it only in a `finally`, which a signal does not run.
 */
public class StoppedBackupLeavesData {
  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.upSmall();
          Leasehold member = Leasehold.builder().coordinators(e.coordinators).start();
          var saves = member.table("save", Codecs.bytes()).withTimeout(Duration.ofSeconds(30));
          for (int i = 0; i < 200; i++) saves.put("p" + i, Rig.noise(500_000));
          String list =
              "find " + e.dir + " -maxdepth 1 -name '*.partial' -size +1M -printf '%f %s'";
          Process backup = e.command("backup", e.dir + "/nightly").start();
          while (backup.isAlive() && Rig.sh(list).isEmpty()) Rig.sleep(5);
          if (!e.control) backup.destroy();
          Camp.need((backup.waitFor() == 0) == e.control, "the first backup");
          Rig.sh("rm -f " + e.dir + "/nightly");
          e.operate("backup", e.dir + "/nightly");
          String left = Rig.sh(list);
          return new Camp.Verdict(!left.isEmpty(), "no partial file", "[" + left + "]");
        });
  }
}
