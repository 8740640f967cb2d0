package dev.leasehold.sim;

import dev.leasehold.internal.mirror.Follower;
import dev.leasehold.internal.mirror.Sink;
import dev.leasehold.sim.check.Durable;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Trails;
import dev.leasehold.sim.world.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One mirror of a table, whose copy is checked against what the store has held (P15). */
final class MirrorCopy implements Sink {
  private final Cluster cluster;
  private final World world;
  private final Durable durable;
  private final String table;
  private final MirrorThread thread;
  private final Follower follower;
  private final Map<Integer, State> copy = new HashMap<>();
  private boolean hasBegun;
  private boolean isLoaded;

  /** How many calls of {@link #catchUp} have yet to complete. */
  int behind;

  MirrorCopy(Cluster cluster, String table) {
    this.cluster = cluster;
    this.world = cluster.world;
    this.durable = cluster.servers.durable;
    this.table = table;
    this.thread = new MirrorThread(cluster);
    this.follower = new Follower(table, thread, thread, this);
  }

  void start() {
    thread.start(follower);
  }

  @Override
  public void loading() {
    thread.inWorld(
        () -> {
          world.require(!hasBegun, "P15", () -> this + " began again, though all changes are kept");
          hasBegun = true;
        });
  }

  @Override
  public void take(List<State> states) {
    thread.inWorld(() -> states.forEach(this::take));
  }

  private void take(State state) {
    int key = Integer.parseInt(state.name().substring(1));
    int[] trail = Trails.decode(state.stored());
    world.trace(() -> "MIRROR has k" + key + " at " + state.version() + ": " + Trails.print(trail));
    world.require(
        durable.hasCommitted(key, state.version(), trail),
        "P15",
        () -> this + " gave k" + key + " a value that version " + state.version() + " never had");
    State before = copy.put(key, state);
    world.require(
        !isLoaded || before == null || before.version() < state.version(),
        "P15",
        () -> this + " took k" + key + " back to version " + state.version());
  }

  @Override
  public void loaded() {
    thread.inWorld(() -> isLoaded = true);
  }

  void catchUp() {
    int[] atCall = IntStream.range(0, cluster.mix.keys()).map(durable::commits).toArray();
    behind++;
    var unused =
        follower.catchUp(World.FOREVER).thenRun(() -> thread.inWorld(() -> caughtUp(atCall)));
  }

  private void caughtUp(int[] atCall) {
    behind--;
    cluster.count("mirrors that caught up", 1);
    for (int key = 0; key < atCall.length; key++) {
      if (Request.key(key).table().equals(table)) {
        requireSince(key, atCall[key]);
      }
    }
  }

  private void requireSince(int key, int commits) {
    State state = copy.get(key);
    int @Nullable [] shown = state == null ? null : Trails.decode(state.stored());
    world.require(
        durable.trailsSince(key, commits).stream().anyMatch(held -> Arrays.equals(held, shown)),
        "P15",
        () -> this + " has caught up, and still shows k" + key + " as " + Trails.print(shown));
  }

  void close() {
    thread.close();
  }

  @Override
  public String toString() {
    return "a mirror of " + table;
  }
}
