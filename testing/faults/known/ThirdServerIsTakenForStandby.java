import java.nio.file.*;

/**
 * The primary has a synchronous standby. One member is cut off from the coordinator, and has noted
 * that in the database. Another loses its way to the primary, and a third server in its URL is
 * promoted. That member goes over, and both databases acknowledge deposits to one key. With
 * "control" the member is restarted, and is refused.
 */
public class ThirdServerIsTakenForStandby {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          new Standbys(f, "walreceiver");
          Fleet.Postgres third = f.new Postgres(f.dir.resolve("third"), 5432);
          Files.writeString(third.data.resolve("standby.signal"), "");
          third.start(
              5434,
              "primary_conninfo=host=127.0.0.1 user=game port=5432 application_name=third",
              "synchronous_standby_names=");
          f.upOnPostgres(null);
          String url = Fleet.jdbc(5432, 5433, 5434);
          Fleet.Member first = f.launch("first", Fleet.as(65533, f.agent(null, url))).joined();
          Fleet.Member second = f.launch("second", Fleet.as(65532, f.agent(null, url))).joined();
          first.must("put ada 100");
          first.must("prefer ada");
          Fleet.cutOff(65533, "7400");
          Rig.sleep(8000);
          Fleet.cutOff(65532, "5432-5433");
          Fleet.cutOff(65533, "5434");
          Rig.sleep(7000);
          String notes = "SELECT count(*) > 0 FROM leasehold.calls WHERE call < 0";
          Fleet.need(Fleet.sql(5434, notes).equals("t"), "the third server has the note");
          Fleet.need(Fleet.sql(5434, "SELECT pg_promote()").equals("t"), "promotion");
          if (f.control) {
            second.process.destroyForcibly().waitFor();
            second = f.launch("second", Fleet.as(65532, f.agent(null, url)));
            if (!second.admitted()) {
              Fleet.say("refused: " + second.greeting);
              return false;
            }
          }
          String read = second.retry(30, "get ada");
          Fleet.say("the second member reads " + read);
          if (read.startsWith("!")) return false;
          String there = second.retry(10, "add ada 500"), here = first.call("add ada 7");
          Fleet.say("it adds 500: " + there + ". The first adds 7: " + here);
          return there.equals("600") && here.equals("107");
        });
  }
}
