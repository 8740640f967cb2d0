package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditFileTest {
  private static final Key KEY = new Key("table", "key");

  @Test
  void eachAcceptedEventIsReadOnceAfterACrashAndAReplay(@TempDir Path folder) throws IOException {
    Path path = folder.resolve("audit");
    TestShards cluster = new TestShards(1);
    List<Message> log =
        List.of(
            new ClaimKey(KEY, 1),
            new CommitWrites(cluster.commitOf(1, KEY)),
            new ClaimKey(KEY, 2),
            new CommitWrites(cluster.commitOf(2, KEY)));
    for (int length : new int[] {2, 4}) {
      try (AuditFile audit = new AuditFile(path)) {
        ShardState state = new ShardState(new MemoryStorage(), cluster.env(), audit, 4096);
        IntStream.range(0, length).forEach(i -> state.apply(i + 1, log.get(i)));
      }
      Files.write(path, new byte[] {0, 0, 1}, StandardOpenOption.APPEND);
    }
    List<AuditFile.Event> events = new ArrayList<>();
    AuditFile.read(path, events::add);
    assertThat(events)
        .containsExactly(
            new AuditFile.Event(1, AuditFile.Kind.CLAIM, KEY, 1, 0),
            new AuditFile.Event(2, AuditFile.Kind.COMMIT, KEY, 1, 1),
            new AuditFile.Event(3, AuditFile.Kind.CLAIM, KEY, 2, 1));
  }
}
