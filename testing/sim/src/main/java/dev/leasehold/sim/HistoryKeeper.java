package dev.leasehold.sim;

import dev.leasehold.History;
import dev.leasehold.Limits;
import dev.leasehold.internal.history.KeyPast;
import dev.leasehold.internal.history.Settings;
import dev.leasehold.sim.check.Records;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistorySetting;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Turns every table's history on, often in the midst of the storm, and checks it at the end. The
 * API's calls block, so it calls members' stores as they do.
 */
final class HistoryKeeper {
  private static final long PATIENCE_NANOS = 20 * World.SECOND;

  private final Cluster cluster;
  private final World world;
  private final Set<String> unconfirmed = new TreeSet<>();
  private long keptFrom = Long.MAX_VALUE;

  HistoryKeeper(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world;
    for (int key = 0; key < cluster.mix.keys(); key++) {
      unconfirmed.add(Request.key(key).table());
    }
    world.after(world.chance(0.3) ? 0 : world.random().nextLong(5 * World.SECOND), this::turnOn);
  }

  private void turnOn() {
    for (String table : unconfirmed) {
      HistorySetting on =
          Settings.next(HistorySetting.none(table), Limits.MAX_TIME_TO_LIVE.toMillis(), 0);
      world
          .pick(cluster.services)
          .withStore(store -> store.setHistory(on, newest -> confirmed(table)));
    }
    if (!unconfirmed.isEmpty()) {
      world.after(3 * World.SECOND, this::turnOn);
    }
  }

  private void confirmed(String table) {
    if (unconfirmed.remove(table) && unconfirmed.isEmpty()) {
      world.trace(() -> "HISTORY is kept from now on");
      keptFrom = cluster.history.position();
    }
  }

  /** Reads every key's history through a member, in pages of any size, and checks it. */
  void check(Service reader) {
    world.require(unconfirmed.isEmpty(), "recovery", () -> "no history of " + unconfirmed);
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
