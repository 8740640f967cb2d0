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

  private final Snapshots snapshots = new Snapshots(LEAST);

  @Test
  void oneThatJraftDidNotTakeStaysDue() {
    assertThat(snapshots.isDueAfter(2 * LEAST, false, 0)).isTrue();
    assertThat(snapshots.isDueAfter(1, false, 0)).isFalse();
    snapshots.answered();
    assertThat(snapshots.isDueAfter(1, false, 0)).isTrue();

    assertThat(snapshots.begin(0)).isFalse();
    snapshots.answered();
    assertThat(snapshots.isDueAfter(LEAST / 2, false, 60 * SECOND)).isFalse();
  }

  @Test
  void earlyOnesNeedTimeAndWritesAndDoNotPutOffTheRegularOne() {
    assertThat(snapshots.isDueAfter(100, true, 0)).isFalse();
    assertThat(snapshots.isDueAfter(LEAST * 3 / 4, true, 0)).isTrue();
    assertThat(snapshots.begin(0)).isTrue();
    snapshots.answered();

    assertThat(snapshots.isDueAfter(LEAST / 8, true, 10 * SECOND)).isFalse();
    assertThat(snapshots.isDueAfter(LEAST * 3 / 4, true, 10 * SECOND)).isTrue();
    assertThat(snapshots.begin(10 * SECOND)).isFalse();
  }

  @Test
  void noEarlyOneReplacesWhatAFollowerIsCopying() {
    snapshots.beingCopied(0);
    assertThat(snapshots.isDueAfter(LEAST / 2, true, 10 * SECOND)).isFalse();
    assertThat(snapshots.isDueAfter(1, true, 20 * SECOND)).isTrue();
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
    assertThat(own.isDueAfter(LEAST / 16, true, Long.MAX_VALUE)).isTrue();
    CompletableFuture<Status> done = new CompletableFuture<>();
    group.part(replica, "raft", NodeImpl.class).snapshot(done::complete);
    done.join();
    own.answered();
  }
}
