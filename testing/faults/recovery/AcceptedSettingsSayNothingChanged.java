/**
 * The coordinator and the only shard lose their disks, and are repaired as docs/recovery.md says.
 * `trust-disk` exits with 1, and the shard serves nothing. The operator runs it again with
 * --accept-lost-settings, as told. That prints "has a leader, and needs no override" and ends with
 * "Nothing was changed.", but it has opened the shard, which now takes writes and records none. In
 * the control the option is given in the first run, which ends with "Done.".
 *
 * <p>Promise: the command's last line says whether it changed anything ("It prints Done").
 *
 * <p>Cause: TrustDiskCommand.call picks that line by LossOrder.give alone, and ignores that
 * LostData.afterRepair has sent AcceptSettings. New in 0.11.0.
 */
public class AcceptedSettingsSayNothingChanged {
  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.upSmall();
          var before = e.instance("before", Shop.class);
          before.must("keep");
          before.close();
          e.kill(7400);
          e.loseDisks(7500);
          e.operate("rebuild-coordinator");
          e.loseDisks(7400);
          Rig.sleep(4000);
          String shard = Camp.at(7500), option = "--accept-lost-settings";
          if (!e.control) {
            var first = e.cli("trust-disk", "--server", shard, "--accept-loss", "--as-listed");
            Camp.need(first.exit() == 1 && first.text().contains(option), "refusal: " + first);
          }
          String said =
              e.operate("trust-disk", "--server", shard, "--accept-loss", "--as-listed", option);
          var after = e.instance("after", Shop.class);
          after.must("put-all 2");
          return new Camp.Verdict(
              said.endsWith("Nothing was changed."),
              "Done., since the shard now serves",
              "%s It took 40 writes, and recorded %s"
                  .formatted(said.lines().reduce((x, y) -> y).get(), after.must("recorded 2")));
        });
  }
}
