import dev.leasehold.*;
import java.nio.file.*;
import java.time.*;

/**
 * A shard's disk is sized by the manual's whole formula for 5,400 MB of history, and twenty values
 * of 1 MB are overwritten until it has that much. Nothing is erased, moved or copied. The server
 * stops with a full disk before that. The disk is in memory, so this needs about 14 GiB. In the
 * control the table keeps no history.
 *
 * <p>Promise (store.md): "Leave room for five times the values and timers, twice the receipts, and
 * one and a quarter times the history and feeds. Add about 3 GiB for logs and buffers".
 */
public class HistoryOutgrowsManualsDisk {
  static final int KEYS = 20, BYTES = 1_000_000, WRITES = 5400;

  public static void main(String[] args) {
    Depot.run(args, HistoryOutgrowsManualsDisk::play);
  }

  static boolean play(boolean control) throws Exception {
    Depot depot = Depot.of(0, 1, 1);
    long room = (5L * KEYS * BYTES + 5L * WRITES * BYTES / 4 >> 20) + 3072;
    String said =
        Rig.sh(
            "mkdir %1$s && mount -t tmpfs -o size=%2$dm tmpfs %1$s".formatted(depot.data(1), room));
    Depot.need(said.isEmpty(), said);
    depot.up();
    Table<byte[]> saves =
        depot.member().withTimeout(Duration.ofSeconds(20)).table("save", Codecs.bytes());
    if (!control) saves.history().keepFor(Duration.ofDays(30));
    int written = 0;
    try {
      for (; written < WRITES; written++) saves.put("p" + written % KEYS, Rig.noise(BYTES));
      Rig.sleep(20_000);
    } catch (LeaseholdException e) {
      Rig.say("a write failed: " + Rig.why(e));
    }
    Rig.say(
        "after %d writes, on a disk of %d MiB:\n%s"
            .formatted(
                written,
                room,
                Rig.sh("cd " + depot.data(1) + "/shard-0 && du -sm log snapshots work")));
    String stop = Rig.sh("grep 'this server stops' " + depot.log(1));
    Rig.say(stop.isEmpty() ? "the server runs" : stop);
    Depot.need(written == WRITES || !stop.isEmpty(), depot.tail(1, 5));
    return stop.toLowerCase().contains("space");
  }
}
