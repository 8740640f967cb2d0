package dev.leasehold.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.server.Damage;
import dev.leasehold.server.replication.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TextFileTest {
  private static final String LINES = "committed leases 4194305 7\ncommitted shard-0 4194306 90\n";
  private static final String SAMPLE = "format=2\n" + LINES + "checksum=1246066478\n";

  @TempDir Path data;

  private Path file(String text) throws IOException {
    return Files.writeString(data.resolve("commit-marks"), text);
  }

  private void assertRefused() {
    assertThatThrownBy(() -> new CommitMarks(new MemoryFiles(data)))
        .hasMessageContaining("commit-marks is damaged");
  }

  @Test
  void theStoredSampleOpens() throws IOException {
    file(SAMPLE);
    assertThat(new CommitMarks(new MemoryFiles(data)).of(GroupId.named("shard-0")))
        .isEqualTo(new LogPosition(4194306, 90));
  }

  @Test
  void aFileOfFormatOneOpensAndGetsItsChecksum() throws IOException {
    Path file = file("format=1\n" + LINES);
    assertThat(new CommitMarks(new MemoryFiles(data)).of(GroupId.named("shard-0")))
        .isEqualTo(new LogPosition(4194306, 90));
    assertThat(file).hasContent(SAMPLE);
  }

  @Test
  void everyFlippedBitIsRefused() throws IOException {
    for (int bit = 0; bit < 8 * SAMPLE.length(); bit++) {
      Damage.flip(file(SAMPLE), bit);
      assertRefused();
    }
  }

  @Test
  void everyCutIsRefused() throws IOException {
    for (int length = 0; length < SAMPLE.length(); length++) {
      file(SAMPLE.substring(0, length));
      assertRefused();
    }
  }
}
