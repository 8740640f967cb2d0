/**
 * As LostEntryStopsHealthyKeys, which 0.10.0 fixes, but the entry's shard goes on from an old disk
 * and not an empty one. The first member takes that disk's older entry for the truth, and writes it
 * over the up-to-date copy on the healthy shard. The unchanged build then refuses every write. In
 * the control the disk is empty, which loses more and does less harm.
 *
 * <p>Promises: an entry "outlives the loss of its shard" (docs/internals/schemas.md), and
 * trust-disk costs only "the writes that no remaining disk holds" (docs/recovery.md).
 *
 * <p>Cause: EntryWatch.found asks for the copies only if the entry is absent, and EntryCopies.keep
 * replaces any copy that differs.
 */
public class OldDiskOverwritesEntryCopies {
  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.up(new int[] {7400}, new int[] {7500}, new int[] {7600});
          int port =
              7500 + 100 * new dev.leasehold.store.Key("leasehold.schemas", "player").slot(2);
          String data = e.dir + "/data-" + port;
          var old = e.instance("old", LostEntryStopsHealthyKeys.Old.class);
          old.must("earn");
          e.kill(port);
          Rig.sh("cp -a " + data + " " + data + ".old");
          e.start(port);
          Camp.need(e.ready(port), "the shard serves");

          var canary = e.instance("canary", LostEntryStopsHealthyKeys.Canary.class);
          canary.must("earn");
          canary.close();
          old.must("read");
          Rig.sleep(2000);
          old.close();

          e.kill(port);
          Rig.sh("rm -rf " + data + (e.control ? "" : " && mv " + data + ".old " + data));
          e.start(port);
          Camp.need(Camp.within(60, () -> Camp.listens(port)), "it listens");
          Rig.sleep(2000);
          e.operate("trust-disk", "--server", Camp.at(port), "--accept-loss");
          Rig.say("entries and copies with the field, after trust-disk: " + withField(e, "a"));

          var after = e.instance("after", LostEntryStopsHealthyKeys.Old.class);
          after.must("read");
          Rig.sleep(2000);
          String done = after.must("earn");
          Rig.say("and once a member has started: " + withField(e, "b"));
          e.log("after").lines().reduce((x, y) -> y).ifPresent(Rig::say);
          return new Camp.Verdict(
              !done.equals("40"), "the unchanged build writes all 40 players", "it writes " + done);
        });
  }

  static String withField(Camp e, String file) throws Exception {
    e.operate("export", "leasehold.schemas", e.dir + "/" + file);
    return Rig.sh("grep -c fame " + e.dir + "/" + file);
  }
}
