package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.server.store.BackupMessages.Hold;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.server.store.SpanMessages.FirmVote;
import dev.leasehold.server.store.SpanMessages.Poll;
import dev.leasehold.server.store.SpanMessages.Prepare;
import dev.leasehold.server.store.SpanMessages.Resolve;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The races of a commit that spans shards, between its answer and its outcome's step. */
class StagedCommitTest extends ThreeShards {
  /** Makes a commit that is answered, and whose outcome the home has only proposed. */
  private void acknowledged() {
    home.pause();
    var commit = cluster.commit(1, a, b, c);
    home.commitOne();
    cluster.settle();
    assertThat(commit.reply).isTrue();
    assertThat(home.summary().staged).hasSize(1);
  }

  @Test
  void aClaimCannotAbortADecisionThatIsInTheLog() {
    acknowledged();
    var claim = cluster.claim(b, 2);
    assertThat(claim.reply).isNull();
    home.resume();
    assertThat(claim.reply.row().version()).isEqualTo(1);
  }

  @Test
  void theAnswerWaitsForTheHomesOwnPart() {
    home.pause();
    assertThat(cluster.commit(1, a, b, c).reply).isNull();
    home.resume();
  }

  @Test
  void anAcknowledgedCommitSurvivesItsLeader() {
    acknowledged();
    home.changeLeader(false);
    assertThat(cluster.versions(a, b, c)).containsOnly(1L);
  }

  /** The backup could otherwise hold the home's part of a transfer, and not the others. */
  @Test
  void aNewLeaderDoesNotHoldStillForABackupBeforeItHasFinishedWhatIsStaged() {
    acknowledged();
    cluster.stop(Finish.class::isInstance);
    home.changeLeader(false, true);

    var hold = cluster.call(0, new Hold(5));
    cluster.pass(300);
    home.resume();
    cluster.pass(50);

    assertThat(home.summary().decided).hasSize(1);
    assertThat(hold.reply).isNull();
  }

  @Test
  void anAcknowledgedCommitSurvivesSnapshots(@TempDir Path first, @TempDir Path second)
      throws IOException {
    acknowledged();
    other.changeLeaderBySnapshot(second);
    home.changeLeaderBySnapshot(first);
    assertThat(cluster.versions(a, b, c)).containsOnly(1L);
  }

  @Test
  void neitherAClaimNorTimeAbortsAnInheritedAttempt() {
    acknowledged();
    cluster.stop(Poll.class::isInstance);
    home.changeLeader(false);
    var atHome = cluster.claim(a, 2);
    var elsewhere = cluster.claim(b, 2);
    cluster.pass(5000);
    cluster.resume();
    assertThat(atHome.join().row().version()).isEqualTo(1);
    assertThat(elsewhere.join().row().version()).isEqualTo(1);
  }

  @Test
  void aReadAtTheHomeWaitsForAnAcknowledgedCommit() {
    acknowledged();
    var read = cluster.read(a);
    home.resume();
    assertThat(read.join().row().version()).isEqualTo(1);
  }

  @Test
  void nobodyHearsOfAnAbortThatTheNextLeaderCouldOverturn() {
    cluster.stop(FirmVote.class::isInstance);
    var commit = cluster.commit(1, a, b);
    home.pause();
    var claim = cluster.claim(b, 2);
    assertThat(claim.reply).isNull();
    home.changeLeader(false);
    assertThat(claim.join().row().version()).isEqualTo(1);
    assertThat(commit.join()).isTrue();
    assertThat(cluster.versions(a)).containsOnly(1L);
  }

  @Test
  void anAttemptThatWasAbortedWhileItWaitedForALockIsNeverStaged() {
    cluster.stop(body -> body instanceof FirmVote || body instanceof Resolve);
    cluster.commit(1, b, a);
    var waiting = cluster.commit(1, a, c);
    cluster.pass(1000);
    Attempt attempt = List.copyOf(cluster.shards.get(2).summary().prepared.keySet()).get(0);
    Attempt blocker = List.copyOf(home.summary().prepared.keySet()).get(0);
    cluster.stop(FirmVote.class::isInstance);
    assertThat(cluster.call(0, new Resolve(attempt)).reply).isEqualTo(new Verdict(false));
    cluster.call(0, new Finish(blocker, false));
    assertThat(waiting.reply).isFalse();
    assertThat(home.summary().staged).isEmpty();
    cluster.call(1, new Resolve(blocker));
  }

  @Test
  void aCommitThatAPollOvertookIsTriedAgain() {
    cluster.stop(Prepare.class::isInstance);
    var commit = cluster.commit(1, a, b);
    home.changeLeader(false);
    assertThat(home.summary().staged).isEmpty();
    cluster.resume();
    assertThat(commit.join()).isTrue();
    assertThat(cluster.versions(a, b)).containsOnly(1L);
  }

  /** The poll stands for a successor, which has aborted the attempt and deposed this leader. */
  @Test
  void aDeposedLeaderAcknowledgesNothingThatAPollFoundMissing(@TempDir Path folder)
      throws IOException {
    cluster.stop(Prepare.class::isInstance);
    var commit = cluster.commit(1, a, b);
    Attempt attempt = List.copyOf(home.summary().staged.keySet()).get(0);
    assertThat(cluster.call(1, new Poll(attempt)).join()).isEqualTo(new Verdict(false));
    other.changeLeaderBySnapshot(folder);
    home.pause();
    cluster.resume();
    cluster.pass(1000);
    assertThat(other.summary().prepared).containsKey(attempt);
    assertThat(commit.reply).isNull();
    home.resume();
  }

  @Test
  void theNextCommitOnALockedKeySharesTheRoundOfTheOutcome() {
    cluster.stop(body -> body instanceof Finish || body instanceof Resolve);
    cluster.commit(1, a, b);
    var next = cluster.commit(2, b);
    other.pause();
    cluster.resume();
    other.commitOne();
    cluster.settle();
    assertThat(next.reply).isTrue();
    other.resume();
  }
}
