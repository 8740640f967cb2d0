import dev.leasehold.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The volume of a shard's leader has too little room for RocksDB's next merge of its files, so that
 * merge is the write that finds the disk full. The followers have plenty of room. The leader does
 * not exit, and logs nothing. A dozen flushes later it stores nothing more, and every write to the
 * shard fails from then on, while it goes on leading and status names no server. Killing it ends
 * the outage at once. With "control" its volume has room.
 *
 * <p>Promise: a server whose disk is full, or whose write fails, exits with status 1; so does a
 * leader whose disk has held up writes for 3 s (docs/internals/replication.md, "When a disk
 * fails").
 *
 * <p>Cause: RocksDB takes ENOSPC in a compaction for a soft error. It fails no call, and puts off
 * compactions until there is room. Database has no listener for background errors, so it never
 * hears of that. Files then pile up, and Database.flush, whose FlushOptions do not allow a write
 * stall, waits without end at the 19th. The write buffers fill behind it.
 */
public class FullDiskHangsLeader {
  static final int LEADER = 22, VALUE_BYTES = 500_000;
  static final AtomicLong keys = new AtomicLong();

  public static void main(String[] args) {
    Yard.run(args, FullDiskHangsLeader::run);
  }

  static boolean run(Yard y) throws Exception {
    Path volume = Files.createDirectories(y.disk(LEADER));
    Path database = y.data(LEADER).resolve("shard-0/work/database");
    sh("mount -t tmpfs -o size=4g tmpfs " + volume);
    y.up(new int[] {11}, new int[] {LEADER, 21, 23});
    Leasehold member = Leasehold.builder().coordinators(Yard.at(11)).start();
    Table<byte[]> saves = member.table("save", Codecs.bytes()).withTimeout(Duration.ofSeconds(8));
    Table<Long> gold = member.table("gold", Codecs.int64());
    Yard.need(Yard.within(60, () -> y.leaderOf("shard-0") == LEADER), "the preferred leader");

    // RocksDB merges its files once it has eight.
    for (int most = 0, now; (now = files(database)) < 7; most = now) {
      Yard.need(now >= most && keys.get() < 4000, "seven files");
      write(saves, 20, Rig.noise(VALUE_BYTES));
    }
    Rig.sleep(3000);
    long data = number("du -smL " + database);
    if (!y.control) {
      sh("mount -o remount,size=" + (used(volume) + data * 9 / 10) + "m " + volume);
    }
    Yard.say("the leader has " + data + " MiB of data, and " + free(volume) + " MiB free");
    Yard.need(
        Yard.within(60, () -> write(saves, 1, new byte[VALUE_BYTES]) >= 0 && files(database) != 7),
        "an eighth file");
    Yard.within(30, () -> files(database) < 7 || !noSpace(database).isEmpty());
    Rig.sleep(3000);
    Yard.say("RocksDB's own log: " + noSpace(database));

    // These compress to nearly nothing, so they only hasten the flushes.
    for (int i = 0; i < 150 && write(saves, 40, new byte[VALUE_BYTES]) > 0; i++) {}
    Yard.say(
        "after %d values the leader has %d files, and %d MiB free"
            .formatted(keys.get(), files(database), free(volume)));

    boolean served = Yard.within(30, () -> writes(gold));
    Process leader = y.servers.get(LEADER);
    String state = leader.isAlive() ? "runs" : "has exited with " + leader.exitValue();
    if (!served) {
      Yard.say("status gives " + y.cli("status"));
      Yard.say("the leader's log: " + y.log(LEADER));
      y.kill(LEADER);
      long killed = Rig.now();
      Yard.need(Yard.within(20, () -> writes(gold)), "a write without that server");
      Yard.say("once it is killed, a write succeeds after " + (Rig.now() - killed) + " ms");
    }
    y.last =
        "expected the shard to take writes, got %s; the server with the small volume %s"
            .formatted(served ? "that" : "none in 30 s", state);
    return !served;
  }

  static long write(Table<byte[]> table, int count, byte[] value) throws Exception {
    return Rig.pump(count, 10, 20, i -> table.async().put("k" + keys.incrementAndGet(), value))
        .ok();
  }

  static boolean writes(Table<Long> table) {
    try {
      table.put("ada", Rig.now());
      return true;
    } catch (NotAppliedException | OutcomeUnknownException e) {
      return false;
    }
  }

  static String noSpace(Path database) {
    return Rig.sh("grep -m1 -o 'compaction error.*No space left on device' " + database + "/LOG");
  }

  static int files(Path database) {
    return database.toFile().list((folder, name) -> name.endsWith(".sst")).length;
  }

  static long used(Path volume) {
    return number("df -m --output=used " + volume + " | tail -n 1");
  }

  static long free(Path volume) {
    return number("df -m --output=avail " + volume + " | tail -n 1");
  }

  static long number(String command) {
    return Long.parseLong(Rig.sh(command).split("\\s")[0]);
  }

  static void sh(String command) {
    String said = Rig.sh(command);
    Yard.need(said.isEmpty(), command + ": " + said);
  }
}
