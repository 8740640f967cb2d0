import dev.leasehold.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;

/**
 * A table keeps its changes and its history for 2 s. PostgreSQL's clock alone is a year ahead for a
 * few seconds, in which 100 players are written, and is then corrected. Afterwards 100 other
 * players are written, and one of the first again. Those later changes and that record never leave,
 * so the feed grows without bound for a year.
 *
 * <p>Promise: "Every process drops old records ... within about 15 s of their time", and "Entries
 * leave with age as records do" (docs/internals/postgres.md).
 *
 * <p>Cause: file_entries dates an entry by the database's clock, and purge_feed (feeds.sql) stops
 * at each part's first entry that is not yet due. commit_4 (batches.sql) hands such a date on to
 * all of the key's later records.
 *
 * <p>In the control the clock stays right. It needs libfaketime.
 */
public class DatabaseClockStopsFeedPurge {
  public static void main(String[] args) {
    boolean control = List.of(args).contains("control");
    Site.run(
        () -> {
          Site site = new Site(Rig.CP, 1);
          site.createPostgres(0);
          site.stopPostgres(0, "fast");
          Path clock = Files.writeString(site.dir.resolve("clock"), "+0\n");
          String faked =
              " env LD_PRELOAD=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) FAKETIME_CACHE_DURATION=1"
                  + " FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 FAKETIME_TIMESTAMP_FILE="
                  + clock
                  + " ";
          // The library names its shared memory by process ids, which repeat between programs.
          Site.must("mount -t tmpfs tmpfs /dev/shm");
          Site.must(site.tool("pg_ctl -w -D pg0 -l pg0.log start").replace(" env ", faked));
          site.startGateway(0, Site.url("postgres", 0));
          Table<String> players =
              Site.member().table("player", Codecs.string()).withTimeout(Duration.ofSeconds(10));
          players.changes().keepFor(Duration.ofSeconds(2));
          players.history().keepFor(Duration.ofSeconds(2));

          Files.writeString(clock, control ? "+0\n" : "+365d\n");
          Rig.sleep(2500);
          for (int i = 0; i < 100; i++) players.put("during" + i, "first");
          Files.writeString(clock, "+0\n");
          Rig.sleep(2500);
          for (int i = 0; i < 100; i++) players.put("after" + i, "later");
          players.put("during0", "later");
          Rig.say(
              "the database's time is "
                  + site.sql(0, "postgres", "SELECT now()")
                  + " at "
                  + Instant.now());

          Rig.sleep(22_000);
          List<String> kept = new ArrayList<>();
          players.changes().forEach(change -> kept.add(change.value()));
          int changes = Collections.frequency(kept, "later");
          long records =
              players.history().list("during0", null, 10).entries().stream()
                  .filter(entry -> "later".equals(entry.after().value()))
                  .count();
          Rig.say(
              "entries dated ahead: "
                  + site.sql(
                      0,
                      "postgres",
                      "SELECT count(*) FROM leasehold.feed_entries WHERE filed_millis > leasehold.now_millis()"));
          Rig.say(
              "expected nothing left of the 101 writes after the correction; got "
                  + changes
                  + " changes and "
                  + records
                  + " record");
          return changes + records > 0;
        });
  }
}
