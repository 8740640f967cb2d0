import dev.leasehold.*;

/**
 * The disk of a shard's leader hangs while values of 2 MB are written. Its followers' disks work.
 * The leader's buffers fill long before its log is 2,048 entries behind, at which it would exit. It
 * must give way, and not turn every write away while it goes on leading. With "control" no disk
 * hangs.
 */
public class HungDiskKeepsLeader {
  static final int LEADER = 22;

  public static void main(String[] args) {
    Yard.run(args, HungDiskKeepsLeader::run);
  }

  static boolean run(Yard y) throws Exception {
    y.allowSlowDisks();
    y.up(new int[] {11}, new int[] {LEADER, 21, 23});
    Leasehold member = Leasehold.builder().coordinators(Yard.at(11)).start();
    Table<byte[]> saves = member.table("save", Codecs.bytes());
    Yard.need(Yard.within(60, () -> y.leaderOf("shard-0") == LEADER), "the preferred leader");
    if (!y.control) {
      y.delaySyncs(400_000, LEADER);
    }
    byte[] value = Rig.noise(2_000_000);
    int written = 0;
    for (; written < 400; written++) {
      String key = "k" + written;
      if (!Yard.within(30, () -> writes(saves, key, value))) {
        break;
      }
    }
    Yard.say("status gives " + y.cli("status"));
    y.last = "expected 400 values to be written, got " + written;
    return written < 400;
  }

  static boolean writes(Table<byte[]> table, String key, byte[] value) {
    try {
      table.put(key, value);
      return true;
    } catch (NotAppliedException | OutcomeUnknownException e) {
      Yard.say(Rig.why(e));
      return false;
    }
  }
}
