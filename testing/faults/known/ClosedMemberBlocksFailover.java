import java.nio.file.*;

/**
 * The coordinator is down for 6 s. Meanwhile the primary is shut down in order, and its
 * asynchronous standby, which lacks nothing, is promoted. One of two members is closed in order,
 * and the coordinator comes back. The other member is refused for good, for the closed one's note.
 * With "control" no member is closed.
 */
public class ClosedMemberBlocksFailover {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          Fleet.Postgres primary = f.new Postgres(f.dir.resolve("primary"), 0).start(5432);
          Fleet.Postgres standby = f.new Postgres(f.dir.resolve("standby"), 5432);
          Files.writeString(standby.data.resolve("standby.signal"), "");
          standby.start(5433, "primary_conninfo=host=127.0.0.1 user=game port=5432");
          f.upOnPostgres(null);
          String url = Fleet.jdbc(5432, 5433);
          Fleet.Member stays = f.launch("stays", f.agent(null, url)).joined();
          Fleet.Member leaves = f.launch("leaves", f.agent(null, url)).joined();
          stays.must("put ada 100");
          f.kill(7400);
          Rig.sleep(6000);
          primary.stop("INT");
          Fleet.need(Fleet.sql(5433, "SELECT pg_promote()").equals("t"), "promotion");
          if (!f.control) leaves.close();
          f.start(7400);
          Fleet.need(f.ready(60, 7400), "coordinator back");
          String added = stays.retry(40, "add ada 1");
          Fleet.say("add: " + added);
          Fleet.say(Rig.sh("grep -m 1 'cut off' " + f.dir + "/stays.log"));
          return added.startsWith("!");
        });
  }
}
