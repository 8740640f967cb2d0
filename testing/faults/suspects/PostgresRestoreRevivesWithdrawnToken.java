import java.nio.file.*;

/**
 * A token leaks and is withdrawn. PostgreSQL is then restored from a dump that is older than that,
 * by the steps of postgres-recovery.md. It passes if the leaked secret is refused, and another
 * token works once the operator has confirmed it. In the control the dump is from after the change.
 */
public class PostgresRestoreRevivesWithdrawnToken {
  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Path dir = Files.createTempDirectory("postgres");
          Rig.sh("chmod 777 " + dir);
          run(dir, "initdb -D data -U postgres -A trust -E UTF8 --no-locale --no-sync");
          run(dir, "pg_ctl -w -D data -l log -o \"-h 127.0.0.1 -k ''\" start");
          Site.ENVIRONMENT.put(
              "LEASEHOLD_POSTGRES_URL", "jdbc:postgresql://127.0.0.1/postgres?user=postgres");
          Site site = new Site(0);
          String leaked = Web.addToken(site, "leaked write:gold");
          String shop = Web.addToken(site, "shop write:gold");
          if (!control) run(dir, "pg_dump -n leasehold -f monday.sql");
          site.must("tokens", "withdraw", "leaked");
          if (control) run(dir, "pg_dump -n leasehold -f monday.sql");

          Rig.sleep(4000);
          site.stop(1);
          run(dir, "psql -c 'DROP SCHEMA leasehold CASCADE' -f monday.sql");
          Site.expect(
              run(dir, "psql -c 'CALL leasehold.after_restore()'").endsWith("CALL"),
              "it is restored");
          site.start(1);
          site.service(RestoreRevivesWithdrawnToken.Service.class, Web.classPath());
          int status = RestoreRevivesWithdrawnToken.put(leaked);
          Rig.say("a PUT with the withdrawn token gets " + status);
          if (status == 204) return true;

          site.cli("tokens", "withdraw", "leaked");
          site.cli("tokens", "confirm");
          Site.expect(RestoreRevivesWithdrawnToken.put(shop) == 204, "the other token writes");
          return RestoreRevivesWithdrawnToken.put(leaked) == 204;
        });
  }

  static String run(Path dir, String command) {
    return ErasedBytesStayInPostgres.postgres(dir, command);
  }
}
