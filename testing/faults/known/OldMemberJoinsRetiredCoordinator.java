import java.nio.file.*;

/**
 * On PostgreSQL all three coordinators are replaced, and the old hosts come back empty with the old
 * file. A direct member of 0.7.0 (JARS_0_7_0) joins those and writes, and a member of the real ones
 * goes on reading the older value. With "control" the member is of this release, and is refused.
 */
public class OldMemberJoinsRetiredCoordinator {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.new Postgres(f.dir.resolve("db"), 0).start(5432);
          int[] first = {7400, 7410, 7420};
          f.cli("init", "--coordinators", Fleet.at(first));
          String url = Fleet.jdbc(5432), oldFile = Files.readString(f.config);
          f.start(first);
          Fleet.need(f.ready(120, first), "coordinators ready");
          for (int port : first) f.replace(port, port + 30);
          f.coordinators = Fleet.at(7430, 7440, 7450);
          Fleet.Member reader = f.member("reader", url);
          reader.must("put ada 1");
          reader.must("prefer ada");

          for (int port : first) Rig.sh("rm -r " + f.data(port));
          Files.writeString(f.config, oldFile);
          f.start(first);
          Fleet.need(f.ready(60, first), "the retired hosts");
          f.coordinators = Fleet.at(first);
          ProcessBuilder agent = f.agent(f.control ? null : System.getenv("JARS_0_7_0"), url);
          agent.environment().put("START_S", "15");
          Fleet.Member stray = f.launch("stray", agent);
          String put = stray.admitted() ? stray.retry(10, "put ada 2") : stray.greeting;
          String seen = reader.must("get ada");
          Fleet.say("put(ada, 2): " + put + ". Then the other member reads " + seen);
          return put.equals("done") && seen.equals("1");
        });
  }
}
