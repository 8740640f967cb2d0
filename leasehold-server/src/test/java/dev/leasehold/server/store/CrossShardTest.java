package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.server.store.SpanMessages.FirmVote;
import dev.leasehold.server.store.SpanMessages.Prepare;
import dev.leasehold.server.store.SpanMessages.Resolve;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Scan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The races of a commit that spans shards. */
class CrossShardTest extends ThreeShards {
  @Test
  void theAnswerDoesNotWaitForTheOthersToFinish() {
    cluster.stop(Finish.class::isInstance);
    assertThat(cluster.commit(1, a, b, c).reply).isTrue();
    assertThat(other.summary().prepared).hasSize(1);
  }

  @Test
  void theNextCommitIsNotRefusedByAShardThatHasNotHeardTheOutcome() {
    cluster.stop(Finish.class::isInstance);
    assertThat(cluster.commit(1, a, b, c).reply).isTrue();
    assertThat(cluster.commit(2, b, a, c).reply).isTrue();
    assertThat(cluster.commit(3, c).reply).isTrue();
    assertThat(cluster.versions(a, b, c)).containsExactly(2L, 2L, 3L);
  }

  @Test
  void aClaimSeesACommitThatItsShardHasNotHeardOf() {
    cluster.stop(Finish.class::isInstance);
    cluster.commit(1, a, b);
    assertThat(cluster.claim(b, 2).reply.row().version()).isEqualTo(1);
  }

  @Test
  void aReadAndALookUpWaitForAPreparedWriteAndTheWindowCountsFromItsEnd() {
    RequestId id = RequestId.of(1, Instant.ofEpochMilli(TestShards.START_MILLIS));
    Receipt receipt = new Receipt(id, 0, Receipt.Outcome.APPLIED, null);
    cluster.stop(body -> body instanceof Finish || body instanceof Resolve);
    cluster.commit(cluster.commitOf(new Row(1, 0, new byte[0], null), List.of(receipt), a, b));
    var read = cluster.read(b);
    var lookUp = cluster.findReceipt(b, id);
    cluster.pass(500);
    assertThat(read.reply).isNull();
    assertThat(lookUp.reply).isNull();
    cluster.resume();
    assertThat(read.reply.row().version()).isEqualTo(1);
    assertThat(read.reply.waitNanos()).isEqualTo(Duration.ofMillis(50).toNanos());
    assertThat(lookUp.reply.receipt()).isEqualTo(receipt);
  }

  @Test
  void aReadDoesNotAbortAnAttemptThatIsMakingProgress() {
    cluster.shards.get(2).pause();
    var commit = cluster.commit(1, a, b, c);
    var read = cluster.read(b);
    cluster.pass(50);
    cluster.shards.get(2).resume();
    assertThat(commit.reply).isTrue();
    assertThat(read.reply.row().version()).isEqualTo(1);
  }

  @Test
  void aClaimAbortsAnUndecidedAttemptForGood() {
    cluster.shards.get(2).pause();
    var commit = cluster.commit(1, a, b, c);
    assertThat(cluster.claim(b, 2).reply.row().version()).isZero();
    assertThat(commit.reply).isFalse();
    cluster.shards.get(2).resume();
    assertThat(cluster.versions(a, b, c)).containsOnly(0L);
  }

  @Test
  void aClaimAtTheHomeStopsAnAttemptThatAllOthersPrepared() {
    cluster.stop(Prepare.class::isInstance);
    var commit = cluster.commit(1, a, b, c);
    cluster.claim(a, 2);
    cluster.resume();
    assertThat(commit.reply).isFalse();
    assertThat(cluster.versions(a, b, c)).containsOnly(0L);
  }

  @Test
  void aPrepareThatArrivesAfterTheAbortCommitsNothing() {
    cluster.stop(Prepare.class::isInstance);
    assertThat(cluster.commit(1, a, b).join()).isFalse();
    cluster.resume();
    assertThat(other.summary().prepared).hasSize(1);
    assertThat(cluster.versions(a, b)).containsOnly(0L);
  }

  @Test
  void copiesOfEveryMessageAfterTheDecisionIsForgottenChangeNothing() {
    cluster.commit(1, a, b, c);
    cluster.commit(2, b, c);
    assertThat(home.summary().decided).isEmpty();
    List.copyOf(cluster.delivered).forEach(cluster::deliver);
    cluster.settle();
    assertThat(cluster.versions(a, b, c)).containsExactly(1L, 2L, 2L);
  }

  @Test
  void aStaleCopyDoesNotAbortTheAttemptThatItMeets() {
    Commit first = cluster.commitOf(1, b);
    cluster.commit(first);
    cluster.commit(2, b);
    cluster.commit(1, a, c);
    cluster.commit(2, a, c);
    cluster.shards.get(2).pause();
    var second = cluster.commit(3, a, b, c);
    assertThat(cluster.commit(first).reply).isFalse();
    cluster.shards.get(2).resume();
    assertThat(second.reply).isTrue();
  }

  @Test
  void aResendJoinsTheAttemptInProgress() {
    Commit commit = cluster.commitOf(1, a, b);
    home.pause();
    var first = cluster.commit(commit);
    var second = cluster.commit(commit);
    home.resume();
    assertThat(List.of(first.reply, second.reply)).containsOnly(true);
  }

  @Test
  void attemptsThatLockEachOthersHomesDoNotDeadlock() {
    cluster.stop(Prepare.class::isInstance);
    var one = cluster.commit(1, a, b);
    var two = cluster.commit(1, b, a);
    cluster.resume();
    assertThat(List.of(one.reply, two.reply)).contains(false);
    assertThat(cluster.versions(a, b)).containsOnly(one.reply || two.reply ? 1L : 0L);
  }

  @Test
  void norDoTheyWhenEachWasAskedAboutWhileItsDecisionWasInTheLog() {
    cluster.stop(CrossShardTest::isVerdict);
    var one = cluster.commit(1, a, b);
    var two = cluster.commit(1, b, a);
    cluster.read(a);
    cluster.read(b);
    home.pause();
    other.pause();
    cluster.resume();
    cluster.pass(500);
    cluster.stop(body -> isVerdict(body) || body instanceof Resolve);
    home.resume();
    other.resume();
    cluster.stop(Resolve.class::isInstance);
    List.copyOf(cluster.stopped).stream()
        .filter(packet -> isVerdict(packet.body()))
        .forEach(cluster::deliver);
    cluster.settle();
    assertThat(Arrays.asList(one.reply, two.reply)).containsOnly(false);
  }

  private static boolean isVerdict(Message body) {
    return body instanceof Verdict || body instanceof FirmVote;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theHomeLeaderDiesWithItsCallerAndTheDecisionInFlight(boolean decisionSurvives) {
    home.pause();
    cluster.commit(1, a, b, c).call.cancel();
    home.changeLeader(decisionSurvives);
    assertThat(cluster.versions(a, b, c)).containsOnly(decisionSurvives ? 1L : 0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aResendToTheNewHomeLeaderCommitsOnce(boolean decisionSurvives) {
    home.pause();
    var commit = cluster.commit(1, a, b, c);
    home.changeLeader(decisionSurvives);
    assertThat(commit.join()).isTrue();
    assertThat(cluster.versions(a, b, c)).containsOnly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherShardsLeaderDiesWithThePrepareInFlight(boolean prepareSurvives) {
    other.pause();
    var commit = cluster.commit(1, a, b, c);
    other.changeLeader(prepareSurvives);
    assertThat(commit.join()).isTrue();
    assertThat(cluster.versions(a, b, c)).containsOnly(1L);
  }

  @Test
  void aDeposedHomeLeaderDoesNotCallItsSuccessorsAttemptAborted() {
    // A deposed leader can commit nothing.
    home.pause();
    Attempt later = new Attempt(0, Long.MAX_VALUE, 1);
    var answer = cluster.call(0, new Resolve(later));
    cluster.pass(500);
    assertThat(answer.reply).isNull();
    answer.call.cancel();
    home.changeLeader(false);
  }

  @Test
  void locksAndDecisionsSurviveSnapshots(@TempDir Path first, @TempDir Path second)
      throws IOException {
    cluster.stop(Finish.class::isInstance);
    cluster.commit(1, a, b);
    home.changeLeaderBySnapshot(first);
    other.changeLeaderBySnapshot(second);
    assertThat(cluster.claim(b, 2).join().row().version()).isEqualTo(1);
  }

  @Test
  void theDecisionIsKeptUntilTheLastShardHasFinishedDurably() {
    home.pause();
    cluster.commit(1, a, b, c);
    other.pause();
    home.resume();
    cluster.pass(5000);
    assertThat(home.summary().decided).hasSize(1);
    other.changeLeader(false);
    assertThat(cluster.versions(a, b, c)).containsOnly(1L);
  }

  @Test
  void aHomeThatHasLostItsDisksFreesTheKeysThatItHadLocked() {
    home.changeLeader(false);
    cluster.stop(Finish.class::isInstance);
    cluster.commit(1, a, b);
    cluster.stopped.clear();
    home.loseAllDisks();

    assertThat(cluster.versions(b)).containsExactly(0L);
    assertThat(cluster.commit(1, b).join()).isTrue();
  }

  @Test
  void aHomeThatHasLostItsDisksRepeatsNoAttempt() {
    cluster.stop(Finish.class::isInstance);
    cluster.commit(1, a, b);
    cluster.stopped.clear();
    cluster.pass(10);
    home.loseAllDisks();
    cluster.resume();

    Key fresh = cluster.claimed(1, "fresh");
    assertThat(cluster.commit(1, cluster.claimed(0, "a"), fresh).join()).isTrue();
    assertThat(cluster.versions(fresh, b)).containsExactly(1L, 0L);
  }

  @Test
  void aScanWaitsForAWriteThatWasAcknowledgedButIsOnlyPreparedHere() {
    cluster.stop(body -> body instanceof Finish || body instanceof Resolve);
    assertThat(cluster.commit(1, a, b, c).reply).isTrue();
    List<Scan.Page> pages = new ArrayList<>();
    cluster.store.scan(new Scan(a.table(), "", null, 10, true), pages::add);
    cluster.pass(500);
    assertThat(pages).isEmpty();
    cluster.resume();
    assertThat(pages.get(0).items()).hasSize(3);
  }
}
