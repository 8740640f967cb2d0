import java.nio.file.*;
import java.util.*;
import java.util.regex.*;

/**
 * One of a shard's three servers has a clock that is a year ahead, and wins the shard's first
 * election. Another server then leads, and the shard serves well for longer than the retention of
 * receipts, which is 20 s here in place of 24 hours. Then the first server leads again for a
 * moment. From then on every write to the shard fails as too old, and no timer runs. That lasts for
 * the year: it outlasts correcting the clock, restarting every server, and a backup and restore
 * into a new cluster. In the control that server's clock goes wrong only after the first election.
 *
 * <p>Promises: docs/internals/store.md, "A new shard drops nothing until it has run for the
 * retention, whatever its clock says. After that the horizon advances at no more than twice the
 * real rate, so a server's wrong clock does little harm"; docs/promises.md, "The time of day need
 * not be right"; P6. The known issue is of a first leader that is behind.
 *
 * <p>Cause: the first Tick sets Summary.timeMillis a year ahead. ShardState.forgetWrongStart never
 * takes that back, since it compares with a young shard's horizon, which is only its age.
 * Upkeep.tick bounds a clock by that time, so it bounds nothing, and the horizon jumps by a year.
 */
public class WrongClockTwiceStopsShardForGood {
  static final int[] SHARD = {7500, 7510, 7520};
  static final int WRONG = 7510;

  static void setClock(Camp e, String offset) throws Exception {
    Files.move(
        Files.writeString(e.dir.resolve("next-clock"), offset),
        e.dir.resolve("clock"),
        StandardCopyOption.ATOMIC_MOVE);
  }

  static int leader(Camp e) throws Exception {
    Matcher m =
        Pattern.compile("shard-0 +127.0.0.1:(\\d+) +leader").matcher(e.cli("status").text());
    return m.find() ? Integer.parseInt(m.group(1)) : 0;
  }

  /** Restarts leaders until the server with the wrong clock leads, or until another does. */
  static void elect(Camp e, boolean wrong) throws Exception {
    for (int tries = 0, at; (at = leader(e)) == 0 || (at == WRONG) != wrong; tries++) {
      Camp.need(tries < 20, "an election");
      if (at != 0) {
        e.kill(at);
        start(e, at);
        Camp.need(e.ready(at), "a restart");
      }
    }
  }

  static void start(Camp e, int port) throws Exception {
    ProcessBuilder b = e.server(port);
    if (port == WRONG)
      b.environment()
          .putAll(
              Map.of(
                  "LD_PRELOAD", Rig.sh("ls /usr/lib/*/faketime/libfaketimeMT.so.1"),
                  "FAKETIME_TIMESTAMP_FILE", e.dir + "/clock",
                  "FAKETIME_CACHE_DURATION", "1",
                  "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                  "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                  "FAKETIME_DISABLE_SHM", "1"));
    e.servers.put(port, b.start());
  }

  /** Makes a new cluster, and returns whether that server won the shard's first election. */
  static boolean begin(Camp e, int round) throws Exception {
    for (int port : e.servers.keySet()) e.kill(port);
    Rig.sh("rm -rf " + e.dir + "/data-*");
    e.config = e.dir.resolve("try-" + round + ".properties");
    e.coordinators = Camp.at(7400);
    Camp.need(
        e.cli("init", "--coordinators", e.coordinators, "--shard", Camp.at(SHARD)).exit() == 0,
        "init");
    String file = Files.readString(e.config).replaceAll("(?m)^receipt-retention.*$", "");
    Files.writeString(e.config, file + "\nreceipt-retention=20s\n");
    for (int port : SHARD) start(e, port);
    e.start(7400);
    Camp.need(e.ready(7400) && e.ready(SHARD), "the cluster serves");
    int first = leader(e);
    Rig.say("the first leader is " + first);
    return first == WRONG;
  }

  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          setClock(e, e.control ? "+0" : "+365d");
          for (int round = 0; !begin(e, round) && !e.control; round++)
            Camp.need(round < 12, "that server wins a first election");
          setClock(e, "+365d");
          elect(e, false);

          var shop = e.instance("shop", Shop.class);
          shop.must("put ada 100");
          Rig.sleep(26_000);
          shop.must("put ada 200");

          elect(e, true);
          Rig.say("the server with the wrong clock leads");
          Rig.sleep(1000);
          setClock(e, "+0");
          shop.close();
          e.kill(SHARD);
          e.start(SHARD);
          Camp.need(e.ready(SHARD), "the shard serves");
          Rig.say("all clocks are right, and status exits with " + e.cli("status").exit());
          shop = e.instance("later", Shop.class);
          shop.must("get ada");
          String later = shop.retry(10, "put ada 300");
          shop.close();

          e.operate("backup", e.dir + "/backup");
          e.restoreInto(6000, e.dir + "/backup");
          shop = e.instance("restored", Shop.class);
          shop.must("get ada");
          String restored = shop.retry(5, "put bo 1");
          return new Camp.Verdict(
              later.startsWith("!") || restored.startsWith("!"),
              "writes succeed once all clocks are right",
              "%s; in a restored cluster: %s"
                  .formatted(later.split(":")[0], restored.split(":")[0]));
        });
  }
}
