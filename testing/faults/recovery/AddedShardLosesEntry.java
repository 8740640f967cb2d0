import dev.leasehold.store.Key;

/**
 * As LostEntryStopsHealthyKeys, which 0.10.0 fixes, but the cluster begins with one shard and gets
 * its second by `add-shard` while the service runs. The shard with the table's entry then loses its
 * disks. The entry has no copies, so the unchanged build refuses every write after `trust-disk`. In
 * the control one instance is started between `add-shard` and the loss.
 *
 * <p>Promise: "With several shards, a table's entry has two copies, and outlives the loss of its
 * shard" (docs/internals/schemas.md), and for add-shard "members need no restart".
 *
 * <p>Cause: EntryCopies.keep looks at the number of shards only when EntryWatch reads the entry. A
 * new map does not make it do so.
 */
public class AddedShardLosesEntry {
  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.upSmall();
          var old = e.instance("old", LostEntryStopsHealthyKeys.Old.class);
          old.must("earn");
          var canary = e.instance("canary", LostEntryStopsHealthyKeys.Canary.class);
          canary.must("earn");
          canary.close();

          Process add =
              e.command("add-shard", Camp.at(7600))
                  .redirectOutput(e.dir.resolve("add.log").toFile())
                  .start();
          Camp.need(
              Camp.within(30, () -> java.nio.file.Files.readString(e.config).contains(":7600")),
              "the edit");
          e.start(7600);
          Camp.need(add.waitFor() == 0, "add-shard");
          if (e.control) {
            var another = e.instance("another", LostEntryStopsHealthyKeys.Old.class);
            another.must("read");
            Rig.sleep(2000);
            another.close();
          }
          Rig.sleep(e.args.contains("long") ? 130_000 : 20_000);
          old.must("read");
          e.operate("keys", "leasehold.schemas");
          old.close();

          boolean moved = new Key("leasehold.schemas", "player").slot(2) == 1;
          int port = moved ? 7600 : 7500;
          e.loseDisks(port);
          Rig.sleep(2000);
          e.operate("trust-disk", "--server", Camp.at(port), "--accept-loss");
          Camp.need(
              e.operate("keys", "leasehold.schemas")
                  .lines()
                  .noneMatch("leasehold.schemas/player"::equals),
              "the entry's shard was lost");

          var after = e.instance("after", LostEntryStopsHealthyKeys.Old.class);
          after.must("read");
          Rig.sleep(2000);
          String done = after.must("earn");
          e.log("after").lines().reduce((x, y) -> y).ifPresent(Rig::say);
          return new Camp.Verdict(
              !done.equals("40"), "the unchanged build writes all 40 players", "it writes " + done);
        });
  }
}
