/**
 * A cluster began with two shards, and `remove-shard` has left one. A table keeps its history. That
 * shard loses its disks, and `trust-disk --accept-loss` prints a plain "Done.", without the line
 * that tells the operator to run keep-history. The setting is gone, so no new write is recorded,
 * and `status` exits with 0. In the control the cluster began with one shard: the line comes, and
 * the operator follows it.
 *
 * <p>Promises: docs/internals/replication.md, "If it is the only shard, or another is down, the
 * command tells you to run keep-history"; P11, which trust-disk gives up only "for the writes that
 * are lost".
 *
 * <p>Cause: LostData.restoreHistorySettings counts the owners in the cluster file's map, which are
 * the founding shards, and not the live ones. (So it also warns falsely after add-shard.)
 */
public class TrustDiskOnLastShardStopsRecording {
  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          if (e.control) e.upSmall();
          else e.up(new int[] {7400}, new int[] {7500}, new int[] {7600});
          var before = e.instance("before", Shop.class);
          e.operate("keep-history", "gold", "30d");
          before.must("put-all 1");
          if (!e.control) {
            e.operate("remove-shard", "1");
            e.kill(7600);
          }
          before.close();

          e.loseDisks(7500);
          Rig.sleep(2000);
          String said = e.operate("trust-disk", "--server", Camp.at(7500), "--accept-loss");
          if (said.contains("keep-history")) e.operate("keep-history", "gold", "30d");

          var after = e.instance("after", Shop.class);
          after.must("put-all 2");
          String recorded = after.must("recorded 2");
          return new Camp.Verdict(
              !recorded.equals("40"),
              "all 40 writes made after the repair are in history",
              "%s are, and status exits with %d".formatted(recorded, e.cli("status").exit()));
        });
  }
}
