import java.util.*;
import java.util.concurrent.TimeUnit;

/**
 * One coordinator's disk has no room for another partition, so it exits when set-partitions adds
 * one. It is replaced on a new address, by the manual. Exit 1 if replace has not ended 60 s after
 * the new server was started. In the control the disk has room, and the coordinator is killed once
 * the partition is there. Belongs in operator/.
 */
public class ReplaceWaitsForUnbornPartition {
  public static void main(String[] args) {
    Ops.main(
        args,
        control -> {
          Ops o = new Ops(Ops.at(0, 1, 2), Ops.at(3));
          String small = Ops.at(2), successor = Ops.at(4);
          String mount = "mkdir %s && mount -t tmpfs -o size=%dm tmpfs %1$s";
          String problem = Rig.sh(mount.formatted(o.data(small), control ? 100 : 20));
          Ops.need(problem.isEmpty(), problem);
          o.up();

          Ops.Running change = o.begin("set-partitions", "2");
          if (control) {
            Ops.need(change.await().code() == 0, change.out());
          } else {
            Ops.need(o.servers.get(small).process().waitFor(60, TimeUnit.SECONDS), "it runs on");
          }
          o.kill(small);

          Ops.Running replace = o.begin("replace", "--old", small, "--new", successor);
          Ops.need(replace.says("Start a server", 60), replace.out());
          o.start(successor);
          if (replace.process().waitFor(60, TimeUnit.SECONDS)) {
            Ops.need(replace.await().code() == 0, replace.out());
            return false;
          }
          Ops.say("replace: " + replace.out());
          Ops.say("set-partitions: " + change.out());
          for (String server : List.of(Ops.at(0), successor)) {
            List<String> log = o.servers.get(server).out().lines().toList();
            Ops.say(log.get(log.size() - 1));
          }
          Ops.say(o.run("status"));
          return true;
        });
  }
}
