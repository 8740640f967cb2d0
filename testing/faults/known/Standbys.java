import java.nio.file.*;

/**
 * A primary on 5432, its synchronous standby on 5433, and a coordinator. Gateways connect as a user
 * without privileges.
 */
final class Standbys {
  final Fleet f;
  final Fleet.Postgres primary, standby;

  Standbys(Fleet f, String names) throws Exception {
    this.f = f;
    primary = f.new Postgres(f.dir.resolve("primary"), 0).start(5432);
    Fleet.sql(5432, "CREATE USER plain; CREATE SCHEMA leasehold AUTHORIZATION plain");
    standby = f.new Postgres(f.dir.resolve("standby"), 5432);
    Files.writeString(standby.data.resolve("standby.signal"), "");
    standby.start(5433, "primary_conninfo=host=127.0.0.1 user=game port=5432");
    Fleet.sql(5432, "ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
    Fleet.sql(5432, "SELECT pg_reload_conf()");
    awaitSenders(1, "sync_state <> 'async'");
  }

  void startGateway() throws Exception {
    f.upOnPostgres(Fleet.jdbc(5432, 5433).replace("=game", "=plain"));
  }

  void awaitSenders(int count, String condition) throws Exception {
    String query = "SELECT count(*) FROM pg_stat_replication WHERE " + condition;
    for (long end = Rig.now() + 30_000; !Fleet.sql(5432, query).equals("" + count); )
      Fleet.need(Rig.now() < end, count + " senders with " + condition);
  }

  /** Starts pg_receivewal --synchronous. */
  Process archiver(String name) throws Exception {
    String folder = Files.createTempDirectory(f.dir, "archive").toString();
    String source = "host=127.0.0.1 port=5432 user=game application_name=" + name;
    return new ProcessBuilder(
            f.postgresBin + "/pg_receivewal", "--synchronous", "-D", folder, "-d", source)
        .redirectErrorStream(true)
        .redirectOutput(f.dir.resolve("archiver.log").toFile())
        .start();
  }

  /** Stops the primary, promotes the standby, which must be down, and returns its value of ada. */
  long failOver() throws Exception {
    primary.stop("QUIT");
    standby.start(5433);
    Fleet.need(Fleet.sql(5433, "SELECT pg_promote()").equals("t"), "promotion");
    String query = "SELECT encode(bytes, 'hex') FROM leasehold.entries WHERE key = 'ada'";
    return Long.parseLong(Fleet.sql(5433, query), 16);
  }
}
