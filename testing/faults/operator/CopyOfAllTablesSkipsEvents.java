import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * Two worlds run one game on two clusters, each with the consumer "billing". To merge them, the
 * operator stops both games, and copies every table that `leasehold tables` lists from one to the
 * other, `leasehold.schemas` first, as CHANGELOG.md has it. The second world's billing had not yet
 * come to its last 200 purchases. When it starts again it gets none of them, and is not told. Every
 * command exits with 0.
 *
 * <p>Promise: a consumer gets every committed item, and is told of any loss (docs/promises.md).
 *
 * <p>Cause: TablesCommand lists `leasehold.consumers`, and ImportCommand takes it, although its
 * cursors are true of one cluster alone, as the marks in `leasehold.imports` are.
 * ConsumerState.adoptInto takes another cluster's state for that of a restored backup, and keeps
 * its cursors. Serials follow the clock, so those lie past the entries that are still unread.
 *
 * <p>The control leaves that table out of the copy.
 */
public class CopyOfAllTablesSkipsEvents {
  public record Player(long gold) {}

  static final Topic<String> PURCHASES = new Topic<>("purchases", Codecs.string());
  static final Command<Player, String, Void> BUY =
      new Command<>(
          "buy",
          1,
          Codecs.string(),
          Codecs.none(),
          (player, order) -> {
            player.set(new Player(player.get() == null ? 99 : player.get().gold - 1));
            player.emit(PURCHASES, order);
            return null;
          });

  static final class Billing implements Feed.Handler<Feed.Event<String>> {
    final Set<String> orders = ConcurrentHashMap.newKeySet();
    final AtomicInteger missed = new AtomicInteger();

    public void handle(List<Feed.Event<String>> events) {
      events.forEach(event -> orders.add(event.value()));
    }

    public void missed(Instant since) {
      missed.incrementAndGet();
    }
  }

  static void buy(Leasehold member, String world, int from, int to) {
    Table<Player> players = member.table("player", Codecs.json(Player.class));
    for (int i = from; i < to; i++)
      players.apply(world + "-" + i % 100, BUY, world + " order " + i);
  }

  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          Site east = new Site().up(7400, 1, 1), west = new Site().up(8400, 1, 1);
          Billing eastBilling = new Billing(), westBilling = new Billing();
          try (Leasehold e = east.member(BUY);
              Leasehold w = west.member(BUY)) {
            e.events(PURCHASES).consume("billing", eastBilling);
            Feed.Subscription relay = w.events(PURCHASES).consume("billing", westBilling);
            buy(w, "west", 0, 100);
            Site.need(Site.within(30, () -> westBilling.orders.size() == 100), "west billed");
            relay.close();
            buy(w, "west", 100, 300);
            buy(e, "east", 0, 100);
            Site.need(Site.within(30, () -> eastBilling.orders.size() == 100), "east billed");
          }

          List<String> tables = new ArrayList<>(east.must("tables").lines().toList());
          Site.say("tables lists " + tables);
          tables.sort(Comparator.comparing(name -> !name.equals("leasehold.schemas")));
          for (String table : tables) {
            if (Site.control && table.equals("leasehold.consumers")) continue;
            String file = east.dir.resolve(table + ".jsonl").toString();
            east.must("export", table, file);
            Site.say("import " + table + ": " + west.cli("import", table, file));
          }
          // Any real copy takes longer than this.
          Rig.sleep(12_000);

          try (Leasehold w = west.member(BUY)) {
            w.events(PURCHASES).consume("billing", westBilling);
            buy(w, "west", 300, 400);
            Site.within(20, () -> westBilling.orders.size() == 400);
            Site.need(westBilling.orders.contains("west order 399"), "billing runs again");
            AtomicInteger kept = new AtomicInteger();
            w.events(PURCHASES).forEach(event -> kept.incrementAndGet());
            Site.need(kept.get() == 400, "the feed has all purchases");
          }
          return new Site.Verdict(
              westBilling.orders.size() < 400 && westBilling.missed.get() == 0,
              "400 purchases billed, or missed() called",
              westBilling.orders.size()
                  + " billed, and "
                  + westBilling.missed
                  + " calls of missed()");
        });
  }
}
