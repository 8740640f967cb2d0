import dev.leasehold.*;

/**
 * Coordinators are only killed and restarted, on their own whole folders. One that is behind logs
 * that "no replica has" a committed entry, and points to rebuild-coordinator, while a running peer
 * has it. In the control, server 0 is not started and killed in between.
 */
public class RestartsAreCalledRollback {
  public static void main(String[] a) throws Exception {
    Rig r = new Rig(3, 1, 80);
    r.heap = "-Xmx512m";
    r.up();
    Table<Long> t =
        r.member().table("t", Codecs.int64()).withTimeout(java.time.Duration.ofSeconds(20));
    r.kill(2);
    r.member();
    for (long i = 0; i < 20; i++) t.put("k" + i, i);
    Rig.sleep(2500);
    r.kill(0);
    r.kill(1);
    r.start(2);
    if (a.length == 0) r.start(0);
    Rig.sleep(7000);
    r.kill(0);
    r.start(1);
    Rig.sleep(11000);
    String said = Rig.sh("grep -h 'no replica has' " + r.dir + "/*.log");
    Rig.say("log: " + said);
    Rig.say("status: " + r.cli("status"));
    r.start(0);
    Rig.say("ready " + r.ready(0, 20) + r.ready(2, 20) + ", k19 = " + t.get("k19"));
    System.exit(said.isEmpty() ? 0 : 1);
  }
}
