import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * A cluster of 0.8.0 on PostgreSQL is backed up with pg_dump, as docs/upgrading.md says, and is
 * upgraded. History is turned on, and a player lends out 100 gold, which a timer is to pay back.
 * The backup is then restored with `pg_restore --clean --if-exists`, and declared a restore. That
 * dump does not know the six tables of format 4, so they stay, and pg_restore ends with "errors
 * ignored on restore".
 *
 * <p>Promise: a restore that failed or is partial is "refused, even if it was declared a restore",
 * and "history, feeds, their consumers' cursors and timers go back with the values"
 * (docs/internals/postgres.md).
 *
 * <p>Cause: fitness.sql looks at those tables only if the format is 4, and only for being empty. It
 * accepts format 3 with rows in them, and read_timers and read_history do not look at the format.
 * So the timer pays back gold that was never lent, history shows writes that are gone, and the
 * key's next commit collides with a leftover record for as long as that is kept.
 *
 * <p>The control drops the schema before the restore.
 */
public class OldDumpKeepsLaterTimers {
  static final Command<Long, Long, Void> PAY =
      new Command<>(
          "pay",
          1,
          Codecs.int64(),
          Codecs.none(),
          (purse, gold) -> {
            purse.set(purse.get() + gold);
            return null;
          });
  static final Command<Long, Long, Void> LEND =
      new Command<>(
          "lend",
          1,
          Codecs.int64(),
          Codecs.none(),
          (purse, gold) -> {
            purse.set(purse.get() - gold);
            purse.schedule("back", purse.now().plusSeconds(8), PAY, gold);
            return null;
          });
  static final Duration PATIENCE = Duration.ofSeconds(10);

  public static void main(String[] args) {
    boolean control = List.of(args).contains("control");
    Site.run(
        () -> {
          String url = Site.url("game", 0);
          Site site = new Site(System.getenv("JARS_0_8_0"), 1);
          site.createPostgres(0);
          site.sql(0, "postgres", "CREATE DATABASE game");
          site.startGateway(0, url);
          Rig.say(site.cli("put", "purse/ada", "--int64", "100"));
          Rig.say(site.cli("put", "bag/bo", "a sword"));
          Site.must(site.tool("pg_dump -Fc -f backup game"));

          site.jars = Rig.CP;
          Site.stop(site.coordinator);
          site.startCoordinator();
          Site.stop(site.gateways[0]);
          site.startGateway(0, url);
          try (Leasehold member = Site.member(PAY, LEND)) {
            Table<String> bags = member.table("bag", Codecs.string()).withTimeout(PATIENCE);
            bags.history().keepFor(Duration.ofDays(30));
            for (int i = 1; i <= 5; i++) bags.put("bo", "a sword and " + i + " shields");
            member.table("purse", Codecs.int64()).withTimeout(PATIENCE).apply("ada", LEND, 100L);
          }
          long due = Rig.now() + 8000;
          Site.stop(site.gateways[0]);
          if (!site.sql(0, "game", "SELECT count(*) FROM leasehold.timers").equals("1"))
            throw new IllegalStateException("the timer has run already");

          if (control) site.sql(0, "game", "DROP SCHEMA leasehold CASCADE");
          Rig.say(
              "pg_restore: "
                  + Rig.sh(
                      site.tool("pg_restore --clean --if-exists -d game backup")
                          + " 2>&1 | tail -n 1"));
          site.sql(0, "game", "CALL leasehold.after_restore()");
          if (!site.tryGateway(0, url)) {
            if (control) throw new IllegalStateException(site.log("gateway0"));
            Rig.say(
                "expected a refusal or the backup's state, got a refusal: " + site.log("gateway0"));
            return false;
          }

          try (Leasehold member = Site.member(PAY, LEND)) {
            Table<Long> purses = member.table("purse", Codecs.int64()).withTimeout(PATIENCE);
            Table<String> bags = member.table("bag", Codecs.string()).withTimeout(PATIENCE);
            Rig.sleep(Math.max(0, due - Rig.now()) + 4000);
            long gold = purses.get("ada");
            Rig.say(
                "bag/bo: "
                    + bags.get("bo")
                    + "; records in leasehold.history: "
                    + site.sql(0, "game", "SELECT count(*) FROM leasehold.history"));
            String put = "returns";
            try {
              for (int i = 1; i <= 5; i++) bags.put("bo", i + " bows");
              Rig.say(site.cli("history", "bag/bo"));
            } catch (LeaseholdException e) {
              put = "throws " + e.getClass().getSimpleName();
              Rig.say(site.log("gateway0").lines().reduce("", (a, b) -> b));
            }
            Rig.say(
                "expected a refusal, or 100 gold and a put that returns; got "
                    + gold
                    + " gold and a put that "
                    + put);
            return gold != 100 || !put.equals("returns");
          }
        });
  }
}
