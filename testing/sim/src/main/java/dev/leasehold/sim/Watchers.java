package dev.leasehold.sim;

import dev.leasehold.TableKey;
import dev.leasehold.Watch;
import dev.leasehold.sim.check.Durable;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Trails;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens watches, and checks that each gets committed states in order and ends at the newest. */
final class Watchers {
  private final Cluster cluster;
  private final World world;
  private final Durable durable;
  private final List<Watching> open = new ArrayList<>();

  private final class Watching {
    final Service service;
    final int key;
    final Watch<int[]> watch;

    /** The earliest commit that its last state can be. */
    int commits;

    boolean hasState;
    int @Nullable [] last;

    Watching(Service service, int key) {
      this.service = service;
      this.key = key;
      TableKey<int[]> named = Request.open(service.leasehold(), key);
      watch = named.table().watch(named.key());
    }

    void ask() {
      if (!service.up()) {
        return;
      } else if (service.machine().paused()) {
        world.after(100 * World.MILLISECOND, this::ask);
        return;
      }
      // A fault can make a codec throw, and that state is then missed for good.
      var unused =
          watch
              .nextAsync()
              .whenComplete(
                  (state, failure) ->
                      world.after(0, failure == null ? () -> got(state) : this::close));
    }

    void got(int @Nullable [] state) {
      world.trace(() -> "WATCH of k" + key + " at " + service + " gets " + Trails.print(state));
      List<int @Nullable []> since = durable.trailsSince(key, commits);
      int at = 0;
      while (at < since.size() && !Arrays.equals(since.get(at), state)) {
        at++;
      }
      world.require(
          at < since.size(),
          "watch",
          () ->
              Trails.print(state)
                  + " of k"
                  + key
                  + " is not committed after "
                  + Trails.print(last));
      commits += at;
      last = state;
      hasState = true;
      cluster.count("watched states", 1);
      world.after(world.between(1, 200 * World.MILLISECOND), this::ask);
    }

    boolean isCurrent() {
      return !service.up() || (hasState && Arrays.equals(last, durable.trail(key)));
    }

    void close() {
      open.remove(this);
      if (service.up()) {
        watch.close();
      }
    }

    @Override
    public String toString() {
      return "k" + key + " at " + service;
    }
  }

  Watchers(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
    durable = cluster.servers.durable;
  }

  void watch(int key) {
    Service service = world.pick(cluster.services);
    if (service.steady()) {
      Watching watching = new Watching(service, key);
      open.add(watching);
      watching.ask();
    }
  }

  /** Waits for every watch to reach its key's newest state, and closes them. */
  void finish(long limitNanos) {
    world.require(
        world.runUntil(() -> open.stream().allMatch(Watching::isCurrent), limitNanos),
        "watch",
        () -> "never current: " + open.stream().filter(each -> !each.isCurrent()).toList());
    List.copyOf(open).forEach(Watching::close);
  }
}
