import dev.leasehold.*;
import java.util.*;

/**
 * PostgreSQL's machine has a clock that is an hour ahead, and the cluster works on it. That machine
 * is lost. The operator restores its backup on one whose clock is right, by the four steps of
 * docs/postgres-recovery.md. The gateway refuses the database and exits, saying to call
 * after_restore(). Doing that again does not help until the hour has passed.
 *
 * <p>Promise: a backup is refused only "until you declare it a restore". "The time of day need not
 * be right" (docs/promises.md).
 *
 * <p>Cause: Candidate.requireSuccessorOf compares the horizon that after_restore set, by the new
 * machine's clock, with the anchor's time, by the lost one's.
 *
 * <p>In the control both clocks are right. It needs libfaketime.
 */
public class FastClockBlocksRestore {
  public static void main(String[] args) {
    boolean control = List.of(args).contains("control");
    Site.run(
        () -> {
          Site site = new Site(Rig.CP, 1);
          site.createPostgres(0);
          site.sql(0, "postgres", "CREATE DATABASE game");
          site.stopPostgres(0, "fast");
          String faked =
              " env LD_PRELOAD=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1)"
                  + " FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 FAKETIME="
                  + (control ? "+0 " : "+1h ");
          // The library names its shared memory by process ids, which repeat between programs.
          Site.must("mount -t tmpfs tmpfs /dev/shm");
          Site.must(site.tool("pg_ctl -w -D pg0 -l pg0.log start").replace(" env ", faked));
          site.startGateway(0, Site.url("game", 0));
          try (Leasehold member = Site.member()) {
            member.table("gold", Codecs.int64()).put("ada", 500L);
          }
          Site.must(site.tool("pg_dump -Fc -f backup game"));
          site.stopPostgres(0, "immediate");

          Site.stop(site.gateways[0]);
          site.createPostgres(1);
          Site.must(site.tool("pg_restore -p 5433 --create --exit-on-error -d postgres backup"));
          for (int i = 0; i < 3; i++) {
            site.sql(1, "game", "CALL leasehold.after_restore()");
            if (site.tryGateway(0, Site.url("game", 1))) {
              Rig.say("served; ada has " + Site.member().table("gold", Codecs.int64()).get("ada"));
              return false;
            }
          }
          Rig.say(
              "expected the restore to be served; after three declarations got:\n"
                  + site.log("gateway0"));
          return true;
        });
  }
}
