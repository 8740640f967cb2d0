package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartRuleTest {
  private static final long NONCE = 42;
  private static final long LATER = Terms.beginHistory(0, 4);
  private static final LogPosition LOG = new LogPosition(1, 5);
  private static final Address A = new Address("a", 1);
  private static final Address B = new Address("b", 1);
  private static final Address C = new Address("c", 1);
  private static final Address D = new Address("d", 1);
  private static final Address E = new Address("e", 1);

  private List<Address> group = List.of(A, B, C);
  private final MemoryDisk disk = new MemoryDisk();
  private RestartRule rule = restart(0);

  private RestartRule restart(long storedTerm) {
    disk.term = Math.max(1, storedTerm);
    disk.lastIndex = LOG.index();
    return start();
  }

  private RestartRule start() {
    RestartRule started = new RestartRule(A, group, disk, NONCE, 0);
    started.remembered(false, LogPosition.NONE);
    return started;
  }

  private void startEmpty() {
    disk.term = 0;
    disk.lastIndex = 0;
    rule = start();
  }

  private void empty(Address peer) {
    catchingUp(peer, 0);
  }

  private void restarted(Address peer, long term) {
    rule.reported(peer, new RaftMessages.Report(NONCE, false, false, term, LOG.index(), group));
  }

  private static final class MemoryDisk implements RestartRule.Disk {
    long term;
    long lastIndex;
    boolean refilling;

    @Override
    public long term() {
      return term;
    }

    @Override
    public long lastIndex() {
      return lastIndex;
    }

    @Override
    public boolean isRefilling() {
      return refilling;
    }

    @Override
    public void setRefilling(boolean wanted) {
      refilling = wanted;
    }
  }

  @Test
  void betweenTwoListsThreeSoundPeersOfEachAreEnoughAndAreNeeded() {
    Address dead = new Address("dead", 1);
    Address successor = new Address("successor", 1);
    List<Address> old = List.of(A, B, C, D, dead, E);
    group = List.of(A, B, C, D, dead, successor);
    rule = restart(3);
    var between = new RaftMessages.Report(NONCE, true, false, 3, LOG.index(), group, old);

    List.of(B, C, successor).forEach(peer -> rule.reported(peer, between));
    assertThat(rule.polled()).isFalse();
    rule.reported(D, between);
    assertThat(rule.polled()).isTrue();
  }

  @Test
  void anEmptyReplicaNeitherStandsNorVotesInAFirstElectionWithoutAnOrder() {
    startEmpty();
    empty(B);
    empty(C);
    assertThat(rule.mayBeginLog()).isFalse();
    assertThat(rule.mayVote(LATER, LogPosition.NONE)).isFalse();

    rule.remembered(true, LogPosition.NONE);
    assertThat(rule.mayBeginLog()).isTrue();
    assertThat(rule.mayVote(LATER, LogPosition.NONE)).isTrue();
  }

  @Test
  void oneEmptyReplicaIsRefilledAndCountsAsEmptyUntilItHasCaughtUp() {
    startEmpty();
    restarted(B, 4);
    leader(C, 4, 10);
    assertThat(rule.mayFollow(4)).isTrue();
    disk.term = 4;
    disk.lastIndex = 9;
    assertThat(disk.isBlank()).isTrue();
    rule.applied(10);
    assertThat(disk.isBlank()).isFalse();
  }

  @Test
  void anEmptyMajorityNeitherElectsNorFollowsTheSurvivor() {
    startEmpty();
    empty(B);
    leader(C, 4, 10);
    rule.applied(10);
    assertThat(rule.loss()).isEqualTo(RestartRule.Loss.MOST_EMPTY);
    assertThat(rule.mayVote(5, LOG)).isFalse();
    assertThat(rule.mayFollow(4)).isFalse();
    assertThat(rule.caughtUp()).isFalse();
    rule.acceptLoss(new BeginHistory(LATER, group, group));
    assertThat(rule.mayVote(5, LOG)).isFalse();
    assertThat(rule.mayVote(LATER + 1, LOG)).isTrue();
  }

  @Test
  void aCopyFromASoundLeaderGoesOnWhenAnotherReplicaIsEmptied() {
    startEmpty();
    follower(B, 4);
    leader(C, 4, 10);
    empty(B);
    assertThat(rule.loss()).isNull();
    assertThat(rule.mayFollow(4)).isTrue();
    assertThat(rule.mayVote(5, new LogPosition(4, 9))).isFalse();
    assertThat(rule.mayVote(5, new LogPosition(4, 10))).isTrue();
    rule.applied(10);
    assertThat(rule.caughtUp()).isTrue();
  }

  @Test
  void whatAnEmptyPeerHadNotToldRaisesTheFloorOnceItDoes() {
    startEmpty();
    empty(B);
    leader(C, 4, 10);
    follower(B, 5);
    assertThat(rule.mayFollow(4)).isFalse();
    assertThat(rule.mayFollow(5)).isTrue();
  }

  @Test
  void afterAnOrderEveryReplicaThatIsPresentMustAgree() {
    group = List.of(A, B, C, D, E);
    rule = restart(4);
    rule.catchUp();
    rule.acceptLoss(new BeginHistory(LATER, group, List.of(A, B, C, D)));
    Election<String> election = rule.election(List.of(group), 0);
    assertThat(election.granted(B, true, "b", 0)).isEmpty();
    assertThat(election.granted(C, true, "c", 0)).isEmpty();
    assertThat(election.granted(E, true, "e", 0)).isEmpty();
    assertThat(election.granted(D, false, "d", 0)).containsExactly("b", "c", "d");

    rule.historyHasBegun();
    Election<String> ordinary = rule.election(List.of(group), 0);
    assertThat(ordinary.granted(B, true, "b", 0)).isEmpty();
    assertThat(ordinary.granted(E, true, "e", 0)).containsExactly("b", "e");
  }

  @Test
  void aRunningReplicaEntersALaterHistoryOnlyByOrder() {
    rule = restart(4);
    rule.catchUp();
    assertThat(rule.mayVote(LATER + 1, LOG)).isFalse();
    assertThat(rule.mayFollow(LATER + 1)).isFalse();
    rule.acceptLoss(new BeginHistory(LATER, group, List.of(A, B)));
    assertThat(rule.mayVote(LATER + 1, LOG)).isTrue();
    assertThat(rule.mayFollow(LATER + 1)).isTrue();
    assertThat(rule.mayFollow(4)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrderAdmitsAReplicaToItsOwnHistoryAndToNoLaterOne(boolean running) {
    rule = restart(4);
    if (running) {
      rule.catchUp();
    }
    long second = Terms.beginHistory(0, LATER);
    rule.acceptLoss(new BeginHistory(LATER, group, group));
    disk.term = LATER;
    assertThat(rule.mayFollow(LATER + 1)).isTrue();
    assertThat(rule.isLeftOutOf(second + 1)).isTrue();
    assertThat(rule.mayVote(second + 1, LOG)).isFalse();
    assertThat(rule.mayFollow(second + 1)).isFalse();

    rule.acceptLoss(new BeginHistory(second, group, group));
    assertThat(rule.mayFollow(second + 1)).isTrue();
  }

  @Test
  void anOrderThatTheMarksHaveRaisedAdmitsAReplicaToThatHistory() {
    long raised = Terms.beginHistory(0, Terms.beginHistory(0, LATER));
    rule.acceptLoss(new BeginHistory(LATER, group, group));
    disk.term = raised;
    assertThat(rule.mayFollow(raised + 1)).isTrue();
    assertThat(rule.mayFollow(Terms.beginHistory(0, raised) + 1)).isFalse();
  }

  @Test
  void electionsThatOverflowTheirCountBeginNoHistory() {
    rule = restart(LATER - 1);
    rule.catchUp();
    assertThat(rule.mayVote(LATER, LOG)).isTrue();
  }

  @Test
  void anOrderIsNotForAMinorityOrForAReplicaThatItLeavesOut() {
    assertThat(new BeginHistory(LATER, group, List.of(A, B)).isFor(A)).isTrue();
    assertThat(new BeginHistory(LATER, group, List.of(A, A)).isFor(A)).isFalse();
    assertThat(new BeginHistory(LATER, group, List.of(A, D)).isFor(A)).isFalse();
    assertThat(new BeginHistory(LATER, group, List.of(B, C)).isFor(A)).isFalse();
  }

  @Test
  void aHalfRefilledReplicaDoesNotBreakAnEmptyMajority() {
    disk.refilling = true;
    rule = restart(4);
    empty(B);
    restarted(C, 4);
    assertThat(rule.mayVote(5, LOG)).isFalse();
  }

  @Test
  void aLogThatReturnsToAnEmptyGroupGetsNoVoteUntilMostAreBack() {
    startEmpty();
    empty(B);
    empty(C);
    assertThat(rule.mayBeginLog()).isFalse();
    assertThat(rule.mayVote(5, LOG)).as("before its report").isFalse();
    restarted(C, 4);
    assertThat(rule.mayVote(5, LOG)).isFalse();
    restarted(B, 4);
    assertThat(rule.mayVote(5, LOG)).isTrue();
  }

  @Test
  void twoOfFiveMayBeEmptyAndThreeMayNot() {
    group = List.of(A, B, C, D, E);
    startEmpty();
    empty(B);
    List.of(C, D, E).forEach(peer -> restarted(peer, 4));
    assertThat(rule.mayVote(5, LOG)).isTrue();
    empty(C);
    assertThat(rule.mayVote(5, LOG)).isFalse();
  }

  @Test
  void aCandidateMustReachWhatOtherServersSawCommitted() {
    restarted(B, 4);
    restarted(C, 4);
    rule.remembered(false, null);
    assertThat(rule.mayVote(5, LOG)).as("while they are asked").isFalse();
    LogPosition committed = new LogPosition(LOG.term(), LOG.index() + 1);
    rule.remembered(false, committed);
    assertThat(rule.mayVote(5, LOG)).isFalse();
    assertThat(rule.loss()).isEqualTo(RestartRule.Loss.ROLLED_BACK);
    assertThat(rule.mayVote(5, committed)).isTrue();
    assertThat(rule.loss()).isNull();
  }

  @Test
  void aLogOfAnotherHistoryIsNeverOverwritten() {
    long later = Terms.beginHistory(0, 4);
    restarted(B, later);
    leader(C, later, 10);
    assertThat(rule.loss()).isEqualTo(RestartRule.Loss.OTHER_HISTORY);
    assertThat(rule.mayFollow(later)).isFalse();
    assertThat(rule.mayVote(later + 1, new LogPosition(later, 10))).isFalse();
  }

  private void follower(Address peer, long term) {
    rule.reported(peer, new RaftMessages.Report(NONCE, true, false, term, 0, group));
  }

  private void leader(Address peer, long term, long lastIndex) {
    rule.reported(peer, new RaftMessages.Report(NONCE, true, true, term, lastIndex, group));
  }

  private void catchingUp(Address peer, long term) {
    rule.reported(peer, new RaftMessages.Report(NONCE, false, false, term, 0, group));
  }

  @Test
  void inAGroupOfThreeTheLeadersWordAloneIsNotEnough() {
    leader(B, 4, 10);
    rule.applied(10);
    assertThat(rule.mayFollow(4)).isFalse();
    assertThat(rule.mayVote(5, LOG)).isFalse();
    assertThat(rule.caughtUp()).isFalse();
    assertThat(rule.awaited()).contains("c:1").doesNotContain("b:1");
  }

  @Test
  void aDeposedLeaderIsNeitherFollowedNorCopied() {
    leader(B, 4, 10);
    follower(C, 5);
    rule.applied(10);
    assertThat(rule.mayFollow(4)).isFalse();
    assertThat(rule.mayFollow(5)).isTrue();
    assertThat(rule.caughtUp()).isFalse();
  }

  @Test
  void aReportMeantForAnEarlierStartOrFromAStrangerDoesNotCount() {
    follower(B, 4);
    rule.reported(C, new RaftMessages.Report(NONCE + 1, true, false, 4, 0, group));
    follower(D, 4);
    assertThat(rule.polled()).isFalse();
  }

  @Test
  void itCopiesUpToTheLeadersLastIndexAndCastsNoVoteInThatTerm() {
    follower(B, 4);
    follower(C, 4);
    leader(B, 6, 10);
    rule.applied(9);
    assertThat(rule.caughtUp()).isFalse();
    rule.applied(10);
    assertThat(rule.caughtUp()).isTrue();
    assertThat(rule.mayVote(6, LOG)).isFalse();
    assertThat(rule.mayVote(7, LOG)).isTrue();
    assertThat(rule.toPoll(0)).isEmpty();
  }

  @Test
  void itsVoteCountsInFullOnlyForALogThatReachesThatOfALeaderWhichItMayFollow() {
    leader(B, 4, 10);
    assertThat(rule.countsInFull(new LogPosition(4, 10))).as("before the poll").isFalse();
    follower(C, 5);
    assertThat(rule.countsInFull(new LogPosition(5, 20))).as("a deposed leader").isFalse();
    leader(C, 5, 12);
    assertThat(rule.countsInFull(new LogPosition(4, 20))).isFalse();
    assertThat(rule.countsInFull(new LogPosition(5, 11))).isFalse();
    assertThat(rule.countsInFull(new LogPosition(5, 12))).isTrue();
  }

  @Test
  void aBusyLeaderDoesNotMoveTheGoal() {
    follower(C, 4);
    leader(B, 4, 10);
    leader(B, 4, 1000);
    rule.applied(10);
    assertThat(rule.caughtUp()).isTrue();
  }

  @Test
  void aNewLeaderWithAShorterLogDoes() {
    follower(C, 4);
    leader(B, 4, 10);
    leader(C, 5, 8);
    rule.applied(8);
    assertThat(rule.caughtUp()).isTrue();
  }

  @Test
  void itsOwnStoredTermIsAFloorToo() {
    rule = restart(7);
    follower(C, 4);
    leader(B, 4, 10);
    rule.applied(10);
    assertThat(rule.caughtUp()).isFalse();
    assertThat(rule.floorTerm()).isEqualTo(7);
  }

  @Test
  void whenAllRestartTheyMayVoteAboveEveryTermThatAnyoneHad() {
    catchingUp(B, 4);
    catchingUp(C, 6);
    assertThat(rule.mayVote(6, LOG)).isFalse();
    assertThat(rule.mayVote(7, LOG)).isTrue();
    assertThat(rule.caughtUp()).isFalse();
  }

  @Test
  void inAGroupOfFiveAPeerThatMayHaveForgottenDoesNotFillThePoll() {
    group = List.of(A, B, C, D, E);
    rule = restart(0);
    follower(B, 4);
    follower(C, 4);
    catchingUp(D, 0);
    assertThat(rule.polled()).isFalse();
    follower(D, 4);
    assertThat(rule.polled()).isTrue();
  }

  @Test
  void inAGroupOfFiveThePollWaitsOutAnElectionThatHoldsAForgottenVote() {
    group = List.of(A, B, C, D, E);
    rule = restart(0);
    assertThat(rule.toPoll(Election.OPEN_NANOS)).isEmpty();
    assertThat(rule.toPoll(2 * Election.OPEN_NANOS)).containsExactly(B, C, D, E);
  }

  @Test
  void aStaleClusterFileIsCorrectedByAPeerThatHasCaughtUp() {
    group = List.of(A, B, D);
    leader(B, 4, 10);
    follower(C, 4);
    assertThat(rule.polled()).isFalse();
    assertThat(rule.toPoll(0)).containsExactly(B, D);
    follower(D, 4);
    assertThat(rule.polled()).isTrue();
  }

  @Test
  void aPollThatBeganAsForThreeBeginsAgainOnceALogShowsMore() {
    group = List.of(A, B, C, D, E, new Address("f", 1));
    follower(B, 4);
    follower(C, 4);
    follower(D, 4);

    assertThat(rule.polled()).as("by answers from before the wait").isFalse();
    assertThat(rule.toPoll(Election.OPEN_NANOS)).isEmpty();
    assertThat(rule.toPoll(2 * Election.OPEN_NANOS)).isEqualTo(group.subList(1, 6));
    for (Address peer : List.of(B, C, D)) {
      rule.reported(peer, new RaftMessages.Report(rule.poll().nonce(), true, false, 4, 9, group));
    }
    assertThat(rule.polled()).isTrue();
  }

  @Test
  void aFileThatListsSixYieldsToThreeLogsOnlyIfNoneOfThemHasMore() {
    List<Address> three = group;
    List<Address> six = List.of(A, B, C, D, E, new Address("f", 1));
    for (List<Address> third : List.of(three, six)) {
      group = six;
      rule = restart(0);
      group = three;
      restarted(B, 4);
      assertThat(rule.polled()).isFalse();

      group = third;
      restarted(C, 4);
      assertThat(rule.polled()).isFalse();

      group = six;
      empty(D);

      assertThat(rule.polled()).isEqualTo(third.equals(three));
    }
  }

  @Test
  void aLogThatLacksAFinishedGrowthIsNotElectedByTheFirstThree() {
    List<Address> three = group;
    List<Address> six = List.of(A, B, C, D, E, new Address("f", 1));
    for (List<Address> outgoing : List.of(three, List.<Address>of())) {
      group = six;
      rule = restart(4);
      for (Address peer : six.subList(1, 6)) {
        boolean first = three.contains(peer);
        rule.reported(
            peer,
            new RaftMessages.Report(
                NONCE, false, false, 4, 9, first ? three : six, first ? List.of() : outgoing));
      }
      Election<String> election = rule.election(List.of(three), 0);
      election.granted(B, false, "b", 0);

      assertThat(election.granted(C, false, "c", 0)).hasSize(outgoing.isEmpty() ? 0 : 2);
    }
  }
}
