import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * A database with a timer is dumped. Its restore is cut short at the index timer_queue_due, as by a
 * lost session, and is then declared a restore. A gateway is started on it.
 *
 * <p>Promise: "a restore that failed, is not finished or left a table's data out" is "refused, even
 * if it was declared a restore" (docs/internals/postgres.md), and a trigger on each table refuses a
 * deletion by hand (docs/postgres-tables.md).
 *
 * <p>Cause: fitness.sql takes rows_empty for the index that a restore makes last. Since format 4,
 * the two of timer_queue come after it. Nothing makes those later, so each search for due timers
 * reads all timers. Nor does unaltered_tables give the six tables of format 4 their triggers.
 *
 * <p>The control restores all of the dump.
 */
public class RestoreCutBeforeTimerIndexes {
  static final Command<Long, Void, Void> CLOSE =
      new Command<>("close", 1, Codecs.none(), Codecs.none(), (lot, none) -> null);
  static final Command<Long, Void, Void> OPEN =
      new Command<>(
          "open",
          1,
          Codecs.none(),
          Codecs.none(),
          (lot, none) -> {
            lot.schedule("close", lot.now().plus(Duration.ofHours(8)), CLOSE, null);
            return null;
          });

  public static void main(String[] args) {
    boolean control = List.of(args).contains("control");
    Site.run(
        () -> {
          Site site = new Site(Rig.CP, 1);
          site.createPostgres(0);
          site.startGateway(0, Site.url("postgres", 0));
          try (Leasehold member = Site.member(OPEN, CLOSE)) {
            member
                .table("lot", Codecs.int64())
                .withTimeout(Duration.ofSeconds(20))
                .apply("sword", OPEN, null);
          }
          Site.must(site.tool("pg_dump -f backup.sql postgres"));
          Site.stop(site.gateways[0]);
          if (!control)
            Site.must("sed -i '/^CREATE INDEX timer_queue_due/,$d' " + site.dir + "/backup.sql");
          site.sql(0, "postgres", "CREATE DATABASE game");
          Site.must(site.tool("psql -X -v ON_ERROR_STOP=1 -d game -f backup.sql"));
          site.sql(0, "game", "CALL leasehold.after_restore()");
          if (!site.tryGateway(0, Site.url("game", 0))) {
            if (control) throw new IllegalStateException(site.log("gateway0"));
            Rig.say("expected a refusal or a whole database, got a refusal");
            return false;
          }
          Rig.sleep(10_000);
          String indexes =
              site.sql(
                  0, "game", "SELECT count(*) FROM pg_indexes WHERE tablename = 'timer_queue'");
          boolean isGuarded = false;
          try {
            site.sql(0, "game", "DELETE FROM leasehold.timer_queue WHERE due_millis > 0");
          } catch (IllegalStateException refusal) {
            isGuarded = true;
          }
          Rig.say(
              "expected a refusal, or 3 indexes of timers and a deletion by hand refused; got a gateway that serves, "
                  + indexes
                  + ", and a deletion "
                  + (isGuarded ? "refused" : "done"));
          return !indexes.equals("3") || !isGuarded;
        });
  }
}
