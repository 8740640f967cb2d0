import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A player buys 2 items, PostgreSQL is backed up, and she buys 8 more. The backup is restored by
 * the four steps of docs/postgres-recovery.md. She then buys 5 new items, and each call returns.
 * Billing consumes the events, and drops repeats as docs/feed.md tells it to: it keeps each key's
 * highest order(). Last, support runs `put --if-version` with a version that it saw before the
 * restore.
 *
 * <p>Promise: order() "orders the items of one key in one feed", and a receiver may "keep each
 * key's highest order()" (docs/feed.md). A restore gives up P12 only "for the writes that are lost"
 * (docs/promises.md). On the bundled store, versions jump at a restore so that none repeats.
 *
 * <p>Cause: after_restore (calls.sql) leaves the rows' versions as the backup had them. New writes
 * get the versions of the lost ones again, so billing drops their events as repeats, and a stale
 * --if-version overwrites them.
 *
 * <p>The control moves the whole data by the same dump and restore, so no version goes back.
 */
public class RestoreRepeatsFeedOrder {
  static final Topic<String> PURCHASES = new Topic<>("purchases", Codecs.string());
  static final Command<String, String, Void> BUY =
      new Command<>(
          "buy",
          1,
          Codecs.string(),
          Codecs.none(),
          (player, item) -> {
            player.set(player.get() == null ? item : player.get() + "," + item);
            player.emit(PURCHASES, item);
            return null;
          });

  /** The receiving system, which is not restored with the game's database. */
  static final Map<String, History.Id> highest = new ConcurrentHashMap<>();

  static final Map<String, History.Id> delivered = new ConcurrentSkipListMap<>();
  static final List<String> billed = new CopyOnWriteArrayList<>();

  static void bill(List<Feed.Event<String>> events) {
    for (Feed.Event<String> event : events) {
      History.Id had = highest.get(event.key());
      if (had == null || event.order().compareTo(had) > 0) {
        highest.put(event.key(), event.order());
        billed.add(event.value());
      }
      delivered.put(event.value(), event.order());
    }
  }

  static void buy(String prefix, int count) throws Exception {
    try (Leasehold member = Site.member(BUY)) {
      Table<String> players =
          member.table("player", Codecs.string()).withTimeout(Duration.ofSeconds(20));
      for (int i = 0; i < count; i++) players.apply("ada", BUY, prefix + i);
      players.put("bo", prefix);
      member.events(PURCHASES).consume("billing", RestoreRepeatsFeedOrder::bill);
      Site.await("the events", 30, () -> delivered.containsKey(prefix + (count - 1)));
    }
  }

  public static void main(String[] args) {
    boolean control = List.of(args).contains("control");
    Site.run(
        () -> {
          Site site = new Site(Rig.CP, 1);
          site.createPostgres(0);
          site.sql(0, "postgres", "CREATE DATABASE game");
          site.startGateway(0, Site.url("game", 0));
          buy("kept", 2);
          if (!control) Site.must(site.tool("pg_dump -Fc -f backup game"));
          buy("lost", 8);
          String seen =
              site.sql(0, "game", "SELECT version FROM leasehold.entries WHERE key = 'bo'");

          Site.stop(site.gateways[0]);
          if (control) Site.must(site.tool("pg_dump -Fc -f backup game"));
          Site.must(site.tool("pg_restore --clean --create --exit-on-error -d postgres backup"));
          site.sql(0, "game", "CALL leasehold.after_restore()");
          site.startGateway(0, Site.url("game", 0));

          buy("new", 5);
          Rig.say("order() of each event: " + delivered);
          Rig.say("billed: " + billed);
          Rig.say(
              "put with version "
                  + seen
                  + " from before the restore: "
                  + site.cli("put", "player/bo", "stale repair", "--if-version", seen));
          String bo;
          try (Leasehold member = Site.member()) {
            bo = member.table("player", Codecs.string()).get("bo");
          }
          long got = billed.stream().filter(item -> item.startsWith("new")).count();
          Rig.say(
              "expected 5 purchases from after the restore billed, and bo = new; got "
                  + got
                  + ", and bo = "
                  + bo);
          return got != 5 || !bo.equals("new");
        });
  }
}
