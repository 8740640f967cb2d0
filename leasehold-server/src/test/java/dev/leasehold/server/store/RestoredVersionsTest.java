package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredVersionsTest {
  private static final long MINUTE_MILLIS = 60_000;

  @TempDir Path folder;
  private Key key;

  @BeforeEach
  void takeFirstBackup() throws IOException {
    try (TestShards first = new TestShards(1)) {
      key = first.claimed(0, "key");
      first.commit(1, key).join();
      first.backups("first").write(folder.resolve("first"));
    }
  }

  /** Restores a backup, writes the key, takes another backup, and returns the write's version. */
  private long restore(String from, String to, long minutesLater) throws IOException {
    try (TestShards cluster = new TestShards(1, minutesLater * MINUTE_MILLIS)) {
      cluster.backups(to).restore(folder.resolve(from));
      long version = cluster.claim(key, 1).join().row().version() + 1;
      assertThat(cluster.commit(version, key).join()).isTrue();
      cluster.backups(to).write(folder.resolve(to));
      return version;
    }
  }

  @Test
  void goingBackToAnEarlierBackupOfAChainLowersNoVersion() throws IOException {
    restore("first", "second", 1);
    long third = restore("second", "third", 2);
    assertThat(restore("first", "fourth", 3)).isGreaterThan(third + 10 * MINUTE_MILLIS);
  }

  @Test
  void aClockThatWasAheadAtOneRestoreLowersNoVersionAtTheNext() throws IOException {
    long second = restore("first", "second", 500_000);
    assertThat(restore("second", "third", 2)).isGreaterThan(second + 10 * MINUTE_MILLIS);
  }

  @Test
  void aStoreWithASettingOfItsOwnIsRefusedUntouched() {
    try (TestShards cluster = new TestShards(1)) {
      new HistoryCluster(cluster).set(HistoryCluster.setting(1, 1, MINUTE_MILLIS)).join();
      assertThatThrownBy(() -> cluster.backups("new").restore(folder.resolve("first")))
          .hasMessageContaining("a setting of history");
      assertThat(cluster.read(key).join().row().value()).isNull();
    }
  }
}
