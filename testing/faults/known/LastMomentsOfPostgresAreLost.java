import java.nio.file.*;

/**
 * An asynchronous standby loses its link while the coordinator stalls. A member makes one more
 * write and is killed with the primary, and the standby is promoted. A new member reads the older
 * value. With "control" the writer has time to tell the coordinator, and the standby is refused.
 */
public class LastMomentsOfPostgresAreLost {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          Fleet.Postgres primary = f.new Postgres(f.dir.resolve("primary"), 0).start(5432);
          Fleet.Postgres standby = f.new Postgres(f.dir.resolve("standby"), 5432);
          Files.writeString(standby.data.resolve("standby.signal"), "");
          standby.start(5433, "primary_conninfo=host=127.0.0.1 user=game port=5432");
          f.upOnPostgres(null);
          Fleet.Member first = f.member("first", Fleet.jdbc(5432));
          first.must("put ada 100");
          first.must("prefer ada");
          f.signal("STOP", 7400);
          Rig.sleep(200);
          standby.stop("INT");
          first.must("put ada 1000");
          if (f.control) {
            f.signal("CONT", 7400);
            Rig.sleep(5000);
          }
          first.process.destroyForcibly().waitFor();
          primary.stop("QUIT");
          f.signal("CONT", 7400);
          standby.start(5433);
          Fleet.need(Fleet.sql(5433, "SELECT pg_promote()").equals("t"), "promotion");
          Fleet.Member m = f.launch("member", f.agent(null, Fleet.jdbc(5433)));
          String ada = m.admitted() ? m.must("get ada") : m.greeting;
          Fleet.say("after put(ada, 1000), on the promoted standby: " + ada);
          return ada.equals("100");
        });
  }
}
