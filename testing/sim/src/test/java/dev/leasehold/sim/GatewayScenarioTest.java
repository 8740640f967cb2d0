package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Rules;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Three members work through two gateways, and the one that they use fails, again and again. */
class GatewayScenarioTest {
  private static final int KEYS = 3;
  private static final long FAULT_NANOS = 3 * SECOND;

  private final World world = new World(1, null);
  private final Cluster cluster = new Cluster(world, Mix.plain(3, KEYS), 2);
  private final List<Answer> answers = new ArrayList<>();
  private Gateway inUse = cluster.servers.gateways.get(0);
  private long longestNanos;
  private int calls;

  @Test
  void itIsKilled() {
    noCallFailsOrWaitsLong(
        gateway -> {
          gateway.crash();
          world.after(FAULT_NANOS, () -> gateway.start(Gateway.AMPLE_BYTES));
        });
  }

  @Test
  void theCoordinatorsAreAllReplacedAndANewMemberStillFindsOne() {
    new Replacements(cluster, new Operator(cluster)).replaceTheRest(Replacements.COORDINATORS);
    Service old = cluster.services.get(0);
    old.crash();
    Service fresh = cluster.replace(old, false);
    assertThat(world.runUntil(fresh::up, 5 * SECOND)).isTrue();

    Request write = cluster.request(Request.Kind.COMMAND, Rules.Temper.WILLING, 0);
    assertThat(cluster.await(fresh, write, null).outcome()).isEqualTo(Answer.Outcome.APPLIED);
  }

  @Test
  void itIsPaused() {
    noCallFailsOrWaitsLong(gateway -> gateway.machine.pause(FAULT_NANOS));
  }

  @Test
  void itIsCutOffFromEverything() {
    noCallFailsOrWaitsLong(gateway -> cutOff(gateway, cluster.machines()));
  }

  @Test
  void itIsCutOffFromMembersButStillAnnouncesItself() {
    noCallFailsOrWaitsLong(gateway -> cutOff(gateway, cluster.memberMachines()));
  }

  @Test
  void itIsCutOffFromItsDatabaseAlone() {
    noCallFailsOrWaitsLong(gateway -> cutOff(gateway, cluster.servers.storeMachines));
  }

  @Test
  void itsAnswersAreLost() {
    noCallFailsOrWaitsLong(
        gateway ->
            cluster.network.cut(List.of(gateway.machine), cluster.memberMachines(), FAULT_NANOS));
  }

  private void cutOff(Gateway gateway, List<Machine> from) {
    cluster.network.separate(List.of(gateway.machine), from, FAULT_NANOS);
  }

  private void noCallFailsOrWaitsLong(Consumer<Gateway> fault) {
    cluster.network.watch(
        packet ->
            cluster.servers.gateways.stream()
                .filter(each -> each.machine.equals(packet.to()))
                .filter(each -> packet.body() instanceof CommitWrites)
                .forEach(each -> inUse = each),
        World.FOREVER);
    for (int round = 0; round < 3; round++) {
      play(6 * SECOND);
      Gateway harmed = inUse;
      fault.accept(harmed);
      play(FAULT_NANOS - SECOND);
      assertThat(inUse).isNotSameAs(harmed);
    }
    world.runFor(4 * SECOND);

    assertThat(answers).hasSize(calls).allMatch(Answer::settled);
    assertThat(longestNanos).isLessThan(SECOND);
    cluster.history.check(KEYS);
    cluster.close();
  }

  private void play(long nanos) {
    for (long endNanos = world.now() + nanos; world.now() < endNanos; calls++) {
      long startNanos = world.now();
      Request.Kind kind = world.chance(0.5) ? Request.Kind.GET : Request.Kind.COMMAND;
      world
          .pick(cluster.services)
          .call(
              cluster.request(kind, Rules.Temper.WILLING, world.random().nextInt(KEYS)),
              null,
              answer -> {
                answers.add(answer);
                longestNanos = Math.max(longestNanos, world.now() - startNanos);
              });
      world.runFor(20 * MILLISECOND);
    }
  }
}
