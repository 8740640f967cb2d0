package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.Table;
import dev.leasehold.internal.feed.Recipient;
import dev.leasehold.internal.feed.Worker;
import dev.leasehold.internal.history.KeyPast;
import dev.leasehold.sim.check.Handled;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Shop;
import dev.leasehold.sim.world.Mishaps;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Has members consume every table's changes and a shop's events, with subscriptions that come and
 * go, and handlers that are slow or fail. The API has threads, so it runs their workers itself.
 */
final class Consumers {
  private static final String NAME = "analytics";
  private static final String SALES = Feeds.eventsOf(Shop.SALES.name());

  /** A dead worker's lease, a call that is lost, and the longest pause after a failure. */
  private static final long CATCH_UP_NANOS = 20 * SECOND;

  final Set<String> feeds = new TreeSet<>(Set.of(SALES));

  private final Cluster cluster;
  private final World world;
  private final Handled handled;
  private final List<Subscription> open = new ArrayList<>();
  private long opened;
  private boolean calm;

  Consumers(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
    handled = new Handled(world);
    for (int key = 0; key < cluster.mix.keys(); key++) {
      feeds.add(Feeds.changesOf(Request.key(key).table()));
    }
    world.after(0, this::comeAndGo);
  }

  private void comeAndGo() {
    if (calm) {
      return;
    }
    Service service = world.pick(cluster.services);
    if (open.size() > world.random().nextInt(4 * feeds.size())) {
      Subscription leaving = world.pick(open);
      leaving.execute(() -> leaving.worker.leave(world.chance(0.2)));
    } else if (service.up()) {
      open.add(new Subscription(service, world.pick(List.copyOf(feeds))));
    }
    world.after(world.between(10 * MILLISECOND, 2 * SECOND), this::comeAndGo);
  }

  /** Begins to sell, once events are kept for longer than any clock here is wrong. */
  void sell() {
    Service service = world.pick(cluster.services);
    if (calm) {
      return;
    } else if (service.up() && !service.machine().paused() && !world.stalling()) {
      Table<Long> shop = Shop.open(service.leasehold());
      int key = world.random().nextInt(Shop.KEYS - 1);
      boolean refuses = world.chance(0.2);
      var unused =
          world.chance(0.5)
              ? shop.async().apply("s" + key, Shop.SELL, refuses)
              : service
                  .leasehold()
                  .transactAsync(
                      Shop.BARTER, shop.key("s" + key), shop.key("s" + (key + 1)), refuses);
    }
    world.after(world.between(MILLISECOND / 10, SECOND), this::sell);
  }

  /** Closes every subscription. */
  void stop() {
    calm = true;
    open.forEach(each -> each.execute(() -> each.worker.leave(false)));
    world.require(
        world.runUntil(open::isEmpty, CATCH_UP_NANOS), "recovery", () -> "a worker cannot leave");
  }

  private void settle(CompletableFuture<?> call) {
    world.require(world.runUntil(call::isDone, CATCH_UP_NANOS), "deadline", call::toString);
  }

  /** Has a new member go on from the saved cursors, and checks all that has been handled. */
  void check(Service reader, List<List<KeyPast.Write>> histories) {
    feeds.forEach(feed -> open.add(new Subscription(reader, feed)));
    world.runFor(CATCH_UP_NANOS);
    for (int key = 0; key < histories.size(); key++) {
      handled.requireChanges(Request.key(key), histories.get(key));
    }
    for (int key = 0; key < Shop.KEYS; key++) {
      var count =
          Shop.open(reader.leasehold())
              .withTimeout(Duration.ofNanos(CATCH_UP_NANOS))
              .async()
              .get("s" + key);
      settle(count);
      handled.requireSales("s" + key, Objects.requireNonNullElse(count.join(), 0L));
    }
    cluster.count("items of feeds", handled.items());
    cluster.count("items that came again", handled.repeats());
  }

  private final class Subscription implements Recipient {
    final Worker worker;
    private final Service service;
    private final String feed;

    /** Whether its thread is in a step, where it can stall while the world goes on. */
    private boolean running;

    Subscription(Service service, String feed) {
      this.service = service;
      this.feed = feed;
      worker =
          new Worker(feed, NAME, ++opened, service.feedCalls(this::execute), this, world.random());
      execute(this::tick);
    }

    /** Runs a step on the worker's thread, unless its process ends first. */
    void execute(Runnable step) {
      Mishaps.spare(() -> after(0, step));
    }

    private void after(long nanos, Runnable step) {
      world.after(
          nanos,
          () -> {
            if (!service.up()) {
              open.remove(this);
            } else if (service.machine().paused() || running) {
              after(Math.max(MILLISECOND, service.machine().pausedUntil() - world.now()), step);
            } else {
              running = true;
              step.run();
              running = false;
            }
          });
    }

    private void tick() {
      worker.tick();
      if (worker.hasLeft()) {
        open.remove(this);
      } else {
        after(Worker.TICK_NANOS, this::tick);
      }
    }

    @Override
    public void take(OptionalLong missedSinceMillis, List<Portion> batch, Progress progress) {
      world.require(missedSinceMillis.isEmpty(), "feed", () -> feed + " is said to have a gap");
      List<Item> items = new ArrayList<>();
      for (int i = 0; i < batch.size(); i++) {
        FeedQuery.Entry entry = batch.get(i).entry();
        List<Runnable> all = feed.equals(SALES) ? handled.sales(entry) : handled.changes(entry);
        for (int index = batch.get(i).finished(); index < all.size(); index++) {
          items.add(new Item(entry, i, index, all.get(index)));
        }
      }
      call(items, progress);
    }

    /** One call of the handler, which gets all of the items or the first few. */
    private void call(List<Item> items, Progress progress) {
      boolean succeeds = calm || world.chance(0.9);
      int count =
          items.size() > 1 && world.chance(0.5)
              ? 1 + world.random().nextInt(items.size() - 1)
              : items.size();
      after(
          world.between(1, !calm && world.chance(0.1) ? 5 * SECOND : 10 * MILLISECOND),
          () -> {
            if (!succeeds) {
              progress.ended(Ending.FAILED);
              return;
            }
            List<Item> given = items.subList(0, count);
            world.trace(() -> "FEED " + service + " has handled " + given + " of " + feed);
            given.forEach(item -> item.finish.run());
            if (count == items.size()) {
              progress.ended(Ending.HANDLED);
            } else if (progress.reached(items.get(count).place, items.get(count).index)) {
              call(items.subList(count, items.size()), progress);
            } else {
              progress.ended(Ending.STOPPED);
            }
          });
    }
  }

  /** One item of the entry that has that place in its batch. */
  private record Item(FeedQuery.Entry entry, int place, int index, Runnable finish) {
    @Override
    public String toString() {
      return entry.key() + "@" + entry.version() + "." + index;
    }
  }
}
