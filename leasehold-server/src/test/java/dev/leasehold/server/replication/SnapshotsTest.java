package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.replication.log.FileLog;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SnapshotsTest {
  private static final long LEAST = TestGroup.SNAPSHOT_BYTES;
  private static final long SECOND = Timing.SECOND_NANOS;

  private final Snapshots snapshots = new Snapshots(LEAST, 0);

  @Test
  void oneThatJraftDidNotTakeStaysDue() {
    assertThat(snapshots.isDueAfter(2 * LEAST, false, false, 0)).isTrue();
    assertThat(snapshots.isDueAfter(1, false, false, 0)).isFalse();
    snapshots.answered();
    assertThat(snapshots.isDueAfter(1, false, false, 0)).isTrue();

    assertThat(snapshots.begin(0)).isEqualTo(Snapshots.Kind.REGULAR);
    snapshots.answered();
    assertThat(snapshots.isDueAfter(LEAST / 2, false, false, 60 * SECOND)).isFalse();
  }

  @Test
  void earlyOnesNeedTimeAndWritesAndDoNotPutOffTheRegularOne() {
    assertThat(snapshots.isDueAfter(100, true, false, 0)).isFalse();
    assertThat(snapshots.isDueAfter(LEAST * 3 / 4, true, false, 0)).isTrue();
    assertThat(snapshots.begin(0)).isEqualTo(Snapshots.Kind.EARLY);
    snapshots.answered();

    assertThat(snapshots.isDueAfter(LEAST / 8, true, false, 10 * SECOND)).isFalse();
    assertThat(snapshots.isDueAfter(LEAST * 3 / 4, true, false, 10 * SECOND)).isTrue();
    assertThat(snapshots.begin(10 * SECOND)).isEqualTo(Snapshots.Kind.REGULAR);
  }

  @Test
  void noEarlyOneReplacesWhatAFollowerIsCopying() {
    snapshots.beingCopied(0);
    assertThat(snapshots.isDueAfter(LEAST / 2, true, false, 10 * SECOND)).isFalse();
    assertThat(snapshots.isDueAfter(1, true, false, 20 * SECOND)).isTrue();
  }

  @Test
  void aLargeShardsLogIsASmallPartOfItUnlessAFollowerNeedsThat() {
    snapshots.planNext(1000 * LEAST);
    snapshots.beingCopied(0);
    assertThat(snapshots.isDueAfter(1000 * LEAST, true, false, 0)).isFalse();

    Snapshots other = new Snapshots(LEAST, 0);
    other.planNext(1000 * LEAST);
    assertThat(other.isDueAfter(50 * LEAST, true, false, 0)).isTrue();
    assertThat(other.begin(0)).isEqualTo(Snapshots.Kind.REGULAR);
  }

  @Test
  void aRefillPutsNoneOffOnceTheDiskIsShortOfRoom() {
    snapshots.logIsNeeded(0);
    assertThat(snapshots.isDueAfter(2 * LEAST, false, false, 0)).isFalse();
    snapshots.freeBytes = () -> LEAST;

    snapshots.logIsNeeded(2 * SECOND);
    assertThat(snapshots.isDueAfter(1, false, false, 2 * SECOND)).isTrue();
    assertThat(snapshots.begin(2 * SECOND)).isEqualTo(Snapshots.Kind.REGULAR);
    snapshots.answered();
    assertThat(snapshots.begin(4 * SECOND)).as("the timer's").isEqualTo(Snapshots.Kind.REGULAR);
  }

  @Test
  void smallEntriesThatWereSlowToApplyAreWorthAnEarlyOne() {
    snapshots.took(SECOND);
    assertThat(snapshots.isDueAfter(1, true, false, 0)).isFalse();
    snapshots.took(SECOND);
    assertThat(snapshots.isDueAfter(1, true, false, 0)).isTrue();
    assertThat(snapshots.begin(0)).isEqualTo(Snapshots.Kind.EARLY);
    snapshots.answered();
    assertThat(snapshots.isDueAfter(1, true, false, 60 * SECOND)).isFalse();
    assertThat(snapshots.isDueAfter(1, true, true, 60 * SECOND)).isTrue();
  }

  @Test
  void theTimerCutsNoLogThatARefillNeedsUnlessThatTakesManyHours() {
    long halfHour = 1800 * SECOND;
    for (long now = halfHour; now < Snapshots.LONGEST_STRETCH_NANOS; now += halfHour) {
      snapshots.logIsNeeded(now - halfHour / 2);
      assertThat(snapshots.begin(now)).isEqualTo(Snapshots.Kind.NONE);
    }
    snapshots.logIsNeeded(Snapshots.LONGEST_STRETCH_NANOS);
    assertThat(snapshots.begin(Snapshots.LONGEST_STRETCH_NANOS)).isEqualTo(Snapshots.Kind.REGULAR);
    assertThat(snapshots.begin(Snapshots.LONGEST_STRETCH_NANOS + halfHour))
        .isEqualTo(Snapshots.Kind.REGULAR);
  }

  @Test
  @Timeout(120)
  void earlyOnesLeaveTheLogWholeAndARestartBeginsFromThem(@TempDir Path root) throws Exception {
    try (TestGroup group = new TestGroup(root, 3)) {
      Address leader = group.leader();
      for (long number = 1; number <= 3; number++) {
        group.add(number, (int) LEAST / 8);
        takeEarly(group, leader);
      }
      group.add(4, 100);
      assertThat(group.part(leader, "log", FileLog.class).getFirstLogIndex()).isEqualTo(1);

      group.killAll();
      group.startAll();
      group.assertAllHold(LongStream.rangeClosed(1, 4).boxed().toList());
      assertThat(group.role(leader).restored).isTrue();
    }
  }

  private static void takeEarly(TestGroup group, Address replica) throws Exception {
    Snapshots own = group.part(replica, "applier", Applier.class).snapshots;
    assertThat(own.isDueAfter(LEAST / 16, true, false, Long.MAX_VALUE)).isTrue();
    CompletableFuture<Status> done = new CompletableFuture<>();
    group.part(replica, "raft", NodeImpl.class).snapshot(done::complete);
    done.join();
    own.answered();
  }
}
