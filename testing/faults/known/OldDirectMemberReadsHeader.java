/**
 * A member of 0.5.0 (JARS_0_5_0) uses PostgreSQL directly, in a database that 0.6.0 (JARS_0_6_0)
 * has opened too. It is paused past its lease, and meanwhile an upgraded member writes the first
 * key with a time to live. The old one wakes, and its get returns 23 bytes where 3 were put. With
 * "control" no process of 0.6.0 has opened the database, which then withholds the value.
 */
public class OldDirectMemberReadsHeader {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.new Postgres(f.dir.resolve("pg"), 0).start(5432);
          f.upOnPostgres(null);
          String url = Fleet.jdbc(5432);
          Fleet.Member old = f.launch("old", f.agent(System.getenv("JARS_0_5_0"), url)).joined();
          if (!f.control)
            f.launch("between", f.agent(System.getenv("JARS_0_6_0"), url)).joined().close();
          Fleet.Member upgraded = f.member("upgraded", url);
          old.must("put gold 1");
          old.must("session ada");
          old.signal("STOP");
          Rig.sleep(5000);
          upgraded.must("put-for-an-hour ada abc");
          old.signal("CONT");
          boolean wrong = false;
          for (int i = 0; i < 3; i++) {
            Rig.sleep(3000);
            String got = old.call("session ada"), truth = upgraded.must("session ada");
            Fleet.say("the upgraded member reads " + truth + ", and the old one " + got);
            wrong |= !got.startsWith("!") && !got.equals(truth);
          }
          return wrong;
        });
  }
}
