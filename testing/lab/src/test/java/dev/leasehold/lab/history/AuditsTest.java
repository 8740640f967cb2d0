package dev.leasehold.lab.history;

import static dev.leasehold.lab.history.TenureRecorder.LEASE_UNTIL;
import static dev.leasehold.lab.history.TenureRecorder.SERVING;
import static dev.leasehold.lab.history.TenureRecorder.STOPPED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.lab.history.Violation.Kind;
import dev.leasehold.server.coordinator.Audit.Granted;
import dev.leasehold.server.coordinator.AuditFile;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Members 1 and 2 and one key. Member 1 has served it since second 1; its lease ends at 30. */
class AuditsTest {
  private static final Key KEY = new Key("items", "0");

  @TempDir Path folder;
  private TenureRecorder members;
  private long originNanos;
  private long originMillis;

  @BeforeEach
  void start() {
    originNanos = System.nanoTime();
    originMillis = System.currentTimeMillis();
    new Recorder(folder, "lab").finalRead(0, at(100), at(101), State.initial(0));
    members = new TenureRecorder(folder, "members");
    members.record(LEASE_UNTIL, at(30), 1, 0, 0);
    members.record(LEASE_UNTIL, at(90), 2, 0, 0);
    members.record(SERVING, at(1), 1, 0, 10);
  }

  @Test
  void aKeyMovesOnceItsOwnerHasStopped() throws IOException {
    members.record(STOPPED, at(5), 1, 0, 10);
    grant(10, 2, 11);
    members.record(SERVING, at(15), 2, 0, 11);
    assertThat(check().report())
        .isEqualTo("Checked 1 operations, 2 tenures of keys: no violation.");
  }

  @Test
  void aPausedOwnerThatStopsLateIsCoveredByItsLease() throws IOException {
    grant(35, 2, 11);
    members.record(SERVING, at(40), 2, 0, 11);
    members.record(STOPPED, at(50), 1, 0, 10);
    assertThat(check().examples()).isEmpty();
  }

  @Test
  void aGrantBeforeTheLeaseEndsIsEarlyEvenIfNeverUsed() throws IOException {
    grant(20, 2, 11);
    assertFound(Kind.EARLY_GRANT);
  }

  @Test
  void aRepeatedGrantToTheOwnerDoesNotEndItsTenure() throws IOException {
    grant(10, 1, 11);
    grant(20, 2, 12);
    assertFound(Kind.EARLY_GRANT);
  }

  @Test
  void twoMembersNeverServeAKeyAtOnce() {
    members.record(SERVING, at(10), 2, 0, 11);
    members.record(STOPPED, at(11), 1, 0, 10);
    assertFound(Kind.TWO_OWNERS);
  }

  @Test
  void theStoreTakesNoCommitUnderASupersededEpoch() throws IOException {
    try (var store =
        new dev.leasehold.server.store.AuditFile(folder.resolve("s" + Audits.STORE_SUFFIX))) {
      store.claimed(1, KEY, 10, 0);
      store.committed(2, commit(10));
      store.claimed(3, KEY, 11, 1);
      store.flush();
      assertThat(check().report()).endsWith("3 epochs at the store: no violation.");
      store.committed(4, commit(10));
    }
    assertFound(Kind.SUPERSEDED_EPOCH);
  }

  private static Commit commit(long epoch) {
    return new Commit(
        1,
        1,
        0,
        List.of(new Commit.Write(KEY, epoch, new Row(1, 0, new byte[0], null), List.of())));
  }

  private void grant(int seconds, long member, long epoch) throws IOException {
    try (var coordinator = AuditFile.open(folder.resolve("c" + Audits.COORDINATOR_SUFFIX))) {
      coordinator.record(new Granted(originMillis + seconds * 1000L, KEY, member, epoch, 0));
    }
  }

  private long at(int seconds) {
    return originNanos + TimeUnit.SECONDS.toNanos(seconds);
  }

  private Verdict check() {
    return Checker.check(folder, 1, Duration.ZERO);
  }

  private void assertFound(Kind kind) {
    assertThat(check().examples()).extracting(Violation::kind).containsExactly(kind);
  }
}
