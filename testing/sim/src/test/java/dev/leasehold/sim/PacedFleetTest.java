package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Faults in a fleet that is large enough to pace its packets, which no random seed's is. */
class PacedFleetTest {
  private static final int MEMBERS = 300;
  private static final int KEYS = 2 * MEMBERS;

  /** Only requests that follow each other closely can share a packet. */
  private static final int CALLS_IN_A_ROW = 4;

  private final World world = new World(1, null);
  private final Cluster cluster =
      new Cluster(world, Mix.plain(MEMBERS, 1, MovePolicy.NEVER_MOVE, true));
  private final List<AsyncTable<Long>> tables =
      cluster.services.stream()
          .map(each -> each.leasehold().table("blob", Codecs.int64()).async())
          .toList();
  private final List<String> counted = new ArrayList<>();
  private int calls;

  @AfterEach
  void close() {
    cluster.close();
  }

  /** A member that was not paced would send about 200 probes. */
  @Test
  void itProbesStalledCoordinatorsSparinglyAndKeepsItsLeases() {
    countUp("before/", MEMBERS, SECOND);
    AtomicInteger probes = new AtomicInteger();
    cluster.network.watch(
        packet -> probes.addAndGet(packet.body() instanceof Probe ? 1 : 0), 3 * SECOND);

    cluster.servers.coordinatorMachines.forEach(each -> each.pause(3 * SECOND));
    countUp("during/", MEMBERS, 6 * SECOND);
    Offered afterwards = countUp("after/", MEMBERS, SECOND);
    world.runFor(4 * SECOND);

    assertThat(probes.get() / MEMBERS).isLessThan(150);
    assertThat(cluster.servers.ownership.expiries()).isZero();
    assertThat(afterwards.answered()).isEqualTo(1000);
  }

  @Test
  void noWriteIsLostWhenAZoneFailsBehindFullLinks() {
    int survivors = MEMBERS * 2 / 3;
    for (int key = 0; key < KEYS; key++) {
      var unused = tables.get(key % MEMBERS).put("counter/" + key, 0L);
      unused = tables.get(key % MEMBERS).prefer("counter/" + key);
      world.runFor(MILLISECOND);
    }
    world.runFor(6 * SECOND);
    cluster.servers.storeMachines.forEach(each -> cluster.network.narrow(each, 2000));

    cluster.services.subList(survivors, MEMBERS).forEach(Service::crash);
    for (int i = 0; i < cluster.servers.storeMachines.size(); i += 3) {
      cluster.servers.storeMachines.get(i + i / 3 % 3).pause(60 * SECOND);
    }
    Offered during = countUp("counter/", survivors, 6 * SECOND);
    world.runFor(4 * SECOND);
    Offered afterwards = countUp("counter/", survivors, SECOND);
    world.runFor(4 * SECOND);

    List<CompletableFuture<Long>> counters = new ArrayList<>();
    for (int key = 0; key < KEYS; key++) {
      counters.add(tables.get(key % survivors).get("counter/" + key));
    }
    world.runFor(4 * SECOND);
    int answered = during.answered() + afterwards.answered();
    long unknown =
        during.failures.stream().filter(OutcomeUnknownException.class::isInstance).count();
    assertThat(afterwards.answered()).isEqualTo(1000);
    assertThat(counted).doesNotHaveDuplicates();
    assertThat(counters).allMatch(CompletableFuture::isDone);
    assertThat(counters.stream().mapToLong(CompletableFuture::join).sum())
        .isBetween((long) answered, answered + unknown);
  }

  /** Has the first members take turns to add 1 to a key, one call in each millisecond. */
  private Offered countUp(String prefix, int members, long nanos) {
    Offered writes = new Offered(world);
    for (long left = nanos; left > 0; left -= MILLISECOND) {
      calls++;
      AsyncTable<Long> table = tables.get(calls / CALLS_IN_A_ROW % members);
      String key = prefix + calls % KEYS;
      writes.add(
          table
              .update(key, count -> count == null ? 1L : count + 1)
              .thenAccept(count -> counted.add(key + "=" + count)));
      world.runFor(MILLISECOND);
    }
    return writes;
  }
}
