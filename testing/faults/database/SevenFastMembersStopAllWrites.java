import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * Seven members on a machine whose clock is 40 s ahead write for a few seconds and stop. PostgreSQL
 * is restored by the manual. A new member with a right clock then makes plain puts until that date
 * has passed. They end as too old. The control has six. With "restarts" one member starts nine
 * times.
 */
public class SevenFastMembersStopAllWrites {
  public static class Fast {
    public static void main(String[] a) {
      for (int i = 0; a[0].equals("0") && i < 9; i++)
        try (Leasehold one = Site.member()) {
          one.table("gold", Codecs.int64()).withTimeout(Duration.ofSeconds(20)).put("p", 1L);
        }
      List<Leasehold> all = new ArrayList<>();
      for (int i = 0; i < Integer.parseInt(a[0]); i++) all.add(Site.member());
      for (long round = 0; round < 16 && !all.isEmpty(); round++, Rig.sleep(500))
        for (int i = 0; i < all.size(); i++)
          all.get(i)
              .table("gold", Codecs.int64())
              .withTimeout(Duration.ofSeconds(20))
              .put("p" + i, round);
      all.forEach(Leasehold::close);
      System.exit(0);
    }
  }

  public static void main(String[] a) {
    List<String> args = List.of(a);
    Site.run(
        () -> {
          Site site = new Site(Rig.CP, 1);
          site.createPostgres(0);
          site.sql(0, "postgres", "CREATE DATABASE game");
          site.startGateway(0, Site.url("game", 0));
          site.cli("put", "gold/ada", "--int64", "100");
          Site.must(site.tool("pg_dump -Fc -f backup game"));
          Site.must(
              "FAKETIME=+40 FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 LD_PRELOAD=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) java -XX:TieredStopAtLevel=1 -cp '%s' '%s' %d"
                  .formatted(
                      Rig.CP,
                      Fast.class.getName(),
                      args.contains("control") ? 6 : args.contains("restarts") ? 0 : 7));
          long end = Rig.now() + 44_000;
          Site.stop(site.gateways[0]);
          Site.must(site.tool("pg_restore --clean --create --exit-on-error -d postgres backup"));
          site.sql(0, "game", "CALL leasehold.after_restore()");

          site.startGateway(0, Site.url("game", 0));
          int tooOld = 0, done = 0;
          try (Leasehold member = Site.member()) {
            Table<Long> gold =
                member.table("gold", Codecs.int64()).withTimeout(Duration.ofSeconds(20));
            Rig.say("serving again");
            for (; Rig.now() < end; Rig.sleep(500))
              try {
                gold.put("ada", 1L);
                done++;
              } catch (OutcomeUnknownException e) {
                if (e.isTooOld() && tooOld++ == 0) Rig.say(e.getMessage());
              }
          }
          Rig.say(done + " new puts succeeded, and " + tooOld + " were called too old");
          return tooOld > 0;
        });
  }
}
