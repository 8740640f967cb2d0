import java.util.*;

/**
 * The URL's first host is the true primary, which takes a second to accept a connection. Stale
 * copies run at its other two, as deposed primaries do. The primary restarts. Writes should go on
 * about 2 s later, but the search keeps taking the copies. The control starts only one copy.
 */
public class SlowPrimaryLosesToCopies {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          Fleet.Postgres primary = f.new Postgres(f.dir.resolve("true"), 0).start(5432);
          f.upOnPostgres(null);
          String url = Fleet.jdbc(5432, 5433, 5434);
          Fleet.Member first = f.member("first", url);
          first.must("put ada 1");
          List<Fleet.Postgres> copies = new ArrayList<>();
          for (int i = 0; i < (f.control ? 1 : 2); i++)
            copies.add(f.new Postgres(f.dir.resolve("copy" + i), 5432));
          first.must("put ada 2");
          first.close();
          for (int i = 0; i < copies.size(); i++)
            copies.get(i).start(5433 + i, "synchronous_standby_names=gone");
          Fleet.sql(5432, "ALTER SYSTEM SET pre_auth_delay = 1");
          Fleet.sql(5432, "SELECT pg_reload_conf()");
          long longest = 0;
          for (int round = 0; round < 3; round++) {
            Fleet.Member member = f.member("member" + round, url);
            member.must("add bob 1");
            primary.stop("QUIT");
            member.call("count-up eve");
            Rig.sleep(3000);
            primary.start(5432);
            long since = Rig.now();
            String answer = member.retry(30, "add bob 1");
            long took = Rig.now() - since;
            Fleet.say(took + " ms after the primary's restart: " + answer);
            longest = Math.max(longest, took);
            member.process.destroyForcibly().waitFor();
            Rig.sleep(3000);
          }
          return longest > 6000;
        });
  }
}
