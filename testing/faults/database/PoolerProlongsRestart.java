import dev.leasehold.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.atomic.*;

/**
 * A gateway reaches PostgreSQL through PgBouncer in transaction mode, with no other setting. While
 * a member writes, PostgreSQL is stopped for a second. The program measures how long after its
 * return the next write succeeds.
 *
 * <p>Promise: "PgBouncer's transaction mode needs no special setting" (docs/postgres.md), and
 * members "go on about 2 s after the new server takes connections" (docs/postgres-recovery.md).
 *
 * <p>Cause: Connections.work dials again after 5 ms, so PgBouncer always tries a login while the
 * server is away. It then refuses all clients for server_login_retry, which is 15 s by default. The
 * manual does not say to lower that. A restart of the standby alone has the same effect.
 *
 * <p>The control sets server_login_retry = 1.
 */
public class PoolerProlongsRestart {
  public static void main(String[] args) {
    boolean control = List.of(args).contains("control");
    Site.run(
        () -> {
          Site site = new Site(Rig.CP, 1);
          site.createPostgres(0);
          Files.writeString(site.dir.resolve("users"), "\"postgres\" \"\"\n");
          Files.writeString(
              site.dir.resolve("pooler.ini"),
              """
              [databases]
              postgres = host=127.0.0.1 port=5432
              [pgbouncer]
              listen_addr = 127.0.0.1
              listen_port = 5442
              unix_socket_dir =
              auth_type = trust
              auth_file = users
              logfile = pooler.log
              pidfile = pooler.pid
              pool_mode = transaction
              """
                  + (control ? "server_login_retry = 1\n" : ""));
          Site.must("cd " + site.dir + " && /usr/sbin/pgbouncer -u nobody -d pooler.ini");
          site.startGateway(0, Site.url("postgres", 10));
          Table<Long> purses = Site.member().table("purse", Codecs.int64());
          AtomicLong written = new AtomicLong();
          new Thread(
                  () -> {
                    for (long gold = 0; ; gold++) {
                      try {
                        purses.put("ada", gold);
                        written.set(Rig.now());
                      } catch (LeaseholdException e) {
                        Rig.say(Rig.why(e));
                      }
                      Rig.sleep(10);
                    }
                  })
              .start();
          Site.await("a first write", 30, () -> written.get() > 0);
          Rig.sleep(2000);
          site.stopPostgres(0, "fast");
          Rig.sleep(1000);
          site.startPostgres(0);
          long back = Rig.now();
          Rig.say("PostgreSQL takes connections again");
          Site.await("a write", 60, () -> written.get() > back);
          long waited = written.get() - back;
          Rig.say(
              "expected a write within 6000 ms of PostgreSQL's return, got one after " + waited);
          return waited > 6000;
        });
  }
}
