package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.FOREVER;
import static dev.leasehold.sim.world.World.MICROSECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Cores;
import dev.leasehold.sim.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;

/**
 * Four members with one core each, on which a message takes 100 µs. Whatever a test offers them,
 * other calls go to quiet keys of all members.
 */
abstract class SlowMembers {
  static final int MEMBERS = 4;
  static final int MAX_IN_FLIGHT = 4096;
  static final int ACCOUNTS = 200;
  static final int QUIET_KEYS = 200;
  static final int QUIET_RATE = 100;

  final World world = new World(1, null);
  final Cluster cluster =
      new Cluster(world, Mix.plain(MEMBERS, ACCOUNTS, MovePolicy.ADAPTIVE, true));

  Offered quiet = new Offered(world);

  SlowMembers() {
    cluster.maxInFlight = MAX_IN_FLIGHT;
    cluster.memoryBytes = 64 << 20;
    for (Service member : List.copyOf(cluster.services)) {
      member.crash();
      assertThat(world.runUntil(cluster.replace(member, false)::up, 5 * SECOND)).isTrue();
    }
    for (int key = 0; key < ACCOUNTS; key++) {
      Service member = cluster.services.get(key % MEMBERS);
      cluster.await(member, cluster.request(Kind.PUT, Temper.WILLING, key), null);
    }
    for (int key = 0; key < QUIET_KEYS; key++) {
      quiet.add(gold(key % MEMBERS).put("quiet" + key, 0L));
      quiet.add(gold(key % MEMBERS).prefer("quiet" + key));
    }
    world.runFor(5 * SECOND);
    for (Service member : cluster.services) {
      member.machine().runOn(new Cores(world, 1, 20 * MICROSECOND, 100 * MICROSECOND), FOREVER);
    }
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  /** Makes calls at a rate, and starts a new count of those on quiet keys. */
  Offered offer(int rate, int seconds, Supplier<CompletableFuture<?>> call) {
    Offered calls = new Offered(world);
    quiet = new Offered(world);
    for (int i = 0; i < rate * seconds; i++) {
      calls.add(call.get());
      if (i % (rate / QUIET_RATE) == 0) {
        quiet.add(gold(anyMember()).put("quiet" + world.random().nextInt(QUIET_KEYS), 1L));
      }
      world.runFor(SECOND / rate);
    }
    return calls;
  }

  /** It commits a refusal, so that the values do not grow. */
  CompletableFuture<?> call(Kind kind, Integer... keys) {
    return cluster
        .request(kind, Temper.REFUSING, keys)
        .call(cluster.services.get(anyMember()).leasehold(), null);
  }

  int anyMember() {
    return world.random().nextInt(MEMBERS);
  }

  AsyncTable<Long> gold(int member) {
    return cluster.services.get(member).leasehold().table("blob", Codecs.int64()).async();
  }
}
