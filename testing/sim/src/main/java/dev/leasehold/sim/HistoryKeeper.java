package dev.leasehold.sim;

import dev.leasehold.History;
import dev.leasehold.Limits;
import dev.leasehold.internal.history.KeyPast;
import dev.leasehold.internal.history.Settings;
import dev.leasehold.sim.check.Records;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistorySetting;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns every table's history on, often in the midst of the storm, and checks it at the end. The
 * API's calls block, so it calls members' stores as they do.
 */
final class HistoryKeeper {
  private static final long PATIENCE_NANOS = 20 * World.SECOND;

  private final Cluster cluster;
  private final World world;
  private final @Nullable Consumers consumers;
  private final Set<String> unconfirmed = new TreeSet<>();
  private long keptFrom = Long.MAX_VALUE;

  /** The only member that is up once the run has ended. */
  private @Nullable Service survivor;

  /** If there are consumers, their feeds are turned on first, and so hold all of the history. */
  HistoryKeeper(Cluster cluster, @Nullable Consumers consumers) {
    this.consumers = consumers;
    this.cluster = cluster;
    this.world = cluster.world;
    for (int key = 0; key < cluster.mix.keys(); key++) {
      unconfirmed.add(Request.key(key).table());
    }
    world.after(world.chance(0.3) ? 0 : world.random().nextLong(5 * World.SECOND), this::begin);
  }

  private void begin() {
    Consumers feeds = consumers;
    if (feeds == null) {
      turnOn(unconfirmed, this::confirmed);
    } else {
      turnOn(
          new TreeSet<>(feeds.feeds),
          () -> {
            feeds.sell();
            turnOn(unconfirmed, this::confirmed);
          });
    }
  }

  private void turnOn(Set<String> names, Runnable then) {
    turnOn(world, () -> survivor != null ? survivor : world.pick(cluster.services), names, then);
  }

  /** Takes each name out of the set once the whole store has its setting. */
  static void turnOn(World world, Supplier<Service> member, Set<String> names, Runnable then) {
    for (String name : names) {
      HistorySetting on =
          Settings.next(Feeds.firstSetting(name), Limits.MAX_TIME_TO_LIVE.toMillis(), 0);
      Runnable confirmed =
          () -> {
            if (names.remove(name) && names.isEmpty()) {
              then.run();
            }
          };
      member.get().withStore(store -> store.setHistory(on, newest -> world.after(0, confirmed)));
    }
    if (!names.isEmpty()) {
      world.after(3 * World.SECOND, () -> turnOn(world, member, names, then));
    }
  }

  private void confirmed() {
    world.trace(() -> "HISTORY is kept from now on");
    keptFrom = cluster.history.position();
  }

  /** Reads every key's history through a member, in pages of any size, and checks it. */
  void check(Service reader) {
    survivor = reader;
    // A short run can end between a try that found its member down and the next.
    world.require(
        world.runUntil(unconfirmed::isEmpty, PATIENCE_NANOS),
        "recovery",
        () -> "no history of " + unconfirmed);
    List<List<KeyPast.Write>> pasts = new ArrayList<>();
    for (int key = 0; key < cluster.mix.keys(); key++) {
      List<KeyPast.Write> past = new ArrayList<>();
      History.Id next = null;
      do {
        KeyPast.Writes page =
            new KeyPast(Request.key(key), query -> read(reader, query), 0)
                .list(next, world.random().nextInt(1, 100));
        past.addAll(page.writes());
        next = page.next();
      } while (next != null);
      Collections.reverse(past);
      pasts.add(past);
      cluster.count("records of history", past.size());
    }
    new Records(world, cluster.servers.durable, cluster.history, keptFrom, pasts).check();
    if (consumers != null) {
      consumers.check(reader, pasts);
    }
  }

  private HistoryQuery.Page read(Service reader, HistoryQuery query) {
    List<HistoryQuery.Page> answers = new ArrayList<>();
    reader.withStore(store -> store.readHistory(query, answers::add));
    world.require(
        world.runUntil(() -> !answers.isEmpty(), PATIENCE_NANOS),
        "recovery",
        () -> "no answer to " + query);
    return answers.get(0);
  }
}
