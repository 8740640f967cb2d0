import java.nio.file.*;
import java.util.*;

/**
 * A shard of 0.9.1 has its clocks a year ahead at its first start and again for a moment later, and
 * so refuses every write. The clocks are corrected, a backup is taken, and the servers are
 * upgraded. The shard must then serve, and so must a cluster that is restored from that backup. In
 * the control the clocks are right throughout.
 */
public class ClockStopOutlastsUpgrade {
  static final int[] SHARD = {7500, 7510, 7520};

  static ProcessBuilder old(ProcessBuilder b) {
    Collections.replaceAll(
        b.command(), Camp.CP, Camp.CP.split(":")[0] + ":" + System.getenv("JARS_0_9_1"));
    return b;
  }

  static void operateOld(Camp e, String... words) throws Exception {
    Camp.need(old(e.command(words)).start().waitFor() == 0, words[0]);
  }

  static Camp.Instance oldShop(Camp e, String name) throws Exception {
    return e.new Instance(name, old(Camp.java(Shop.class.getName(), e.coordinators))).joined();
  }

  static void startOld(Camp e, String offset) throws Exception {
    for (int port : SHARD) {
      ProcessBuilder b = old(e.server(port));
      b.environment()
          .putAll(
              Map.of(
                  "LD_PRELOAD", Rig.sh("ls /usr/lib/*/faketime/libfaketimeMT.so.1"),
                  "FAKETIME", offset,
                  "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                  "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                  "FAKETIME_DISABLE_SHM", "1"));
      e.servers.put(port, b.start());
    }
  }

  static void restartOld(Camp e, String offset) throws Exception {
    e.kill(SHARD);
    startOld(e, offset);
    Camp.need(e.ready(SHARD), "the shard serves");
    // Long enough for its leader to log the time.
    Rig.sleep(3000);
  }

  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.config = e.dir.resolve("old.properties");
          e.coordinators = Camp.at(7400);
          operateOld(e, "init", "--coordinators", e.coordinators, "--shard", Camp.at(SHARD));
          String file = Files.readString(e.config).replaceAll("(?m)^receipt-retention.*$", "");
          Files.writeString(e.config, file + "\nreceipt-retention=20s\n");
          startOld(e, e.control ? "+0" : "+365d");
          e.servers.put(7400, old(e.server(7400)).start());
          Camp.need(e.ready(7400) && e.ready(SHARD), "the cluster serves");
          Rig.sleep(3000);
          restartOld(e, "+0");
          var shop = oldShop(e, "shop");
          shop.must("put ada 50");
          shop.close();
          Rig.sleep(24_000);
          restartOld(e, e.control ? "+0" : "+365d");
          restartOld(e, "+0");
          shop = oldShop(e, "later");
          shop.must("get ada");
          Camp.need(e.control || shop.retry(3, "put ada 100").startsWith("!"), "a stopped shard");
          operateOld(e, "backup", e.dir + "/backup");

          shop.close();
          e.kill(7400);
          e.kill(SHARD);
          e.start(7400);
          e.start(SHARD);
          Camp.need(e.ready(7400) && e.ready(SHARD), "an upgrade");
          shop = e.instance("upgraded", Shop.class);
          String upgraded = shop.retry(10, "put ada 200");
          shop.close();
          e.restoreInto(6000, e.dir + "/backup");
          String restored = e.instance("restored", Shop.class).retry(10, "put bo 1");
          return new Camp.Verdict(
              upgraded.startsWith("!") || restored.startsWith("!"),
              "writes succeed after the upgrade",
              "%s; in a restored cluster: %s"
                  .formatted(upgraded.split(":")[0], restored.split(":")[0]));
        });
  }
}
