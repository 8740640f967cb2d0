import java.util.*;

/**
 * A database of 0.9.1 is moved by a dump, whose restore is cut short at its last index. 0.9.1 takes
 * it (RestoreCutBeforeTimerIndexes). The cluster is upgraded, and serves with a healthy `status`.
 * Later a backup is taken, and restored in full. It is refused as "not whole", with the advice to
 * restore it again, which cannot help, and no index is named. With the argument "dropped" the first
 * restore is whole, and an administrator drops records_by_name, the index for reports. The control
 * does neither. With "old" the cluster stays on 0.9.1, which takes the backup.
 *
 * <p>Promise: a backup is restored by the four steps of docs/postgres-recovery.md.
 *
 * <p>Cause: fitness.sql asks a dump for six indexes. It does not ask a database in use for them,
 * and no process builds them, so each of that database's dumps is refused.
 */
public class WholeDumpOfServedDatabaseIsRefused {
  public static void main(String[] args) {
    List<String> words = List.of(args);
    String url = Site.url("game", 0);
    Site.run(
        () -> {
          Site site = new Site(System.getenv("JARS_0_9_1"), 1);
          site.createPostgres(0);
          site.startGateway(0, Site.url("postgres", 0));
          Rig.say(site.cli("put", "bag/ada", "a sword"));
          Site.stop(site.gateways[0]);
          Site.must(site.tool("pg_dump -f move.sql postgres"));
          if (!words.contains("control") && !words.contains("dropped"))
            Site.must("sed -i '/^CREATE INDEX timer_queue_writer/,$d' " + site.dir + "/move.sql");
          site.sql(0, "postgres", "CREATE DATABASE game");
          Site.must(site.tool("psql -X -v ON_ERROR_STOP=1 -d game -f move.sql"));
          site.sql(0, "game", "CALL leasehold.after_restore()");
          site.startGateway(0, url);
          if (words.contains("dropped"))
            site.sql(0, "game", "DROP INDEX leasehold.records_by_name");

          if (!words.contains("old")) site.jars = Rig.CP;
          Site.stop(site.coordinator);
          site.startCoordinator();
          Site.stop(site.gateways[0]);
          site.startGateway(0, url);
          String put = site.cli("put", "bag/ada", "two swords");
          if (!put.endsWith("[exit 0]")) throw new IllegalStateException(put);
          Rig.say(site.cli("status").lines().findFirst().orElseThrow());

          Site.must(site.tool("pg_dump -Fc -f backup game"));
          Site.stop(site.gateways[0]);
          Site.must(site.tool("pg_restore --clean --create --exit-on-error -d postgres backup"));
          site.sql(0, "game", "CALL leasehold.after_restore()");
          boolean serves = site.tryGateway(0, url);
          Rig.say(
              "expected two swords; got "
                  + (serves ? site.cli("get", "bag/ada") : site.log("gateway0")));
          return !serves;
        });
  }
}
