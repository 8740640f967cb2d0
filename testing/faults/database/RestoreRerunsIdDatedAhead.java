import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * A shop whose clock is 45 s ahead dates an order, and the game pays it under that id. The payment
 * emits an event, which billing gets. PostgreSQL is then restored from an earlier backup by the
 * manual's four steps, and the shop retries the order.
 *
 * <p>Promise: "A retry of a request from before the restore whose receipt was lost is answered
 * 'unknown', and does not run again" (docs/postgres-recovery.md). A wrong clock "cannot make one
 * run twice" (the Javadoc of RequestId). The library takes ids that are dated up to an hour ahead.
 *
 * <p>Cause: after_restore (restore.sql) sets the horizon to the database's time of day, which does
 * not cover an id that is dated later. outcomeOf says NOT_SO_FAR, and the retry runs.
 *
 * <p>The control dates the order by a right clock. With "hour" it is 55 minutes ahead.
 */
public class RestoreRerunsIdDatedAhead {
  static final Topic<String> PAID = new Topic<>("paid", Codecs.string());
  static final Command<Long, Long, Long> PAY =
      new Command<>(
          "pay",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (purse, gold) -> {
            purse.set(purse.get() + gold);
            purse.emit(PAID, "order-17");
            return purse.get();
          });
  static final Set<Object> billed = Collections.synchronizedSet(new LinkedHashSet<>());

  static void pay(RequestId id) throws Exception {
    try (Leasehold member = Site.member(PAY)) {
      Table<Long> gold = member.table("gold", Codecs.int64()).withTimeout(Duration.ofSeconds(20));
      int before = billed.size();
      Rig.say("outcomeOf: " + member.outcomeOf(id, gold.key("ada")));
      Rig.say("paid: " + gold.apply("ada", PAY, 500L, id));
      member.events(PAID).consume("billing", events -> events.forEach(e -> billed.add(e.id())));
      Site.await("the event", 30, () -> billed.size() > before);
    } catch (OutcomeUnknownException e) {
      Rig.say("unknown, too old: " + e.isTooOld());
    }
  }

  public static void main(String[] a) {
    List<String> args = List.of(a);
    int ahead = args.contains("control") ? 0 : args.contains("hour") ? 3300 : 45;
    Site.run(
        () -> {
          Site site = new Site(Rig.CP, 1);
          site.createPostgres(0);
          site.sql(0, "postgres", "CREATE DATABASE game");
          site.startGateway(0, Site.url("game", 0));
          site.cli("put", "gold/ada", "--int64", "100");
          Site.must(site.tool("pg_dump -Fc -f backup game"));
          RequestId order = RequestId.of("order-17", Instant.now().plusSeconds(ahead));
          pay(order);

          Site.stop(site.gateways[0]);
          Site.must(site.tool("pg_restore --clean --create --exit-on-error -d postgres backup"));
          site.sql(0, "game", "CALL leasehold.after_restore()");
          site.startGateway(0, Site.url("game", 0));
          pay(order);
          Rig.say("expected one event for the order; got " + billed);
          return billed.size() != 1;
        });
  }
}
