package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MICROSECOND;
import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.sim.world.Cores;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dead member's players all come to one survivor. */
class OrphanBurstTest {
  private static final int ORPHANS = 2000;
  private static final int OWN_KEYS = 100;

  private final World world = new World(1, null);
  private final Cluster cluster = new Cluster(world, Mix.plain(2, 1, MovePolicy.NEVER_MOVE, true));
  private final Service victim = withUsualLimits(0);
  private final Service survivor = withUsualLimits(1);
  private final AsyncTable<Long> table = tableOf(survivor);
  private final List<CompletableFuture<?>> calls = new ArrayList<>();

  private Service withUsualLimits(int seat) {
    cluster.maxInFlight = 32_768;
    cluster.memoryBytes = 32 << 20;
    cluster.services.get(seat).crash();
    Service service = cluster.replace(cluster.services.get(seat), false);
    assertThat(world.runUntil(service::up, 5 * SECOND)).isTrue();
    return service;
  }

  private static AsyncTable<Long> tableOf(Service service) {
    return service.leasehold().table("blob", Codecs.int64()).async();
  }

  private void give(Service owner, String prefix, int keys) {
    for (int key = 0; key < keys; key++) {
      var unused = tableOf(owner).put(prefix + key, 0L);
      unused = tableOf(owner).prefer(prefix + key);
      world.runFor(MILLISECOND);
    }
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @BeforeEach
  void giveOutKeys() {
    give(victim, "orphan-", ORPHANS);
    give(survivor, "own-", OWN_KEYS);
    world.runFor(6 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noCallFailsThoughTheEngineWaitsLongForEachTurn(boolean silently) {
    Cores starved = new Cores(world, 1, 100 * MILLISECOND, 50 * MICROSECOND);
    survivor.machine().runOn(starved, 20 * SECOND);
    if (silently) {
      victim.machine().pause(20 * SECOND);
    } else {
      victim.crash();
    }

    reconnect();
    for (int key = 0; key < OWN_KEYS; key++) {
      calls.add(table.put("own-" + key, 1L));
      world.runFor(30 * MILLISECOND);
    }

    allCallsSucceed();
  }

  @Test
  void noKeyIsTakenWhileOrphansWritesStillWaitInLine() {
    victim.crash();
    world.runFor(15 * SECOND);
    AtomicInteger grants = countGrantsFrom(SECOND);

    useOrphansTooFast(6 * SECOND);

    assertThat(grants.get()).isLessThan(ORPHANS / 20);
  }

  @Test
  void keysAreTakenInTheEndThoughTheLineStays() {
    victim.crash();
    world.runFor(40 * SECOND);
    AtomicInteger grants = countGrantsFrom(3 * SECOND);

    useOrphansTooFast(8 * SECOND);

    assertThat(grants.get()).isGreaterThan(ORPHANS / 10);
  }

  private AtomicInteger countGrantsFrom(long nanos) {
    AtomicInteger grants = new AtomicInteger();
    world.after(
        nanos,
        () ->
            cluster.network.watch(
                packet -> grants.addAndGet(packet.body() instanceof Acquire ? 1 : 0), 20 * SECOND));
    return grants;
  }

  private void useOrphansTooFast(long nanos) {
    survivor.machine().runOn(new Cores(world, 1, 50 * MILLISECOND, 400 * MICROSECOND), nanos);
    for (long call = 0; call < nanos / MILLISECOND; call++) {
      calls.add(table.get("orphan-" + call % ORPHANS));
      calls.add(table.put("orphan-" + call % ORPHANS, 1L));
      world.runFor(MILLISECOND);
    }
  }

  @Test
  void aRowThatWasReadBeforeItsOwnerWasFoundSilentIsNotReadAgain() {
    AtomicInteger reads = new AtomicInteger();
    cluster.network.watch(
        packet -> reads.addAndGet(packet.body() instanceof ReadKey ? 1 : 0), 20 * SECOND);
    victim.machine().pause(20 * SECOND);

    reconnect();

    allCallsSucceed();
    assertThat(reads.get()).isLessThan(ORPHANS * 5 / 4);
  }

  private void reconnect() {
    world.runFor(200 * MILLISECOND);
    for (int key = 0; key < ORPHANS; key++) {
      calls.add(table.get("orphan-" + key));
      calls.add(table.put("orphan-" + key, 1L));
      world.runFor(300 * MICROSECOND);
    }
  }

  private void allCallsSucceed() {
    world.runFor(4 * SECOND);
    assertThat(calls.stream().filter(CompletableFuture::isCompletedExceptionally).count()).isZero();
    assertThat(calls).allMatch(CompletableFuture::isDone);
  }
}
