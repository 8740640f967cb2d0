import java.nio.file.*;
import java.util.*;

/**
 * On PostgreSQL, all three coordinators are replaced while members run. The old hosts come back
 * empty with their old file, and the real leader is restarted a few times. A member goes over to
 * the old hosts, and can write no more while they run. With "control" the old hosts stay down.
 */
public class RetiredHostsStopMembers {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.new Postgres(f.dir.resolve("db"), 0).start(5432);
          f.coordinators = Fleet.at(7400, 7410, 7420);
          f.cli("init", "--coordinators", f.coordinators);
          Path oldFile = Files.copy(f.config, f.dir.resolve("old.properties"));
          f.start(7400, 7410, 7420);
          Fleet.need(f.ready(120, 7400, 7410, 7420), "coordinators ready");
          List<Fleet.Member> members = new ArrayList<>();
          for (int i = 0; i < 4; i++) members.add(f.member("m" + i, Fleet.jdbc(5432)));
          for (int port = 7400; port < 7430; port += 10) {
            f.kill(port);
            String added = Fleet.at(port + 30);
            Process replace =
                f.command("replace", "--old", Fleet.at(port), "--new", added)
                    .redirectOutput(f.dir.resolve("replace.log").toFile())
                    .start();
            Fleet.need(Fleet.within(60, () -> Files.readString(f.config).contains(added)), "edit");
            f.start(port + 30);
            Fleet.need(replace.waitFor() == 0, "replace");
            Rig.sleep(3000);
          }
          f.coordinators = Fleet.at(7430, 7440, 7450);
          if (!f.control) {
            for (int port = 7400; port < 7430; port += 10) {
              Fleet.java(
                      Fleet.CP,
                      "dev.leasehold.server.Main",
                      "server",
                      "--config",
                      "" + oldFile,
                      "--listen",
                      Fleet.at(port),
                      "--data",
                      f.data(port) + "-empty")
                  .redirectErrorStream(true)
                  .redirectOutput(f.dir.resolve(port + ".log").toFile())
                  .start();
            }
            Fleet.need(f.ready(120, 7400, 7410, 7420), "retired hosts ready");
          }
          for (int round = 0; round < 8; round++) {
            int leader = f.leaderOf("leases");
            Fleet.need(leader >= 7430, "a leader");
            f.stop(leader);
            f.start(leader);
            Fleet.need(f.ready(120, leader), "the former leader back");
            Rig.sleep(2000);
            for (Fleet.Member m : members) {
              String put = "put " + UUID.randomUUID() + " 1";
              if (!Fleet.within(20, () -> m.call(put).equals("done"))) {
                Fleet.say("after " + (round + 1) + " restarts: " + m.call(put));
                return true;
              }
            }
          }
          return false;
        });
  }
}
