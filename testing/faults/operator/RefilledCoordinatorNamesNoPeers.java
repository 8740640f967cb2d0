import dev.leasehold.server.config.ClusterFile;
import java.nio.file.*;
import java.util.*;

/**
 * The coordinators run until each has taken two of its half-hourly snapshots, as in any cluster
 * that is an hour old. libfaketime runs their clocks 10 times as fast to get there. A follower is
 * then started on an empty folder, by the manual, and status is healthy. Exit 1 if set-partitions,
 * with the current file, says "The coordinators are []". It is a race, so it has up to eight tries.
 * The control restarts the follower on its own folder. It takes six minutes. Belongs in operator/.
 */
public class RefilledCoordinatorNamesNoPeers {
  public static void main(String[] args) {
    Ops.main(
        args,
        control -> {
          Ops o = new Ops(Ops.at(0, 1, 2), Ops.at(3));
          String library = Rig.sh("find /usr/lib -name libfaketimeMT.so.1 | head -1");
          Ops.need(!library.isEmpty(), "libfaketime is missing");
          for (String a : o.coordinators.split(",")) {
            Path log = o.dir.resolve(a + ".log");
            ProcessBuilder b =
                new ProcessBuilder(
                    "java",
                    "-XX:TieredStopAtLevel=1",
                    "-XX:+UseSerialGC",
                    "-Xmx1g",
                    "-cp",
                    Ops.CP,
                    "dev.leasehold.server.Main",
                    "server",
                    "--config",
                    o.file.toString(),
                    "--listen",
                    a,
                    "--data",
                    o.data(a).toString());
            b.environment().put("LD_PRELOAD", library);
            b.environment().put("FAKETIME", "+0 x10");
            b.environment().put("FAKETIME_FORCE_MONOTONIC_FIX", "1");
            Process p = b.redirectErrorStream(true).redirectOutput(log.toFile()).start();
            Ops.ALL.add(p);
            o.servers.put(a, new Ops.Running(p, log));
          }
          o.up(Ops.at(3));
          Map<String, Set<String>> seen = new HashMap<>();
          for (String a : o.coordinators.split(",")) seen.put(a, new TreeSet<>());
          ClusterFile file = ClusterFile.read(o.file);
          try (var client = file.client()) {
            String leader = null;
            for (boolean changed = false; leader == null; Rig.sleep(200)) {
              for (String a : seen.keySet()) {
                String names = Rig.sh("ls " + o.data(a) + "/leases/snapshots | grep snapshot_");
                if (seen.get(a).addAll(names.lines().toList())) {
                  Ops.say(seen);
                  String leads =
                      client.leader(file.coordinators()).map(Object::toString).orElse("");
                  if (seen.get(a).size() > 1 && a.equals(leads)) leader = a;
                }
              }
              if (!changed && seen.values().stream().noneMatch(Set::isEmpty)) {
                o.must("set-partitions", "2"); // Something for the second snapshot to hold.
                changed = true;
              }
            }
            String follower = Ops.at(leader.equals(Ops.at(0)) ? 1 : 0);
            for (int n = 0; n < 8; n++) {
              o.kill(follower);
              if (!control) o.wipe(follower);
              o.up(follower);
              Ops.say(client.statuses(file.coordinators()));
              // This only ends the tries. What counts is the command's answer.
              if (client.statuses(file.coordinators()).stream()
                  .anyMatch(s -> s.replicas().isEmpty())) break;
            }
          }
          Rig.sleep(5000);
          Ops.say("status exits with " + o.run("status").code());
          Ops.Result result = o.run("set-partitions", "3");
          Ops.say(result);
          return result.out().contains("The coordinators are []");
        });
  }
}
