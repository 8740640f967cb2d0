package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderLeaseTest implements Clock {
  private static final long TERM = 7;
  private static final Address B = new Address("b", 1);
  private static final Address C = new Address("c", 1);
  private static final Address D = new Address("d", 1);
  private static final Address E = new Address("e", 1);

  private long nanos = Timing.SECOND_NANOS;
  private long wallAheadMillis;
  private List<Address> followers = List.of(B, C);
  private final LeaderLease lease = new LeaderLease(this, () -> followers);

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return nanos / Timing.MILLISECOND_NANOS + wallAheadMillis;
  }

  @Test
  void itCountsFromTheSendAndEndsBeforeAFastFollowersPromise() {
    LeaderLease.Sent sent = lease.sending(TERM);
    nanos += VotePromise.NANOS / 2;
    assertThat(lease.holds(TERM)).isFalse();
    lease.accepted(B, sent);
    assertThat(lease.holds(TERM)).isTrue();
    assertThat(lease.holds(TERM + 1)).isFalse();
    nanos = sent.nanos() + VotePromise.NANOS * (100 - Timing.CLOCK_RATE_MARGIN_PERCENT) / 100;
    assertThat(lease.holds(TERM)).isFalse();
  }

  @Test
  void theWallClockEndsItInASuspendedMachine() {
    lease.accepted(B, lease.sending(TERM));
    wallAheadMillis += 1000;
    assertThat(lease.holds(TERM)).isFalse();
  }

  @Test
  void soDoesAWallClockThatIsSetBack() {
    lease.accepted(B, lease.sending(TERM));
    wallAheadMillis -= 1000;
    assertThat(lease.holds(TERM)).isFalse();
  }

  @Test
  void soDoesOneThatIsSetBackByNearlyTheLengthOfASuspension() {
    lease.accepted(B, lease.sending(TERM));
    wallAheadMillis += 1000 - 950;
    assertThat(lease.holds(TERM)).isFalse();
    wallAheadMillis = 1000 - 1050;
    assertThat(lease.holds(TERM)).isFalse();
  }

  @Test
  void ofFiveTheOlderOfTwoFollowersCounts() {
    followers = List.of(B, C, D, E);
    lease.accepted(B, lease.sending(TERM));
    assertThat(lease.holds(TERM)).isFalse();
    nanos += VotePromise.NANOS / 2;
    lease.accepted(C, lease.sending(TERM));
    assertThat(lease.holds(TERM)).isTrue();
    nanos += VotePromise.NANOS / 2;
    lease.accepted(C, lease.sending(TERM));
    assertThat(lease.holds(TERM)).isFalse();
  }

  @Test
  void aReplicaThatIsNoVoterYetAndAnAnswerOfAnEarlierTermGiveNone() {
    lease.accepted(D, lease.sending(TERM));
    lease.accepted(B, lease.sending(TERM - 1));
    assertThat(lease.holds(TERM)).isFalse();
  }

  @Test
  void onceGivenUpItDoesNotComeBackInThatTerm() {
    lease.accepted(B, lease.sending(TERM));
    lease.forfeit(TERM);
    lease.accepted(C, lease.sending(TERM));
    assertThat(lease.holds(TERM)).isFalse();
    lease.accepted(C, lease.sending(TERM + 2));
    assertThat(lease.holds(TERM + 2)).isTrue();
  }

  @Test
  void aFollowerVotesEarlyOnlyForItsOwnLeadersSuccessor() {
    VotePromise promise = new VotePromise(0);
    assertThat(promise.allowsVote(TERM + 1, true, 0)).as("just restarted").isFalse();
    promise.heardLeader(TERM, nanos);
    assertThat(promise.allowsVote(TERM + 1, false, nanos)).isFalse();
    assertThat(promise.allowsVote(TERM + 2, true, nanos)).isFalse();
    assertThat(promise.allowsVote(TERM + 1, true, nanos)).isTrue();
    assertThat(promise.allowsVote(TERM + 1, false, nanos + VotePromise.NANOS)).isTrue();
  }
}
