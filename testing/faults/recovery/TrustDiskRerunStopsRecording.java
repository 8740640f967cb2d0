import java.io.*;

/**
 * A table keeps its history and its changes, on two shards. One shard loses its disks, and the
 * operator runs `trust-disk --accept-loss`. The command is interrupted while it says "Waiting for
 * shard-1 to serve", so the operator runs it again, as the manual says. That exits with 0. From
 * then on, the shard records no history and no changes: new, confirmed writes to its keys never
 * reach the consumer. With `replica`, nobody interrupts the command: a replica restarts during that
 * wait, and the command itself says "Run this command again". The control lets the first run
 * finish.
 *
 * <p>Promises: P11 and P12, which trust-disk gives up only "for the writes that are lost". "If it
 * is interrupted, run it again". docs/internals/replication.md: "trust-disk has the other shards
 * give it the settings back".
 *
 * <p>Cause: TrustDiskCommand calls LostData.restoreHistorySettings only if this very run gave the
 * order. The second run finds a leader, and does nothing. The shard serves without its settings.
 */
public class TrustDiskRerunStopsRecording {
  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.up(new int[] {7400}, new int[] {7500}, new int[] {7600, 7610, 7620});
          var before = e.instance("before", Shop.class);
          before.must("keep");
          before.must("consume");
          before.must("put-all 1");
          Camp.need(Camp.within(20, () -> before.call("consumed 1").equals("40")), "consumed");
          before.close();

          e.loseDisks(7600, 7610, 7620);
          Rig.sleep(2000);
          String[] trust = {"trust-disk", "--server", Camp.at(7600), "--accept-loss"};
          Process first = e.command(trust).start();
          BufferedReader said = first.inputReader();
          for (String line; (line = said.readLine()) != null; ) {
            Rig.say("first run: " + line);
            if (line.startsWith("Waiting for") && !e.control) {
              if (!e.args.contains("replica")) {
                first.destroy();
                break;
              }
              Camp.need(Camp.within(30, () -> e.log(7600).contains("\nready")), "a leader");
              e.kill(7620);
              e.start(7620);
            }
          }
          Rig.say("first run: exit " + first.waitFor());
          Rig.sleep(4000);
          e.operate(trust);
          Camp.need(e.ready(7600, 7610, 7620), "the shard serves");
          Rig.say("status: exit " + e.cli("status").exit());

          var after = e.instance("after", Shop.class);
          after.must("consume");
          after.must("put-all 2");
          Camp.need(after.must("stored 2").equals("40"), "the writes are stored");
          Camp.within(5, () -> after.call("consumed 2").equals("40"));
          after.show("problems");
          Rig.say("status: exit " + e.cli("status").exit());

          // Looking at the setting passes it on, so it seems never to have been off.
          e.operate("keep-changes", "gold");
          after.must("put-all 3");
          Camp.need(Camp.within(20, () -> after.call("consumed 3").equals("40")), "later writes");
          String consumed = after.must("consumed 2"), recorded = after.must("recorded 2");
          return new Camp.Verdict(
              !consumed.equals("40") || !recorded.equals("40"),
              "all 40 writes made after the repair are consumed and in history",
              "%s consumed, %s in history, %s calls of missed()"
                  .formatted(consumed, recorded, after.must("missed")));
        });
  }
}
