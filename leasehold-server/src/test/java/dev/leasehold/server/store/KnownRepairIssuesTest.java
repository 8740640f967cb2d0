package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.server.fence.FenceMessages.Resume;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of the known issues. Each says what should hold, and is expected to fail. */
class KnownRepairIssuesTest {
  private static final String NOW_HOLDS = "This now holds, so take it off the known issues: ";

  @Test
  void aRestoreAfterOneWhoseClockWasAhead(@TempDir Path folder) throws IOException {
    Path backup = folder.resolve("backup");
    try (TestShards shards = new TestShards(1)) {
      shards.commit(1, shards.claimed(0, "key")).join();
      shards.backups("old").write(backup);
    }
    long later = versionAfter(backup, Duration.ofDays(2));
    assertThat(later).isGreaterThan(versionAfter(backup, Duration.ofDays(1)));

    assertThat(later)
        .as(NOW_HOLDS + "versions rise whatever the clocks did")
        .isLessThan(versionAfter(backup, Duration.ofDays(365)));
  }

  private static long versionAfter(Path backup, Duration clockPastBackup) throws IOException {
    try (TestShards shards = new TestShards(1, clockPastBackup.toMillis())) {
      shards.backups("new").restore(backup);
      return shards.versions(shards.key(0, "key")).get(0);
    }
  }

  @Test
  void anAnsweredTransferWhoseHomeLosesItsDisks() {
    assertThat(keepsItsPartOnTheHealthyShard(true)).isTrue();

    assertThat(keepsItsPartOnTheHealthyShard(false))
        .as(NOW_HOLDS + "a healthy shard loses nothing")
        .isFalse();
  }

  @Test
  void aLossThatWasDatedAhead() {
    assertThat(historyReachesThePresentAfterALoss(0)).isTrue();

    assertThat(historyReachesThePresentAfterALoss(Duration.ofDays(30).toMillis()))
        .as(NOW_HOLDS + "later history can be read")
        .isFalse();
  }

  private static boolean historyReachesThePresentAfterALoss(long aheadMillis) {
    try (TestShards shards = new TestShards(1)) {
      var kept = new HistorySetting("table", 2, 1, 3_600_000, TestShards.START_MILLIS);
      shards.shards.get(0).trustDisk(7);
      shards
          .call(0, new Resume(7, 1000, TestShards.START_MILLIS + aheadMillis, List.of(kept)))
          .join();
      shards.pass(60_000);
      return new HistoryCluster(shards).page(shards.key(0, "key")).horizonMillis()
          < shards.env().clock().wallMillis();
    }
  }

  private static boolean keepsItsPartOnTheHealthyShard(boolean hasFinished) {
    try (TestShards shards = new TestShards(2)) {
      Key lost = shards.claimed(0, "lost");
      Key healthy = shards.claimed(1, "healthy");
      shards.stop(body -> !hasFinished && body instanceof Finish);
      assertThat(shards.commit(1, lost, healthy).join()).isTrue();
      shards.stopped.clear();
      if (hasFinished) {
        shards.pass(1000);
      }
      shards.shards.get(0).loseAllDisks();
      return shards.versions(healthy).get(0) == 1;
    }
  }
}
