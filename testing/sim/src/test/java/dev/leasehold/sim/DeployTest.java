package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members that close, and new ones that are short of CPU. A message takes up to 1 ms. */
class DeployTest {
  private static final int MEMBERS = 8;
  private static final int KEYS = 80;
  private static final List<Kind> CALLS =
      List.of(Kind.GET, Kind.GET, Kind.GET, Kind.COMMAND, Kind.COMMAND, Kind.LAMBDA);

  private World world;
  private Cluster cluster;
  private List<Service> members;
  private long longestWaitNanos;
  private int unanswered;

  private void start(int seed) {
    world = new World(seed, null);
    cluster = new Cluster(world, Mix.plain(MEMBERS, KEYS, MovePolicy.ADAPTIVE, true));
    members = cluster.services;
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void aRollingRestartFailsNoCallAndNobodyWaitsOutASilence(int seed) {
    start(seed);
    callFor(2 * SECOND);
    for (int first = 0; first < MEMBERS; first += 2) {
      List<Service> pair = members.subList(first, first + 2);
      for (Service old : pair) {
        old.close(() -> world.after(SECOND, () -> cluster.replace(old, false)));
      }
      callUntil(() -> pair.stream().allMatch(Service::up));
    }
    callFor(SECOND);
    world.runFor(SECOND);

    assertThat(unanswered).isZero();
    assertThat(longestWaitNanos).isLessThan(100 * MILLISECOND);
  }

  @Test
  void aHintToAMemberWhoseAddressHasVanishedIsNotDialled() {
    start(1);
    Service caller = members.get(0);
    Service last = members.get(2);
    await(members.get(1), Kind.PREFER);
    await(caller, Kind.COMMAND);
    await(last, Kind.PREFER);
    last.close(() -> {});
    world.runFor(2 * SECOND);
    // The owner before it still names it, and the caller has never been connected to it.
    cluster.network.delay(packet -> packet.to().equals(last.machine()), 10 * SECOND, SECOND);

    call(caller, Kind.COMMAND, 0);
    world.runFor(SECOND);

    assertThat(unanswered).isZero();
    assertThat(longestWaitNanos).isLessThan(20 * MILLISECOND);
  }

  @Test
  void aStarvedOwnerGivesABusyKeyAwayAndIsNotGivenItBack() {
    start(1);
    await(members.get(0), Kind.PREFER);
    shareKeyFor(20 * SECOND);
    Service owner = cluster.ownerOf(0);
    long movesBefore = moves();

    starve(owner, 150 * MILLISECOND, 6 * SECOND);
    shareKeyFor(6 * SECOND);

    assertThat(cluster.ownerOf(0)).isNotSameAs(owner);
    assertThat(moves() - movesBefore).isOne();
  }

  @Test
  void anOwnerBehindASlowLinkGivesABusyKeyAwayAndIsNotGivenItBack() {
    start(1);
    await(members.get(0), Kind.PREFER);
    shareKeyFor(20 * SECOND);
    Service owner = cluster.ownerOf(0);

    cluster.network.delay(
        packet -> packet.from().equals(owner.machine()), 60 * MILLISECOND, 60 * SECOND);
    shareKeyFor(8 * SECOND);
    assertThat(cluster.ownerOf(0)).isNotSameAs(owner);
    long movesBefore = moves();
    shareKeyFor(20 * SECOND);

    assertThat(moves()).isEqualTo(movesBefore);
  }

  /** A container's quota of CPU is dealt out in periods of 100 ms. */
  @Test
  void soDoesOneThatRunsForATenthOfEachPeriod() {
    start(1);
    await(members.get(0), Kind.PREFER);
    shareKeyFor(20 * SECOND);
    Service owner = cluster.ownerOf(0);

    for (long atNanos = 0; atNanos < 8 * SECOND; atNanos += 100 * MILLISECOND) {
      world.after(atNanos, () -> owner.hangEngine(90 * MILLISECOND));
    }
    shareKeyFor(5 * SECOND);

    assertThat(cluster.ownerOf(0)).isNotNull().isNotSameAs(owner);
  }

  @Test
  void aCoordinatorThatIsSlowForAllMovesNoKey() {
    start(1);
    await(members.get(0), Kind.PREFER);
    shareKeyFor(20 * SECOND);
    long movesBefore = moves();

    cluster.network.delay(packet -> packet.body() instanceof Renew, 100 * MILLISECOND, 10 * SECOND);
    shareKeyFor(20 * SECOND);

    assertThat(moves()).isEqualTo(movesBefore);
  }

  @Test
  void onePauseOfItsOwnerDoesNotMoveABusyKey() {
    start(1);
    await(members.get(0), Kind.PREFER);
    shareKeyFor(20 * SECOND);
    long movesBefore = moves();

    cluster.ownerOf(0).hangEngine(280 * MILLISECOND);
    shareKeyFor(2 * SECOND);

    assertThat(moves()).isEqualTo(movesBefore);
  }

  @Test
  void aStarvedCallerDoesNotBlameTheOwnerForItsOwnSlowness() {
    start(1);
    Service caller = members.get(0);
    await(members.get(1), Kind.PREFER);
    await(caller, Kind.COMMAND);
    List<Acquire> blames = new ArrayList<>();
    cluster.network.watch(
        packet -> {
          if (packet.body() instanceof Acquire acquire && acquire.terms().silentMember() != 0) {
            blames.add(acquire);
          }
        },
        2 * SECOND);
    // A dial takes four of the caller's turns.
    cluster.network.delay(
        packet -> packet.body() instanceof PeerMessage, 300 * MILLISECOND, SECOND);

    call(caller, Kind.COMMAND, 0);
    world.runFor(MILLISECOND);
    starve(caller, 150 * MILLISECOND, SECOND);
    world.runFor(2 * SECOND);

    assertThat(unanswered).isZero();
    assertThat(blames).isEmpty();
  }

  @Test
  void aSlowCallersLambdaGetsItsTurnOnAKeyThatRestsBetweenOthersWrites() {
    start(1);
    Service slow = members.get(0);
    await(members.get(1), Kind.PREFER);
    await(slow, Kind.COMMAND);
    cluster.network.delay(
        packet -> packet.from().equals(slow.machine()), 50 * MILLISECOND, 4 * SECOND);

    call(slow, Kind.LAMBDA, 0);
    for (int i = 0; i < 400; i++) {
      call(members.get(1), Kind.PUT, 0);
      world.runFor(10 * MILLISECOND);
    }
    world.runFor(SECOND);

    assertThat(unanswered).isZero();
    assertThat(longestWaitNanos).isLessThan(500 * MILLISECOND);
  }

  /** Gives a member's engine a turn only so often. */
  private void starve(Service member, long gapNanos, long nanos) {
    for (long atNanos = 0; atNanos < nanos; atNanos += gapNanos) {
      world.after(atNanos, () -> member.hangEngine(gapNanos - 2 * MILLISECOND));
    }
  }

  /** Has every member use key 0. Some calls write, or the key would get copies. */
  private void shareKeyFor(long nanos) {
    for (int i = 0; i < nanos / MILLISECOND; i++) {
      if (i % 11 == 0) {
        call(members.get(i % MEMBERS), Kind.PUT, 0);
      } else {
        members.get(i % MEMBERS).readUnrecorded(0);
      }
      world.runFor(MILLISECOND);
    }
  }

  private void callFor(long nanos) {
    long endNanos = world.now() + nanos;
    callUntil(() -> world.now() >= endNanos);
  }

  /**
   * Calls through the members that are up, with the keys' shares falling as one over their rank.
   */
  private void callUntil(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      call(
          world.pick(members.stream().filter(Service::up).toList()),
          world.pick(CALLS),
          (int) Math.pow(KEYS + 1, world.random().nextDouble()) - 1);
      world.runFor(MILLISECOND);
    }
  }

  /** Starts a call and times it, less the stalls of the servers' logs meanwhile. */
  private void call(Service caller, Kind kind, int key) {
    long startNanos = world.now() - cluster.stalls.soFarNanos();
    unanswered++;
    caller.call(
        cluster.request(kind, Temper.WILLING, key),
        null,
        answer -> {
          unanswered -= answer != null && answer.outcome() == Answer.Outcome.APPLIED ? 1 : 0;
          long waitNanos = world.now() - cluster.stalls.soFarNanos() - startNanos;
          longestWaitNanos = Math.max(longestWaitNanos, waitNanos);
        });
  }

  private void await(Service caller, Kind kind) {
    cluster.await(caller, cluster.request(kind, Temper.WILLING, 0), null);
  }

  private long moves() {
    return members.stream().mapToLong(each -> each.leasehold().stats().moves()).sum();
  }
}
