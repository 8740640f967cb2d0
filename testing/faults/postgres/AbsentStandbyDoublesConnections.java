import dev.leasehold.localpostgres.*;
import java.sql.*;
import java.util.*;

/**
 * The synchronous standby goes away under two running gateways. Each connection that gives up on a
 * call leaves its server process waiting and makes a new one, so together they pass the promised 32
 * (G2). With "control" the standby stays.
 */
public class AbsentStandbyDoublesConnections {
  public static void main(String[] a) {
    boolean control = List.of(a).contains("control");
    Fleet.run(
        () -> {
          LocalPostgres pg = Fleet.postgres(2);
          Fleet.sql(pg.url(), "CREATE USER game", "CREATE SCHEMA leasehold AUTHORIZATION game");
          String url = pg.url().replace("user=postgres", "user=game");
          Fleet fleet = new Fleet(2);
          fleet.up(0, url);
          fleet.up(1, url);
          try (Connection admin = DriverManager.getConnection(pg.url());
              Statement s = admin.createStatement()) {
            if (!control) pg.stopStandby();
            Rig.sleep(40_000);
            ResultSet r =
                s.executeQuery("SELECT count(*) FROM pg_stat_activity WHERE usename = 'game'");
            r.next();
            Rig.say("the gateways' user has " + r.getInt(1) + " server processes");
            return r.getInt(1) > 32;
          }
        });
  }
}
