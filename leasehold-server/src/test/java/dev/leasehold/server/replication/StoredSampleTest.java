package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import dev.leasehold.server.replication.log.FileLog;
import dev.leasehold.server.replication.log.VoteFile;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens what version 1 wrote for a lone replica: the numbers 1 and 2, a snapshot, and 3. */
class StoredSampleTest {
  private static final PeerId REPLICA = new PeerId("127.0.0.1", 9160);

  @TempDir Path folder;

  @BeforeEach
  void copySample() throws IOException {
    FileUtils.copyDirectory(new File("src/test/resources/replica-v1"), folder.toFile());
  }

  @Test
  void vote() throws IOException {
    VoteFile votes = new VoteFile(folder.resolve("vote"), Assertions::fail);
    assertThat(votes.getTerm()).isEqualTo(1);
    assertThat(votes.getVotedFor()).isEqualTo(REPLICA);
  }

  @Test
  void log() throws IOException {
    FileLog log = new FileLog(folder.resolve("log"), 1024, Runnable::run, Assertions::fail);
    assertThat(log.getEntry(1).getPeers()).containsExactly(REPLICA);
    LogEntry last = log.getEntry(log.getLastLogIndex());
    assertThat(last.getId().getIndex()).isEqualTo(4);
    assertThat(last.getData().getLong()).isEqualTo(3);
    log.shutdown();
  }

  @Test
  void snapshot() throws IOException {
    LocalSnapshotStorage storage =
        new LocalSnapshotStorage(folder.resolve("snapshots").toString(), "", new RaftOptions());
    assertThat(storage.init(null)).isTrue();
    try (SnapshotReader reader = storage.open()) {
      assertThat(reader.load().getLastIncludedIndex()).isEqualTo(3);
      assertThat(new Snapshots(1024).open(reader).resolve("numbers"))
          .hasBinaryContent(ByteBuffer.allocate(16).putLong(1).putLong(2).array());
    }
  }
}
