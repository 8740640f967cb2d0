import java.util.*;

/**
 * After an outage the coordinators are rebuilt while their clocks are a day behind, and the shard
 * starts after them. The cluster serves. Later all coordinators restart, on their true folders and
 * with right clocks, and must serve again. In the control the clocks are always right.
 */
public final class RebuildWithSlowClockCannotRestart {
  public static void main(String[] a) throws Exception {
    Site s = new Site();
    s.init(3, 1);
    s.member(Site.NEW);
    s.mustServe();
    Rig.sleep(6000);
    s.kill(s.running.keySet());
    s.launcher =
        List.of(
            "env",
            "LD_PRELOAD=" + Rig.sh("ls /usr/lib/*/faketime/libfaketimeMT.so.1"),
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_FORCE_MONOTONIC_FIX=0",
            "FAKETIME=" + (a.length > 0 ? "+0d" : "-1d"));
    s.rebuild();
    s.ready();
    s.launcher = List.of();
    s.start(s.shard(0));
    s.mustServe();
    Rig.say("The rebuilt cluster serves");
    Rig.sleep(6000);
    s.kill(s.coordinators());
    s.start(s.coordinators());
    s.stopMembers();
    s.member(Site.NEW);
    boolean serves = s.serves(45);
    if (!serves) s.show();
    System.exit(serves ? 0 : 1);
  }
}
