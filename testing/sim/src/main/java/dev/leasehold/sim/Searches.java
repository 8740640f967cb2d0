package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.internal.index.Definition;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.HistorySetting;
import java.util.ArrayList;
import java.util.List;

/** Creates indexes on every table, often in the midst of the storm, and keeps querying them. */
final class Searches {
  private static final int TRIES_AFTER_RESTART = 20;

  private record Created(int someKey, Definition index) {}

  private final Cluster cluster;
  private final World world;
  private final List<Created> created = new ArrayList<>();
  private boolean isStopped;

  Searches(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world;
  }

  void play() {
    for (int key = 0; key < cluster.mix.keys(); key++) {
      for (List<String> fields : Searcher.FIELDS) {
        Created wanted =
            new Created(
                key, Definition.of(Request.key(key).table(), fields.toArray(String[]::new)));
        world.after(world.random().nextLong(20 * SECOND), () -> create(wanted));
      }
    }
    search();
  }

  private void create(Created wanted) {
    if (isStopped || created.contains(wanted)) {
      return;
    }
    HistorySetting on = Definition.toggled(HistorySetting.none(wanted.index.name()));
    world
        .pick(cluster.services)
        .withStore(
            store -> store.setHistory(on, newest -> world.after(0, () -> created.add(wanted))));
    world.after(3 * SECOND, () -> create(wanted));
  }

  private void search() {
    if (!isStopped) {
      if (!created.isEmpty()) {
        Created one = world.pick(created);
        new Searcher(cluster, one.someKey, one.index, world.chance(0.3))
            .readPage(world.pick(cluster.services), null);
      }
      world.after(world.between(MILLISECOND, 300 * MILLISECOND), this::search);
    }
  }

  void stop() {
    isStopped = true;
  }

  /** Once all is calm, every index must answer in full. */
  void check(Service reader) {
    for (Created one : created) {
      Searcher whole = null;
      for (int tries = 0; whole == null || !whole.hasEnded; tries++) {
        world.require(
            tries < TRIES_AFTER_RESTART, "recovery", () -> one.index + " does not answer");
        Searcher next = new Searcher(cluster, one.someKey, one.index, true);
        next.readPage(reader, null);
        world.runUntil(() -> next.hasEnded, SECOND);
        whole = next;
      }
    }
  }
}
