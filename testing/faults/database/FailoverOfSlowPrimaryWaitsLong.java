import dev.leasehold.*;
import dev.leasehold.postgres.PostgresStore;
import java.util.*;

/**
 * PostgreSQL's primary becomes very slow to update rows, for which a trigger that sleeps stands in.
 * A direct member's put is cancelled twice. Then the primary's machine vanishes without a word, and
 * its synchronous standby, which is well, is promoted. Another member writes again after about 2 s.
 * This one can write no key at all for about 19 s. With "long" the primary is slow for 35 s first,
 * and that becomes 39 s. After 75 s it would be 80 s.
 *
 * <p>Promise (docs/postgres-recovery.md): members "go on about 2 s after the new server takes
 * connections", and "a server that is silent for 5 s counts as gone".
 *
 * <p>Cause (cf63f412): Link.limitTime makes the doubled patience the socket's timeout too. Nothing
 * ends that wait when the other connection has found the new primary, and of two connections
 * Connections.limit gives commits only one.
 *
 * <p>In the control the primary vanishes during the put's first try.
 */
public class FailoverOfSlowPrimaryWaitsLong {
  static Table<Long> direct() {
    return Leasehold.builder()
        .coordinators(Site.COORDINATOR)
        .store(PostgresStore.at(Site.url("postgres", 0, 1)))
        .start()
        .table("gold", Codecs.int64());
  }

  static long writesAfter(Table<Long> table, String key, long since) {
    while (Rig.now() - since < 120_000) {
      try {
        table.put(key, 1L);
        break;
      } catch (RuntimeException e) {
        Rig.say(key + ": " + Rig.why(e));
        Rig.sleep(100);
      }
    }
    return Rig.now() - since;
  }

  public static void main(String[] args) throws Exception {
    List<String> a = List.of(args);
    if (a.contains("old")) {
      String classes = Rig.CP.split(":")[0] + ":" + System.getenv("JARS_0_10_0");
      String name = FailoverOfSlowPrimaryWaitsLong.class.getName();
      String tmp = "-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir");
      System.exit(
          new ProcessBuilder("java", tmp, "-cp", classes, name).inheritIO().start().waitFor());
    }
    int slowMillis = a.contains("control") ? 1000 : a.contains("long") ? 35_000 : 15_500;
    Site.run(
        () -> {
          Site site = new Site(Rig.CP, 0);
          site.createPostgres(0, "synchronous_standby_names = '*'");
          Site.must(site.tool("pg_basebackup -D pg1 -R -c fast --no-sync"));
          site.startPostgres(1);
          Table<Long> gold = direct();
          Table<Long> elsewhere = direct();
          gold.put("ada", 0L);
          gold.put("bo", 0L);
          elsewhere.put("cy", 0L);
          site.sql(
              0,
              "postgres",
              """
              CREATE FUNCTION public.dawdle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF inet_server_port() = 5432 THEN PERFORM pg_sleep(60); END IF; RETURN new; END $$;
              CREATE TRIGGER dawdles BEFORE UPDATE ON leasehold.rows
                FOR EACH ROW EXECUTE FUNCTION public.dawdle()
              """);
          gold.async().put("ada", 1L);
          Rig.sleep(slowMillis);
          Site.must(
              "nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; };"
                  + " add rule ip cut in tcp dport 5432 drop; add rule ip cut in tcp sport 5432 drop'");
          site.sql(1, "postgres", "ALTER SYSTEM SET synchronous_standby_names = ''");
          site.sql(1, "postgres", "SELECT pg_reload_conf()");
          Site.must(site.tool("pg_ctl -w -D pg1 promote"));
          long promoted = Rig.now();
          String cancelled = Rig.sh("grep -c 'user request' " + site.dir + "/pg0.log");
          Rig.say("promoted, after " + cancelled + " cancellations");
          Rig.say("the other member wrote after " + writesAfter(elsewhere, "cy", promoted) + " ms");
          long own = writesAfter(gold, "bo", promoted);
          Rig.say("expected this one to write an unrelated key within 10 s; got " + own + " ms");
          return own > 10_000;
        });
  }
}
