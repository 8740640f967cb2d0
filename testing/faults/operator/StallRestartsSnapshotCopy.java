import dev.leasehold.*;
import java.nio.file.*;
import java.util.*;

/**
 * A server is started on an empty folder, and needs about 11 s to copy the snapshot (20 MB at 16
 * Mbit/s, as much data would take long). Every 6 s the packets for its Raft connection are dropped
 * for 1.5 s. The leader, its term and its snapshot stay the same, but each stall throws the copy
 * away, nothing is logged, and it never ends. The control has no stalls. With the argument
 * "replace" the server has a new address.
 */
class StallRestartsSnapshotCopy {
  public static void main(String[] args) {
    Ops.main(
        args,
        control -> {
          boolean replace = List.of(args).contains("replace");
          Ops ops = new Ops(Ops.at(0), Ops.at(1, 2, 3)).up();
          try (Leasehold member = ops.member()) {
            Table<byte[]> table = member.table("bags", Codecs.bytes());
            for (int i = 0; i < 40; i++) table.put("bag-" + i, Rig.noise(500_000));
            // After two snapshots the log has lost its start.
            for (int i = 0; i < 1800; i++) {
              byte[] value = new byte[500_000];
              Arrays.fill(value, (byte) i);
              table.put("busy", value);
            }
          }
          String successor = Ops.at(replace ? 4 : 3);
          ops.kill(Ops.at(3));
          ops.wipe(Ops.at(3));
          Ops.slow("dport", replace ? "7445" : "7435");
          if (replace) {
            Ops.Running command = ops.begin("replace", "--old", Ops.at(3), "--new", successor);
            Ops.need(command.says("Start a server", 60), command.out());
          }
          ops.start(successor);
          Ops.Running server = ops.servers.get(successor);
          Path draft = ops.data(successor).resolve("shard-0/snapshots/temp");
          while (!Files.exists(draft)) Rig.sleep(10);
          slowDialledConnections(server);
          Ops.say(leader(ops));
          int lost = 0;
          for (int round = 0; round < 7; round++) {
            if (server.says("loaded the snapshot", 4)) return false;
            if (control) continue;
            long before = kilobytes(draft), least = before;
            must("tc qdisc add dev lo parent 1:2 handle 2: pfifo limit 0");
            Rig.sleep(1500);
            must("tc qdisc del dev lo parent 1:2");
            for (long end = Rig.now() + 2000; Rig.now() < end; Rig.sleep(50)) {
              least = Math.min(least, kilobytes(draft));
            }
            if (least < before) lost++;
            Ops.say("stalled for 1.5 s: the draft had " + before + " KB, and then " + least);
          }
          Ops.say(leader(ops));
          Ops.say(server.out().lines().filter(line -> !line.contains("CatchUp")).toList());
          Ops.say("no copy has ended, and " + lost + " were thrown away");
          Ops.need(lost > 1, server.out());
          return true;
        });
  }

  /** Either end may have dialled the connection that carries the copy. */
  static void slowDialledConnections(Ops.Running server) {
    must(
        "for p in $(ss -Htnp | grep pid="
            + server.process().pid()
            + ", | awk '$5 ~ /:74.5$/ {n = split($4, a, \":\"); print a[n]}'); do tc filter add"
            + " dev lo parent 1: protocol ip u32 match ip dport $p 0xffff flowid 1:2; done");
  }

  static String leader(Ops ops) {
    return Rig.sh(
        "cd "
            + ops.dir
            + "; grep -h 'shard-0.*leads in' *.log | sort | tail -1; ls -d */*/snap*/*");
  }

  static long kilobytes(Path folder) {
    return Long.parseLong("0" + Rig.sh("du -sk " + folder + " 2>/dev/null | cut -f1"));
  }

  static void must(String command) {
    String said = Rig.sh(command);
    Ops.need(said.isEmpty(), said);
  }
}
