import dev.leasehold.*;
import java.util.*;

/**
 * One of three coordinators has a clock that is 0.2 s ahead, and it leads. Two instances have a
 * timer's command, and the first one's clock is an hour behind. The second sets 40 timers, and none
 * of them runs, since the first stays the runner of all. In the control the coordinator's clock is
 * right, and the healthy instance takes over.
 *
 * <p>Promises (docs/internals/member.md): it is enough that some member has the command and the
 * table; "A runner whose clock is behind is replaced". docs/promises.md lets one of three
 * coordinators' clocks cost a second.
 *
 * <p>Cause: TimerRunner.unfit calls a member unfit for every sector if it is over 50 ms behind the
 * coordinator's time, but GroupClock lets the leader be 1,000 ms ahead. So all members are unfit,
 * and SectorTurns.offer passes a sector only to a fit one. The first runner keeps all four.
 */
public class SmallSkewKeepsSlowRunner {
  static final Command<Long, Void, Void> FINISH =
      new Command<>(
          "finish",
          1,
          Codecs.none(),
          Codecs.none(),
          (craft, none) -> {
            craft.set(1L);
            return null;
          });

  static final Command<Long, Void, Void> BEGIN =
      new Command<>(
          "begin",
          1,
          Codecs.none(),
          Codecs.none(),
          (craft, none) -> {
            craft.set(0L);
            craft.schedule("finish", craft.now().plusSeconds(1), FINISH, null);
            return null;
          });

  public static class Game {
    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).register(BEGIN, FINISH).start();
      Table<Long> crafts = member.table("craft", Codecs.int64());
      Camp.serve(
          member,
          w -> {
            long finished = 0;
            for (int i = 0; i < 40; i++) {
              if (w[0].equals("begin")) crafts.apply(w[1] + i, BEGIN, null);
              else finished += crafts.get(w[1] + i);
            }
            return finished;
          });
    }
  }

  static ProcessBuilder skewed(ProcessBuilder b, String seconds) {
    b.environment()
        .putAll(
            Map.of(
                "LD_PRELOAD", Rig.sh("ls /usr/lib/*/faketime/libfaketimeMT.so.1"),
                "FAKETIME", seconds,
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                "FAKETIME_DISABLE_SHM", "1"));
    return b;
  }

  static void restart(Camp e, int port) throws Exception {
    e.kill(port);
    ProcessBuilder b = e.server(port);
    e.servers.put(port, (port == 7400 ? skewed(b, e.control ? "+0" : "+0.2") : b).start());
    Camp.need(e.ready(port), "a restart");
  }

  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.up(new int[] {7400, 7410, 7420}, new int[] {7500});
          restart(e, 7400);
          var leads = java.util.regex.Pattern.compile("leases +127.0.0.1:(\\d+) +leader");
          for (int tries = 0; ; tries++) {
            Camp.need(tries < 25, "that coordinator leads");
            var leader = leads.matcher(e.cli("status").text());
            if (!leader.find()) continue;
            if (leader.group(1).equals("7400")) break;
            restart(e, Integer.parseInt(leader.group(1)));
          }

          var earlier = e.instance("earlier", Game.class);
          earlier.must("begin a");
          ProcessBuilder b = Camp.java(Game.class.getName(), e.coordinators);
          e.new Instance("first", skewed(b, "-3600")).joined();
          Camp.need(Camp.within(15, () -> earlier.call("count a").equals("40")), "timers run");
          earlier.close();
          Rig.sleep(4000);
          var second = e.instance("second", Game.class);
          Rig.sleep(4000);

          second.must("begin b");
          long start = Rig.now();
          Camp.within(30, () -> second.call("count b").equals("40"));
          String ran = second.must("count b");
          return new Camp.Verdict(
              !ran.equals("40"),
              "the healthy instance runs all 40 timers within 30 s",
              "%s after %.1f s".formatted(ran, (Rig.now() - start) / 1000.0));
        });
  }
}
