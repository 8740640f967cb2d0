import java.time.*;

/**
 * A table keeps 30 days of history on two shards. One shard loses its disks, and is repaired with
 * `trust-disk --accept-loss`. The other shard's keys still answer for times before that. The
 * operator then removes the emptied shard, or (with `restore`) restores a later backup. Now `at`
 * and `restore-key --to TIME` refuse every earlier time for the healthy shard's keys too, though
 * their records are all there. The control restarts the shard on its own folder.
 *
 * <p>Promises: trust-disk gives up P11 only "for the writes that are lost".
 *
 * <p>Cause: the repaired shard notes the time of the loss as its horizon (TableHistory.age), and
 * TableHistory.merge makes the later of two horizons that of all keys.
 */
public class LostShardCutsHealthyHistory {
  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.up(new int[] {7400}, new int[] {7500}, new int[] {7600});
          var before = e.instance("before", Shop.class);
          before.must("keep");
          before.must("put-all 1");
          Rig.sleep(200);
          String question = "at 1 " + Instant.now();
          Rig.sleep(200);
          before.must("put-all 2");
          before.close();

          if (e.control) {
            e.kill(7600);
            e.start(7600);
            Camp.need(e.ready(7600), "the shard serves");
          } else {
            e.loseDisks(7600);
            Rig.sleep(2000);
            e.operate("trust-disk", "--server", Camp.at(7600), "--accept-loss");
          }
          var repaired = e.instance("repaired", Shop.class);
          String whole = repaired.must(question);
          Camp.need(!whole.equals("0"), "the healthy shard has its history");
          repaired.close();

          if (e.args.contains("restore")) {
            e.operate("backup", e.dir + "/backup");
            e.restoreInto(6000, e.dir + "/backup");
          } else {
            e.operate("remove-shard", "1");
          }
          var after = e.instance("after", Shop.class);
          String left = after.must(question);
          return new Camp.Verdict(
              !left.equals(whole),
              "at() still answers for " + whole + " keys",
              "for %s, while %s still have the record".formatted(left, after.must("recorded 1")));
        });
  }
}
