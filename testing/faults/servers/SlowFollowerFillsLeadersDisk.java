import dev.leasehold.*;
import java.time.Duration;

/**
 * A shard of three has 20 MB of values, and gets 60 MB of writes in each half hour. One follower's
 * link becomes slower than that, so it falls behind and needs a copy. The other two are a sound
 * majority. But their leader stops cutting its log for as long as that follower answers, and ends
 * with a full disk. In the control no link is slow.
 *
 * <p>The servers' clocks skip the half hours. Each disk has room for five times the values. In
 * place of the manual's fixed 10 GiB, which would hide everything at this scale, it has room for
 * five hours of writes. So it stands for a shard that gets 0.6 MiB/s, and has so much history that
 * the log's other limit, twice the snapshot, is not reached.
 *
 * <p>Promise (store.md): a disk of the manual's size is enough. No server is being replaced here.
 */
public class SlowFollowerFillsLeadersDisk {
  static final int KEYS = 200, BYTES = 100_000, WRITES_IN_HALF_HOUR = 600, DISK_MB = 700;

  public static void main(String[] args) {
    Farm.run(args, SlowFollowerFillsLeadersDisk::play);
  }

  static boolean play(boolean control) throws Exception {
    Farm farm = new Farm(3);
    farm.heap = "1g";
    FastTime time = new FastTime(farm);
    for (int i = 1; i <= 3; i++) {
      String mount = "mkdir %1$s && mount -t tmpfs -o size=%2$dm tmpfs %1$s";
      String said = Rig.sh(mount.formatted(farm.data(i), DISK_MB));
      Farm.need(said.isEmpty(), said);
    }
    farm.up();
    AsyncTable<byte[]> saves =
        farm.member().withTimeout(Duration.ofSeconds(10)).table("save", Codecs.bytes()).async();
    int slow = 0;
    for (int half = 1; half <= 22; half++) {
      if (half == 3 && !control) {
        slow = farm.leader(1, 3) == 3 ? 2 : 3;
        // Either end may have opened the connection.
        int raftPort = 7405 + 10 * slow;
        Rig.limitLink("2mbit", "dport " + raftPort, "sport " + raftPort);
      }
      Rig.Tally puts =
          Rig.pump(WRITES_IN_HALF_HOUR, 4, 15, i -> saves.put("k" + i % KEYS, Rig.noise(BYTES)));
      String logs = Rig.sh("du -sm " + farm.dir + "/d[123]/shard-0/log | cut -f1 | xargs");
      Rig.say("%.1f h: %d writes; the logs have %s MiB".formatted(half / 2.0, puts.ok(), logs));
      for (int i = 1; i <= 3; i++) {
        if (i != slow && !farm.p[i].isAlive()) {
          Farm.need(farm.count(i, "No space") > 0, farm.tail(i, 5));
          Rig.say("the sound server " + i + " has ended: " + farm.tail(i, 1));
          return true;
        }
      }
      // An early snapshot comes first, or it would take the place of the one of the half hour.
      time.skip(25_000);
      Rig.sleep(1000);
      time.skip(1_800_000);
      Rig.sleep(1500);
    }
    return false;
  }
}
