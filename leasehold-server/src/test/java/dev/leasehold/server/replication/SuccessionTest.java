package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Message;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader whose followers answer only as each scenario says. */
class SuccessionTest {
  private static final Address LEADER = new Address("leader", 1);
  private static final Address PREFERRED = new Address("preferred", 1);
  private static final Address OTHER = new Address("other", 1);
  private static final List<Address> GROUP = List.of(LEADER, PREFERRED, OTHER);
  private static final long TERM = 7;

  private final World world = new World();
  private final Succession succession =
      new Succession(
          world, new ReplicaSettings("group", LEADER, GROUP, PREFERRED, Path.of("unused")), world);
  private final Set<Address> silent = new HashSet<>();
  private final Set<Address> catchingUp = new HashSet<>();
  private final Map<Address, Long> entriesBehind = new HashMap<>();
  private final List<Address> urged = new ArrayList<>();
  private final ArrayDeque<Answer> answers = new ArrayDeque<>();
  private boolean settled = true;
  private boolean hasOwnWork;
  private long applied = 1000;
  private long millis;
  private long heldMillis;
  private long answerMillis;

  @BeforeEach
  void lead() {
    succession.startedLeading(TERM);
  }

  private void run(long forMillis) {
    for (long end = millis + forMillis; millis < end; millis++) {
      while (!answers.isEmpty() && answers.element().dueMillis <= millis) {
        answers.remove().give.run();
      }
      applied += succession.holdsCalls() ? 0 : 1;
      succession.endTurn();
      heldMillis += succession.holdsCalls() ? 1 : 0;
    }
  }

  @Test
  void thePreferredReplicaTakesOverAfterTenCalmSeconds() {
    run(9_900);
    assertThat(heldMillis).isZero();
    run(300);
    assertThat(urged).containsExactly(PREFERRED);
  }

  @Test
  void nothingMovesWhileAnyReplicaIsSilentOrCatchingUpOrBehind() {
    silent.add(OTHER);
    run(30_000);
    silent.clear();
    catchingUp.add(OTHER);
    run(30_000);
    catchingUp.clear();
    entriesBehind.put(PREFERRED, 500L);
    run(30_000);
    entriesBehind.clear();
    run(9_000);
    assertThat(heldMillis).isZero();
    run(2_000);
    assertThat(urged).containsExactly(PREFERRED);
  }

  @Test
  void aLeaderThatCannotFinishItsWorkGoesOn() {
    settled = false;
    run(15_000);
    assertThat(urged).isEmpty();
    assertThat(heldMillis).isEqualTo(50);
  }

  @Test
  void aSuccessorThatLacksTheLastEntryIsNotUrged() {
    entriesBehind.put(PREFERRED, 1L);
    run(15_000);
    assertThat(urged).isEmpty();
    assertThat(heldMillis).isEqualTo(50);
  }

  @Test
  void aSuccessorThatIsSlowToAskForVotesStillFindsItsLogWhole() {
    run(10_300);
    assertThat(urged).containsExactly(PREFERRED);
    assertThat(succession.holdsProposals()).isTrue();
    run(300);
    assertThat(succession.holdsCalls()).isFalse();
  }

  @Test
  void handOversThatDoNotLastGrowRare() {
    run(600_000);
    assertThat(urged).hasSize(5);
  }

  @Test
  void oldAttemptsAreForgiven() {
    run(40_000);
    succession.stoppedLeading();
    run(3_600_000);
    urged.clear();
    succession.startedLeading(TERM);
    run(10_500);
    assertThat(urged).containsExactly(PREFERRED);
  }

  @Test
  void aLeaderThatStopsTakesAnyFollowerThatKeepsUp() {
    catchingUp.add(PREFERRED);
    succession.leave();
    run(200);
    assertThat(urged).containsExactly(OTHER);
  }

  @Test
  void aRestartedReplicaIsNotHandedTheLeadWhileItsNameMayBeStale() {
    succession.restarted(PREFERRED);
    run(59_900);
    assertThat(heldMillis).isZero();
    run(300);
    assertThat(urged).containsExactly(PREFERRED);
  }

  @Test
  void aLeaderThatStopsTakesTheFollowerThatHasRunLongest() {
    succession.restarted(OTHER);
    run(5000);
    succession.restarted(PREFERRED);
    succession.leave();
    run(200);
    assertThat(urged).containsExactly(OTHER);
  }

  @Test
  void aLeaderThatStopsTakesARestartedFollowerIfNoOtherAnswers() {
    succession.restarted(PREFERRED);
    silent.add(OTHER);
    succession.leave();
    run(400);
    assertThat(urged).containsExactly(PREFERRED);
  }

  @Test
  void aSlowLeaderTakesTheFollowerThatIsFarQuickerThoughItsStepsAreLong() {
    answerMillis = 200;
    hear(200, true, 100, 1);
    run(1000);
    assertThat(urged).containsExactly(OTHER);
  }

  @Test
  void aSlowLeaderHandsOverThoughItsRolesOwnWorkNeverEnds() {
    answerMillis = 200;
    hasOwnWork = true;
    hear(200, true, 100, 1);
    run(1000);
    assertThat(urged).containsExactly(OTHER);
  }

  @Test
  void aSlowLeaderUrgesNobodyUntilItsLastEntryIsCommitted() {
    settled = false;
    hear(200, true, 100, 1);
    run(800);
    assertThat(succession.holdsProposals()).isTrue();
    assertThat(urged).isEmpty();
    settled = true;
    run(10);
    assertThat(urged).containsExactly(OTHER);
  }

  @Test
  void aSlowLeaderThatCannotFinishItsWorkHoldsCallsForAFifthOfTheTime() {
    settled = false;
    hear(200, true, 1, 1);
    run(60_000);
    assertThat(heldMillis).isBetween(5_000L, 13_000L);
  }

  @Test
  void aSlowPreferredReplicaGetsTheLeadOnlyOnceItHasBeenQuickForTenSeconds() {
    hear(1, false, 6, 1);
    run(60_000);
    hear(1, false, 1, 1);
    run(9_000);
    assertThat(heldMillis).isZero();
    run(2_000);
    assertThat(urged).containsExactly(PREFERRED);
  }

  @Test
  void aLeaderThatStopsPassesOverASlowFollower() {
    hear(1, false, 40, 1);
    succession.leave();
    run(200);
    assertThat(urged).containsExactly(OTHER);
  }

  private void hear(long ownMillis, boolean slow, long preferredMillis, long otherMillis) {
    long milli = Timing.MILLISECOND_NANOS;
    var peers = Map.of(PREFERRED, preferredMillis * milli, OTHER, otherMillis * milli);
    succession.heard(new Delays(ownMillis * milli, 0, peers, slow, 0));
  }

  private record Answer(long dueMillis, Runnable give) {}

  private final class World implements Env, Clock, Succession.Leadership {
    @Override
    public void send(Address to, Message message) {
      var state =
          catchingUp.contains(to) ? ReplicaStatus.State.CATCHING_UP : ReplicaStatus.State.FOLLOWER;
      long index = applied - entriesBehind.getOrDefault(to, 0L);
      ReplicaStatus status = new ReplicaStatus("group", to, state, TERM, index, GROUP);
      if (!silent.contains(to)) {
        long call = ((Request) message).call();
        answers.add(new Answer(millis + answerMillis, () -> succession.answered(call, status)));
      }
    }

    @Override
    public List<Address> replicas() {
      return GROUP;
    }

    @Override
    public long appliedIndex() {
      return applied;
    }

    @Override
    public boolean isSettled() {
      return settled && !hasOwnWork;
    }

    @Override
    public boolean isCommitting() {
      return !settled;
    }

    @Override
    public boolean isStalled() {
      return false;
    }

    @Override
    public void announceCommits() {}

    @Override
    public void urgeElection(Address follower, long term) {
      urged.add(follower);
    }

    @Override
    public Address self() {
      return LEADER;
    }

    @Override
    public Clock clock() {
      return this;
    }

    @Override
    public RandomGenerator random() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public long nanos() {
      return millis * Timing.MILLISECOND_NANOS;
    }

    @Override
    public long wallMillis() {
      return millis;
    }
  }
}
