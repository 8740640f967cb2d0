import dev.leasehold.*;
import java.util.*;

/**
 * A shard of five. One server is down with its disk whole, and another is dead and is replaced by
 * the manual. Later the new server leads, and the power fails with a write under way that only the
 * leader has logged. All five listed servers then start on their own folders with the current file.
 * Exit 1 if the shard has no leader 45 s later. In the control the absent server comes back, and
 * catches up, before the power fails. Belongs in operator/.
 */
public class ReturningReplicaBlocksElection {
  public static void main(String[] args) {
    Ops.main(
        args,
        control -> {
          Ops o = new Ops(Ops.at(0), Ops.at(1, 2, 3, 4, 5)).up();
          String absent = Ops.at(4), dead = Ops.at(5), successor = Ops.at(6);
          Table<Long> gold = o.member().table("gold", Codecs.int64());
          gold.put("ada", 100L);
          o.kill(absent + "," + dead);
          Ops.Running replace = o.begin("replace", "--old", dead, "--new", successor);
          Ops.need(replace.says("Start a server", 60), replace.out());
          o.up(successor);
          Ops.need(replace.await().code() == 0, replace.out());
          if (control) o.up(absent);

          // Restarts of the leader, one at a time, until the lead falls to the new server.
          for (int tries = 0; ; tries++) {
            Ops.need(tries < 25, "the new server never led");
            String leader = o.leader("shard-0");
            if (leader.equals(successor)) break;
            o.stop(leader);
            o.up(leader);
          }
          gold.put("ada", 200L);

          // The leader's host is the last to lose its power.
          o.kill(control ? Ops.at(4, 1, 2, 3) : Ops.at(1, 2, 3));
          gold.async().put("bob", 1L);
          Rig.sleep(300);
          o.kill(successor);

          String all = Ops.at(1, 2, 3, 4, 6);
          o.start(all);
          for (long end = Rig.now() + 45_000; Rig.now() < end; Rig.sleep(1000)) {
            if (o.run("status").code() == 0) {
              Ops.need(gold.get("ada") == 200, "a write is lost");
              return false;
            }
          }
          Ops.say(o.run("status"));
          for (String server : all.split(",")) {
            List<String> log = o.servers.get(server).out().lines().toList();
            Ops.say(server + ": " + log.get(log.size() - 1));
          }
          return true;
        });
  }
}
