import java.time.Instant;

/**
 * A backup with history is restored into two shards. Before any member starts, one loses its disk.
 * `trust-disk` repairs it, and `restore` is run again. Every value and record is back, but `at`
 * refuses that shard's keys for all times of the backup. The control keeps the disk.
 *
 * <p>Promise: P11, and group 3's rule: `at` must not refuse times whose records are there.
 *
 * <p>Cause: Resume sets TableHistory.lostUntil to the present, and the restore that then fills the
 * blank shard leaves it.
 */
public class RestoreAfterTrustDiskCutsHistory {
  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.upSmall();
          var before = e.instance("before", Shop.class);
          before.must("keep");
          before.must("put-all 1");
          Rig.sleep(1500);
          Instant then = Instant.now();
          Rig.sleep(1500);
          before.must("put-all 2");
          before.close();
          String backup = e.dir + "/backup";
          e.operate("backup", backup);
          e.kill(7400, 7500);

          e.config = e.dir.resolve("new.properties");
          e.up(new int[] {8000}, new int[] {8100}, new int[] {8200});
          e.operate("restore", backup);
          if (!e.control) {
            e.loseDisks(8200);
            Rig.sleep(3000);
            e.operate("trust-disk", "--server", Camp.at(8200), "--accept-loss");
          }
          e.operate("restore", backup);

          var after = e.instance("after", Shop.class);
          Camp.need(after.must("recorded 1").equals("40"), "the records are back");
          String shown = after.must("at 1 " + then);
          after.close();
          e.log("after").lines().filter(l -> l.contains("Illegal")).limit(1).forEach(Rig::say);
          return new Camp.Verdict(!shown.equals("40"), "at shows 40 keys", shown);
        });
  }
}
