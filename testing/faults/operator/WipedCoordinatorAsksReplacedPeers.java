import java.util.*;

/**
 * A partition is added with set-partitions. Later two of the three coordinators die, one after the
 * other, and each is replaced on a new address by the manual. Then the third loses its disk, and is
 * started on its own address with an empty folder and the current file. Exit 1 if it is not ready
 * after 45 s. The control adds the partition after the replacements. Belongs in operator/.
 */
public class WipedCoordinatorAsksReplacedPeers {
  public static void main(String[] args) {
    Ops.main(
        args,
        control -> {
          Ops o = new Ops(Ops.at(0, 1, 2), Ops.at(3)).up();
          if (!control) o.must("set-partitions", "2");
          for (int i = 1; i <= 2; i++) {
            String dead = Ops.at(i), successor = Ops.at(i + 3);
            o.kill(dead);
            Ops.Running replace = o.begin("replace", "--old", dead, "--new", successor);
            Ops.need(replace.says("Start a server", 60), replace.out());
            o.up(successor);
            Ops.need(replace.await().code() == 0, replace.out());
          }
          if (control) o.must("set-partitions", "2");
          o.must("status");

          String third = Ops.at(0);
          o.kill(third);
          o.wipe(third);
          o.start(third);
          if (o.servers.get(third).says("ready " + third, 45)) return false;
          List<String> log = o.servers.get(third).out().lines().toList();
          Ops.say(log.get(log.size() - 1));
          Ops.say(o.run("status"));
          return true;
        });
  }
}
