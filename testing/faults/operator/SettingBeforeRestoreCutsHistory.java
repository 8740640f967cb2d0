import dev.leasehold.*;
import java.time.*;

/**
 * The script that sets a cluster up ends with `keep-history gold 30d`. The operator makes the new
 * cluster for a restore with the same script. No member has started, and `restore` exits with 0.
 * But the history now says that it begins when the new cluster did: `at` and `restore-key --to
 * TIME` refuse every time before the restore, and no setting brings that back.
 *
 * <p>Promise: a backup restores with its history (docs/internals/store.md).
 *
 * <p>Cause: ShardState.load takes a shard with settings for unused, and loadHistory merges them
 * with the backup's. HistorySetting.newer then picks the later sinceMillis.
 *
 * <p>The control runs that command after the restore. A restore that refuses is right too.
 */
public class SettingBeforeRestoreCutsHistory {
  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          Site old = new Site().up(7400, 1, 1);
          old.must("keep-history", "gold", "30d");
          Instant beforeTheft;
          try (Leasehold member = old.member()) {
            Table<Long> gold = member.table("gold", Codecs.int64());
            gold.put("ada", 500L);
            Rig.sleep(200);
            beforeTheft = Instant.now();
            Rig.sleep(200);
            gold.put("ada", 0L);
          }
          old.must("backup", "night.backup");
          old.stop(old.all());

          Site site = new Site().up(8400, 1, 1);
          if (!Site.control) site.must("keep-history", "gold", "30d");
          Site.Ran restore = site.cli("restore", old.dir + "/night.backup");
          Site.say("restore: " + restore);
          if (restore.exit() != 0) {
            Site.need(!Site.control, restore);
            return new Site.Verdict(false, "a refusal, or the history", "a refusal");
          }
          site.must("keep-history", "gold", "30d");
          Site.Ran back = site.cli("restore-key", "gold/ada", "--to", "" + beforeTheft, "--yes");
          Site.need(back.exit() == 0 || back.text().contains("reaches back"), back);
          Long now = site.member().table("gold", Codecs.int64()).get("ada");
          return new Site.Verdict(
              now != 500,
              "gold/ada back at 500",
              now + ", and " + back.toString().replace('\n', ' '));
        });
  }
}
