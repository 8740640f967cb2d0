package dev.leasehold.server.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import dev.leasehold.server.Damage;
import dev.leasehold.server.replication.log.FileLog;
import dev.leasehold.server.replication.log.VoteFile;
import dev.leasehold.server.replication.snapshot.SnapshotStore;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens what version 1 wrote for a lone replica: the numbers 1 and 2, a snapshot, and 3. */
class StoredSampleTest {
  private static final PeerId REPLICA = new PeerId("127.0.0.1", 9160);

  @TempDir Path folder;
  private FileLog log;

  @BeforeEach
  void copySample() throws IOException {
    FileUtils.copyDirectory(new File("src/test/resources/replica-v1"), folder.toFile());
  }

  @AfterEach
  void closeLog() {
    if (log != null) {
      log.shutdown();
    }
  }

  private FileLog openLog() throws IOException {
    log = new FileLog(folder.resolve("log"), 1024, Runnable::run, Assertions::fail);
    return log;
  }

  private SnapshotStore snapshots() {
    return new SnapshotStore(
        folder.resolve("snapshots"),
        REPLICA.getEndpoint(),
        null,
        Runnable::run,
        Assertions::fail,
        Assertions::fail);
  }

  /** It has no checksums, so only the log can tell. */
  @Test
  void aSnapshotWhoseTermIsNotTheLogsIsRefused() throws IOException {
    Path file = folder.resolve("snapshots/snapshot_3/__raft_snapshot_meta");
    String indexAndTerm = "\u0008\u0003\u0010\u0001";
    int term = Files.readString(file, ISO_8859_1).indexOf(indexAndTerm) + 3;
    Damage.flip(file, 8 * term + 1);

    assertThatThrownBy(() -> FolderCheck.run(folder, 9, openLog(), snapshots().load()))
        .hasMessageContaining(file + " has another term than the log");
  }

  @Test
  void vote() throws IOException {
    VoteFile votes = new VoteFile(folder.resolve("vote"), Assertions::fail);
    assertThat(votes.getTerm()).isEqualTo(1);
    assertThat(votes.getVotedFor()).isEqualTo(REPLICA);
  }

  @Test
  void log() throws IOException {
    openLog();
    assertThat(log.getEntry(1).getPeers()).containsExactly(REPLICA);
    LogEntry last = log.getEntry(log.getLastLogIndex());
    assertThat(last.getId().getIndex()).isEqualTo(4);
    assertThat(last.getData().getLong()).isEqualTo(3);
  }

  @Test
  void snapshot() throws IOException {
    SnapshotStore storage = snapshots();
    FolderCheck.run(folder, 1, openLog(), storage.load());
    try (SnapshotReader reader = storage.open()) {
      assertThat(reader.load().getLastIncludedIndex()).isEqualTo(3);
      assertThat(new Snapshots(1024, 0).open(reader).resolve("numbers"))
          .hasBinaryContent(ByteBuffer.allocate(16).putLong(1).putLong(2).array());
    }
  }
}
