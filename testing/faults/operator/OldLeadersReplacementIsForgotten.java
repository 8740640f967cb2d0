import dev.leasehold.*;
import java.nio.file.*;
import java.util.*;

/**
 * In an upgrade the coordinator runs this release, and a shard still runs 0.7.0. One of its servers
 * is down while the other two are replaced. Their successors are then cut off (here paused), the
 * replaced hosts come back empty, and the coordinator restarts, all with the old cluster file and
 * this release. The coordinator had heard of the replacement and kept its folder, but saves only
 * what a leader of this release tells it. So trust-disk drops the successors with no --gone, and a
 * confirmed write is lost. In the control the shard runs this release too. It belongs in
 * testing/faults/operator.
 */
class OldLeadersReplacementIsForgotten {
  static Ops ops;

  public static void main(String[] args) {
    Ops.main(
        args,
        control -> {
          ops = new Ops(Ops.at(0), Ops.at(1, 2, 3));
          ops.start(Ops.at(0));
          if (!control) ops.cp = System.getenv("JARS_0_7_0");
          ops.up(Ops.at(1, 2, 3));
          String old = ops.path("old.properties");
          Files.copy(ops.file, Path.of(old));
          put(1);
          ops.stop(Ops.at(1));
          replace(Ops.at(2), Ops.at(4));
          replace(Ops.at(3), Ops.at(5));
          put(2);
          Rig.sleep(3000);
          ops.servers.get(Ops.at(4)).signal("STOP");
          ops.servers.get(Ops.at(5)).signal("STOP");
          ops.cp = Ops.CP;
          for (int i = 1; i <= 3; i++) start(Ops.at(i), old);
          ops.stop(Ops.at(0));
          start(Ops.at(0), old);
          ops.ready(Ops.at(0));
          Rig.sleep(10_000);
          Ops.Result order =
              ops.run("trust-disk", "--config", old, "--server", Ops.at(1), "--accept-loss");
          Ops.say(order);
          if (order.code() != 0) {
            Ops.need(order.out().contains("--gone"), order);
            return false;
          }
          try (Leasehold member = ops.member()) {
            long gold = member.table("gold", Codecs.int64()).get("ada");
            Ops.say("2 was confirmed, and ada has " + gold);
            return gold != 2;
          }
        });
  }

  static void put(long gold) {
    try (Leasehold member = ops.member()) {
      member.table("gold", Codecs.int64()).put("ada", gold);
    }
  }

  static void replace(String old, String successor) throws Exception {
    Ops.Running replace = ops.begin("replace", "--old", old, "--new", successor);
    Ops.need(replace.says("Start a server", 60), replace.out());
    ops.up(successor);
    Ops.need(replace.says("Done", 60), replace.out());
    ops.kill(old);
    ops.wipe(old);
  }

  static void start(String server, String file) throws Exception {
    String data = ops.data(server).toString();
    ops.servers.put(
        server,
        ops.java(
            ops.cp,
            List.of("-XX:+UseSerialGC", "-Xmx1g"),
            "server",
            "--config",
            file,
            "--listen",
            server,
            "--data",
            data));
  }
}
