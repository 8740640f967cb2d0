package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Rules.Temper;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member's monotonic clock stops while it is suspended, and its wall clock is set back. */
class SuspensionTest extends Stage {
  private final List<Long> renewals = new ArrayList<>();

  SuspensionTest() {
    cluster.await(a, cluster.request(Request.Kind.PREFER, Temper.WILLING, 0), null);
    world.runFor(SECOND);
    cluster.network.watch(
        packet -> {
          if (packet.from().equals(a.machine()) && packet.body() instanceof Renew) {
            renewals.add(world.now());
          }
        },
        60 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {-2000, -25, 25, 2000})
  void anOwnerWhoseKeyWasTakenMeanwhileShowsNoOldValue(int seenMillis) {
    suspend(a, 8000, seenMillis);
    cutOff(a, cluster.machines(), 8 * SECOND);
    int second = write(b);
    awaitWaking(a);

    assertThat(read(a)).containsExactly(first, second);
  }

  /** The renewal that follows the suspension must not make the rest of the 50 ms count. */
  @Test
  void anOwnerThatWasCommittingShowsNoOldValueUnderItsRenewedLease() {
    awaitRenewal();
    world.runFor(480 * MILLISECOND);
    holdBackVerdicts(3 * SECOND);
    Request second = purchase();
    start(a, second, null);
    awaitStored(second);
    suspend(a, 1000, -500);
    assertThat(read(b)).containsExactly(first, second.number());
    awaitWaking(a);
    awaitRenewal();
    world.runFor(10 * MILLISECOND);
    assertThat(a.leasehold().isReady()).isTrue();

    assertThat(read(a)).containsExactly(first, second.number());
  }

  @Test
  void aReaderShowsNoCopyThatEndedMeanwhile() {
    for (int i = 0; i < 1000; i++) {
      b.readUnrecorded(0);
      world.runFor(MILLISECOND);
    }
    assertThat(b.leasehold().stats().localReads()).isPositive();
    suspend(b, 1000, -500);
    cutOff(b, List.of(a.machine()), 5 * SECOND);
    int second = write(a);
    awaitWaking(b);

    assertThat(read(b)).containsExactly(first, second);
  }

  @Test
  void aWriteThatTimedOutMeanwhileIsNotStarted() {
    write(b);
    delay(b, PeerMessage.Forward.class, 3600 * MILLISECOND, 10 * MILLISECOND);
    cutOff(b, cluster.servers.coordinatorMachines, 10 * SECOND);
    Request late = purchase();
    List<Answer> answers = start(b, late, null);
    world.runFor(MILLISECOND);
    cutOff(b, List.of(a.machine()), 3500 * MILLISECOND);
    suspend(a, 1500, -500);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 3100 * MILLISECOND)).isTrue();
    world.runFor(2 * SECOND);

    assertThat(stored()).doesNotContain(late.number());
  }

  @ParameterizedTest
  @ValueSource(ints = {-1000, 1000})
  void aStepOfTheWallClockAloneCostsOneEarlyRenewal(int millis) {
    awaitRenewal();
    world.runFor(150 * MILLISECOND);
    renewals.clear();
    long localReads = a.leasehold().stats().localReads();

    a.machine().jumpWallClock(millis);
    for (int i = 0; i < 300; i++) {
      a.readUnrecorded(0);
      world.runFor(MILLISECOND);
    }

    assertThat(a.leasehold().stats().localReads() - localReads).isGreaterThan(290);
    assertThat(renewals).hasSize(1);
  }

  /** The wall clock ends up {@code seenMillis} further on than it was. */
  private void suspend(Service member, int millis, int seenMillis) {
    member.machine().suspend(millis * MILLISECOND);
    member.machine().jumpWallClock(seenMillis - millis);
  }

  private void awaitWaking(Service member) {
    assertThat(member.machine().paused()).isTrue();
    world.runFor(member.machine().pausedUntil() - world.now());
  }

  private void awaitRenewal() {
    int before = renewals.size();
    assertThat(world.runUntil(() -> renewals.size() > before, SECOND)).isTrue();
  }
}
