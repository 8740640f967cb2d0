package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.RequestId;
import dev.leasehold.internal.lease.DirectoryMessages.Recall;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Network;
import dev.leasehold.sim.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs of the README's known issues. Each says what should hold, and is expected to fail. */
class KnownIssuesTest extends Stage {
  static void expectedToFail(String promise, boolean holds) {
    assertThat(holds).as("This now holds, so take it off the known issues: " + promise).isFalse();
  }

  @Test
  void anOwnerThatRenewsAndDoesNotAnswer() {
    write(b);
    cutOff(a, List.of(b.machine(), c.machine()), 60 * SECOND);
    cluster.network.delay(
        p -> p.to().equals(a.machine()) && p.body() instanceof Recall, 60 * SECOND, 60 * SECOND);
    long startNanos = world.now();

    write(b);

    expectedToFail(
        "its keys take writes within a lease", world.now() - startNanos < 3500 * MILLISECOND);
  }

  /** The directory recalls nothing for a member that waits for most owners. */
  @Test
  void keysAcrossACutLinkFromMostOwners() {
    World own = new World(1, null);
    try (Cluster fleet = new Cluster(own, Mix.plain(4, 3))) {
      Service caller = fleet.services.get(3);
      for (int key = 0; key < 3; key++) {
        fleet.await(fleet.services.get(key), fleet.request(Kind.PUT, Temper.WILLING, key), null);
        fleet.await(fleet.services.get(key), fleet.request(Kind.PREFER, Temper.WILLING, key), null);
        Answer before = fleet.await(caller, fleet.request(Kind.PUT, Temper.WILLING, key), null);
        assertThat(before.settled()).isTrue();
      }
      fleet.network.separate(
          List.of(caller.machine()), fleet.memberMachines().subList(0, 3), 60 * SECOND);

      List<Answer> answers = new ArrayList<>();
      for (int key = 0; key < 3; key++) {
        caller.call(fleet.request(Kind.PUT, Temper.WILLING, key), null, answers::add);
      }
      own.runFor(4 * SECOND);

      assertThat(answers).hasSize(3);
      expectedToFail("they take writes within a lease", answers.stream().allMatch(Answer::settled));
    }
  }

  /** This one is fixed, and is the control of the next. */
  @Test
  void aFunctionThatHasHungOnEightKeysRunsAgainOnAnother() {
    assertThat(runsAMinuteAfterHangsOn(List.of(0, 1, 2, 3, 4, 5, 6, 7), 8)).isTrue();
  }

  @Test
  void aFunctionThatHasHungTwiceOnOneKey() {
    expectedToFail("it runs again on that key", runsAMinuteAfterHangsOn(List.of(0, 0), 0));
  }

  /** A call under an id of this age may be a retry, and so runs beside the engine. */
  private static boolean runsAMinuteAfterHangsOn(List<Integer> keys, int key) {
    World own = new World(1, null);
    try (Cluster fleet = new Cluster(own, Mix.plain(1, 30, MovePolicy.NEVER_MOVE, true))) {
      Service member = fleet.services.get(0);
      Instant issued = Instant.ofEpochMilli(Machine.START_MILLIS - 60_000);
      // Every third key is in the same table.
      int tables = 3;
      member.slowSideThread(3600 * SECOND);
      for (int i = 0; i < keys.size(); i++) {
        Request hanging = fleet.request(Kind.COMMAND, Temper.WILLING, keys.get(i) * tables);
        assertThat(fleet.await(member, hanging, RequestId.of("r" + i, issued)).settled()).isFalse();
      }
      member.slowSideThread(0);
      own.runFor(60 * SECOND);

      Answer sound =
          fleet.await(member, fleet.request(Kind.COMMAND, Temper.WILLING, key * tables), null);

      return sound.settled();
    }
  }

  @Test
  void aKeyThatADeadShardsTransactionHasLocked() {
    cluster.await(a, cluster.request(Kind.PUT, Temper.WILLING, 1), null);
    List<Machine> homes = new ArrayList<>();
    cluster.network.watch(
        p -> {
          if (is(p, "Prepare")) {
            homes.add(p.from());
          }
        },
        SECOND);
    cluster.network.delay(p -> is(p, "Finish"), 20 * SECOND, SECOND);
    start(a, cluster.request(Kind.TRANSFER, Temper.WILLING, 0, 1), null);
    world.runFor(50 * MILLISECOND);
    String home = homes.get(0).name().substring(0, 3);
    List<Machine> dead =
        cluster.servers.storeMachines.stream()
            .filter(each -> each.name().startsWith(home))
            .toList();
    List<Machine> rest = new ArrayList<>(cluster.machines());
    rest.removeAll(dead);
    cluster.network.separate(dead, rest, 20 * SECOND);
    world.runFor(5 * SECOND);

    boolean anyWritten = false;
    for (int key = 0; key < 2; key++) {
      anyWritten |=
          cluster.await(a, cluster.request(Kind.PUT, Temper.WILLING, key), null).settled();
    }

    world.runFor(30 * SECOND);
    expectedToFail("its key on the healthy shard takes writes", anyWritten);
  }

  private static boolean is(Network.Packet packet, String kind) {
    return packet.body().getClass().getSimpleName().equals(kind);
  }
}
