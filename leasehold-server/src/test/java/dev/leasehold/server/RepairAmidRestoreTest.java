package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.store.Backups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A shard loses its folder and is given trust-disk, while a restore waits for it. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class RepairAmidRestoreTest extends ServersOnFolders {
  private Path backup;

  @BeforeEach
  void backUpAndStartANewCluster() throws Exception {
    startCluster(1, 0);
    put("kept");
    backup = root.resolve("backup");
    assertThat(run("backup", backup.toString())).as("%s", output).isZero();
    stopAll();
    root = Files.createDirectory(root.resolve("next"));
    startCluster(1, 0);
  }

  @Test
  void aRestoreWhosePagesMayBeLostFailsAndCanBeRunAgain() {
    assertThatThrownBy(() -> restoreWithRepair(false))
        .hasMessageContainingAll("trust-disk", "Run restore again");

    assertThat(run("restore", backup.toString())).as("%s", output).isZero();
    assertThat(get()).isEqualTo("kept");
  }

  @Test
  void aRestoreThatHasOpenedTheEmptiedShardAsksForANewCluster() {
    assertThatThrownBy(() -> restoreWithRepair(true))
        .hasMessageContainingAll("trust-disk", "Make a new cluster");
  }

  /** The repair comes just before the last request, or else after each page that has records. */
  private void restoreWithRepair(boolean atTheEnd) throws IOException {
    try (ShardCalls calls = new ShardCalls(cluster)) {
      Backups.Shards repaired =
          new Backups.Shards() {
            @Override
            public Map<Integer, Message> call(Map<Integer, Message> requests) throws IOException {
              String request = requests.toString();
              if (atTheEnd && request.contains("stage=LAST")) {
                loseTheShard();
              }
              Map<Integer, Message> answers = calls.call(requests);
              if (!atTheEnd && request.contains("entries=[Entry")) {
                loseTheShard();
              }
              return answers;
            }

            @Override
            public long historyOf(int number) throws IOException {
              return calls.historyOf(number);
            }
          };
      new Backups(
              cluster.clusterId(),
              cluster.layout().shardMap(),
              repaired,
              Clock.SYSTEM,
              new Random(1))
          .restore(backup);
    }
  }

  private void loseTheShard() throws IOException {
    wipe(shard);
    assertThat(run("trust-disk", "--server=" + shard.get(0), "--accept-loss"))
        .as("%s", output)
        .isZero();
  }
}
