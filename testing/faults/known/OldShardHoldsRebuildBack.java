import java.nio.file.*;

/**
 * In an upgrade from 0.7.0, one shard's server is still old. The coordinators are lost, and the
 * other shard's server restarts meanwhile. They are rebuilt by the manual on one old address and
 * two new ones, and then refuse to begin, also after a second rebuild. With "control" both shards
 * run this release. With "no-restart" no shard restarts. With "remedy" it then tries a way out.
 */
public class OldShardHoldsRebuildBack {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.coordinators = Fleet.at(7400, 7410, 7420);
          f.cli(
              "init",
              "--coordinators",
              f.coordinators,
              "--shard",
              Fleet.at(7500),
              "--shard",
              Fleet.at(7510));
          f.start(7400, 7410, 7420, 7500);
          ProcessBuilder old =
              f.command("server", "--listen", Fleet.at(7510), "--data", "" + f.data(7510));
          if (!f.control)
            old.command().set(old.command().indexOf("-cp") + 1, System.getenv("JARS_0_7_0"));
          f.servers.put(7510, old.redirectOutput(f.dir.resolve("7510.log").toFile()).start());
          Fleet.need(f.ready(120, 7400, 7410, 7420, 7500, 7510), "servers ready");
          Fleet.Member member = f.member("member");
          member.must("put ada 1");

          f.kill(7400, 7410, 7420);
          if (!f.args.contains("no-restart")) {
            f.stop(7500);
            f.start(7500);
          }
          for (int attempt = 1; attempt <= 2; attempt++) {
            f.kill(attempt == 1 ? new int[0] : new int[] {7400, 7430, 7440});
            Rig.sh("rm -rf " + f.data(7400) + " " + f.data(7430) + " " + f.data(7440));
            Fleet.need(f.cli("rebuild-coordinator").exit() == 0, "rebuild-coordinator");
            Files.writeString(
                f.config,
                Files.readString(f.config).replace(":7410", ":7430").replace(":7420", ":7440"));
            f.start(7400, 7430, 7440);
            boolean serves = Fleet.within(30, () -> member.call("ready").equals("true"));
            Fleet.say("rebuild " + attempt + ": the member is ready: " + serves);
            if (serves) {
              member.must("put ada 2");
              return false;
            }
            Fleet.say(Rig.sh("grep -h 'will not serve' " + f.dir + "/74*.log | cut -c1-260"));
          }
          if (f.args.contains("remedy")) {
            f.stop(7500, 7400, 7430, 7440);
            f.start(7500, 7400, 7430, 7440);
            Fleet.say("with the new file for that shard: " + member.retry(30, "put ada 2"));
          }
          return true;
        });
  }
}
