/**
 * A cluster of 0.6.0 (JARS_0_6_0) is restored from a dump by the documented steps, and goes on
 * using that database. It gives no request ids, so receipts is empty. Later its member is stopped,
 * PostgreSQL is restarted, and an upgraded member is refused: "as after a restore that failed.
 * Restore it again". With "control" PostgreSQL is not restarted. It belongs in known.
 */
public class LongUsedDumpIsRefusedAtUpgrade {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          String old = System.getenv("JARS_0_6_0"), url = Fleet.jdbc(5432);
          Fleet.Postgres pg = f.new Postgres(f.dir.resolve("pg"), 0).start(5432);
          f.upOnPostgres(null);
          Fleet.Member m = f.launch("first", f.agent(old, url)).joined();
          m.must("put ada 100");
          m.close();
          String tool =
              f.postgresBin + "/%s -h 127.0.0.1 -U game -d postgres %s " + f.dir + "/dump";
          String said =
              Rig.sh(tool.formatted("pg_dump", "-Fc -f"))
                  + Rig.sh(tool.formatted("pg_restore", "--clean --exit-on-error"))
                  + Fleet.sql(5432, "CALL leasehold.after_restore()");
          Fleet.need(said.isEmpty(), said);
          m = f.launch("second", f.agent(old, url)).joined();
          m.must("put ada 300");
          m.close();
          if (!f.control) {
            pg.stop("INT");
            pg.start(5432);
          }
          m = f.launch("upgraded", f.agent(null, url));
          boolean refused = !m.admitted();
          Fleet.say(refused ? m.greeting : "ada is " + m.must("get ada"));
          return refused;
        });
  }
}
