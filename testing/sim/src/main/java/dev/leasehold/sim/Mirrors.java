package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.Feeds;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/** Opens and closes mirrors all through the storm, and keeps having them catch up. */
final class Mirrors implements AutoCloseable {
  private static final int MOST_OPEN = 2;
  private static final long CATCH_UP_NANOS = 20 * SECOND;

  private final Cluster cluster;
  private final World world;
  private final List<MirrorCopy> open = new ArrayList<>();
  private boolean isStopped;

  Mirrors(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world;
  }

  void play() {
    String table = Request.key(world.random().nextInt(cluster.mix.keys())).table();
    world.after(
        world.random().nextLong(3 * SECOND),
        () ->
            HistoryKeeper.turnOn(
                world,
                () -> world.pick(cluster.services),
                new TreeSet<>(List.of(Feeds.changesOf(table))),
                () -> step(table)));
  }

  private void step(String table) {
    if (isStopped) {
      return;
    }
    if (open.isEmpty() || world.chance(0.1)) {
      if (open.size() == MOST_OPEN) {
        open.remove(MOST_OPEN - 1).close();
      }
      open.add(new MirrorCopy(cluster, table));
      open.get(open.size() - 1).start();
    }
    world.pick(open).catchUp();
    world.after(world.between(10 * MILLISECOND, 2 * SECOND), () -> step(table));
  }

  /** Once all is calm, each must catch up, which then means that it has what the table does. */
  void check() {
    isStopped = true;
    open.forEach(MirrorCopy::catchUp);
    world.require(
        world.runUntil(() -> open.stream().allMatch(each -> each.behind == 0), CATCH_UP_NANOS),
        "recovery",
        () -> "a mirror does not catch up");
    close();
  }

  @Override
  public void close() {
    open.forEach(MirrorCopy::close);
    open.clear();
  }
}
