package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.internal.lease.FleetMessages.AskFleet;
import dev.leasehold.internal.peer.CensusMessage.DoYouLack;
import dev.leasehold.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A canary wants to set a field that one member of its fleet lacks. */
class CensusScenarioTest {
  private static final int MEMBERS = 1000;
  private static final String SET = "set";

  record Hero(long gold) {}

  record Famous(long gold, long fame) {}

  private final World world = new World(1, null);

  @AutoClose
  private final Cluster cluster =
      new Cluster(world, Mix.plain(MEMBERS, 1, MovePolicy.NEVER_MOVE, false));

  private final Service canary = cluster.services.get(0);
  private final Service old = cluster.services.get(MEMBERS - 1);
  private AsyncTable<Famous> heroes;

  @BeforeEach
  void openTheTable() {
    open(old, Hero.class);
    heroes = open(canary, Famous.class);
    world.runUntil(heroes.prefer("ada")::isDone, SECOND);
  }

  /** The world stands still while {@code table} waits for the entry, so that wait is kept short. */
  private <V> AsyncTable<V> open(Service service, Class<V> type) {
    service.leasehold().withTimeout(Duration.ofMillis(100)).table("heroes", Codecs.json(type));
    world.runFor(SECOND);
    return service.leasehold().table("heroes", Codecs.json(type)).async();
  }

  private String setFame() {
    CompletableFuture<Void> put = heroes.put("ada", new Famous(1, 7));
    assertThat(world.runUntil(put::isDone, 10 * SECOND)).isTrue();
    return put.handle((none, failure) -> failure == null ? SET : failure.getMessage()).join();
  }

  @Test
  void onceThatMemberIsFoundARefusalCostsOneQuestion() {
    assertThat(setFame()).contains(old.machine().name() + ":7000 lacks it");
    List<Object> sent = new ArrayList<>();
    cluster.network.watch(packet -> sent.add(packet.body()), 10 * SECOND);

    assertThat(setFame()).contains("lacks it");
    assertThat(sent).filteredOn(DoYouLack.class::isInstance).hasSize(1);
    assertThat(sent).noneMatch(AskFleet.class::isInstance);
  }

  @Test
  void oneThatOnlyTheCanaryCannotReachKeepsItHeld() {
    cluster.network.separate(List.of(canary.machine()), List.of(old.machine()), 60 * SECOND);
    world.runFor(5 * SECOND);
    assertThat(setFame()).contains(old.machine().name() + ":7000 is silent");
  }

  @Test
  void aPausedOneKeepsItHeldUntilItsLeaseEnds() {
    old.machine().pause(60 * SECOND);
    assertThat(setFame()).contains("is silent");
    world.runFor(5 * SECOND);
    assertThat(setFame()).isEqualTo(SET);
  }

  @Test
  void itStaysHeldWhileTheCoordinatorCannotBeAsked() {
    old.crash();
    world.runFor(5 * SECOND);
    cluster.network.separate(
        List.of(canary.machine()), cluster.servers.coordinatorMachines, 2 * SECOND);
    assertThat(setFame()).contains("the coordinator has not listed");
    world.runFor(5 * SECOND);
    assertThat(setFame()).isEqualTo(SET);
  }
}
