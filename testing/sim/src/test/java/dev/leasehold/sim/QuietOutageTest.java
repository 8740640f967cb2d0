package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What members do while the store is away. Key {@code n} is at member {@code n % 4}. */
class QuietOutageTest {
  private static final int MEMBERS = 4;
  private static final int KEYS = 1000;

  private final World world = new World(1, null);
  private final Cluster cluster =
      new Cluster(world, Mix.plain(MEMBERS, KEYS, MovePolicy.NEVER_MOVE, true));
  private final Service caller = cluster.services.get(0);
  private long messages;

  QuietOutageTest() {
    for (int key = 0; key < KEYS; key++) {
      Service owner = cluster.services.get(key % MEMBERS);
      cluster.await(owner, cluster.request(Kind.PREFER, Temper.WILLING, key), null);
      cluster.await(owner, cluster.request(Kind.PUT, Temper.WILLING, key), null);
    }
  }

  @AfterEach
  void theHistoryIsSerializable() {
    world.runFor(30 * SECOND);
    cluster.history.check(KEYS);
    cluster.close();
  }

  @Test
  void waitingTakesFewerTurnsAndMessagesThanServing() {
    Cost serving = costOfWriting(5);
    cutOffStore(20 * SECOND);
    costOfWriting(8);

    Cost waiting = costOfWriting(5);

    assertThat(waiting.turns).isLessThan(serving.turns);
    assertThat(waiting.messages).isLessThan(serving.messages);
  }

  @Test
  void anOwnerThatOnlyWaitsForTheStoreIsPingedAFewTimes() {
    cutOffStore(10 * SECOND);
    cluster.network.watch(
        packet -> messages += packet.body() instanceof PeerMessage.Ping ? 1 : 0, 2 * SECOND);

    call(caller, Kind.PUT, 1);
    world.runFor(2 * SECOND);

    assertThat(messages).isBetween(1L, 6L);
  }

  @Test
  void aWriteThatWaitsHidesNoValueAndIsSureNotToBeApplied() {
    cutOffStore(20 * SECOND);
    costOfWriting(4);
    List<Answer> write = new ArrayList<>();

    caller.call(cluster.request(Kind.PUT, Temper.WILLING, 0), null, write::add);
    world.runFor(SECOND);
    Answer read = cluster.await(caller, cluster.request(Kind.GET, Temper.WILLING, 0), null);
    world.runFor(2 * SECOND);

    assertThat(read.outcome()).isEqualTo(Answer.Outcome.APPLIED);
    assertThat(write.get(0).outcome()).isEqualTo(Answer.Outcome.NOT_APPLIED);
    assertThat(write.get(0).text()).endsWith("waiting for the store");
  }

  @Test
  void writesThatWaitRunInTheirOrderOnceTheStoreIsBack() {
    cutOffStore(5 * SECOND);
    costOfWriting(4);
    List<Answer> writes = new ArrayList<>();

    for (int i = 0; i < 24; i++) {
      caller.call(
          i % 2 == 0
              ? cluster.request(Kind.TRANSFER, Temper.WILLING, 0, 1 + i % 7)
              : cluster.request(Kind.COMMAND, Temper.WILLING, i % 8),
          null,
          writes::add);
    }
    world.runFor(3 * SECOND);

    assertThat(writes).hasSize(24).allMatch(write -> write.outcome() == Answer.Outcome.APPLIED);
  }

  @Test
  void aKeyThatCannotBeTakenWithoutTheCoordinatorCostsFewTurns() {
    cluster.await(caller, cluster.request(Kind.RELEASE, Temper.WILLING, 0), null);
    cluster.network.separate(
        cluster.servers.coordinatorMachines, cluster.memberMachines(), 20 * SECOND);
    world.runFor(5 * SECOND);
    for (int i = 0; i < 2; i++) {
      cluster.await(caller, cluster.request(Kind.GET, Temper.WILLING, 0), null);
    }
    long turnsBefore = caller.engineTurns();

    world.runFor(5 * SECOND);

    assertThat(caller.engineTurns() - turnsBefore).isLessThan(200);
  }

  private record Cost(long turns, long messages) {}

  /** Makes 100 writes a second, on all keys but the first eight. */
  private Cost costOfWriting(int seconds) {
    long turnsBefore = turns();
    messages = 0;
    cluster.network.watch(
        packet -> messages += cluster.memberMachines().contains(packet.from()) ? 1 : 0,
        seconds * SECOND);
    for (int i = 0; i < 100 * seconds; i++) {
      call(world.pick(cluster.services), Kind.PUT, world.random().nextInt(8, KEYS));
      world.runFor(10 * MILLISECOND);
    }
    return new Cost(turns() - turnsBefore, messages);
  }

  private long turns() {
    return cluster.services.stream().mapToLong(Service::engineTurns).sum();
  }

  private void call(Service through, Kind kind, int key) {
    through.call(cluster.request(kind, Temper.WILLING, key), null, answer -> {});
  }

  private void cutOffStore(long nanos) {
    cluster.network.separate(cluster.servers.storeMachines, cluster.memberMachines(), nanos);
  }
}
