package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.NotAppliedException;
import dev.leasehold.Retired;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.Value;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/**
 * Members start with random builds of one class, which lack a field, have it or drop it, while they
 * crash, pause and lose messages. No confirmed change of any field may be lost. No old build is
 * shown a value in part, since that would outdate its class for all members and seeds of this JVM.
 */
class DeploySeedsTest {
  private static final int SEEDS = Integer.getInteger("deploys.seeds", 300);
  private static final int MEMBERS = 6;
  private static final int STEPS = 150;
  private static final int KEYS = 3;

  record Hero(long gold) {}

  record Famous(long gold, long fame) {}

  @Retired("fame")
  record Forgotten(long gold) {}

  /** A class, and a write that adds 1 to each of its fields. */
  private record Build<V>(Class<V> type, UnaryOperator<V> write) {}

  private static final Build<Hero> LACKING =
      new Build<>(Hero.class, was -> new Hero(was == null ? 1 : was.gold + 1));
  private static final Build<Famous> HAVING =
      new Build<>(
          Famous.class,
          was -> was == null ? new Famous(1, 1) : new Famous(was.gold + 1, was.fame + 1));
  private static final Build<Forgotten> DROPPING =
      new Build<>(Forgotten.class, was -> new Forgotten(was == null ? 1 : was.gold + 1));

  /** How often a field has been raised for certain, and how often at most. */
  private static final class Count {
    long least;
    long most;
  }

  private static final class Run implements AutoCloseable {
    final long seed;
    final World world;
    final Cluster cluster;
    final Map<String, Count> counts = new HashMap<>();
    final Map<Service, Runnable> writers = new HashMap<>();

    Run(long seed) {
      this.seed = seed;
      world = new World(seed, null);
      cluster = new Cluster(world, Mix.plain(MEMBERS, 1, MovePolicy.NEVER_MOVE, false));
    }

    /** Returns the fame that is stored at the end. */
    long play() {
      for (Build<?> earlier : List.of(HAVING, DROPPING)) {
        var unused = open(cluster.services.get(0), earlier);
        world.runFor(SECOND);
        restart(cluster.services.get(0));
        world.runFor(5 * SECOND);
      }
      for (int i = 0; i < STEPS; i++) {
        step(world.pick(cluster.services));
        world.runFor(
            world.between(MILLISECOND, world.chance(0.02) ? 5 * SECOND : 20 * MILLISECOND));
      }
      world.runFor(10 * SECOND);
      List.copyOf(cluster.services).forEach(this::restart);
      world.runFor(10 * SECOND);
      return check();
    }

    private void step(Service service) {
      Machine machine = service.machine();
      if (world.chance(0.1)) {
        long nanos = world.between(10 * MILLISECOND, 200 * MILLISECOND);
        Machine other = world.pick(cluster.memberMachines());
        cluster.network.delay(
            packet -> packet.from().equals(other) && packet.to().equals(machine), nanos, SECOND);
      } else if (world.chance(0.01)) {
        restart(service);
      } else if (world.chance(0.01)) {
        machine.pause(world.between(MILLISECOND, 5 * SECOND));
      } else if (world.chance(0.01)) {
        List<Machine> coordinators = cluster.servers.coordinatorMachines;
        cluster.network.separate(List.of(machine), coordinators, world.between(SECOND, 5 * SECOND));
      } else if (service.up() && !machine.paused()) {
        List<Build<?>> builds = List.of(LACKING, HAVING, HAVING, DROPPING, DROPPING);
        writers.computeIfAbsent(service, unused -> writer(service, world.pick(builds))).run();
      }
    }

    private void restart(Service service) {
      service.crash();
      cluster.replace(service, false);
    }

    /** In a procedure's code, {@code table} does not wait in real time for the entry. */
    private <V> AsyncTable<V> open(Service service, Build<V> build) {
      List<AsyncTable<V>> opened = new ArrayList<>();
      Logic open =
          cells -> {
            opened.add(service.leasehold().table("heroes", Codecs.json(build.type)).async());
            return Value.ABSENT;
          };
      assertThat(Effect.of(open, List.of(), List.of(), service.machine()).cause()).isNull();
      return opened.get(0);
    }

    private <V> Runnable writer(Service service, Build<V> build) {
      AsyncTable<V> table = open(service, build);
      return () -> {
        String key = "" + world.random().nextInt(KEYS);
        CompletableFuture<V> write = table.update(key, build.write);
        count("gold of " + key, write);
        if (build.equals(HAVING)) {
          count("fame of " + key, write);
        }
      };
    }

    private void count(String field, CompletableFuture<?> write) {
      Count count = counts.computeIfAbsent(field, unused -> new Count());
      count.most++;
      var unused =
          write.whenComplete(
              (value, failure) -> {
                if (failure == null) {
                  count.least++;
                } else if (failure instanceof UpdateFailedException
                    || failure instanceof NotAppliedException) {
                  count.most--;
                }
              });
    }

    private long check() {
      var table = open(cluster.services.get(0), HAVING);
      world.runFor(SECOND);
      long fame = 0;
      for (int key = 0; key < KEYS; key++) {
        CompletableFuture<Famous> read = table.get("" + key);
        assertThat(world.runUntil(read::isDone, 10 * SECOND)).isTrue();
        Famous stored = read.join() == null ? new Famous(0, 0) : read.join();
        require("gold of " + key, stored.gold);
        require("fame of " + key, stored.fame);
        fame += stored.fame;
      }
      return fame;
    }

    private void require(String field, long stored) {
      Count count = counts.getOrDefault(field, new Count());
      assertThat(stored).as("the %s in seed %d", field, seed).isBetween(count.least, count.most);
    }

    @Override
    public void close() {
      cluster.close();
    }
  }

  @Test
  void noMixOfBuildsLosesAField() {
    int withFame = 0;
    for (int seed = 1; seed <= SEEDS; seed++) {
      try (Run run = new Run(seed)) {
        withFame += run.play() > 0 ? 1 : 0;
      }
    }
    assertThat(withFame).as("seeds in which the hold ended").isGreaterThan(SEEDS / 20);
  }

  @Test
  void aSeedReplays() {
    try (Run first = new Run(1);
        Run second = new Run(1)) {
      assertThat(first.play()).isEqualTo(second.play());
      assertThat(first.world.digest()).isEqualTo(second.world.digest());
    }
  }
}
