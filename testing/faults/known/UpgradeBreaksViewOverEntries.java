import java.sql.*;

/**
 * An operator lets an analyst see only one table, by a view over leasehold.entries, and grants
 * nothing in the schema leasehold. That works under 0.6.0 (JARS_0_6_0). Once one upgraded member
 * has started, every query of it fails with "permission denied for schema leasehold". With
 * "control" the second member is of 0.6.0 too. It belongs in known.
 */
public class UpgradeBreaksViewOverEntries {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.new Postgres(f.dir.resolve("pg"), 0).start(5432);
          f.upOnPostgres(null);
          String url = Fleet.jdbc(5432), old = System.getenv("JARS_0_6_0");
          f.launch("old", f.agent(old, url)).joined().must("put-for-an-hour ada 100");
          String said =
              Fleet.sql(
                  5432,
                  "CREATE USER analyst; CREATE VIEW public.sessions AS SELECT key, value FROM leasehold.entries"
                      + " WHERE table_name = 'session'; GRANT SELECT ON public.sessions TO analyst");
          Fleet.need(said.isEmpty() && report().equals("ada 100"), said + report());
          Fleet.say("before: " + report());
          f.launch("second", f.agent(f.control ? old : null, url)).joined();
          Rig.sleep(2000);
          Fleet.say("after: " + report());
          return !report().equals("ada 100");
        });
  }

  static String report() {
    try (Connection c = DriverManager.getConnection(Fleet.jdbc(5432).replace("=game", "=analyst"));
        ResultSet r = c.createStatement().executeQuery("SELECT key, value FROM sessions")) {
      return r.next() ? r.getString(1) + " " + r.getString(2) : "";
    } catch (SQLException e) {
      return e.getMessage().replace('\n', ' ');
    }
  }
}
