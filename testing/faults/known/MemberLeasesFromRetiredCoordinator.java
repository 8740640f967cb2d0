import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * On PostgreSQL, all three coordinators are replaced while members run. The old hosts come back
 * empty with their old file. Then the real leader is paused for under a second. A member takes its
 * lease from the retired hosts but its mark from the real ones, so the database accepts it, and
 * another member reads a stale value. With "control" the old hosts stay down. With "restart" the
 * leader is restarted instead of paused. With "gateway" the fleet goes through a gateway, and a new
 * member starts with the old addresses.
 */
public class MemberLeasesFromRetiredCoordinator {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          boolean direct = !f.args.contains("gateway");
          String[] url = direct ? new String[] {Fleet.jdbc(5432)} : new String[0];
          f.new Postgres(f.dir.resolve("db"), 0).start(5432);
          String old = f.coordinators = Fleet.at(7400, 7410, 7420);
          if (direct) f.cli("init", "--coordinators", old);
          else f.cli("init", "--coordinators", old, "--gateways", Fleet.at(7500));
          Path oldFile = Files.copy(f.config, f.dir.resolve("old.properties"));
          f.start(7400, 7410, 7420);
          Fleet.need(f.ready(120, 7400, 7410, 7420), "coordinators ready");
          if (!direct) {
            f.serverEnv.put("LEASEHOLD_POSTGRES_URL", Fleet.jdbc(5432));
            f.start(f.gateway = 7500);
            Fleet.need(f.ready(120, 7500), "gateway ready");
          }
          List<Fleet.Member> members = new ArrayList<>();
          for (int i = 0; i < (direct ? 8 : 0); i++) members.add(f.member("m" + i, url));
          for (int port = 7400; port < 7430; port += 10) {
            f.kill(port);
            Process replace =
                f.command("replace", "--old", Fleet.at(port), "--new", Fleet.at(port + 30))
                    .redirectOutput(f.dir.resolve("replace.log").toFile())
                    .start();
            String added = Fleet.at(port + 30);
            Fleet.need(Fleet.within(60, () -> Files.readString(f.config).contains(added)), "edit");
            f.start(port + 30);
            Fleet.need(replace.waitFor() == 0, "replace");
            Rig.sleep(3000);
          }
          f.coordinators = Fleet.at(7430, 7440, 7450);
          Fleet.Member reader = f.member("reader", url);
          for (Fleet.Member m : members) m.must("put bo 1");
          Fleet.say("replaced");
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
            Rig.sleep(4000);
          }
          ExecutorService threads = Executors.newCachedThreadPool();
          for (int round = 0; round < 14; round++) {
            int leader = f.leaderOf("leases");
            Fleet.need(leader >= 7430, "a leader");
            // Members are busy with new keys meanwhile, so they look for the directory too.
            long until = Rig.now() + 500;
            List<Future<?>> busy = new ArrayList<>();
            for (Fleet.Member m : members) {
              busy.add(
                  threads.submit(
                      () -> {
                        while (Rig.now() < until) {
                          m.call("prefer " + UUID.randomUUID());
                          Rig.sleep(20);
                        }
                        return null;
                      }));
            }
            if (f.args.contains("restart")) {
              f.stop(leader);
              f.start(leader);
            } else {
              f.signal("STOP", leader);
              Rig.sleep(600 + 30 * (round % 3));
              f.signal("CONT", leader);
            }
            Rig.sleep(2000);
            for (Future<?> each : busy) each.get();
            if (!direct) {
              if (!f.control) f.coordinators = old;
              ProcessBuilder b = f.agent(null);
              b.environment().put("START_S", "5");
              Fleet.Member late = f.launch("late" + round, b);
              members.clear();
              if (late.admitted()) members.add(late);
              else Fleet.say(late.greeting);
            }
            List<Future<String>> puts = new ArrayList<>();
            for (int i = 0; i < members.size(); i++) {
              String key = "ada-" + round + "-" + i;
              Fleet.Member member = members.get(i);
              reader.must("put " + key + " 1");
              reader.must("get " + key);
              puts.add(threads.submit(() -> member.call("put " + key + " 2")));
            }
            for (int i = 0; i < members.size(); i++) {
              String put = puts.get(i).get();
              String seen = reader.call("get ada-" + round + "-" + i);
              if (!seen.equals("2"))
                Fleet.say(
                    "round %d, member %d: put(2): %.120s. Then get: %s"
                        .formatted(round, i, put, seen));
              if (put.equals("done") && seen.equals("1")) return true;
            }
          }
          return false;
        });
  }
}
